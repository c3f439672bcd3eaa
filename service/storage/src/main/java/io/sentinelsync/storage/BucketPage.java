package io.sentinelsync.storage;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.Operation;
import java.util.List;

/**
 * Operations that take a client from its position to {@code nextAfter}. The caller must send a page as one data line. Up
 * to two MOVEs stand for all of the page's omitted operations, so the client's checksum is valid only at the end of
 * the page.
 *
 * @param operations in ascending ID order. For a position below the resume floor they start with CLEAR, and their IDs
 *     and {@code nextAfter} can be below the requested position
 * @param hasMore whether operations up to the read point remain after {@code nextAfter}
 */
public record BucketPage(
        String bucket, List<Operation> operations, long nextAfter, Bytes continuation, boolean hasMore) {
    public BucketRange getNextRange() {
        return new BucketRange(bucket, nextAfter, continuation);
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeString(bucket).writeList(operations, Operation::writeWithoutBucket);
        writer.writeVarLong(nextAfter).writeBytes(continuation).writeBoolean(hasMore);
    }

    public static BucketPage readFrom(BinaryReader reader) {
        String bucket = reader.readString();
        return new BucketPage(
                bucket,
                reader.readList(element -> Operation.readWithoutBucket(bucket, element)),
                reader.readVarLong(),
                // A copy, because a view would keep the whole response reachable.
                Bytes.wrap(reader.readBytes().toArray()),
                reader.readBoolean());
    }
}
