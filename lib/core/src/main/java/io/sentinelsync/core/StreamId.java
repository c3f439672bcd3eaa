package io.sentinelsync.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.random.RandomGenerator;

/**
 * Identifies one version of one rule set. IDs are random because they prefix bucket names: a cluster that is rebuilt
 * from nothing must not reuse a name for which clients hold another history.
 */
public record StreamId(long value) implements Comparable<StreamId> {
    static final int BITS = 48;

    public static StreamId generate(RandomGenerator random) {
        return new StreamId(random.nextLong(1L << 44, 1L << BITS));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static StreamId parse(String hexadecimal) {
        return new StreamId(Long.parseLong(hexadecimal, 16));
    }

    /** Returns the shard of a stream that has one. If the stream has more, no node knows the result, so its use fails. */
    public ShardId getOnlyShard() {
        return ShardId.of(this, 0, 1);
    }

    @Override
    public int compareTo(StreamId other) {
        return Long.compare(value, other.value);
    }

    @JsonValue
    @Override
    public String toString() {
        return Long.toHexString(value);
    }
}
