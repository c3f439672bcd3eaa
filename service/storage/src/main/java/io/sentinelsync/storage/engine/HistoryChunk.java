package io.sentinelsync.storage.engine;

import com.google.common.collect.Lists;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Resume data: the ID and checksum of every operation that follows {@code start}, and the row keys of the REMOVEs among
 * them. A chunk is written once and deleted whole.
 */
record HistoryChunk(BucketPosition start, List<BucketPosition> positions, List<IndexEntry> removes) {
    static byte[] encode(BucketPosition start, List<IndexEntry> entries) {
        var writer = new BinaryWriter(16 + 10 * entries.size());
        start.writeTo(writer);
        long previousOpId = start.opId();
        for (IndexEntry entry : entries) {
            writer.writeVarLong(((entry.opId() - previousOpId) << 1) | (entry.isRemove() ? 1 : 0))
                    .writeInt(entry.checksum());
            if (entry.isRemove()) {
                writer.writeBytes(entry.removedRowKey());
            }
            previousOpId = entry.opId();
        }
        return writer.toArray();
    }

    static HistoryChunk decode(byte[] value) {
        var reader = new BinaryReader(Bytes.wrap(value));
        var chunk = new HistoryChunk(BucketPosition.readFrom(reader), new ArrayList<>(), new ArrayList<>());
        BucketPosition position = chunk.start;
        while (reader.hasRemaining()) {
            long taggedDelta = reader.readVarLong();
            int checksum = reader.readInt();
            position = new BucketPosition(position.opId() + (taggedDelta >>> 1), position.checksum() + checksum);
            chunk.positions.add(position);
            if ((taggedDelta & 1) != 0) {
                Bytes rowKey = reader.readBytes();
                chunk.removes.add(new IndexEntry(
                        position.opId(), checksum, position.checksum(), RowHash.compute(rowKey), 0, rowKey));
            }
        }
        return chunk;
    }

    /** Returns the position of the last operation with an ID up to {@code throughOpId}. */
    BucketPosition findPosition(long throughOpId) {
        for (BucketPosition position : Lists.reverse(positions)) {
            if (position.opId() <= throughOpId) {
                return position;
            }
        }
        return start;
    }
}
