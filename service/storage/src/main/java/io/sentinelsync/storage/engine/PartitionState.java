package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.LongStream;

/** The partitions of a store, and where their payloads are. Immutable. */
public final class PartitionState {
    static final PartitionState EMPTY =
            new PartitionState(new BitSet(), new BitSet(), new long[Buckets.PARTITION_COUNT], Long.MAX_VALUE, 0);

    private final BitSet complete;
    private final BitSet importing;

    /** For each partition, the ID above which operations come from the feed; earlier ones were copied or dropped. */
    private final long[] feedStartOpIds;

    /** The last ID of the stream's first snapshot, or the maximum value until that has ended. */
    private final long snapshotEndOpId;

    private final long generation;

    private PartitionState(
            BitSet complete, BitSet importing, long[] feedStartOpIds, long snapshotEndOpId, long generation) {
        this.complete = complete;
        this.importing = importing;
        this.feedStartOpIds = feedStartOpIds;
        this.snapshotEndOpId = snapshotEndOpId;
        this.generation = generation;
    }

    /** Returns the partitions whose whole history up to the store's head is present. Only these answer reads. */
    public BitSet getComplete() {
        return (BitSet) complete.clone();
    }

    /** Returns the partitions that take new operations from the feed while older ones are copied from a peer. */
    public BitSet getImporting() {
        return (BitSet) importing.clone();
    }

    /** Returns the partitions that the feed must deliver. */
    public BitSet getSubscribed() {
        BitSet subscribed = getComplete();
        subscribed.or(importing);
        return subscribed;
    }

    boolean isComplete(int partition) {
        return complete.get(partition);
    }

    boolean acceptsOperation(int partition, long opId) {
        return (complete.get(partition) || importing.get(partition)) && opId > feedStartOpIds[partition];
    }

    /** Returns whether the payload of a stored PUT is in a pack. A packed payload for which this is false is garbage. */
    boolean isPacked(int partition, long opId) {
        return opId > snapshotEndOpId && opId > feedStartOpIds[partition];
    }

    boolean isInFirstSnapshot() {
        return snapshotEndOpId == Long.MAX_VALUE;
    }

    /** Increases with every change while the store is open. */
    long getGeneration() {
        return generation;
    }

    PartitionState withPartitions(BitSet newComplete, BitSet newImporting) {
        return new PartitionState(
                (BitSet) newComplete.clone(),
                (BitSet) newImporting.clone(),
                feedStartOpIds,
                snapshotEndOpId,
                generation + 1);
    }

    PartitionState withFeedStart(BitSet partitions, long opId) {
        long[] opIds = feedStartOpIds.clone();
        partitions.stream().forEach(partition -> opIds[partition] = opId);
        return new PartitionState(complete, importing, opIds, snapshotEndOpId, generation + 1);
    }

    PartitionState withSnapshotEnd(long opId) {
        return new PartitionState(complete, importing, feedStartOpIds, opId, generation + 1);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeBytes(Bytes.wrap(complete.toByteArray())).writeBytes(Bytes.wrap(importing.toByteArray()));
        Arrays.stream(feedStartOpIds).forEach(writer::writeVarLong);
        writer.writeLong(snapshotEndOpId);
    }

    static PartitionState readFrom(BinaryReader reader) {
        return new PartitionState(
                BitSet.valueOf(reader.readBytes().toArray()),
                BitSet.valueOf(reader.readBytes().toArray()),
                LongStream.generate(reader::readVarLong)
                        .limit(Buckets.PARTITION_COUNT)
                        .toArray(),
                reader.readLong(),
                0);
    }
}
