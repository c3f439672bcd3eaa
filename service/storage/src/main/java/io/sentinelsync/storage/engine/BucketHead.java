package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's compaction progress and its tail, the entries after {@link #sealed}. Mutable; compaction changes a decoded
 * head and writes it back.
 *
 * <p>The stored value is an optional header followed by tail records. A writer can therefore append a record with
 * RocksDB's concatenating merge operator, without reading the value. Invariant:
 * {@code floorOpId <= sweptOpId <= compactedOpId <= sealed.opId()}.
 */
final class BucketHead {
    private static final int HEADER_TAG = 0;
    private static final int ENTRY_TAG = 1;

    /** Follows the header if {@link #sweptSpan} is not empty. Needs feature level 7. */
    private static final int SPAN_TAG = 2;

    /** The last operation that was moved into a segment and a history chunk. */
    BucketPosition sealed = BucketPosition.START;

    /** No entry was deleted because of an operation above this ID, except in {@link #sweptSpan}. Exceeds {@link #sweptOpId} during a sweep. */
    long compactedOpId;

    /** Segments contain no REMOVE up to this ID, and no entry that an operation up to this ID supersedes. */
    long sweptOpId;

    /** History chunks cover every operation above this ID, through {@link #sealed}. */
    long floorOpId;

    /** The last ID of the oldest history chunk, or 0 if there is no chunk. */
    long oldestChunkOpId;

    /** The entries in segments. */
    EntryTotals stored = EntryTotals.ZERO;

    /** The entries in segments above {@link #compactedOpId}. */
    EntryTotals unswept = EntryTotals.ZERO;

    /** Segments can lack the PUTs of this span that its other operations supersede. Empty once {@link #compactedOpId} has reached its end. */
    SnapshotSpan sweptSpan = SnapshotSpan.NONE;

    /** {@link #stored} after the last sweep of {@link #sweptSpan}. */
    EntryTotals storedAfterSpanSweep = EntryTotals.ZERO;

    final List<IndexEntry> tail = new ArrayList<>();

    static BucketHead readFrom(RocksReader reader, BucketKeys keys) {
        return decode(reader.get(Families.HEADS, keys.getHeadKey()));
    }

    static BucketHead decode(byte @Nullable [] value) {
        var head = new BucketHead();
        var reader = new BinaryReader(value == null ? Bytes.EMPTY : Bytes.wrap(value));
        int checksum = 0;
        while (reader.hasRemaining()) {
            int tag = reader.readByte();
            if (tag == HEADER_TAG) {
                head.readHeader(reader);
                checksum = head.sealed.checksum();
            } else if (tag == SPAN_TAG) {
                head.sweptSpan = SnapshotSpan.readFrom(reader);
                head.storedAfterSpanSweep = EntryTotals.readFrom(reader);
            } else {
                IndexEntry entry = IndexEntry.readFrom(reader, checksum);
                head.tail.add(entry);
                checksum = entry.bucketChecksum();
            }
        }
        return head;
    }

    static void writeTailRecord(IndexEntry entry, BinaryWriter writer) {
        entry.writeTo(writer.writeByte(ENTRY_TAG));
    }

    byte[] encode() {
        var writer = new BinaryWriter(64 + IndexEntry.ENCODED_BYTES * tail.size());
        sealed.writeTo(writer.writeByte(HEADER_TAG));
        writer.writeVarLong(sealed.opId() - compactedOpId).writeVarLong(compactedOpId - sweptOpId);
        writer.writeVarLong(floorOpId).writeVarLong(oldestChunkOpId);
        stored.writeTo(writer);
        unswept.writeTo(writer);
        if (!sweptSpan.isEmpty()) {
            sweptSpan.writeTo(writer.writeByte(SPAN_TAG));
            storedAfterSpanSweep.writeTo(writer);
        }
        tail.forEach(entry -> writeTailRecord(entry, writer));
        return writer.toArray();
    }

    /** Returns a view of the tail entries with an ID up to {@code throughOpId}. */
    List<IndexEntry> getTailThrough(long throughOpId) {
        int count = tail.size();
        while (count > 0 && tail.get(count - 1).opId() > throughOpId) {
            count--;
        }
        return tail.subList(0, count);
    }

    private void readHeader(BinaryReader reader) {
        sealed = BucketPosition.readFrom(reader);
        compactedOpId = sealed.opId() - reader.readVarLong();
        sweptOpId = compactedOpId - reader.readVarLong();
        floorOpId = reader.readVarLong();
        oldestChunkOpId = reader.readVarLong();
        stored = EntryTotals.readFrom(reader);
        unswept = EntryTotals.readFrom(reader);
    }
}
