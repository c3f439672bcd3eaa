package io.sentinelsync.replicator;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.StreamState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator sees of a stream.
 *
 * @param leader null if no leader answered; the state is then STALLED or RETIRED and the values are a follower's
 * @param reasonCode the error code that explains {@code state}; empty while STREAMING
 * @param reason the explanation of {@code state}; empty while STREAMING
 * @param lastSnapshotReason why the latest snapshot started, kept after it ends
 * @param lagMillis how long ago the source wrote the last sentinel event that the stream has reached; see {@code HeadTimeline}
 * @param storageLagMillis the age of the oldest log entry that no live copy of some partition has applied
 * @param tokenAgeMillis the age of the logged resume token
 * @param readsSpools false while the stream reads the source through a cursor of its own, or has no leader
 * @param ownCursorMillis how long the leader has not read the spools, counted from the first status request that saw it
 * @param snapshot null unless a snapshot is incomplete
 * @param rejectedDocuments the first of the {@code rejectedDocumentCount} documents that cannot become rows
 * @param staging null unless the stream has started the scan for staged rules
 */
public record StreamStatus(
        StreamId id,
        @Nullable NodeId leader,
        StreamState state,
        String reasonCode,
        String reason,
        long checkpointId,
        long resnapshotCount,
        String lastSnapshotReason,
        long lagMillis,
        long storageLagMillis,
        long tokenAgeMillis,
        boolean readsSpools,
        long ownCursorMillis,
        @Nullable SnapshotProgress snapshot,
        long rejectedDocumentCount,
        List<RejectedDocument> rejectedDocuments,
        Counters counters,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StagingProgress staging) {

    /**
     * The progress of the scan for the rules that {@code revision} stages.
     *
     * @param fraction an estimate from 0 to 1
     * @param completedOpId 0 until the scan is complete. A checkpoint at or above this ID then has all staged rows
     * @param problem why the scan has failed or makes no progress, or empty
     */
    public record StagingProgress(
            int revision,
            long scannedDocumentCount,
            long scannedBytes,
            double fraction,
            long completedOpId,
            boolean failed,
            String problem) {}

    /** Above this {@code lagMillis}, status reports a problem and a migration moves no users to the stream. */
    public static final long MAX_HEALTHY_LAG_MILLIS = 2000;

    public static final int MAX_LISTED_REJECTIONS = 100;

    public StreamStatus withReason(String newReasonCode, String newReason) {
        return new StreamStatus(
                id,
                leader,
                state,
                newReasonCode,
                newReason,
                checkpointId,
                resnapshotCount,
                lastSnapshotReason,
                lagMillis,
                storageLagMillis,
                tokenAgeMillis,
                readsSpools,
                ownCursorMillis,
                snapshot,
                rejectedDocumentCount,
                rejectedDocuments,
                counters,
                staging);
    }

    /**
     * The progress of an incomplete snapshot.
     *
     * @param fraction an estimate from 0 to 1
     * @param estimatedRemainingSeconds null until there is enough progress for an estimate, and once the estimated documents are read
     * @param reloadPending whether the log has a wait for a reload. Unlike the reason, it outlasts a stall, a pause and a change of leader
     */
    public record SnapshotProgress(
            long scannedDocumentCount,
            long scannedBytes,
            double fraction,
            @Nullable Long estimatedRemainingSeconds,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reloadPending) {}

    /** A document that is in no bucket until a write fixes it. {@code key} is its {@code _id} as extended JSON. */
    public record RejectedDocument(String collection, String key, String cause) {}

    /**
     * Totals since the stream was created, and its disk use on the answering node.
     *
     * @param changeCount source changes applied, including those outside the stream's rules
     */
    public record Counters(long changeCount, long operationCount, long logIndex, long logBytes, long indexBytes) {}
}
