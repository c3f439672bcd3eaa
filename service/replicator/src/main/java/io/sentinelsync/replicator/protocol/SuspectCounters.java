package io.sentinelsync.replicator.protocol;

import com.google.common.collect.TreeMultiset;

/**
 * Tells {@link CheckpointGate} which proposals depend on the keys of {@link KeyRepairer}. Each suspect key has the checkpoint counter of the
 * last sentinel event before its latest mark or event. The proposals above that counter have the key's present rows.
 */
final class SuspectCounters {
    private final TreeMultiset<Long> counters = TreeMultiset.create();
    private long lastValidCounter = Long.MAX_VALUE;

    void addCounter(long counter) {
        counters.add(counter);
    }

    void removeCounter(long counter) {
        counters.remove(counter);
    }

    /** Reports that the proposals so far can have wrong rows if they are above {@code counter}. */
    void invalidateProposalsAbove(long counter) {
        lastValidCounter = Math.min(lastValidCounter, counter);
    }

    /** Returns whether the proposal with {@code counter} depends on no key that is still suspect. */
    boolean isVerified(long counter) {
        return counters.isEmpty() || counter <= counters.elementSet().first();
    }

    /** Returns the counter above which the caller must withdraw its proposals, before it adds or publishes one. */
    long takeLastValidCounter() {
        long counter = lastValidCounter;
        lastValidCounter = Long.MAX_VALUE;
        return counter;
    }
}
