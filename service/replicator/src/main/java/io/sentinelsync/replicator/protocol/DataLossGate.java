package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.StreamState;
import org.jspecify.annotations.Nullable;

/**
 * Lets a snapshot become the first checkpoint above the stream's fence only while a result of {@link
 * SentinelClient#checkDataLoss} covers it. A check sees what the stream had applied when the check began. So it no longer
 * covers the snapshot after a further scan, which a drop causes, or after too many deletions.
 */
public final class DataLossGate {
    /** The {@link Sequencer}'s counts at the start of a check. */
    public record Check(long scanStartCount, long documentCountChange) {}

    private final Sequencer sequencer;
    private @Nullable Check passedCheck;
    private long spareDocumentCount;

    /** The scan start count at which a checkpoint last lacked a check, or -1. */
    private long blockedScanStartCount = -1;

    DataLossGate(Sequencer sequencer) {
        this.sequencer = sequencer;
    }

    /** Returns the check that the caller must run before the stream can publish, if any. */
    public @Nullable Check getDueCheck() {
        return blockedScanStartCount == sequencer.getScanStartCount()
                ? new Check(blockedScanStartCount, sequencer.getDocumentCountChange())
                : null;
    }

    public void recordPassedCheck(Check check, long newSpareDocumentCount) {
        passedCheck = check;
        spareDocumentCount = newSpareDocumentCount;
        blockedScanStartCount = -1;
    }

    /** Returns whether the last sentinel event may become a checkpoint. Call it only when the scans are complete. */
    boolean admitCheckpoint(@Nullable StreamFence fence) {
        boolean needsCheck = fence != null
                && sequencer.getState() != StreamState.STREAMING
                && sequencer.getLoggedCheckpointId() <= fence.getMaxCheckpointId()
                && sequencer.getHighestCounter() > fence.ceiling();
        if (!needsCheck || isCovered()) {
            return true;
        }
        blockedScanStartCount = sequencer.getScanStartCount();
        return false;
    }

    private boolean isCovered() {
        return passedCheck != null
                && passedCheck.scanStartCount() == sequencer.getScanStartCount()
                && passedCheck.documentCountChange() - sequencer.getDocumentCountChange() <= spareDocumentCount;
    }
}
