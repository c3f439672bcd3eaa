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
 */
public record FeedEntry(StreamHead head, List<Operation> operations, List<ObservedRequest> requests) {

    public static final Codec<FeedEntry> CODEC = new Codec<>(FeedEntry::writeTo, FeedEntry::readFrom);

    /** Returns approximately the size with a row counted once per bucket. Both ends of a feed's window count this. */
    public int estimateSize() {
        int size = 64 + 24 * requests.size();
        for (Operation operation : operations) {
            size += operation.estimateSize();
        }
        return size;
    }

    /** Returns approximately the size with a repeated row counted once. */
    public int estimateSharedSize() {
        return 64 + 24 * requests.size() + OperationLists.estimateSize(operations);
    }

    private void writeTo(BinaryWriter writer) {
        writer.reserveBytes(estimateSharedSize());
        head.writeTo(writer);
        OperationLists.writeOperations(operations, writer).writeList(requests, ObservedRequest::writeTo);
    }

    private static FeedEntry readFrom(BinaryReader reader) {
        return new FeedEntry(
                StreamHead.readFrom(reader),
                OperationLists.readOperations(reader),
                reader.readList(ObservedRequest::readFrom));
    }
}
