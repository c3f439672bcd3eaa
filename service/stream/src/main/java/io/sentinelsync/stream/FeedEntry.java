package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import java.util.List;

/**
 * The part of a committed log entry that storage and gateways read.
 *
 * @param head the stream's state after the entry
 * @param operations in ascending ID order; the last ones can be above the entry's checkpoint
 * @param requests the rule set's checkpoint requests that the entry's checkpoint answers
 * @param checkpoints the checkpoints that the entry publishes, in ascending order; empty if the stream has one shard
 */
public record FeedEntry(
        StreamHead head,
        List<Operation> operations,
        List<ObservedRequest> requests,
        List<CheckpointRecord> checkpoints) {

    public static final Codec<FeedEntry> CODEC = new Codec<>(FeedEntry::writeTo, FeedEntry::readFrom);

    public FeedEntry(StreamHead head, List<Operation> operations, List<ObservedRequest> requests) {
        this(head, operations, requests, List.of());
    }

    /** Returns approximately the size with a row counted once per bucket. Both ends of a feed's window count this. */
    public int estimateSize() {
        int size = 64 + 24 * (requests.size() + checkpoints.size());
        for (Operation operation : operations) {
            size += operation.estimateSize();
        }
        return size;
    }

    /** Returns approximately the size with a repeated row counted once. */
    public int estimateSharedSize() {
        return 64 + 24 * (requests.size() + checkpoints.size()) + OperationLists.estimateSize(operations);
    }

    /** The entry must end its message, because it omits an empty list of checkpoints, as feature levels 1 to 5 do. */
    private void writeTo(BinaryWriter writer) {
        writer.reserveBytes(estimateSharedSize());
        head.writeTo(writer);
        OperationLists.writeOperations(operations, writer).writeList(requests, ObservedRequest::writeTo);
        if (!checkpoints.isEmpty()) {
            writer.writeList(checkpoints, CheckpointRecord::writeTo);
        }
    }

    private static FeedEntry readFrom(BinaryReader reader) {
        return new FeedEntry(
                StreamHead.readFrom(reader),
                OperationLists.readOperations(reader),
                reader.readList(ObservedRequest::readFrom),
                reader.hasRemaining() ? reader.readList(CheckpointRecord::readFrom) : List.of());
    }
}
