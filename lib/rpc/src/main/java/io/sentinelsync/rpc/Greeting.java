package io.sentinelsync.rpc;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * The first message in each direction of a connection. A release of feature level 1 sends none and ignores it. Later
 * releases may append fields, and must keep these, so that any two releases can compare their levels.
 *
 * @param featureLevel the highest feature level that the sender supports
 * @param processId a random number that changes when the sender restarts
 * @param socketAddress the sender's end of this connection, as the sender sees it
 * @param isLiveness the sender has opened this connection for {@link TrafficClass#LIVENESS}. Releases before 0.7 neither send
 *     nor read this field
 */
record Greeting(
        int featureLevel,
        long processId,
        Address advertisedAddress,
        int listenPort,
        Address socketAddress,
        boolean isLiveness) {
    void writeTo(BinaryWriter writer) {
        writer.writeInt(featureLevel)
                .writeLong(processId)
                .writeString(advertisedAddress.toString())
                .writeInt(listenPort)
                .writeString(socketAddress.toString())
                .writeBoolean(isLiveness);
    }

    static Greeting readFrom(BinaryReader reader) {
        return new Greeting(
                reader.readInt(),
                reader.readLong(),
                Address.parse(reader.readString()),
                reader.readInt(),
                Address.parse(reader.readString()),
                reader.hasRemaining() && reader.readBoolean());
    }
}
