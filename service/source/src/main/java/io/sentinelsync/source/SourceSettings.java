package io.sentinelsync.source;

import java.time.Duration;

/**
 * How to reach the source.
 *
 * @param uri a MongoDB connection string, which carries the credentials and TLS options
 * @param operationTimeout the time after which a silent server counts as failed. Cursors and scans extend it when
 *     replies are slow
 * @param assumeSingleShard accepts a DocumentDB cluster that does not report its shard count
 */
public record SourceSettings(String uri, String database, Duration operationTimeout, boolean assumeSingleShard) {
    public SourceSettings(String uri, String database, Duration operationTimeout) {
        this(uri, database, operationTimeout, false);
    }

    public static SourceSettings createDefault(String uri, String database) {
        return new SourceSettings(uri, database, Duration.ofSeconds(1));
    }

    /** Omits the URI, which can contain secrets. */
    @Override
    public String toString() {
        return "SourceSettings[database=%s, operationTimeout=%s]".formatted(database, operationTimeout);
    }
}
