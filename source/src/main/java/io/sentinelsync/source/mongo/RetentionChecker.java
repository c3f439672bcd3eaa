package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Estimates how long the source keeps a change: the longest outage that needs no re-snapshot. */
final class RetentionChecker {
    private static final String CHECK = "retention";
    private static final double MIN_RETENTION_SECONDS = 3600;
    private static final double DOCUMENTDB_LOG_BYTES = 400e6;
    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final String OPLOG_DATABASE = "local";

    private final Source source;
    private final PinnedSession session;

    RetentionChecker(Source source, PinnedSession session) {
        this.source = source;
        this.session = session;
    }

    Finding checkRetention(Dialect dialect) {
        try {
            return switch (dialect) {
                case MONGODB -> checkOplog();
                case DOCUMENTDB ->
                    evaluateRetention(
                            DOCUMENTDB_LOG_BYTES,
                            measureWriteRate(),
                            "run replicators on three or more nodes, so that a takeover is shorter than the retention.");
            };
        } catch (SourceException e) {
            return new Finding(
                    CHECK,
                    Severity.WARNING,
                    "The retention is unknown. " + e.toFinding(CHECK).message(),
                    "run this check as a user that can read the database local.");
        }
    }

    static Finding evaluateRetention(double logBytes, double bytesPerSecond, String remedy) {
        double retentionSeconds = logBytes / bytesPerSecond;
        boolean isSufficient = retentionSeconds >= MIN_RETENTION_SECONDS;
        String duration = retentionSeconds > Duration.ofDays(30).toSeconds()
                ? "more than 30 days"
                : "about "
                        + (isSufficient
                                ? Math.round(retentionSeconds / 3600) + " h"
                                : Math.round(retentionSeconds) + " s");
        String message =
                "At %d KB/s, the change log of %d MB lasts %s. A longer outage of a stream causes a re-snapshot."
                        .formatted(Math.round(bytesPerSecond / 1e3), Math.round(logBytes / 1e6), duration);
        return new Finding(CHECK, isSufficient ? Severity.OK : Severity.WARNING, message, isSufficient ? "" : remedy);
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
        Bytes entry = ServerCursor.readAll(session, OPLOG_DATABASE, find).get(0);
        return Integer.toUnsignedLong(
                RawBson.wrapDocument(entry).getTimestamp("ts").getTime());
    }

    /** Returns the bytes written to the database per second, sampled from its change stream. */
    private double measureWriteRate() {
        CollectionFilter allCollections = CollectionFilter.of(List.of(), List.of(""));
        try (ChangeCursor cursor = source.openCursor(SourceChecker.CHECK_STREAM, allCollections, null)) {
            long startNanos = System.nanoTime();
            long byteCount = 0;
            while (System.nanoTime() - startNanos < SAMPLE_NANOS) {
                for (ChangeEvent event : cursor.fetchBatch()) {
                    if (event instanceof DocumentChange change && change.document() != null) {
                        byteCount += change.document().length();
                    }
                }
            }
            return byteCount * 1e9 / (System.nanoTime() - startNanos);
        }
    }
}
