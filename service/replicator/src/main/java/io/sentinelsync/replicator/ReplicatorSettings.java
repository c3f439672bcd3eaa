package io.sentinelsync.replicator;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.ingest.protocol.SpoolSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The configuration of one node's replicator.
 *
 * @param directory holds one document index per stream, and nothing else
 * @param database the source database, against which rules are compiled
 * @param fetchInterval the minimum time between batches of events that no request, barrier or backlog waits for
 * @param checkpointInterval the minimum time between checkpoints that no request waits for
 * @param keepaliveInterval the age at which a stream replaces its logged resume token
 * @param stallTimeout how long a barrier can be outstanding before the stream is reported as stalled
 * @param collectionPollInterval how often a stream lists collections to find drops and renames
 * @param maxReloadWait how long a stream waits at most for dropped collections to be loaded again; 0 for no wait
 * @param reloadExemptCollections the collections for whose reloads it does not wait. A final {@code %} matches any suffix
 * @param memoryBytes the heap for changes, snapshot chunks and log entries in flight, shared by the streams that the
 *     node leads
 * @param threadCount the number of concurrent rule evaluations, and of concurrent snapshot chunks
 * @param scanBytesPerSecond the limit on the documents that the snapshots of the whole cluster read, or 0 for none
 * @param maxLogBytes how much of a stream's log a storage node can retain before it must copy from a peer instead
 * @param diskQuotaBytes the size of one stream's log and document index at which the stream stalls
 */
public record ReplicatorSettings(
        Path directory,
        String database,
        Duration fetchInterval,
        Duration checkpointInterval,
        Duration keepaliveInterval,
        Duration stallTimeout,
        Duration collectionPollInterval,
        Duration maxReloadWait,
        List<String> reloadExemptCollections,
        long memoryBytes,
        int threadCount,
        long scanBytesPerSecond,
        long maxLogBytes,
        long diskQuotaBytes) {

    public ReplicatorSettings {
        checkArgument(!fetchInterval.isNegative(), "fetchInterval=%s is negative.", fetchInterval);
        checkArgument(!checkpointInterval.isNegative(), "checkpointInterval=%s is negative.", checkpointInterval);
        checkPositive("keepaliveIntervalMillis", keepaliveInterval.toMillis());
        checkPositive("stallTimeoutMillis", stallTimeout.toMillis());
        checkPositive("collectionPollIntervalMillis", collectionPollInterval.toMillis());
        checkArgument(!maxReloadWait.isNegative(), "maxReloadWait=%s is negative.", maxReloadWait);
        reloadExemptCollections = List.copyOf(reloadExemptCollections);
        checkPositive("memoryBytes", memoryBytes);
        checkPositive("threadCount", threadCount);
        checkArgument(scanBytesPerSecond >= 0, "scanBytesPerSecond=%s is negative.", scanBytesPerSecond);
        checkPositive("maxLogBytes", maxLogBytes);
        checkPositive("diskQuotaBytes", diskQuotaBytes);
    }

    public static ReplicatorSettings createDefault(Path directory, String database) {
        Runtime runtime = Runtime.getRuntime();
        return new ReplicatorSettings(
                directory,
                database,
                Duration.ofMillis(20),
                Duration.ofMillis(50),
                Duration.ofSeconds(1),
                Duration.ofSeconds(3),
                Duration.ofSeconds(1),
                Duration.ofHours(6),
                List.of(),
                MemoryBudget.REPLICATION.getBytes(),
                Math.max(2, Math.min(8, runtime.availableProcessors())),
                0,
                4L << 30,
                1L << 40);
    }

    /** Returns whether a drop of {@code collection} can start a wait for its reload. */
    public boolean waitsForReload(String collection) {
        return !maxReloadWait.isZero()
                && reloadExemptCollections.stream()
                        .noneMatch(name -> name.endsWith("%")
                                ? collection.startsWith(name.substring(0, name.length() - 1))
                                : collection.equals(name));
    }

    public SpoolSettings getSpoolSettings() {
        return new SpoolSettings(
                fetchInterval,
                keepaliveInterval,
                stallTimeout,
                MemoryBudget.SPOOL.getBytes(),
                SpoolSettings.SEGMENT_BYTES);
    }

    private static void checkPositive(String name, long value) {
        checkArgument(value > 0, "%s=%s must be positive.", name, value);
    }
}
