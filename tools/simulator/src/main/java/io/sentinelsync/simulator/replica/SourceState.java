package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.Codec;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SeededCollection;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.Namespace;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that changes rarely and that every router caches.
 *
 * @param version increases with every change
 * @param collections by namespace
 * @param recentFaultIds identifies injections, so that a retried one is not applied again
 * @param behavior overrides the configured behavior
 */
public record SourceState(
        int version,
        Map<String, StoredCollection> collections,
        List<InjectedFault> faults,
        List<Long> recentFaultIds,
        @Nullable SourceBehavior behavior) {
    static final Codec<SourceState> CODEC = Codec.ofJson(SourceState.class);
    private static final int MAX_RECENT_FAULT_IDS = 256;

    /**
     * A collection.
     *
     * @param id is positive, survives a rename and is never reused
     * @param originalId the ID before the first truncation, which assigns a new one; null if there was none
     */
    public record StoredCollection(
            int id, @Nullable String seededName, @Nullable Integer originalId) {
        /** The sample index lists about one in this many of the keys that are not seeded. */
        public static final int SAMPLE_INTERVAL = 32;

        /** Returns the number from which the collection's UUID derives. */
        public int getIdentity() {
            return requireNonNullElse(originalId, id);
        }

        /** Returns the ID under which the sample index is stored, as keys with empty values. */
        public int computeSampleIndexId() {
            return id | (1 << 30);
        }
    }

    /** A fault with the state version, commit index and time at which it started. */
    public record InjectedFault(Fault fault, int version, long commitIndex, long startMillis) {
        boolean isActive(long nowMillis) {
            return !(fault instanceof Fault.Timed timed)
                    || Duration.ofMillis(nowMillis - startMillis).compareTo(timed.duration()) < 0;
        }

        public boolean affectsStream(String stream) {
            return !(fault instanceof Fault.OfStreams selective)
                    || selective.streams().isEmpty()
                    || selective.streams().contains(stream);
        }
    }

    public SourceState {
        collections = ImmutableSortedMap.copyOf(collections);
    }

    public static SourceState createInitial(SimulatorConfig config) {
        var state = new SourceState(0, Map.of(), List.of(), List.of(), null);
        for (SeededCollection seeded : config.baseData().collections()) {
            state = state.withCollection(
                    new Namespace(config.database(), seeded.name()).toString(),
                    new StoredCollection(state.version + 1, seeded.name(), null));
        }
        return state;
    }

    /** Returns the active faults of {@code type} that affect {@code stream}. */
    public <T extends Fault.Timed> List<T> findFaults(Class<T> type, String stream, long nowMillis) {
        if (faults.isEmpty()) {
            return List.of();
        }
        return faults.stream()
                .filter(injected -> type.isInstance(injected.fault())
                        && injected.isActive(nowMillis)
                        && injected.affectsStream(stream))
                .map(injected -> type.cast(injected.fault()))
                .toList();
    }

    SourceState withCollection(String namespace, @Nullable StoredCollection collection) {
        Map<String, StoredCollection> updated = new HashMap<>(collections);
        updated.compute(namespace, (name, previous) -> collection);
        return new SourceState(version + 1, updated, faults, recentFaultIds, behavior);
    }

    SourceState withFault(Fault fault, long commitIndex, long nowMillis) {
        var added = new InjectedFault(fault, version + 1, commitIndex, nowMillis);
        List<InjectedFault> updated = Stream.concat(
                        faults.stream().filter(injected -> injected.isActive(nowMillis)), Stream.of(added))
                .toList();
        return new SourceState(version + 1, collections, updated, recentFaultIds, behavior);
    }

    SourceState withFaultId(long faultId) {
        List<Long> updated = Stream.concat(Stream.of(faultId), recentFaultIds.stream())
                .limit(MAX_RECENT_FAULT_IDS)
                .toList();
        return new SourceState(version + 1, collections, faults, updated, behavior);
    }

    SourceState withoutTimedFaults() {
        List<InjectedFault> updated = faults.stream()
                .filter(injected -> !(injected.fault() instanceof Fault.Timed))
                .toList();
        return new SourceState(version + 1, collections, updated, recentFaultIds, behavior);
    }

    SourceState withBehavior(SourceBehavior newBehavior) {
        return new SourceState(version + 1, collections, faults, recentFaultIds, newBehavior);
    }

    public SourceBehavior resolveBehavior(SimulatorConfig config) {
        return requireNonNullElse(behavior, config.behavior());
    }
}
