package io.sentinelsync.cluster.rpc;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Codec;

/** A remote procedure. Requests and responses must be immutable: a call to the local node passes them by reference. */
public record RpcMethod<Q, R>(String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec) {
    /** The response of a method that returns nothing but success. */
    public static final Codec<Boolean> ACKNOWLEDGEMENT =
            new Codec<>((value, writer) -> writer.writeBoolean(value), BinaryReader::readBoolean);

    int getWireId() {
        return name.hashCode();
    }
}
