package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Encodes the row of consecutive operations once, so that a row in many buckets does not multiply a list's size. */
public final class OperationLists {
    private OperationLists() {}

    public static BinaryWriter writeOperations(List<Operation> operations, BinaryWriter writer) {
        writer.writeVarLong(operations.size());
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            if (repeatsPreviousRow(operations, index)) {
                writer.writeBoolean(true).writeString(operation.bucket()).writeLong(operation.opId());
            } else {
                operation.writeTo(writer.writeBoolean(false));
            }
        }
        return writer;
    }

    /** Returns operations that share the instances of their repeated rows. */
    public static List<Operation> readOperations(BinaryReader reader) {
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

    /**
     * Returns equal operations whose rows are not views of a log entry or message. A view keeps its whole array reachable,
     * whereas buffer limits count only its length. A repeated row is copied once.
     */
    public static List<Operation> copyRows(List<Operation> operations) {
        List<Operation> copies = new ArrayList<>(operations.size());
        Bytes rowKey = Bytes.EMPTY;
        Bytes data = Bytes.EMPTY;
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            if (!repeatsPreviousRow(operations, index)) {
                rowKey = Bytes.wrap(operation.rowKey().toArray());
                data = Bytes.wrap(operation.data().toArray());
            }
            copies.add(new Operation(
                    operation.bucket(), operation.opId(), operation.kind(), operation.checksum(), rowKey, data));
        }
        return copies;
    }

    /** Returns approximately the size of {@link #writeOperations}. */
    public static int estimateSize(List<Operation> operations) {
        int size = 0;
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            size += operation.estimateSize()
                    - (repeatsPreviousRow(operations, index) ? operation.data().length() : 0);
        }
        return size;
    }

    public static boolean repeatsPreviousRow(List<Operation> operations, int index) {
        return index > 0 && operations.get(index).repeatsRowOf(operations.get(index - 1));
    }
}
