package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The disjoint key ranges that a stream has yet to scan, by key and by channel. */
final class PendingRanges {
    private final NavigableMap<Bytes, PendingRange> rangesByStart = new TreeMap<>();
    private final SetMultimap<Integer, Bytes> startsByChannel = Multimaps.newSetMultimap(new TreeMap<>(), TreeSet::new);

    void addRange(PendingRange range) {
        if (range.keys().start().compareTo(range.keys().end()) < 0) {
            rangesByStart.put(getStartKey(range), range);
            startsByChannel.put(range.channel(), getStartKey(range));
        }
    }

    /** Removes the ranges of {@code collections}, and returns them. */
    List<PendingRange> removeCollections(Collection<String> collections) {
        List<PendingRange> removed = rangesByStart.values().stream()
                .filter(range -> collections.contains(range.collection()))
                .toList();
        removed.forEach(this::removeRange);
        return removed;
    }

    /** Returns the range that contains the document of {@code collection} at {@code indexKey}. */
    @Nullable
    PendingRange findRange(String collection, Bytes indexKey) {
        Map.Entry<Bytes, PendingRange> preceding = rangesByStart.floorEntry(indexKey);
        return preceding != null
                        && preceding.getValue().collection().equals(collection)
                        && preceding.getValue().keys().containsKey(IndexKeys.decodeDocumentKey(indexKey))
                ? preceding.getValue()
                : null;
    }

    /** Makes a range start where {@code chunk} does, which must be within a pending range. */
    void splitAt(PendingRange chunk) {
        PendingRange range = requireNonNull(findRange(chunk.collection(), getStartKey(chunk)));
        DocumentKey key = chunk.keys().start();
        if (!key.equals(range.keys().start())) {
            long upperCount = Math.min(range.estimatedDocumentCount(), chunk.estimatedDocumentCount());
            addRange(range.withKeys(
                    new KeyRange(range.keys().start(), key), range.estimatedDocumentCount() - upperCount));
            addRange(range.withKeys(new KeyRange(key, range.keys().end()), upperCount));
        }
    }

    /**
     * Assigns the keys of {@code move} to its channel, as far as they are on the channel of {@code chunk} and outside that chunk. The
     * set of pending keys and the sum of the estimates stay the same.
     */
    void moveKeys(PendingRange move, PendingRange chunk) {
        for (PendingRange part : move.subtractRange(chunk)) {
            for (PendingRange range : listRanges(chunk.channel(), Integer.MAX_VALUE)) {
                if (range.overlapsRange(part)) {
                    moveKeysOfRange(part, range);
                }
            }
        }
    }

    private void moveKeysOfRange(PendingRange move, PendingRange range) {
        List<PendingRange> keptParts = range.subtractRange(move);
        long keptCount =
                keptParts.isEmpty() ? 0 : Math.max(0, range.estimatedDocumentCount() - move.estimatedDocumentCount());
        removeRange(range);
        addRange(move.withKeys(
                new KeyRange(
                        Comparators.max(range.keys().start(), move.keys().start()),
                        Comparators.min(range.keys().end(), move.keys().end())),
                range.estimatedDocumentCount() - keptCount));
        // Further moves follow in key order, so the last part keeps the estimate.
        for (PendingRange part : Lists.reverse(keptParts)) {
            addRange(part.withKeys(part.keys(), keptCount));
            keptCount = 0;
        }
    }

    /** Removes the keys from {@code startKey}, at which a range starts, to {@code endKey}. */
    void removePrefix(Bytes startKey, Bytes endKey, long documentCount) {
        PendingRange range = requireNonNull(rangesByStart.get(startKey));
        removeRange(range);
        addRange(range.withKeys(
                new KeyRange(IndexKeys.decodeDocumentKey(endKey), range.keys().end()),
                Math.max(0, range.estimatedDocumentCount() - documentCount)));
    }

    /** Returns a view of the channels that have a range. */
    Set<Integer> getChannels() {
        return startsByChannel.keySet();
    }

    List<PendingRange> listRanges(int channel, int maxCount) {
        return startsByChannel.get(channel).stream()
                .limit(maxCount)
                .map(start -> requireNonNull(rangesByStart.get(start)))
                .toList();
    }

    List<PendingRange> listRanges() {
        return List.copyOf(rangesByStart.values());
    }

    /** Returns a view of the ranges of {@code collection}, in key order. */
    Collection<PendingRange> listRanges(String collection) {
        return rangesByStart
                .subMap(
                        IndexKeys.encodeDocumentKey(collection, DocumentKey.BEFORE_ALL),
                        IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL))
                .values();
    }

    /** Returns a new set of the collections that have a range. */
    Set<String> listCollections() {
        return rangesByStart.values().stream()
                .map(PendingRange::collection)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    int getCount() {
        return rangesByStart.size();
    }

    static Bytes getStartKey(PendingRange range) {
        return IndexKeys.encodeDocumentKey(range.collection(), range.keys().start());
    }

    private void removeRange(PendingRange range) {
        rangesByStart.remove(getStartKey(range));
        startsByChannel.remove(range.channel(), getStartKey(range));
    }
}
