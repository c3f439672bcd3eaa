package io.sentinelsync.gateway.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.BodyEncoder;
import io.sentinelsync.gateway.protocol.Compression;
import io.sentinelsync.gateway.protocol.ContentNegotiation;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.ArrayList;
import java.util.List;

/** A sync stream as one HTTP response, after which the connection closes. */
final class HttpStreamConnection extends StreamConnection {
    private static final Bytes CRLF = Bytes.fromUtf8("\r\n");

    private final Encoding encoding;
    private final Compression compression;
    private final BodyEncoder bodyEncoder;
    private final SocketWriter writer;
    /** False for HTTP/1.0, which some reverse proxies use by default. */
    private final boolean isChunked;

    HttpStreamConnection(Channel channel, TransportContext context, AuthenticatedUser user, HttpRequest request) {
        super(channel, context, user);
        encoding = ContentNegotiation.selectEncoding(
                String.join(",", request.headers().getAll(HttpHeaderNames.ACCEPT)));
        compression = ContentNegotiation.selectCompression(
                String.join(",", request.headers().getAll(HttpHeaderNames.ACCEPT_ENCODING)));
        bodyEncoder = compression.createEncoder(encoding);
        writer = new SocketWriter(channel);
        isChunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    @Override
    public String describeTransport() {
        return "HTTP, %s, %s".formatted(encoding, compression.getToken());
    }

    @Override
    void writeResponseStart() {
        var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpResponses.addCommonHeaders(response)
                .set(HttpHeaderNames.CONTENT_TYPE, encoding.getMediaType())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set("x-accel-buffering", "no");
        if (compression != Compression.IDENTITY) {
            response.headers().set(HttpHeaderNames.CONTENT_ENCODING, compression.getToken());
        }
        HttpUtil.setTransferEncodingChunked(response, isChunked);
        Futures.ignoreResult(writer.writeMessage(response));
        // The codec's buffers would be most of an idle connection's memory.
        HttpRequestHandler.removeHttpHandlers(channel.pipeline());
    }

    @Override
    EncodedBatch encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer) {
        List<Bytes> parts = bodyEncoder.encodeLines(lines, isBulk, buffer);
        int byteCount = countBytes(parts);
        return new EncodedBatch(byteCount, () -> writeEncoded(parts, byteCount));
    }

    private ChannelFuture writeEncoded(List<Bytes> parts, int byteCount) {
        if (!isChunked) {
            return writer.writeBytes(parts, byteCount);
        }
        Bytes size = Bytes.fromUtf8(Integer.toHexString(byteCount));
        List<Bytes> chunk = new ArrayList<>(parts.size() + 3);
        chunk.add(size);
        chunk.add(CRLF);
        chunk.addAll(parts);
        chunk.add(CRLF);
        return writer.writeBytes(chunk, size.length() + byteCount + 2 * CRLF.length());
    }

    @Override
    void endResponse() {
        Bytes trailer = bodyEncoder.finishBody();
        if (trailer.length() > 0) {
            Futures.ignoreResult(writeEncoded(List.of(trailer), trailer.length()));
        }
        writeEncoded(List.of(), 0).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    ChannelFuture writeFailure(ServiceException failure, boolean isResponseStarted) {
        if (isResponseStarted) {
            // The protocol has no error line. The client learns the cause when it reconnects.
            return channel.newSucceededFuture();
        }
        FullHttpResponse response = HttpResponses.createError(failure);
        HttpUtil.setKeepAlive(response, false);
        return writer.writeMessage(response);
    }
}
