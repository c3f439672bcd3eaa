package io.sentinelsync.gateway.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;

/**
 * The part of RSocket 1.0 that the client protocol uses, with one frame per WebSocket message.
 *
 * @param body the bytes after the header
 */
public record RSocketFrame(int streamId, int type, int flags, Bytes body) {
    public static final int SETUP = 1;
    public static final int KEEPALIVE = 3;
    public static final int REQUEST_STREAM = 6;
    public static final int REQUEST_N = 8;
    public static final int CANCEL = 9;
    public static final int PAYLOAD = 10;
    public static final int ERROR = 11;
    public static final int FLAG_METADATA = 0x100;
    /** In a KEEPALIVE frame, the same bit requests a reply. */
    public static final int FLAG_FOLLOWS = 0x80;

    public static final int FLAG_COMPLETE = 0x40;
    public static final int FLAG_NEXT = 0x20;
    public static final int HEADER_BYTES = 6;
    /** An SDK closes a WebSocket on which no whole message arrives for 30 s, so longer lines are sent in fragments. */
    public static final int MAX_BODY_BYTES = 32 * 1024;

    private static final int REJECTED_SETUP = 0x003;
    private static final int APPLICATION_ERROR = 0x201;

    /** The metadata and data that end a frame. */
    public record Payload(Bytes metadata, Bytes data) {}

    /** The media types apply to all of the client's payloads. */
    public record Setup(String metadataType, String dataType, Payload payload) {}

    /** The body of REQUEST_STREAM, or of REQUEST_N with an empty payload. */
    public record Demand(int credit, Payload payload) {}

    /** Parses a header. This and the other parse methods throw a {@link ServiceException} for malformed input. */
    public static RSocketFrame parse(Bytes message) {
        var reader = new BinaryReader(message);
        int streamId = reader.readInt() & Integer.MAX_VALUE;
        int typeAndFlags = readUnsigned(reader, 2);
        return new RSocketFrame(streamId, typeAndFlags >>> 10, typeAndFlags & 0x3FF, reader.readRemaining());
    }

    /** Rejects the connection if {@code streamId} is 0, and otherwise fails that stream. */
    public static RSocketFrame createError(int streamId, ServiceException failure) {
        String message = "[%s] %s"
                .formatted(
                        GatewayError.fromException(failure).getProtocolCode(), GatewayError.describeForClient(failure));
        return new RSocketFrame(
                streamId,
                ERROR,
                0,
                new BinaryWriter()
                        .writeInt(streamId == 0 ? REJECTED_SETUP : APPLICATION_ERROR)
                        .writeRaw(Bytes.fromUtf8(message))
                        .toBytes());
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    public Setup parseSetup() {
        var reader = new BinaryReader(body);
        int majorVersion = reader.readInt() >>> 16;
        if (majorVersion != 1) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "Expected RSocket version 1, found %d.".formatted(majorVersion));
        }
        // The client's keepalive interval and lifetime.
        reader.readLong();
        return new Setup(
                reader.readRaw(reader.readByte()).toUtf8(),
                reader.readRaw(reader.readByte()).toUtf8(),
                readPayload(reader));
    }

    public Demand parseDemand() {
        var reader = new BinaryReader(body);
        return new Demand(reader.readInt() & Integer.MAX_VALUE, readPayload(reader));
    }

    public ByteBuf encode(ByteBufAllocator allocator) {
        return writeTo(allocator.ioBuffer(HEADER_BYTES + body.length()));
    }

    public ByteBuf writeTo(ByteBuf buffer) {
        return buffer.writeInt(streamId)
                .writeShort((type << 10) | flags)
                .writeBytes(body.array(), body.offset(), body.length());
    }

    private Payload readPayload(BinaryReader reader) {
        if (hasFlag(FLAG_FOLLOWS)) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "RSocket resumption and fragmented requests are not supported.");
        }
        Bytes metadata = hasFlag(FLAG_METADATA) ? reader.readRaw(readUnsigned(reader, 3)) : Bytes.EMPTY;
        return new Payload(metadata, reader.readRemaining());
    }

    private static int readUnsigned(BinaryReader reader, int byteCount) {
        int value = 0;
        for (int index = 0; index < byteCount; index++) {
            value = (value << 8) | reader.readByte();
        }
        return value;
    }
}
