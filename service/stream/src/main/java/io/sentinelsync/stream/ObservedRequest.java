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

    /** Returns what a shard other than shard 0 logs instead of the requests of a bump, if it answers all of them. */
    public static ObservedRequest forWholeBump(long checkpointId) {
        return new ObservedRequest(0, 0, checkpointId);
    }

    public boolean coversWholeBump() {
        return userKey == 0 && nonce == 0;
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeLong(userKey).writeLong(nonce).writeLong(checkpointId);
    }

    public static ObservedRequest readFrom(BinaryReader reader) {
        return new ObservedRequest(reader.readLong(), reader.readLong(), reader.readLong());
    }
}
