package io.sentinelsync.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/**
 * Identifies one stream shard: a log with its leader, index, feeds and stores, which holds the buckets of some
 * partitions of a stream.
 *
 * <p>The only shard of a stream has the stream's value. With more shards, the bits above the stream's 48 hold the sum of
 * the shard count and the index, so no shard has the stream's value. Every node thus derives a shard's stream, index and
 * count without metadata, even after the stream was deleted.
 */
public record ShardId(long value) implements Comparable<ShardId> {
    public static final int MAX_COUNT = 64;

    /** Returns shard {@code index} of a stream that has {@code count} shards. */
    public static ShardId of(StreamId streamId, int index, int count) {
        if (!isValidCount(count) || index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "streamId=%s cannot have a shard with index=%d and count=%d".formatted(streamId, index, count));
        }
        return new ShardId(count == 1 ? streamId.value() : streamId.value() | (long) (count + index) << StreamId.BITS);
    }

    /** Returns whether {@code count} is a power of two up to {@link #MAX_COUNT}. */
    public static boolean isValidCount(int count) {
        return count <= MAX_COUNT && count > 0 && Integer.bitCount(count) == 1;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ShardId parse(String hexadecimal) {
        return new ShardId(Long.parseLong(hexadecimal, 16));
    }

    public StreamId getStreamId() {
        return new StreamId(getCount() == 1 ? value : value & ((1L << StreamId.BITS) - 1));
    }

    /** Returns the number of shards of this shard's stream. */
    public int getCount() {
        return Integer.highestOneBit(getCountPlusIndex());
    }

    public int getIndex() {
        return getCountPlusIndex() - getCount();
    }

    /** Returns whether this shard's log holds the buckets of {@code partition}. */
    public boolean ownsPartition(int partition) {
        return Buckets.getShardIndex(partition, getCount()) == getIndex();
    }

    public boolean ownsBucket(String bucket) {
        return getCount() == 1 || ownsPartition(Buckets.getPartition(bucket));
    }

    /** Names this shard for an operator, who knows only the stream's ID. */
    public String formatName() {
        return (getCount() == 1 ? "" : "shard %d of ".formatted(getIndex())) + "streamId=" + getStreamId();
    }

    private int getCountPlusIndex() {
        return (int) Math.max(1, value >> StreamId.BITS);
    }

    @Override
    public int compareTo(ShardId other) {
        return Long.compare(value, other.value);
    }

    @JsonValue
    @Override
    public String toString() {
        return Long.toHexString(value);
    }
}
