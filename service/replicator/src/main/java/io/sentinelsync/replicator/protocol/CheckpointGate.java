package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Publishes a sentinel event as a checkpoint only after a check has followed that event (I13). A source that reports all changes needs
 * no check, so each proposal is then published at once.
 *
 * <p>A read before the bump is not enough. A collection can be dropped or truncated without an event after that read, and another write can
 * follow before the bump. The checkpoint would show that write beside the removed rows (P2). The stream keeps applying events while a proposal
 * waits, because the check needs them. Their operations have higher IDs than the proposal (I5), so they stay unpublished.
 *
 * <p>On any source, a proposal also waits until {@link KeyRepairer} has verified the keys that were suspect at its event.
 *
 * <p>One check covers all earlier proposals. Only a proposal that the caller {@link #requireCheckpoint requires} starts a check, because each
 * check causes a further sentinel event.
 *
 * <p>While a fence holds, gateways answer requests without this stream, and a checkpoint above the fence completes those answers on a
 * client (P3). If the rules can select a collection that the stream has not scanned, a later listing cannot vouch for such a checkpoint; see {@link
 * IncompleteCheckpoints}. It must then also follow a listing that follows the lift: that of an earlier proposal's check, or that of a round which the
 * stream requests when it learns of the lift. Without that round, a lagging stream would have its next fence before any such event.
 */
final class CheckpointGate {
    /** Beyond this, a proposal replaces the newest one. The oldest ones stay, because the check in progress covers only those. */
    private static final int MAX_PROPOSAL_COUNT = 16_384;

    /**
     * @param lastOpId the last operation before the sentinel event
     * @param fenceGeneration the generation of the last fence below the event, or 0
     * @param isUnlisted whether the event can lack a collection that was renamed into the rules before the lift of that fence
     */
    private record Proposal(
            long counter, long nonce, long lastOpId, long fenceGeneration, boolean isUnlisted, long receivedNanos) {}

    private final Sequencer sequencer;
    private final CheckpointRecorder recorder;
    private final SuspectCounters suspects;
    private final long keepaliveNanos;

    /** In ascending order. */
    private final Deque<Proposal> proposals = new ArrayDeque<>();

    /** The sequencer's count of scan starts at the proposals. A later scan shows that they can be incomplete. */
    private long scanStartCount;

    /** The stream needs a checkpoint at or above this counter. */
    private long requiredCounter;

    private long requiredAtNanos;
    private long publishedCounter;
    private long publishedEventNanos;

    /** The generation of the last fence below a proposal. */
    private long fenceGeneration;

    /** Later sentinel events follow a listing of only scanned collections, which has followed the lift of this generation. */
    private long listedGeneration;

    CheckpointGate(
            Sequencer sequencer,
            CheckpointRecorder recorder,
            SuspectCounters suspects,
            long keepaliveNanos,
            long nowNanos) {
        this.sequencer = sequencer;
        this.recorder = recorder;
        this.suspects = suspects;
        this.keepaliveNanos = keepaliveNanos;
        requiredAtNanos = nowNanos;
    }

    /** Reports that the sentinel event which was just observed follows a successful round after the lift of {@code generation}. */
    void observeListing(long generation) {
        listedGeneration = Math.max(listedGeneration, generation);
    }

    /** Requires a checkpoint at the sentinel event that was just observed, or at a later one. */
    void requireCheckpoint(long nowNanos) {
        requiredCounter = sequencer.getHighestCounter();
        requiredAtNanos = nowNanos;
    }

    /**
     * Proposes {@code sentinel}, which was just observed and must follow the lift of the fence with {@code passedGeneration}.
     * That generation is 0 if the event is the first checkpoint above no fence.
     */
    void proposeCheckpoint(SentinelDocument sentinel, long passedGeneration, long nowNanos) {
        withdrawInvalidProposals();
        boolean isUnlisted = passedGeneration > listedGeneration && sequencer.hasUnlistedCollections();
        boolean isFirstListed =
                !isUnlisted && !proposals.isEmpty() && proposals.getLast().isUnlisted();
        if (passedGeneration > fenceGeneration || isFirstListed || nowNanos - requiredAtNanos >= keepaliveNanos) {
            requireCheckpoint(nowNanos);
        }
        fenceGeneration = Math.max(fenceGeneration, passedGeneration);
        if (proposals.size() == MAX_PROPOSAL_COUNT) {
            proposals.removeLast();
        }
        proposals.add(new Proposal(
                sequencer.getHighestCounter(),
                sentinel.nonce(),
                sequencer.getLastOpId(),
                passedGeneration,
                isUnlisted,
                nowNanos));
        updateAwaitedCheck();
    }

    /** Returns whether a required proposal waits for its check, or {@link #isAwaitingRepair}. */
    boolean isAwaitingCheck() {
        return sequencer.isCheckAwaited(0) || isAwaitingRepair();
    }

    /** Returns whether only suspect keys delay the oldest proposal, so that a further sentinel event would be delayed too. */
    boolean isAwaitingRepair() {
        Proposal oldest = proposals.peek();
        return oldest != null
                && oldest.counter() <= sequencer.getCheckedCounter()
                && !suspects.isVerified(oldest.counter());
    }

    /** Returns whether the last required checkpoint is not published. Unless {@link #isAwaitingCheck}, it needs a further sentinel event. */
    boolean lacksRequiredCheckpoint() {
        return requiredCounter > publishedCounter;
    }

    /** Returns the counter of the last checkpoint that this instance has created, or 0. */
    long getPublishedCounter() {
        return publishedCounter;
    }

    /** Returns when the event of {@link #getPublishedCounter} was proposed. */
    long getPublishedEventNanos() {
        return publishedEventNanos;
    }

    boolean hasProposals() {
        return !proposals.isEmpty();
    }

    void withdrawProposals() {
        proposals.clear();
        sequencer.setAwaitedCheckCounter(0);
    }

    /** Makes checkpoints of the proposals that a check has covered, and returns whether there was one. */
    boolean publishProposals(long checkpointLowerBound) {
        withdrawInvalidProposals();
        long previousCounter = publishedCounter;
        while (!proposals.isEmpty()
                && proposals.element().counter() <= sequencer.getCheckedCounter()
                && !isAwaitingRepair()) {
            Proposal proposal = proposals.remove();
            long id = CheckpointIds.fromCounter(proposal.counter());
            listedGeneration = Math.max(listedGeneration, proposal.fenceGeneration());
            if (id > checkpointLowerBound && !proposal.isUnlisted() && sequencer.isVerifiable(proposal.counter())) {
                publishedCounter = proposal.counter();
                publishedEventNanos = proposal.receivedNanos();
                sequencer.createCheckpoint(proposal.counter(), proposal.lastOpId(), checkpointLowerBound);
                recorder.addRecord(id, proposal.nonce());
            }
        }
        updateAwaitedCheck();
        return publishedCounter > previousCounter;
    }

    /** If the required proposal was withdrawn or skipped, the newest one takes its place. */
    private void updateAwaitedCheck() {
        if (lacksRequiredCheckpoint() && !proposals.isEmpty()) {
            if (proposals.element().counter() > requiredCounter) {
                requiredCounter = proposals.getLast().counter();
            }
            sequencer.setAwaitedCheckCounter(
                    Math.min(requiredCounter, proposals.getLast().counter()));
        }
    }

    private void withdrawInvalidProposals() {
        if (scanStartCount != sequencer.getScanStartCount()) {
            scanStartCount = sequencer.getScanStartCount();
            withdrawProposals();
        }
        long lastValidCounter = suspects.takeLastValidCounter();
        while (!proposals.isEmpty() && proposals.getLast().counter() > lastValidCounter) {
            proposals.removeLast();
            sequencer.setAwaitedCheckCounter(0);
        }
    }
}
