package io.sentinelsync.bench.check;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.bench.check.Observation.BucketDelta;
import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Invariant;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Enumerates, in ascending order, the positions of an owner's history at which the owner's documents equal a tablet's
 * bucket. There can be several, because an insertion followed by a deletion restores a state.
 */
final class BucketMatcher {
    private static final int NONE = -1;
    /** Stands for a version from before the start position, which no later change restores. */
    private static final int SUPERSEDED_VERSION = -2;

    /** The comparison of one document between the tablet and the history. */
    private static final class Comparison {
        int tabletVersion;
        int nextOperation = NONE;
        int lastOperation = NONE;
        boolean isEqual;
    }

    private final OwnerHistory history;
    private final StreamContent view;
    private final int startPosition;
    private final BucketDelta delta;
    private final Long2ObjectMap<Comparison> comparisons;
    /** For each operation, the next one on the same document. */
    private final int[] successors;

    private int position;
    private int differenceCount;
    private long lastCommitIndex;

    /** The tablet's bucket is the history up to {@code startPosition}, followed by {@code delta}. */
    BucketMatcher(OwnerHistory history, StreamContent view, int startPosition, BucketDelta delta) {
        this.history = history;
        this.view = view;
        this.startPosition = startPosition;
        this.position = startPosition;
        this.delta = delta;
        this.successors = new int[delta.versions().size()];
        this.comparisons = new Long2ObjectOpenHashMap<>(successors.length);
        for (int operation = 0; operation < successors.length; operation++) {
            indexOperation(operation);
        }
        differenceCount = comparisons.size();
        skipInvisibleChanges();
    }

    static BucketMatcher forUnchangedBucket(OwnerHistory history, StreamContent view, int position) {
        var delta = new BucketDelta(history.getOwnerKey(), false, LongList.of(), IntList.of(), IntList.of());
        return new BucketMatcher(history, view, position, delta);
    }

    private void indexOperation(int operation) {
        long documentKey = delta.documentKeys().getLong(operation);
        Comparison comparison = comparisons.get(documentKey);
        if (comparison == null) {
            comparison = new Comparison();
            comparison.nextOperation = operation;
            comparisons.put(documentKey, comparison);
        } else {
            successors[comparison.lastOperation] = operation;
        }
        successors[operation] = NONE;
        comparison.lastOperation = operation;
        comparison.tabletVersion = delta.versions().getInt(operation);
    }

    /** Advances to the first matching position that includes all changes through {@code commitIndex}, if one exists. */
    boolean advanceThrough(long commitIndex) {
        while (differenceCount > 0 || getNextCommitIndex() <= commitIndex) {
            if (position == history.getEndPosition()) {
                return false;
            }
            consumeChange();
            skipInvisibleChanges();
        }
        return true;
    }

    private void consumeChange() {
        long documentKey = history.getDocumentKey(position);
        int version = history.getVersion(position);
        Comparison comparison = comparisons.get(documentKey);
        if (comparison == null) {
            comparison = new Comparison();
            comparison.tabletVersion = history.isAddition(position) ? Documents.ABSENT_VERSION : SUPERSEDED_VERSION;
            comparison.isEqual = true;
            comparisons.put(documentKey, comparison);
        }
        if (comparison.nextOperation != NONE && delta.versions().getInt(comparison.nextOperation) == version) {
            comparison.nextOperation = successors[comparison.nextOperation];
        }
        boolean isEqual = comparison.nextOperation == NONE && comparison.tabletVersion == version;
        if (isEqual != comparison.isEqual) {
            differenceCount += isEqual ? -1 : 1;
            comparison.isEqual = isEqual;
        }
        lastCommitIndex = history.getCommitIndex(position);
        position++;
    }

    private void skipInvisibleChanges() {
        while (position < history.getEndPosition() && !history.isVisible(position, view)) {
            position++;
        }
    }

    private long getNextCommitIndex() {
        return position < history.getEndPosition() ? history.getCommitIndex(position) : Long.MAX_VALUE;
    }

    long getLastCommitIndex() {
        return lastCommitIndex;
    }

    int getPosition() {
        return position;
    }

    OwnerHistory getHistory() {
        return history;
    }

    BucketDelta getDelta() {
        return delta;
    }

    /** Returns whether the tablet received an operation on {@code documentKey}. */
    boolean hasOperation(long documentKey) {
        Comparison comparison = comparisons.get(documentKey);
        return comparison != null && comparison.lastOperation != NONE;
    }

    /** Returns the size of the row that the tablet received last, if it has {@code version}; otherwise 0. */
    int getFinalRowSize(long documentKey, int version) {
        Comparison comparison = comparisons.get(documentKey);
        boolean isFinal = comparison != null && comparison.lastOperation != NONE && comparison.tabletVersion == version;
        return isFinal ? delta.rowSizes().getInt(requireNonNull(comparison).lastOperation) : 0;
    }

    /** Explains why {@link #advanceThrough} failed for {@code commitIndex}. */
    ViolationException explainMismatch(long commitIndex) {
        String bucket = Keys.formatOwnerKey(history.getOwnerKey());
        for (Comparison comparison : comparisons.values()) {
            if (comparison.nextOperation != NONE) {
                return explainUnmatchedOperation(bucket, comparison.nextOperation);
            }
        }
        int missing = IntStream.range(startPosition, position)
                .filter(this::isMissingOnTablet)
                .findFirst()
                .orElse(startPosition);
        return new ViolationException(
                Invariant.WHOLE_CHECKPOINTS,
                "The state must include commitIndex=%d, but bucket %s lacks %s from commitIndex=%d."
                        .formatted(
                                commitIndex,
                                bucket,
                                describeOperation(history.getDocumentKey(missing), history.getVersion(missing)),
                                history.getCommitIndex(missing)));
    }

    private boolean isMissingOnTablet(int changePosition) {
        Comparison comparison = comparisons.get(history.getDocumentKey(changePosition));
        int version = history.getVersion(changePosition);
        return comparison != null
                && !comparison.isEqual
                && (version == Documents.ABSENT_VERSION || version > comparison.tabletVersion);
    }

    private ViolationException explainUnmatchedOperation(String bucket, int operation) {
        long documentKey = delta.documentKeys().getLong(operation);
        int version = delta.versions().getInt(operation);
        List<String> changes = IntStream.range(history.getStartPosition(), history.getEndPosition())
                .filter(index -> history.getDocumentKey(index) == documentKey && history.isVisible(index, view))
                .mapToObj(index -> history.getVersion(index) + "@" + history.getCommitIndex(index))
                .toList();
        String received = "Bucket %s received %s".formatted(bucket, describeOperation(documentKey, version));
        if (changes.isEmpty()) {
            return new ViolationException(Invariant.SLICE_ISOLATION, received + ", which was never in that bucket.");
        }
        return new ViolationException(
                Invariant.EXACTLY_ONCE_IN_ORDER,
                "%s, which is repeated, out of order or was never committed. Last changes as version@commitIndex: %s"
                        .formatted(received, changes.subList(Math.max(0, changes.size() - 10), changes.size())));
    }

    private String describeOperation(long documentKey, int version) {
        String document = view.formatDocumentKey(documentKey);
        return version == Documents.ABSENT_VERSION
                ? "REMOVE " + document
                : "PUT %s version=%d".formatted(document, version);
    }
}
