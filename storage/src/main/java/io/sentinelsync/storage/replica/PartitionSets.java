package io.sentinelsync.storage.replica;

import java.util.BitSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Converts between the partition sets of the engine and those of JSON messages. */
final class PartitionSets {
    private PartitionSets() {}

    static Set<Integer> toSet(BitSet partitions) {
        return partitions.stream().boxed().collect(Collectors.toUnmodifiableSet());
    }

    static BitSet toBitSet(Set<Integer> partitions) {
        var bits = new BitSet();
        partitions.forEach(bits::set);
        return bits;
    }

    static BitSet subtract(BitSet minuend, BitSet subtrahend) {
        var difference = (BitSet) minuend.clone();
        difference.andNot(subtrahend);
        return difference;
    }
}
