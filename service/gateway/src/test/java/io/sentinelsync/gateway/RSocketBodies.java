package io.sentinelsync.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.bson.RawBsonDocument;

/** The bodies of a client's RSocket frames. */
final class RSocketBodies {
    static final String EMPTY_REQUEST = "{\"raw_data\":true,\"buckets\":[],\"parameters\":null}";

    private RSocketBodies() {}

    static ByteBuf createSetup(String mediaType, String authorization) {
        ByteBuf body =
                Unpooled.buffer().writeShort(1).writeShort(0).writeInt(20_000).writeInt(90_000);
        for (int index = 0; index < 2; index++) {
            body.writeByte(mediaType.length()).writeCharSequence(mediaType, UTF_8);
        }
        return appendPayload(body, mediaType, "{\"token\":\"%s\"}".formatted(authorization), EMPTY_REQUEST);
    }

    static ByteBuf createStreamRequest(String mediaType, int credit, String requestJson) {
        return appendPayload(Unpooled.buffer().writeInt(credit), mediaType, "{\"path\":\"/sync/stream\"}", requestJson);
    }

    private static ByteBuf appendPayload(ByteBuf body, String mediaType, String metadataJson, String dataJson) {
        Function<String, ByteBuffer> encoder = json -> mediaType.endsWith("bson")
                ? RawBsonDocument.parse(json).getByteBuffer().asNIO()
                : UTF_8.encode(json);
        ByteBuffer metadata = encoder.apply(metadataJson);
        return body.writeMedium(metadata.remaining()).writeBytes(metadata).writeBytes(encoder.apply(dataJson));
    }
}
