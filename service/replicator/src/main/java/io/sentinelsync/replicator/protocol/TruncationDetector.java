package io.sentinelsync.replicator.protocol;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.log.ProbePositions;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Searches for documents that the source removed without events while their collection kept its identity, as
 * DocumentDB's {@code $out} does. After each poll it probes the next page of one collection's indexed keys. It probes
 * the collections in turn, so a small one is checked often however large the others are.
 *
 * <p>A probe is not ordered against the events, so a missing key can also be a delete that the stream has yet to apply.
 * A page with missing keys is therefore probed again after a barrier, by which the stream has applied every such
 * delete. The caller scans the range of the keys that were missing both times, and only that scan proves a removal.
 */
final class TruncationDetector {
    private static final int MAX_KEY_COUNT = 500;

    /** A shorter run of failures is a failover of the source. */
    private static final int REPORTED_FAILURE_COUNT = 10;

    private final IndexOverlay index;
    private final Sequencer sequencer;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final Map<String, DocumentKey> nextKeys;
    private final Multiset<String> consecutiveFailures = HashMultiset.create();
    private String lastCollection = "";
    private boolean isProbing;
    private int pageKeyCount;

    /** The keys that the first probe of the current page missed. The second starts at the barrier {@code barrierIndex}. */
    private Set<DocumentKey> suspectedKeys = Set.of();

    private long barrierIndex;

    TruncationDetector(
            IndexReader appliedIndex,
            IndexOverlay index,
            Sequencer sequencer,
            BarrierScheduler barriers,
            StreamEffects effects) {
        this.barriers = barriers;
        this.index = index;
        this.sequencer = sequencer;
        this.effects = effects;
        nextKeys = new TreeMap<>(ProbePositions.readFrom(appliedIndex).nextKeys());
    }

    /** Probes the next of {@code collections}, unless a page is still being probed. */
    void startProbe(NavigableSet<String> collections, ResourceLimits limits) {
        if (isProbing || !suspectedKeys.isEmpty() || collections.isEmpty()) {
            return;
        }
        nextKeys.keySet().retainAll(collections);
        consecutiveFailures.retainAll(collections);
        lastCollection = Objects.requireNonNullElse(collections.higher(lastCollection), collections.first());
        pageKeyCount = (int) Math.min(MAX_KEY_COUNT, 1 + limits.scanBytes() / EncodedChunk.OBJECT_OVERHEAD_BYTES);
        probePage();
    }

    /** Starts the second probe of a page once its barrier has arrived. */
    void observeSentinel() {
        if (!isProbing && !suspectedKeys.isEmpty() && barriers.isObserved(barrierIndex)) {
            probePage();
        }
    }

    private void probePage() {
        isProbing = true;
        IndexOverlay.RangeView view = index.openRange(
                IndexKeys.encodeDocumentKey(
                        lastCollection, nextKeys.getOrDefault(lastCollection, DocumentKey.BEFORE_ALL)),
                IndexKeys.encodeDocumentKey(lastCollection, DocumentKey.AFTER_ALL));
        effects.probeKeys(new KeyProbe(lastCollection, view, pageKeyCount));
    }

    /**
     * Returns the range that the caller must scan, if any. Unless {@code isAccepted}, the page is probed again at its
     * collection's next turn.
     */
    Optional<KeyRange> completeProbe(KeyProbe.Result result, boolean isAccepted) {
        isProbing = false;
        consecutiveFailures.setCount(result.collection(), 0);
        Set<DocumentKey> firstMissingKeys = suspectedKeys;
        suspectedKeys = Set.of();
        if (!isAccepted) {
            return Optional.empty();
        }
        if (firstMissingKeys.isEmpty() && !result.missingKeys().isEmpty()) {
            suspectedKeys = Set.copyOf(result.missingKeys());
            barrierIndex = barriers.requestBarrier();
            return Optional.empty();
        }
        boolean isChanged = result.nextKey().equals(DocumentKey.AFTER_ALL)
                ? nextKeys.remove(result.collection()) != null
                : !result.nextKey().equals(nextKeys.put(result.collection(), result.nextKey()));
        if (isChanged) {
            sequencer.addIndexChange(new ProbePositions(nextKeys).toIndexChange());
        }
        List<DocumentKey> missingKeys =
                result.missingKeys().stream().filter(firstMissingKeys::contains).toList();
        return missingKeys.isEmpty()
                ? Optional.empty()
                : Optional.of(new KeyRange(
                        missingKeys.get(0),
                        missingKeys.get(missingKeys.size() - 1).getSuccessor()));
    }

    /** A failure shows no difference, so the stream keeps publishing checkpoints. */
    void failProbe(Throwable failure) {
        isProbing = false;
        suspectedKeys = Set.of();
        consecutiveFailures.add(lastCollection);
        if (consecutiveFailures.count(lastCollection) == REPORTED_FAILURE_COUNT) {
            effects.recordEvent(Reason.of(ReplicatorError.KEY_PROBE_FAILING, """
                    The lookup of keys in collection=%s has failed failureCount=%d times in a row, so the stream cannot \
                    detect documents that $out removes. It keeps retrying. %s\
                    """.formatted(
                            lastCollection,
                            REPORTED_FAILURE_COUNT,
                            Reason.fromFailure(failure).message())));
        }
    }
}
