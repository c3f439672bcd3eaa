package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/**
 * A checkpoint request that came back through the change stream.
 *
 * @param userKey {@link #computeUserKey} of the requesting user
 * @param checkpointId the ID of the bump that carried {@code nonce}, which is the answer
 */
public record ObservedRequest(long userKey, long nonce, long checkpointId) {
    public static long computeUserKey(String userId) {
        return Bytes.fromUtf8(userId).computeHash();
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(userKey).writeLong(nonce).writeLong(checkpointId);
    }

    public static ObservedRequest readFrom(BinaryReader reader) {
        return new ObservedRequest(reader.readLong(), reader.readLong(), reader.readLong());
    }
}
