package io.sentinelsync.storage.engine;

import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Operations on sets of partitions, which are bit sets in the engine and sets of integers in JSON messages. */
public final class PartitionSets {
    private PartitionSets() {}

    public static Set<Integer> toSet(BitSet partitions) {
        return partitions.stream().boxed().collect(Collectors.toUnmodifiableSet());
    }

    public static BitSet toBitSet(Set<Integer> partitions) {
        var bits = new BitSet();
        partitions.forEach(bits::set);
        return bits;
    }

    public static BitSet subtract(BitSet minuend, BitSet subtrahend) {
        var difference = (BitSet) minuend.clone();
        difference.andNot(subtrahend);
        return difference;
    }
}
