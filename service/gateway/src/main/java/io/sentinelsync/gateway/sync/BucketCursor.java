package io.sentinelsync.gateway.sync;

import com.google.common.primitives.Ints;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.SubscriptionReason;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's position in one bucket, and the bucket's values in the last checkpoint line. */
final class BucketCursor {
    private static final long UNKNOWN_OP_ID = -1;

    private BucketState bucket;
    private int priority;
    private List<SubscriptionReason> reasons = List.of();
    private long afterOpId;
    /** The ID of the last operation at or below {@code afterOpId}; unknown for a position that the client reported. */
    private long lastSentOpId;
    /** Set between the pages of a storage download, which only storage can continue. */
    private @Nullable BucketRange nextRange;

    /** The marker that the client stores for {@code nextRange}, if that range needs one. */
    private @Nullable ResumeMarker marker;

    /** Whether this connection has completed a checkpoint of the bucket since its last resolution. Until then, the user may have had no access at {@code afterOpId}. */
    private boolean isLive;

    /** No PUT above {@code afterOpId} is superseded by an operation up to this ID. */
    private long checkedOpId;

    private boolean isAnnounced;
    private int announcedChecksum;
    private int announcedCount;
    private long announcedLastOpId;

    /** {@code marker} is the one that the client reported for {@code afterOpId}. */
    BucketCursor(BucketState bucket, long afterOpId, @Nullable ResumeMarker marker) {
        this.bucket = bucket;
        this.afterOpId = afterOpId;
        this.lastSentOpId = afterOpId == 0 ? 0 : UNKNOWN_OP_ID;
        this.marker = marker;
        this.nextRange = marker == null
                ? null
                : new BucketRange(bucket.getName(), afterOpId, marker.state().encode());
    }

    @Nullable
    ResumeMarker getMarker() {
        return marker;
    }

    void setMarker(@Nullable ResumeMarker marker) {
        this.marker = marker;
    }

    BucketState getBucket() {
        return bucket;
    }

    String getClientName() {
        return bucket.getClientName();
    }

    int getPriority() {
        return priority;
    }

    int getAnnouncedPriority() {
        return Math.max(CheckpointLine.HIGHEST_PRIORITY, priority);
    }

    int getAnnouncedCount() {
        return announcedCount;
    }

    long getAfterOpId() {
        return afterOpId;
    }

    long getAnnouncedLastOpId() {
        return announcedLastOpId;
    }

    boolean isFullDownload() {
        return afterOpId == 0;
    }

    BucketRange getRange() {
        return nextRange != null ? nextRange : new BucketRange(bucket.getName(), afterOpId);
    }

    /** Returns a range that is equal for all clients which have the same operations, or null if it is not known. */
    @Nullable
    BucketRange findCanonicalRange() {
        if (lastSentOpId == UNKNOWN_OP_ID) {
            return null;
        }
        return nextRange != null ? nextRange : new BucketRange(bucket.getName(), lastSentOpId);
    }

    void updateResolution(BucketState currentBucket, ResolvedBucket resolved) {
        isAnnounced &= priority == resolved.priority() && reasons.equals(resolved.reasons());
        // The session can have skipped checkpoints at which the user had no access.
        isLive = false;
        checkedOpId = 0;
        bucket = currentBucket;
        priority = resolved.priority();
        reasons = List.copyOf(resolved.reasons());
    }

    boolean differsFromAnnouncement(BucketSummary summary) {
        return !isAnnounced || summary.lastOpId() != announcedLastOpId || summary.checksum() != announcedChecksum;
    }

    CheckpointLine.Bucket announceSummary(BucketSummary summary) {
        isAnnounced = true;
        announcedChecksum = summary.checksum();
        announcedLastOpId = summary.lastOpId();
        announcedCount = Ints.saturatedCast(summary.count());
        return new CheckpointLine.Bucket(getClientName(), summary.checksum(), announcedCount, priority, reasons);
    }

    BucketSummary getAnnouncedSummary() {
        return new BucketSummary(announcedChecksum, announcedCount, announcedLastOpId);
    }

    boolean hasUnsentOperations() {
        return nextRange != null || afterOpId < announcedLastOpId;
    }

    /**
     * Returns the next unsent operations of the announced checkpoint, or null if they must be read from storage. Like storage,
     * the first transfer omits superseded row versions (I11).
     */
    @Nullable
    DataLine findUnsentLine() {
        if (nextRange != null) {
            return null;
        }
        if (!isLive && checkedOpId != announcedLastOpId) {
            if (bucket.mayHaveSupersededRows(afterOpId, announcedLastOpId)) {
                return bucket.findCompactedLine(afterOpId, announcedLastOpId);
            }
            checkedOpId = announcedLastOpId;
        }
        return bucket.findLine(afterOpId, announcedLastOpId);
    }

    void advancePast(DataLine line) {
        afterOpId = line.getLastOpId();
        lastSentOpId = afterOpId;
    }

    void continueAt(BucketRange range) {
        nextRange = range;
    }

    void completeThrough(long checkpointId) {
        isLive = true;
        afterOpId = checkpointId;
        lastSentOpId = announcedLastOpId;
        nextRange = null;
    }
}
