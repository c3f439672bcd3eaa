package io.sentinelsync.sentinel.identity;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.LostProgress;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelGenerations;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Compares the sentinel's {@link Generations} with the metadata's, and holds the result for this node (I12). The metadata
 * is <i>verified</i> once this node, or a peer, has found an intact sentinel that records no change which the metadata
 * lacks, or has stored the holds for such a change. It stays verified until its generations decrease. Thread-safe.
 */
public final class GenerationGuard {
    private final Metadata metadata;
    private final EventLog eventLog;
    private final AtomicBoolean isComparingProgress = new AtomicBoolean();

    /** The highest generations of the metadata since it was verified, or null if it is not verified. */
    @GuardedBy("this")
    private @Nullable AllGenerations verifiedGenerations;

    /** The highest membership generation that a linearizable read has lacked. It outlasts a deletion of the sentinel. */
    @GuardedBy("this")
    private long missedMembership;

    /** A view in which every rule set serves. Each checkpoint request asks, so that case takes no lock and allocates nothing. */
    private volatile @Nullable MetadataView servingView;

    private volatile boolean isSentinelBehind;

    GenerationGuard(Metadata metadata, EventLog eventLog) {
        this.metadata = metadata;
        this.eventLog = eventLog;
    }

    /** Returns the generations of this node's copy of the metadata, if it is verified. */
    public synchronized Optional<AllGenerations> findVerifiedGenerations() {
        AllGenerations current = AllGenerations.readFrom(metadata.getView());
        // A gateway can keep running while the nodes that hold the metadata are restored.
        verifiedGenerations = verifiedGenerations != null && current.isAtLeast(verifiedGenerations) ? current : null;
        return findRefusal().isPresent() ? Optional.empty() : Optional.ofNullable(verifiedGenerations);
    }

    public boolean isVerified() {
        return findVerifiedGenerations().isPresent();
    }

    /** Returns whether the last read found a sentinel that no bump has yet raised to the metadata's generations. */
    boolean isSentinelBehind() {
        return isSentinelBehind;
    }

    /** Returns why this node must not use the source: other members, which its metadata lacks, may be replicating it. */
    synchronized Optional<ServiceException> findRefusal() {
        long membership = Generations.readFrom(metadata.getView()).membership();
        if (membership >= missedMembership) {
            return Optional.empty();
        }
        return Optional.of(
                new ServiceException(SentinelError.MEMBERSHIP_OUTDATED, """
                This node's metadata has membershipGeneration=%d, but the source has recorded \
                membershipGeneration=%d, so its disk is from before a change of the cluster's members. It serves no \
                client and writes nothing to the source. Remedy: connect it to the other members, or restart it with \
                an empty disk. If they are gone for good, run `sentinel-sync cluster take-over`.\
                """.formatted(membership, missedMembership)));
    }

    /** See {@link io.sentinelsync.sentinel.SentinelClient#findClientRefusal}. */
    public Optional<ServiceException> findClientRefusal(String ruleSet) {
        return metadata.getView() == servingView ? Optional.empty() : computeClientRefusal(ruleSet);
    }

    private synchronized Optional<ServiceException> computeClientRefusal(String ruleSet) {
        boolean mayServe = isVerified();
        Optional<ServiceException> refusal = findRefusal();
        // A view that is read after the verification includes its holds.
        MetadataView view = metadata.getView();
        if (!mayServe || refusal.isPresent()) {
            // The holds are stored before the verification ends, and status already names them.
            return refusal.or(() -> findHoldRefusal(view, ruleSet)).or(() -> Optional.of(createUnverifiedError()));
        }
        if (AllGenerations.readFrom(view).equals(verifiedGenerations)
                && view.list(RuleSetRecord.TABLE).stream()
                        .allMatch(routing ->
                                RulesHold.findActive(view, routing.name()).isEmpty())) {
            servingView = view;
        }
        return findHoldRefusal(view, ruleSet);
    }

    private static Optional<ServiceException> findHoldRefusal(MetadataView view, String ruleSet) {
        return RulesHold.findActive(view, ruleSet)
                .map(hold -> new ServiceException(SentinelError.RULES_OUTDATED, hold.formatMessage(ruleSet)));
    }

    /**
     * Compares {@code sentinel}, which is from the cluster's database and has no other owner. Blocks only while the metadata
     * is unverified, so a node whose copy is merely stale keeps writing without a metadata quorum.
     */
    void inspectSentinel(@Nullable Bytes sentinel) {
        Generations recorded = SentinelGenerations.readFrom(sentinel);
        MetadataView compared = metadata.getView();
        isSentinelBehind = !recorded.isAtLeast(Generations.readFrom(compared));
        if (!Generations.readFrom(compared).isAtLeast(recorded)) {
            CompletableFuture<MetadataView> comparison = compareWithLatest(recorded);
            if (isVerified()) {
                // The next read repeats a failed comparison.
                Futures.ignoreResult(comparison);
                return;
            }
            compared = comparison.join();
        }
        if (!isVerified() && LostProgress.isSentinelAhead(compared, sentinel)) {
            // The copy of a node that has just restarted is usually stale, and its readers must start without a
            // metadata quorum. A later read verifies the metadata.
            compareProgress(sentinel);
            return;
        }
        boolean isNewCluster = SentinelEpoch.readFrom(compared).epoch() == 0;
        if (isNewCluster || SentinelDocument.parse(sentinel) instanceof SentinelDocument) {
            acceptIfCurrent(compared, new AllGenerations(recorded, SentinelGenerations.readProgress(sentinel)));
        }
    }

    /** Verifies the metadata if it has reached the generations that a peer has verified. */
    public CompletableFuture<?> acceptPeerVerification(AllGenerations peerGenerations) {
        return metadata.readLatest().thenAccept(latest -> acceptIfCurrent(latest, peerGenerations));
    }

    /** Increments the pending generations. Fails unless the metadata is verified. */
    public CompletableFuture<?> incrementPending() {
        return metadata.update((latest, changes) -> {
            if (!isVerified()) {
                throw createUnverifiedError();
            }
            if (GenerationRecord.hasPendingChange(latest)) {
                changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(latest));
            }
        });
    }

    /**
     * Stores what {@code observed} proves before the sentinel of {@code epoch} replaces it, and returns the generations for
     * that sentinel. The caller then checks {@link #findRefusal}. Blocks.
     */
    public Generations prepareRepair(@Nullable Bytes observed, SentinelEpoch epoch) {
        Generations recorded = SentinelGenerations.readFrom(observed);
        MetadataView latest = compareWithLatest(recorded).join();
        if (!isVerified()) {
            // The lost sentinel can have been that of a cluster which took over the source while this one was stopped.
            metadata.update((metadataView, changes) -> withholdEarlierCheckpoints(metadataView, changes, epoch))
                    .join();
        }
        return Generations.readFrom(latest).computeMaximum(recorded);
    }

    /**
     * Adds to {@code changes} that a takeover continues from the generations of {@code observed}.
     *
     * @param isForeign whether another cluster wrote {@code observed}. It can be a successor that has revoked access since
     */
    void adoptAtTakeover(MetadataView latest, MetadataChanges changes, @Nullable Bytes observed, boolean isForeign) {
        Generations recorded = SentinelGenerations.readFrom(observed);
        if (!isForeign || !SentinelGenerations.hasSameRules(observed, latest)) {
            RulesHold.holdIfOutdated(latest, changes, recorded.rules());
        }
        long membership = Math.max(recorded.membership(), getMissedMembership());
        if (membership > Generations.readFrom(latest).membership()) {
            // The missing members can have this cluster's ID, and then only a higher generation stops them.
            membership++;
        }
        var adopted = new Generations(recorded.rules(), membership);
        if (!Generations.readFrom(latest).isAtLeast(adopted)) {
            changes.put(GenerationRecord.KEY, GenerationRecord.readFrom(latest).adoptGenerations(adopted));
        }
    }

    /** Makes connecting clients wait for a checkpoint of {@code epoch}, because they can hold one that the streams lack (I7). */
    static void withholdEarlierCheckpoints(MetadataView metadataView, MetadataChanges changes, SentinelEpoch epoch) {
        LostProgress.raiseLowerBounds(metadataView, changes, CheckpointIds.fromCounter(epoch.firstCounter() - 1));
    }

    static ServiceException createUnverifiedError() {
        return new ServiceException(
                SentinelError.METADATA_UNVERIFIED,
                "No running node has compared the metadata with an intact sentinel, so it may be from a backup.");
    }

    /** Starts one update at a time, because an unverified writer reads the sentinel before each bump. */
    private void compareProgress(@Nullable Bytes sentinel) {
        if (isComparingProgress.compareAndSet(false, true)) {
            // The next read repeats a failed comparison.
            Futures.onCompletion(
                    metadata.update((latest, changes) -> LostProgress.recordIfLost(latest, changes, sentinel)),
                    (updated, failure) -> isComparingProgress.set(false));
        }
    }

    /** The update reads linearizably after the sentinel was read, so a stale copy holds nothing. */
    private CompletableFuture<MetadataView> compareWithLatest(Generations recorded) {
        var isOutdated = new AtomicBoolean();
        return metadata.update((latest, changes) -> {
                    isOutdated.set(RulesHold.holdIfOutdated(latest, changes, recorded.rules()));
                    if (isOutdated.get()) {
                        changes.put(
                                GenerationRecord.KEY,
                                GenerationRecord.readFrom(latest)
                                        .adoptGenerations(new Generations(recorded.rules(), 0)));
                    }
                })
                .thenApply(updated -> {
                    if (isOutdated.get()) {
                        eventLog.recordEvent(SentinelError.RULES_OUTDATED, null, """
                                The source has recorded rulesGeneration=%d, which the metadata lacked, so it was \
                                restored from before a deployment. Every rule set is held. `status` names the remedy.\
                                """.formatted(recorded.rules()));
                    }
                    if (Generations.readFrom(updated).membership() < recorded.membership()) {
                        recordMissedMembership(recorded.membership())
                                .ifPresent(
                                        refusal -> eventLog.recordEvent(refusal::getCode, null, refusal.getMessage()));
                    }
                    return updated;
                });
    }

    /** Returns the refusal if it is new. */
    private synchronized Optional<ServiceException> recordMissedMembership(long membership) {
        boolean wasRefused = findRefusal().isPresent();
        servingView = null;
        missedMembership = Math.max(missedMembership, membership);
        return wasRefused ? Optional.empty() : findRefusal();
    }

    private synchronized long getMissedMembership() {
        return missedMembership;
    }

    private synchronized void acceptIfCurrent(MetadataView compared, AllGenerations required) {
        AllGenerations generations = AllGenerations.readFrom(compared);
        if (generations.isAtLeast(required) && !isVerified()) {
            verifiedGenerations = generations;
        }
    }
}
