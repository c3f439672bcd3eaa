package io.sentinelsync.gateway.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.rpc.TcpSendState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A sync stream as an RSocket request-stream. Each BSON line consumes one of the client's credits. */
final class RSocketStreamConnection extends StreamConnection {
    /** Each fragment is the body of one frame. */
    private record EncodedLine(List<Bytes> fragments, boolean isDeflated) {}

    private record PendingWrite(Iterator<EncodedLine> lines, ChannelPromise promise) {}

    /** Requests no reply. Its body is the last received position, which is 0 without resumption. */
    private static final RSocketFrame KEEPALIVE_FRAME =
            new RSocketFrame(0, RSocketFrame.KEEPALIVE, 0, Bytes.wrap(new byte[Long.BYTES]));

    private final int streamId;
    private final boolean isCompressionEnabled;
    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>(2);
    private long credit;

    /** The socket's state when it had delivered every line that has credit; null unless replies have followed those lines. */
    private @Nullable TcpSendState stateBeforeReplies;

    private long repliesStartedAtNanos;
    private int bytesSinceKeepalive;
    private boolean hasWrittenLastLine;

    RSocketStreamConnection(
            Channel channel,
            TransportContext context,
            AuthenticatedUser user,
            int streamId,
            boolean isCompressionEnabled) {
        super(channel, context, user);
        this.streamId = streamId;
        this.isCompressionEnabled = isCompressionEnabled;
        channel.closeFuture().addListener(ignored -> writePendingLines());
    }

    @Override
    public String describeTransport() {
        return isCompressionEnabled ? "WebSocket, BSON, deflate" : "WebSocket, BSON";
    }

    void addCredit(int lineCount) {
        credit = Math.min(credit + lineCount, Integer.MAX_VALUE);
        writePendingLines();
    }

    /**
     * Must precede each reply to a ping or a keepalive, which is no progress of the lines. Returns false once the token has expired,
     * because replies would keep the connection open.
     */
    boolean admitReply() {
        if (credit == 0 && stateBeforeReplies == null && channel.isActive()) {
            TcpSendState state = TcpSendState.readState(channel);
            // A transport that cannot tell reports no acknowledged bytes.
            if (state.acknowledgedBytes() > 0 && state.unacknowledgedBytes() == 0) {
                stateBeforeReplies = state;
                repliesStartedAtNanos = System.nanoTime();
            }
        }
        return !isExpired();
    }

    @Override
    TcpSendState readLineSendState() {
        if (stateBeforeReplies == null) {
            return super.readLineSendState();
        }
        long elapsedNanos = System.nanoTime() - repliesStartedAtNanos;
        return new TcpSendState(
                stateBeforeReplies.idleNanos() + elapsedNanos, stateBeforeReplies.acknowledgedBytes(), 0, 0);
    }

    @Override
    void writeResponseStart() {}

    @Override
    EncodedBatch encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer) {
        List<EncodedLine> encodedLines = new ArrayList<>(lines.size());
        int byteCount = 0;
        for (SyncLine line : lines) {
            EncodedLine encoded = encodeLine(line, isBulk);
            encodedLines.add(encoded);
            byteCount += countBytes(encoded.fragments());
        }
        return new EncodedBatch(byteCount, () -> writeLines(encodedLines));
    }

    /** Compresses the same lines as gzip over HTTP does, so a confirmation's small frames cost no compression. */
    private EncodedLine encodeLine(SyncLine line, boolean isBulk) {
        if (isCompressionEnabled && isBulk && line instanceof DataLine data) {
            return new EncodedLine(data.getDeflatedFragments(), true);
        }
        // Lines can wait for credit, while the event loop reuses its buffer for other connections.
        Bytes bytes = line.encode(Encoding.BSON, new BinaryWriter());
        List<Bytes> fragments = new ArrayList<>(1);
        for (int offset = 0; offset < bytes.length(); offset += RSocketFrame.MAX_BODY_BYTES) {
            fragments.add(bytes.slice(offset, Math.min(RSocketFrame.MAX_BODY_BYTES, bytes.length() - offset)));
        }
        return new EncodedLine(fragments, false);
    }

    private ChannelFuture writeLines(List<EncodedLine> lines) {
        ChannelPromise promise = channel.newPromise();
        pendingWrites.add(new PendingWrite(lines.iterator(), promise));
        writePendingLines();
        return promise;
    }

    /**
     * Leaves the stream open, because an SDK discards the lines that it has not processed when the stream completes. After a close, its
     * next frame would also cause a reset, which discards the lines that it has not read. An SDK reconnects at the last line by itself.
     */
    @Override
    void endResponse() {
        hasWrittenLastLine = true;
    }

    @Override
    void closeIdleChannel() {
        if (hasWrittenLastLine) {
            Futures.ignoreResult(channel.writeAndFlush(
                    RSocketHandler.createMessage(channel, createPayload(RSocketFrame.FLAG_COMPLETE, Bytes.EMPTY))));
        }
        super.closeIdleChannel();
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
            stateBeforeReplies = null;
            PendingWrite write = pendingWrites.element();
            EncodedLine line = write.lines().next();
            int lastIndex = line.fragments().size() - 1;
            for (int index = 0; index < lastIndex; index++) {
                writeFragment(line, index, RSocketFrame.FLAG_NEXT | RSocketFrame.FLAG_FOLLOWS, channel.newPromise());
            }
            writeFragment(
                    line,
                    lastIndex,
                    RSocketFrame.FLAG_NEXT,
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
    private void writeFragment(EncodedLine line, int index, int flags, ChannelPromise promise) {
        Bytes data = line.fragments().get(index);
        if (bytesSinceKeepalive + data.length() > RSocketFrame.MAX_BODY_BYTES) {
            bytesSinceKeepalive = 0;
            Futures.ignoreResult(channel.write(RSocketHandler.createMessage(channel, KEEPALIVE_FRAME)));
        }
        bytesSinceKeepalive += data.length();
        RSocketFrame payload = createPayload(flags, data);
        Futures.ignoreResult(channel.write(
                line.isDeflated()
                        ? PerMessageDeflate.createMessage(channel.alloc(), payload)
                        : RSocketHandler.createMessage(channel, payload),
                promise));
    }

    private RSocketFrame createPayload(int flags, Bytes data) {
        return new RSocketFrame(streamId, RSocketFrame.PAYLOAD, flags, data);
    }
}
