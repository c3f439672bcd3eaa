package io.sentinelsync.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;

/**
 * A remote procedure. Requests and responses must be immutable: a call to the local node passes them by reference.
 *
 * @param version changes with the layout of the request or the response. A node registers every released version, and
 *     calls a new one only once the cluster's feature level allows it
 */
public record RpcMethod<Q, R>(
        String name, int version, TrafficClass trafficClass, Codec<Q> requestCodec, Codec<R> responseCodec) {
    /** The response of a method that returns nothing but success. */
    public static final Codec<Boolean> ACKNOWLEDGEMENT =
            new Codec<>((value, writer) -> writer.writeBoolean(value), BinaryReader::readBoolean);

    /**
     * A method on the wire. Version 1 is the hash alone, as at feature level 1. Other versions start with a hash that no
     * method has, so that a release of level 1 refuses the call instead of misreading the request.
     */
    record WireId(int nameHash, int version) {
        private static final int VERSION_MARKER = 0;

        BinaryWriter writeTo(BinaryWriter writer) {
            return version == 1
                    ? writer.writeInt(nameHash)
                    : writer.writeInt(VERSION_MARKER).writeInt(nameHash).writeVarLong(version);
        }

        static WireId readFrom(BinaryReader reader) {
            int first = reader.readInt();
            return first == VERSION_MARKER ? new WireId(reader.readInt(), reader.readVarInt()) : new WireId(first, 1);
        }
    }

    public RpcMethod {
        checkArgument(
                version >= 1 && name.hashCode() != WireId.VERSION_MARKER,
                "method=%s with version=%s has no wire ID",
                name,
                version);
    }

    /** Creates version 1 of a method. */
    public RpcMethod(String name, TrafficClass trafficClass, Codec<Q> requestCodec, Codec<R> responseCodec) {
        this(name, 1, trafficClass, requestCodec, responseCodec);
    }

    WireId getWireId() {
        return new WireId(name.hashCode(), version);
    }
}
