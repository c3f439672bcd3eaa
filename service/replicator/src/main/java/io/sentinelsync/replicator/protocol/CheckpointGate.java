package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.StoredCheckpoints;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.stream.StreamState;

/**
 * Defers the first checkpoint above a fence until a catalog check has followed the lift of that fence (P3).
 *
 * <p>While a fence holds, gateways answer requests without this stream, and a checkpoint above the fence completes those
 * answers on a client. On a source that drops, renames and truncates collections without events, only a check shows that the
 * stream has noticed such a change. Every request that bypassed the stream precedes the lift, so one check covers them all.
 *
 * <p>The checkpoint that ends a snapshot waits for a check too (P2). A chunk can have been read before a truncation and merged after
 * it, and an insert of a key that is not scanned yet shows nothing. Only the {@link ReferenceKey} then reveals the removed documents.
 *
 * <p>A stream shard also waits for a check once another shard has completed the scans of a snapshot (S2). Those scans can have found a
 * drop without events. A common checkpoint would otherwise show it in that shard's buckets, and not yet in this one's.
 *
 * <p>A stream whose checks are slow is fenced again before its check ends, and its latest sentinel event is then above the next
 * fence. The stream therefore publishes the last event that it proposed, which is below that fence. The later operations stay unpublished.
 *
 * <p>A listing cannot vouch for an earlier event if the rules can select a collection that the stream has not scanned; see {@link
 * IncompleteCheckpoints}. The checkpoint must then also follow a listing that follows the lift: that of the check, or that of a round which the
 * stream requests when it learns of the lift. Without that round, a lagging stream would have its next fence before any such event.
 */
final class CheckpointGate {
    private static final long NO_PROPOSAL = 0;

    private final Sequencer sequencer;
    private final CheckpointRecorder recorder;
    private final BarrierScheduler barriers;

    /** The checkpoint counter of the last sentinel event that was proposed, until it is published or withdrawn. */
    private long proposedCounter = NO_PROPOSAL;

    /** The sequencer's count of scan starts at the proposal. A later scan shows that the proposal can be incomplete. */
    private long scanStartCount;

    /** The generation of the last fence below a proposal. */
    private long fenceGeneration;

    /** A check must follow this checkpoint counter: the first that was proposed above that fence, at the end of a snapshot, or at the end of another shard's. */
    private long requiredCheckCounter;

    /** Later sentinel events follow a listing of only scanned collections, which has followed the lift of this generation. */
    private long listedGeneration;

    /** Whether the proposal can lack a collection that was renamed into the rules before the lift. */
    private boolean isProposalUnlisted;

    CheckpointGate(
            Sequencer sequencer, CheckpointRecorder recorder, BarrierScheduler barriers, IndexReader appliedIndex) {
        this.sequencer = sequencer;
        this.recorder = recorder;
        this.barriers = barriers;
        long storedCounter = StoredCheckpoints.readRequiredCheck(appliedIndex);
        if (CheckpointIds.fromCounter(storedCounter) > sequencer.getLoggedCheckpointId()) {
            requiredCheckCounter = storedCounter;
        }
    }

    /** Requires a check that follows the sentinel event that was just observed, also from a later leader. */
    void requireCheck() {
        requiredCheckCounter = sequencer.getHighestCounter();
        sequencer.addIndexChange(StoredCheckpoints.encodeRequiredCheck(requiredCheckCounter));
        if (hasProposal()) {
            sequencer.setAwaitedCheckCounter(requiredCheckCounter);
        }
    }

    /** Reports that the sentinel event which was just observed follows a successful round after the lift of {@code generation}. */
    void observeListing(long generation) {
        listedGeneration = Math.max(listedGeneration, generation);
    }

    /**
     * Proposes {@code sentinel}, which was just observed and must follow the lift of the fence with {@code passedGeneration}.
     * That generation is 0 if the event is the first checkpoint above no fence.
     */
    void proposeCheckpoint(SentinelDocument sentinel, long passedGeneration) {
        if (isProposalUnlisted) {
            recorder.withdrawProposals();
        }
        isProposalUnlisted = passedGeneration > listedGeneration && sequencer.hasUnlistedCollections();
        recorder.addProposal(sentinel);
        if (!hasProposal() && sequencer.getState() != StreamState.STREAMING) {
            requiredCheckCounter = sequencer.getHighestCounter();
        }
        proposedCounter = sequencer.getHighestCounter();
        scanStartCount = sequencer.getScanStartCount();
        if (passedGeneration > fenceGeneration) {
            fenceGeneration = passedGeneration;
            requiredCheckCounter = proposedCounter;
        }
        sequencer.setAwaitedCheckCounter(requiredCheckCounter);
    }

    boolean hasProposal() {
        return proposedCounter != NO_PROPOSAL;
    }

    void withdrawProposal() {
        proposedCounter = NO_PROPOSAL;
        isProposalUnlisted = false;
        recorder.withdrawProposals();
        sequencer.setAwaitedCheckCounter(0);
    }

    /** Makes the proposal a checkpoint if its check has passed, and returns whether it did. Requires {@link #hasProposal}. */
    boolean publishProposal(long checkpointLowerBound) {
        if (scanStartCount != sequencer.getScanStartCount()
                || CheckpointIds.fromCounter(proposedCounter) <= checkpointLowerBound) {
            withdrawProposal();
            return false;
        }
        if (sequencer.getCheckedCounter() < requiredCheckCounter) {
            return false;
        }
        listedGeneration = Math.max(listedGeneration, fenceGeneration);
        if (isProposalUnlisted && !sequencer.isLatestAndComplete(proposedCounter)) {
            // Only the latest event is known to follow the check's listing and the scans that it has caused.
            withdrawProposal();
            barriers.requestSentinelEvent();
            return false;
        }
        sequencer.createCheckpoint(proposedCounter);
        recorder.acceptProposals(checkpointLowerBound);
        withdrawProposal();
        return true;
    }
}
