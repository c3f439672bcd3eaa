package io.sentinelsync.ingest.spool;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.source.ChangeEvent;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reads the blocks of a spool that hold a large event, one at a time. Every stream shard of the cluster reads each block, all at about the
 * same time, and a read takes three times the block's size. Thread-safe.
 */
final class LargeBlockDecoder {
    /** Blocks of ordinary events end at less than half of this. */
    static final int MIN_BYTES = 1 << 20;

    private record Key(long segmentId, Block block) {}

    /** The shards share the events until the collector needs their memory. */
    private final Cache<Key, List<ChangeEvent>> decodedBlocks =
            CacheBuilder.newBuilder().weakValues().build();

    /** {@code decoder} returns nothing if the block is damaged. */
    synchronized Optional<List<ChangeEvent>> decodeBlock(
            long segmentId, Block block, Supplier<Optional<List<ChangeEvent>>> decoder) {
        var key = new Key(segmentId, block);
        Optional<List<ChangeEvent>> events =
                Optional.ofNullable(decodedBlocks.getIfPresent(key)).or(decoder);
        events.ifPresent(decoded -> decodedBlocks.put(key, decoded));
        return events;
    }
}
