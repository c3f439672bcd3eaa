package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.StreamContent;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;

/**
 * Checks what the tablets of one shard observed against the source's commit order. No I/O, no clock, not thread-safe.
 *
 * <p>The caller must apply every commit that preceded an observation before it passes the observation. Applying later
 * commits too is harmless.
 */
public final class Checker {
    /** Is notified when an owner gained or lost a document. */
    public interface OwnershipListener {
        void recordOwnership(long documentKey, int owner, boolean isOwned);
    }

    private final Shard shard;
    private final SourceModel source;
    private final List<TabletChecker> tablets;
    private final List<TabletChecker> finallyServedTablets;
    private final BitSet finalStreams;

    public Checker(Fleet fleet, Shard shard, CheckListener findings) {
        this.shard = shard;
        this.source = new SourceModel(fleet, shard);
        this.tablets = shard.tablets().stream()
                .mapToObj(tablet -> new TabletChecker(tablet, fleet, source, findings))
                .toList();
        this.finalStreams = fleet.getFinalStreams();
        List<String> finalRuleSets = finalStreams.stream()
                .mapToObj(stream -> fleet.getView(stream).getRuleSet())
                .toList();
        this.finallyServedTablets = shard.tablets().stream()
                .filter(tablet -> fleet.getInitialStream(tablet) >= 0)
                .filter(tablet -> finalRuleSets.contains(
                        fleet.getView(fleet.getInitialStream(tablet)).getRuleSet()))
                .mapToObj(this::getTablet)
                .toList();
    }

    private TabletChecker getTablet(int tablet) {
        return tablets.get(tablet - shard.tablets().start());
    }

    public void applyCommit(Commit commit, long nowMicros) {
        source.applyCommit(commit, nowMicros);
    }

    public void checkObservation(Observation observation) {
        if (observation instanceof Observation.OfTablet ofTablet) {
            getTablet(ofTablet.tablet()).checkObservation(ofTablet);
        } else if (observation instanceof Observation.BatchAcknowledged batch) {
            source.recordAcknowledgement(batch);
        }
    }

    /** Returns the owners whose documents were the slice of {@code tablet} at {@code commitIndex}. */
    public LongSet getOwnerKeys(int tablet, StreamContent view, long commitIndex) {
        return source.getMembership(tablet).getOwnerKeys(view, commitIndex);
    }

    /** Replays the insertions, deletions and moves among the commits applied so far. */
    public void forEachOwnershipChange(OwnershipListener listener) {
        source.forEachOwnershipChange(listener);
    }

    /** Returns whether every tablet equals its current slice and has no unconfirmed request. */
    public boolean isSettled() {
        return finallyServedTablets.stream().allMatch(tablet -> tablet.isSettled(finalStreams));
    }

    /** Reports lost answers, tablets that did not converge, and unfinished samples. */
    public void checkFinalState(long nowMicros) {
        finallyServedTablets.forEach(tablet -> tablet.checkFinalState(finalStreams, nowMicros));
    }
}
