package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events that the shards of one stream read under one revision of its rules. Every shard receives the key of every
 * document event of the stream's collections (S1), and the document only if it can have a row in that shard. Thread-safe.
 */
public final class StreamFilter {
    /** Shards that keep up read the same events at about the same time. This covers 100 ms at 150,000 writes/s. */
    private static final int CACHED_MASK_COUNT = 1 << 14;

    /** The mask of one event of a segment. */
    private static final class CachedMask {
        long segmentId;
        long eventIndex = -1;
        long mask;
    }

    private final StreamId streamId;
    private final String ruleSet;
    private final int shardCount;
    private final CollectionFilter collections;
    private final ToLongBiFunction<String, Bytes> maskFunction;

    /** A direct-mapped cache. Each element's monitor protects its fields. */
    private final CachedMask[] cachedMasks;

    private volatile @Nullable CollectionFilter lastCoverage;

    /**
     * {@code maskFunction} takes a collection and a document. Bit {@code i} of its result may be 0 only if the document has no row
     * in the shard with index {@code i}, and the result may be 0 only if the rules do not reject the document either.
     */
    public StreamFilter(
            StreamId streamId,
            String ruleSet,
            int shardCount,
            CollectionFilter collections,
            ToLongBiFunction<String, Bytes> maskFunction) {
        this.streamId = streamId;
        this.ruleSet = ruleSet;
        this.shardCount = shardCount;
        this.collections = collections;
        this.maskFunction = maskFunction;
        cachedMasks = new CachedMask[shardCount == 1 ? 0 : CACHED_MASK_COUNT];
        Arrays.setAll(cachedMasks, unused -> new CachedMask());
    }

    StreamId getStreamId() {
        return streamId;
    }

    String getRuleSet() {
        return ruleSet;
    }

    CollectionFilter getCollections() {
        return collections;
    }

    /** Every read asks this about the reader's coverage, so the last positive answer is cached. */
    @SuppressWarnings("ReferenceEquality")
    boolean isCoveredBy(CollectionFilter coverage) {
        if (coverage != lastCoverage && !coverage.covers(collections)) {
            return false;
        }
        lastCoverage = coverage;
        return true;
    }

    List<ShardId> listShards() {
        return IntStream.range(0, shardCount)
                .mapToObj(index -> ShardId.of(streamId, index, shardCount))
                .toList();
    }

    /**
     * Returns the event at {@code eventIndex} of a segment as {@code shardId} receives it, or null. An excluded document loses its
     * body, like a deleted one, but keeps its insert flag, which reveals a truncation if the shard has the key.
     *
     * @param shardId null for a request of feature level 5, whose sender cannot decode an insert without a body
     */
    @Nullable
    ChangeEvent filterEvent(ChangeEvent event, long segmentId, long eventIndex, @Nullable ShardId shardId) {
        if (event instanceof DocumentChange change) {
            if (!collections.matchesCollection(change.collection())) {
                return null;
            }
            Bytes document = change.document();
            if (document == null || (change.isInsert() && shardId == null)) {
                return event;
            }
            long shardBit = 1L << (shardId == null ? 0 : shardId.getIndex());
            return (getMask(change.collection(), document, segmentId, eventIndex) & shardBit) != 0
                    ? event
                    : new DocumentChange(change.collection(), change.key(), null, change.isInsert());
        }
        return event instanceof Discontinuity discontinuity && !discontinuity.affects(collections) ? null : event;
    }

    /** The first shard that reads an event computes its mask. One that arrives meanwhile waits, instead of computing it again. */
    private long getMask(String collection, Bytes document, long segmentId, long eventIndex) {
        if (shardCount == 1) {
            return maskFunction.applyAsLong(collection, document);
        }
        CachedMask cached = cachedMasks[Math.floorMod(segmentId + eventIndex, CACHED_MASK_COUNT)];
        synchronized (cached) {
            if (cached.segmentId != segmentId || cached.eventIndex != eventIndex) {
                cached.mask = maskFunction.applyAsLong(collection, document);
                cached.segmentId = segmentId;
                cached.eventIndex = eventIndex;
            }
            return cached.mask;
        }
    }
}
