package io.sentinelsync.source.mongo;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.ReadPreference;
import com.mongodb.TaggableReadPreference;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.spi.dns.DnsClient;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the driver's settings from {@link SourceSettings}. */
final class ClientSettings {
    private static final String APPLICATION_NAME = "sentinel-sync";
    private static final long MIN_HEARTBEAT_MILLIS = 50;
    private static final long MIN_STALENESS_MILLIS = 90_000;

    /** An idle primary writes a no-op this often, so staleness cannot be measured more exactly. */
    private static final long IDLE_WRITE_PERIOD_MILLIS = 10_000;

    private ClientSettings() {}

    /** Checks {@code settings} without a DNS lookup. */
    static void checkSettings(SourceSettings settings) {
        createSettings(settings, (name, type) -> List.of());
    }

    /** Blocks on the lookup of a mongodb+srv URI's TXT record. A null {@code dnsClient} selects the driver's. */
    static MongoClientSettings createSettings(SourceSettings settings, @Nullable DnsClient dnsClient) {
        checkDatabaseName(settings.database());
        try {
            return omitSnappy(buildSettings(settings, dnsClient));
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new SourceException(
                    SourceError.SOURCE_SETTINGS_INVALID,
                    "The driver rejects an option of the source URI: %s.".formatted(e.getMessage()),
                    "correct or remove that option.");
        }
    }

    /** Omits snappy, whose library the service lacks. The server negotiates one of the other compressors, or none. */
    private static MongoClientSettings omitSnappy(MongoClientSettings parsed) {
        return MongoClientSettings.builder(parsed)
                .compressorList(parsed.getCompressorList().stream()
                        .filter(compressor -> !compressor.getName().equals("snappy"))
                        .toList())
                .build();
    }

    private static MongoClientSettings buildSettings(SourceSettings settings, @Nullable DnsClient dnsClient) {
        long timeoutMillis = settings.operationTimeout().toMillis();
        var options = new UriOptions(settings.uri());
        ConnectionString uri = parseUri(options.getDriverUri(), dnsClient);
        MongoClientSettings.Builder builder = MongoClientSettings.builder()
                // Only shared cursors use the read preference, and one in the URI replaces this default.
                .readPreference(ReadPreference.nearest())
                .applyConnectionString(uri)
                .dnsClient(dnsClient)
                .applicationName(APPLICATION_NAME)
                .codecRegistry(ReplyCodec.createRegistry())
                .retryReads(false)
                .retryWrites(false)
                .applyToSocketSettings(socket -> socket.connectTimeout(2 * timeoutMillis, MILLISECONDS))
                .applyToServerSettings(server -> server.minHeartbeatFrequency(MIN_HEARTBEAT_MILLIS, MILLISECONDS))
                .applyToClusterSettings(cluster -> cluster.serverSelectionTimeout(2 * timeoutMillis, MILLISECONDS));
        if (Objects.equals(uri.getMaxConnectionPoolSize(), 0)) {
            // Zero means no limit, but the driver refuses it as lower than any minimum size.
            builder.applyToConnectionPoolSettings(pool -> pool.maxSize(Integer.MAX_VALUE));
        }
        options.createTlsContext()
                .ifPresent(context ->
                        builder.applyToSslSettings(tls -> tls.enabled(true).context(context)));
        MongoClientSettings driverSettings = builder.build();
        checkMaxStaleness(driverSettings);
        checkConnectionMode(driverSettings);
        return driverSettings;
    }

    /** In load-balanced mode the driver ignores {@link PinningServerSelector}. The TXT record of a mongodb+srv URI can also set it. */
    private static void checkConnectionMode(MongoClientSettings settings) {
        if (settings.getClusterSettings().getMode() == ClusterConnectionMode.LOAD_BALANCED) {
            throw new SourceException(
                    SourceError.SOURCE_SETTINGS_INVALID,
                    "The source URI or its TXT record has loadBalanced=true, but the service must choose the mongos of each command.",
                    "list each mongos in source.uri, without the load balancer.");
        }
    }

    /** The driver applies this limit only when it selects a member of a replica set, which would fail every reader. */
    private static void checkMaxStaleness(MongoClientSettings settings) {
        Long maxStalenessMillis = settings.getReadPreference() instanceof TaggableReadPreference preference
                ? preference.getMaxStaleness(MILLISECONDS)
                : null;
        long minMillis = Math.max(
                MIN_STALENESS_MILLIS,
                settings.getServerSettings().getHeartbeatFrequency(MILLISECONDS) + IDLE_WRITE_PERIOD_MILLIS);
        if (maxStalenessMillis != null && maxStalenessMillis < minMillis) {
            throw new IllegalArgumentException("maxStalenessSeconds=%d is below the minimum of %d ms"
                    .formatted(maxStalenessMillis / 1000, minMillis));
        }
    }

    /** Omits the driver's exception, whose message can quote any part of the URI. */
    private static ConnectionString parseUri(String uri, @Nullable DnsClient dnsClient) {
        try {
            return new ConnectionString(uri, dnsClient);
        } catch (IllegalArgumentException e) {
            throw new SourceException(
                    SourceError.SOURCE_SETTINGS_INVALID,
                    "The source URI is not a valid MongoDB connection string.",
                    "write mongodb://USER:PASSWORD@HOST:PORT/?OPTIONS or mongodb+srv://USER:PASSWORD@HOST/?OPTIONS,"
                            + " and percent-encode the user and the password.");
        } catch (MongoException e) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The DNS lookup for the mongodb+srv source URI failed.",
                    "check the URI's host name and this machine's resolver.");
        }
    }

    private static void checkDatabaseName(String database) {
        try {
            MongoNamespace.checkDatabaseNameValidity(database);
            checkArgument(!Set.of("admin", "config", "local").contains(database));
        } catch (IllegalArgumentException e) {
            throw new SourceException(
                    SourceError.SOURCE_SETTINGS_INVALID,
                    "The source database=\"%s\" is not a valid name of a user database.".formatted(database),
                    "name the database that holds the application's collections.",
                    e);
        }
    }
}
