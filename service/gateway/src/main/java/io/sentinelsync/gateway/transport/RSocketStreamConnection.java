package io.sentinelsync.gateway.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** A sync stream as an RSocket request-stream. Each BSON line consumes one of the client's credits. */
final class RSocketStreamConnection extends StreamConnection {
    private record PendingWrite(Iterator<Bytes> lines, ChannelPromise promise) {}

    /** Requests no reply. Its body is the last received position, which is 0 without resumption. */
    private static final RSocketFrame KEEPALIVE_FRAME =
            new RSocketFrame(0, RSocketFrame.KEEPALIVE, 0, Bytes.wrap(new byte[Long.BYTES]));

    private final int streamId;
    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>(2);
    private long credit;
    private int bytesSinceKeepalive;

    RSocketStreamConnection(Channel channel, TransportContext context, AuthenticatedUser user, int streamId) {
        super(channel, context, user);
        this.streamId = streamId;
        channel.closeFuture().addListener(ignored -> writePendingLines());
    }

    @Override
    public String describeTransport() {
        return "WebSocket, BSON";
    }

    void addCredit(int lineCount) {
        credit = Math.min(credit + lineCount, Integer.MAX_VALUE);
        writePendingLines();
    }

    @Override
    void writeResponseStart() {}

    @Override
    List<Bytes> encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer) {
        // Lines can wait for credit, while the event loop reuses its buffer for other connections.
        return lines.stream()
                .map(line -> line.encode(Encoding.BSON, new BinaryWriter()))
                .toList();
    }

    @Override
    ChannelFuture writeEncoded(List<Bytes> parts, int byteCount) {
        ChannelPromise promise = channel.newPromise();
        pendingWrites.add(new PendingWrite(parts.iterator(), promise));
        writePendingLines();
        return promise;
    }

    @Override
    ChannelFuture writeResponseEnd() {
        return channel.writeAndFlush(createPayload(RSocketFrame.FLAG_COMPLETE, Bytes.EMPTY));
    }

    @Override
    ChannelFuture writeFailure(ServiceException failure, boolean isResponseStarted) {
        return channel.writeAndFlush(
                RSocketHandler.createMessage(channel, RSocketFrame.createError(streamId, failure)));
    }

    /** On a closed channel it ignores credit, so that every pending write fails and releases its bytes. */
    private void writePendingLines() {
        while (!pendingWrites.isEmpty() && (credit > 0 || !channel.isActive())) {
            credit--;
            PendingWrite write = pendingWrites.element();
            Bytes line = write.lines().next();
            while (line.length() > RSocketFrame.MAX_BODY_BYTES) {
                writeFragment(
                        RSocketFrame.FLAG_NEXT | RSocketFrame.FLAG_FOLLOWS,
                        line.slice(0, RSocketFrame.MAX_BODY_BYTES),
                        channel.newPromise());
                line = line.slice(RSocketFrame.MAX_BODY_BYTES, line.length() - RSocketFrame.MAX_BODY_BYTES);
            }
            writeFragment(
                    RSocketFrame.FLAG_NEXT,
                    line,
                    write.lines().hasNext()
                            ? channel.newPromise()
                            : pendingWrites.remove().promise());
        }
        channel.flush();
    }

    /**
     * An SDK closes a connection on which no KEEPALIVE frame arrives for 90 s, even while data arrives. Replies to its own
     * frames queue behind all data in the buffers of the channel, the kernel and any proxy, so the data includes them.
     */
    private void writeFragment(int flags, Bytes data, ChannelPromise promise) {
        if (bytesSinceKeepalive + data.length() > RSocketFrame.MAX_BODY_BYTES) {
            bytesSinceKeepalive = 0;
            Futures.ignoreResult(channel.write(RSocketHandler.createMessage(channel, KEEPALIVE_FRAME)));
        }
        bytesSinceKeepalive += data.length();
        Futures.ignoreResult(channel.write(createPayload(flags, data), promise));
    }

    private WebSocketFrame createPayload(int flags, Bytes data) {
        return RSocketHandler.createMessage(channel, new RSocketFrame(streamId, RSocketFrame.PAYLOAD, flags, data));
    }
}
