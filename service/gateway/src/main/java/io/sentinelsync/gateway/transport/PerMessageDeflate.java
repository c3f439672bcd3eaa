package io.sentinelsync.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtension;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtensionData;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtensionUtil;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketServerExtensionHandshaker;
import io.netty.handler.codec.http.websocketx.extensions.compression.PerMessageDeflateServerExtensionHandshaker;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.protocol.Deflate;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import java.util.List;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * WebSocket compression (RFC 7692) without context takeover, so that a connection keeps no zlib state. Netty checks the offer and
 * frames the messages. Its deflate handlers are not used, because they would compress each page again for each client, on the event
 * loop that sends confirmations. journal/gateway/websocket-compression.md has the measurements.
 */
final class PerMessageDeflate {
    /** A server may add both parameters to any offer. Without client_max_window_bits, the client chooses its window. */
    private static final String RESPONSE = "permessage-deflate; server_no_context_takeover; client_no_context_takeover";

    /** It declines server_max_window_bits, because the JDK's Deflater has a fixed window. */
    private static final WebSocketServerExtensionHandshaker HANDSHAKER = new PerMessageDeflateServerExtensionHandshaker(
            Deflater.BEST_SPEED, false, PerMessageDeflateServerExtensionHandshaker.MAX_WINDOW_SIZE, true, true, 0);

    private PerMessageDeflate() {}

    /** Returns the response's Sec-WebSocket-Extensions header, or null if {@code request} has no acceptable offer. */
    static @Nullable String negotiateExtension(HttpRequest request) {
        return request.headers().getAll(HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS).stream()
                        .anyMatch(PerMessageDeflate::hasAcceptableOffer)
                ? RESPONSE
                : null;
    }

    private static boolean hasAcceptableOffer(String header) {
        try {
            List<WebSocketExtensionData> offers = WebSocketExtensionUtil.extractExtensions(header);
            return offers.stream().anyMatch(offer -> HANDSHAKER.handshakeExtension(offer) != null);
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            // Netty throws these for a malformed offer, which a server must decline.
            return false;
        }
    }

    /** Throws INVALID_REQUEST if {@code message} has a reserved bit that the extension does not define. */
    static boolean isCompressed(WebSocketFrame message) {
        if (message.rsv() != 0 && message.rsv() != WebSocketExtension.RSV1) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "A WebSocket message has the unsupported reserved bits rsv=%d.".formatted(message.rsv()));
        }
        return message.rsv() != 0;
    }

    /**
     * Returns the compressed message of {@code frame}, whose body is already deflated and ends with a sync flush. The header is
     * a stored block, because its stream ID can differ between the body's recipients.
     */
    static WebSocketFrame createMessage(ByteBufAllocator allocator, RSocketFrame frame) {
        Bytes blockHeader = Deflate.createStoredBlockHeader(RSocketFrame.HEADER_BYTES, false);
        ByteBuf content = allocator
                .ioBuffer(blockHeader.length()
                        + RSocketFrame.HEADER_BYTES
                        + frame.body().length())
                .writeBytes(blockHeader.array(), blockHeader.offset(), blockHeader.length());
        frame.writeTo(content).writerIndex(content.writerIndex() - Deflate.FLUSH_TRAILER.length());
        return new BinaryWebSocketFrame(true, WebSocketExtension.RSV1, content);
    }
}
