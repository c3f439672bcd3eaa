package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FeedEntry;
import io.sentinelsync.core.ObservedRequest;
import io.sentinelsync.core.Operation;
import io.sentinelsync.core.StreamHead;
import io.sentinelsync.replicator.index.IndexChange;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a stream log: operations, index changes, resume position and checkpoint, which commit together (I3).
 *
 * @param predecessorHash the hash of the encoded entry that this one follows, or 0 for the first
 */
public record LogEntry(
        long predecessorHash,
        StreamProgress progress,
        List<ObservedRequest> requests,
        List<Operation> operations,
        List<IndexChange> indexChanges) {

    private static final int FORMAT_VERSION = 1;

    /** Stores the row of consecutive operations once, so a row in many buckets does not multiply the entry's size. */
    public Bytes encode() {
        var writer = new BinaryWriter(estimateEncodedSize());
        progress.writeTo(writer.writeByte(FORMAT_VERSION).writeLong(predecessorHash));
        writer.writeList(requests, ObservedRequest::writeTo).writeVarLong(operations.size());
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            if (repeatsPreviousRow(index)) {
                writer.writeBoolean(true).writeString(operation.bucket()).writeLong(operation.opId());
            } else {
                operation.writeTo(writer.writeBoolean(false));
            }
        }
        return writer.writeList(indexChanges, IndexChange::writeTo).toBytes();
    }

    /** Returns an entry whose rows and index changes are views of {@code encoded}. */
    public static LogEntry decode(Bytes encoded) {
        BinaryReader reader = new BinaryReader(encoded).checkVersion("stream log entry", FORMAT_VERSION);
        return new LogEntry(
                reader.readLong(),
                StreamProgress.readFrom(reader),
                reader.readList(ObservedRequest::readFrom),
                readOperations(reader),
                reader.readList(IndexChange::readFrom));
    }

    public FeedEntry toFeedEntry(StreamHead head) {
        return new FeedEntry(head, operations, requests);
    }

    private static List<Operation> readOperations(BinaryReader reader) {
        int count = reader.readVarInt();
        List<Operation> operations = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            if (reader.readBoolean()) {
                Operation previous = operations.get(index - 1);
                operations.add(new Operation(
                        reader.readString(),
                        reader.readLong(),
                        previous.kind(),
                        previous.checksum(),
                        previous.rowKey(),
                        previous.data()));
            } else {
                operations.add(Operation.readFrom(reader));
            }
        }
        return operations;
    }

    private boolean repeatsPreviousRow(int index) {
        if (index == 0) {
            return false;
        }
        Operation previous = operations.get(index - 1);
        Operation operation = operations.get(index);
        return operation.checksum() == previous.checksum()
                && operation.kind() == previous.kind()
                && operation.rowKey().equals(previous.rowKey())
                && operation.data().equals(previous.data());
    }

    private int estimateEncodedSize() {
        int size = 512 + 24 * requests.size();
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            size += operation.estimateSize()
                    - (repeatsPreviousRow(index) ? operation.data().length() : 0);
        }
        for (IndexChange change : indexChanges) {
            size += change.estimateSize();
        }
        return size;
    }
}
