package io.sentinelsync.control.clients;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.ObservedRequest;

/** Identifies one device of one user by the hashes of their IDs. A user's stored keys are adjacent. */
public record ClientKey(long userKey, long deviceKey) {
    public static ClientKey fromIds(String userId, String clientId) {
        return new ClientKey(
                ObservedRequest.computeUserKey(userId), Bytes.fromUtf8(clientId).computeHash());
    }

    static ClientKey readFrom(BinaryReader reader) {
        return new ClientKey(reader.readLong(), reader.readLong());
    }

    BinaryWriter writeTo(BinaryWriter writer) {
        return writer.writeLong(userKey).writeLong(deviceKey);
    }

    byte[] toArray() {
        return writeTo(new BinaryWriter(2 * Long.BYTES)).toArray();
    }
}
