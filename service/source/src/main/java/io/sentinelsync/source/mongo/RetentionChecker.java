package io.sentinelsync.source.mongo;

import com.google.common.base.Suppliers;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardSizing;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Estimates how long the source and a spool keep a change: the longest outages that need no re-snapshot. */
final class RetentionChecker {
    private static final double MIN_RETENTION_SECONDS = 3600;
    private static final double DOCUMENTDB_LOG_BYTES = 400e6;
    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final String OPLOG_DATABASE = "local";
    private static final String OUTAGE_CONSEQUENCE = "A longer outage of all three spools causes a re-snapshot.";

    private record WriteRate(double byteCount, double writeCount) {
        WriteRate addRate(WriteRate other) {
            return new WriteRate(byteCount + other.byteCount, writeCount + other.writeCount);
        }
    }

    private final PinnedSession session;
    private final SourceDialect dialect;
    private final CollectionFilter sampled;
    private final Runnable beforeRead;
    private final Supplier<Map<String, WriteRate>> writeRates = Suppliers.memoize(this::measureWriteRates);

    /** {@code beforeRead} makes the source deliver its earlier writes. */
    RetentionChecker(PinnedSession session, SourceDialect dialect, Set<String> otherDatabases, Runnable beforeRead) {
        sampled = CollectionFilter.unite(List.of(
                CollectionFilter.of(List.of(), List.of("")), CollectionFilter.ofOtherDatabases(otherDatabases)));
        this.beforeRead = beforeRead;
        this.session = session;
        this.dialect = dialect;
    }

    /** Also checks a spool of {@code spoolBytes}, if present, that holds the collections of {@code filter}. */
    List<Finding> checkRetention(CollectionFilter filter, OptionalLong spoolBytes) {
        List<Finding> findings = new ArrayList<>();
        findings.add(runCheck("retention", this::checkChangeLog));
        if (dialect.isMongoDb()) {
            findings.add(runCheck("post-image-expiry", this::checkPostImageExpiry));
        }
        spoolBytes.ifPresent(byteCount -> findings.add(runCheck(
                "spool",
                () -> evaluateSpool(
                        (double) byteCount,
                        sumWriteRates(filter::matchesCollection).byteCount()))));
        return findings;
    }

    /** Recommends a number of stream shards for the collections of {@code filter}, from the same sample of writes. */
    Finding checkShardCount(CollectionFilter filter, LongSupplier sourceBytes) {
        return runCheck("stream-shards", () -> {
            long byteCount = sourceBytes.getAsLong();
            double writesPerSecond = sumWriteRates(filter::matchesCollection).writeCount();
            return new Finding(
                    "stream-shards",
                    Severity.OK,
                    "For about %,d GB and the present %,d writes/s, deploy with --shards %d. Choose by the peak that you expect, because a later change makes every client download again."
                            .formatted(
                                    Math.round(byteCount / 1e9),
                                    Math.round(writesPerSecond),
                                    ShardSizing.recommendCount(byteCount, writesPerSecond)),
                    "");
        });
    }

    static Finding evaluateRetention(double logBytes, double bytesPerSecond, String remedy) {
        return evaluateDuration(
                "retention",
                "At %d KB/s, the change log of %d MB lasts"
                        .formatted(Math.round(bytesPerSecond / 1e3), Math.round(logBytes / 1e6)),
                logBytes / bytesPerSecond,
                OUTAGE_CONSEQUENCE,
                remedy);
    }

    static Finding evaluateSpool(double spoolBytes, double bytesPerSecond) {
        return evaluateDuration(
                "spool",
                "At the present %d KB/s before compression, the spool's %d MB of the disk last"
                        .formatted(Math.round(bytesPerSecond / 1e3), Math.round(spoolBytes / 1e6)),
                spoolBytes / bytesPerSecond,
                "A longer outage of one stream can cause its re-snapshot.",
                "raise ingest.disk_percent or enlarge the disk.");
    }

    private static Finding evaluateDuration(
            String check, String subject, double seconds, String consequence, String remedy) {
        boolean isSufficient = seconds >= MIN_RETENTION_SECONDS;
        String duration = seconds > Duration.ofDays(30).toSeconds()
                ? "more than 30 days"
                : "about " + (isSufficient ? Math.round(seconds / 3600) + " h" : Math.round(seconds) + " s");
        return new Finding(
                check,
                isSufficient ? Severity.OK : Severity.WARNING,
                "%s %s. %s".formatted(subject, duration, consequence),
                isSufficient ? "" : remedy);
    }

    private static Finding runCheck(String check, Supplier<Finding> commands) {
        try {
            return commands.get();
        } catch (SourceException e) {
            return new Finding(
                    check,
                    Severity.WARNING,
                    "The check could not run. " + e.toFinding(check).message(),
                    "run it again, as a user with the role sentinelSyncDoctor of docs/source.md.");
        }
    }

    private Finding checkChangeLog() {
        return switch (dialect) {
            case MONGODB -> checkOplog();
            case SHARDED_MONGODB ->
                new Finding(
                        "retention",
                        Severity.WARNING,
                        "Mongos does not report the size of the source shards' oplogs. An outage of all three spools that outlasts the shortest one causes a re-snapshot.",
                        "run rs.printReplicationInfo() on each source shard and on the config server, and check that its oplog lasts at least an hour.");
            case DOCUMENTDB ->
                evaluateRetention(
                        DOCUMENTDB_LOG_BYTES,
                        sumWriteRates(collection -> true).byteCount(),
                        "run replicators in three zones, so that a spool keeps reading when one zone fails.");
        };
    }

    private Finding checkPostImageExpiry() {
        BsonValue expirySeconds = session.runCommand(
                        "admin", BsonDocument.parse("{getClusterParameter: 'changeStreamOptions'}"))
                .getArray("clusterParameters")
                .get(0)
                .asDocument()
                .getDocument("preAndPostImages")
                .get("expireAfterSeconds", new BsonString("off"));
        return expirySeconds.isNumber()
                ? evaluateDuration(
                        "post-image-expiry",
                        "Post-images expire after",
                        expirySeconds.asNumber().doubleValue(),
                        OUTAGE_CONSEQUENCE,
                        "run db.adminCommand({setClusterParameter: {changeStreamOptions: {preAndPostImages: {expireAfterSeconds: 'off'}}}}).")
                : new Finding("post-image-expiry", Severity.OK, "Post-images last as long as the change log.", "");
    }

    private Finding checkOplog() {
        BsonDocument statistics = session.runCommand(OPLOG_DATABASE, BsonDocument.parse("{collStats: 'oplog.rs'}"));
        long spanSeconds = Math.max(1, readOplogSeconds(-1) - readOplogSeconds(1));
        double usedBytes = statistics.getNumber("size").doubleValue();
        // A minimum retention period lets the oplog grow beyond its configured size.
        double logBytes = Math.max(usedBytes, statistics.getNumber("maxSize").doubleValue());
        return evaluateRetention(
                logBytes, usedBytes / spanSeconds, "raise size or minRetentionHours with replSetResizeOplog.");
    }

    /** Returns the time of the oplog's first entry if {@code direction} is 1, or of its last if it is -1. */
    private long readOplogSeconds(int direction) {
        BsonDocument find = BsonDocument.parse("{find: 'oplog.rs', projection: {ts: 1}, limit: 1}")
                .append("sort", new BsonDocument("$natural", new BsonInt32(direction)));
        Bytes entry = CommandCursor.readAll(session, OPLOG_DATABASE, find).get(0);
        return Integer.toUnsignedLong(
                RawBson.wrapDocument(entry).getTimestamp("ts").getTime());
    }

    private WriteRate sumWriteRates(Predicate<String> collectionFilter) {
        return writeRates.get().entrySet().stream()
                .filter(entry -> collectionFilter.test(entry.getKey()))
                .map(Map.Entry::getValue)
                .reduce(new WriteRate(0, 0), WriteRate::addRate);
    }

    /** Returns the written documents and their bytes per second for each collection, sampled from the change stream. */
    private Map<String, WriteRate> measureWriteRates() {
        BsonDocument aggregate = ChangeStreamCommands.createAggregate(
                dialect, session.getDatabase(), SourceChecker.CHECK_STREAM.getOnlyShard(), sampled, null);
        // Before the first deployment, the collections have no post-images.
        aggregate
                .getArray("pipeline")
                .get(0)
                .asDocument()
                .getDocument("$changeStream")
                .put("fullDocument", new BsonString("updateLookup"));
        Map<String, WriteRate> rates = new HashMap<>();
        try (var cursor = new CommandCursor(
                session, ChangeStreamCommands.getCommandDatabase(dialect, session.getDatabase(), sampled), aggregate)) {
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < SAMPLE_NANOS && !cursor.isExhausted()) {
                beforeRead.run();
                for (Bytes encoded : cursor.readBatch(BsonDocument.parse("{maxTimeMS: 200}"))) {
                    BsonDocument event = RawBson.wrapDocument(encoded);
                    if (event.get("fullDocument") instanceof BsonDocument document) {
                        rates.merge(
                                event.getDocument("ns").getString("coll").getValue(),
                                new WriteRate(RawBson.encodeDocument(document).length(), 1),
                                WriteRate::addRate);
                    }
                }
            }
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            rates.replaceAll((collection, total) ->
                    new WriteRate(total.byteCount() / elapsedSeconds, total.writeCount() / elapsedSeconds));
            return rates;
        }
    }
}
