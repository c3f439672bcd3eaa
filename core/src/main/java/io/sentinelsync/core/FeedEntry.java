package io.sentinelsync.core;

import java.util.List;

/**
 * The part of a committed log entry that storage and gateways read.
 *
 * @param head the stream's state after the entry
 * @param operations in ascending ID order; the last ones can be above the entry's checkpoint
 * @param requests the rule set's checkpoint requests that the entry's checkpoint answers
 */
public record FeedEntry(StreamHead head, List<Operation> operations, List<ObservedRequest> requests) {
    /** Returns approximately the encoded size, for buffer limits. */
    public int estimateSize() {
        int size = 64 + 24 * requests.size();
        for (Operation operation : operations) {
            size += operation.estimateSize();
        }
        return size;
    }

    public void writeTo(BinaryWriter writer) {
        writer.reserveBytes(estimateSize());
        head.writeTo(writer);
        writer.writeList(operations, Operation::writeTo).writeList(requests, ObservedRequest::writeTo);
    }

    public static FeedEntry readFrom(BinaryReader reader) {
        return new FeedEntry(
                StreamHead.readFrom(reader),
                reader.readList(Operation::readFrom),
                reader.readList(ObservedRequest::readFrom));
    }
}
