package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.BitSet;

/** The partitions of a store. Immutable. */
public final class PartitionState {
    static final PartitionState EMPTY = new PartitionState(new BitSet(), new BitSet(), 0, 0);

    private final BitSet complete;
    private final BitSet importing;
    private final long importOpId;
    private final long generation;

    private PartitionState(BitSet complete, BitSet importing, long importOpId, long generation) {
        this.complete = complete;
        this.importing = importing;
        this.importOpId = importOpId;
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

    /** The peer's snapshot contains the operations of importing partitions up to {@code importOpId}. */
    boolean acceptsOperation(int partition, long opId) {
        return complete.get(partition) || (importing.get(partition) && opId > importOpId);
    }

    long getImportOpId() {
        return importOpId;
    }

    /** Increases with every change while the store is open. */
    long getGeneration() {
        return generation;
    }

    PartitionState withComplete(BitSet partitions) {
        return new PartitionState((BitSet) partitions.clone(), importing, importOpId, generation + 1);
    }

    PartitionState withImport(BitSet partitions, long throughOpId) {
        return new PartitionState(complete, (BitSet) partitions.clone(), throughOpId, generation + 1);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeBytes(Bytes.wrap(complete.toByteArray())).writeBytes(Bytes.wrap(importing.toByteArray()));
    }

    static PartitionState readFrom(BinaryReader reader) {
        return new PartitionState(
                BitSet.valueOf(reader.readBytes().toArray()),
                BitSet.valueOf(reader.readBytes().toArray()),
                0,
                0);
    }
}
