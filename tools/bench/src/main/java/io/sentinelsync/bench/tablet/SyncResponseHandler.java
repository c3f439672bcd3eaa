package io.sentinelsync.bench.tablet;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.bench.check.ViolationException;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One {@code POST /sync/stream}. Link latency is added to the times of received lines instead of being waited for;
 * bandwidth and stalls also pause the socket. Confined to the tablet's event loop.
 */
final class SyncResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
    /** The longest inactivity timeout among the SDKs; servers send a keepalive about every 20 s. */
    private static final long INACTIVITY_TIMEOUT_MICROS = 40 * EpochClock.MICROS_PER_SECOND;
    /** A shorter backlog on the link does not justify a timer. */
    private static final long READ_AHEAD_MICROS = 5_000;

    private final Tablet tablet;
    private final Route route;
    private final LineParser parser;
    private final ChannelFuture connecting;
    private ByteBuf incompleteLine = Unpooled.EMPTY_BUFFER;
    private @Nullable ReadGate gate;
    private long lastArrivalMicros = EpochClock.getMicros();
    private @Nullable String balancedNodeId;
    private boolean hasResponse;
    private boolean isClosed;

    SyncResponseHandler(Tablet tablet, Route route, LineParser parser) {
        this.tablet = tablet;
        this.route = route;
        this.parser = parser;
        this.connecting =
                route.openChannel(tablet.getEventLoop(), tablet.getLink().getReceiveBufferBytes());
    }

    void sendRequest(byte[] body) {
        connecting.addListener(result -> {
            if (!result.isSuccess()) {
                fail(result.cause().getClass().getSimpleName());
            } else if (!isClosed) {
                startExchange(connecting.channel(), body);
            }
        });
        scheduleTimeoutCheck(Math.min(INACTIVITY_TIMEOUT_MICROS, getTimeoutMicros()));
    }

    private void startExchange(Channel channel, byte[] body) {
        LinkModel link = tablet.getLink();
        if (link.getReceiveBufferBytes() > 0) {
            channel.config()
                    .setRecvByteBufAllocator(
                            new AdaptiveRecvByteBufAllocator(2048, 2048, link.getReceiveBufferBytes()));
        }
        ReadGate readGate = channel.pipeline().get(ReadGate.class);
        readGate.setStopped(!tablet.isReading());
        readGate.setByteListener(byteCount -> {
            lastArrivalMicros = link.receiveBytes(byteCount, EpochClock.getMicros());
            readGate.pauseUntil(link.getDownloadEndMicros() - READ_AHEAD_MICROS);
            tablet.countReceivedBytes(byteCount);
        });
        gate = readGate;
        FullHttpRequest request = tablet.createRequest(route, HttpMethod.POST, "/sync/stream", body);
        request.headers().set(HttpHeaderNames.ACCEPT, "application/x-ndjson");
        if (tablet.getClient().acceptsGzip()) {
            request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
            channel.pipeline().addLast(new HttpContentDecompressor(0));
        }
        channel.pipeline().addLast(this);
        long handshakeMicros = 2 * link.drawOneWayMicros();
        tablet.sendOverLink(route, channel, request, handshakeMicros, () -> {});
    }

    private long getTimeoutMicros() {
        return hasResponse ? INACTIVITY_TIMEOUT_MICROS : tablet.getClient().requestTimeoutMillis() * 1000;
    }

    private void scheduleTimeoutCheck(long delayMicros) {
        PeriodicTasks.scheduleOnce(tablet.getEventLoop(), this::checkTimeout, delayMicros, TimeUnit.MICROSECONDS);
    }

    private void checkTimeout() {
        long remainingMicros = tablet.isReading()
                ? lastArrivalMicros + getTimeoutMicros() - EpochClock.getMicros()
                : getTimeoutMicros();
        if (remainingMicros <= 0) {
            fail(hasResponse ? "inactivity timeout" : "response timeout");
        } else if (!isClosed) {
            scheduleTimeoutCheck(remainingMicros);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            fail("truncated or malformed HTTP");
        } else if (message instanceof HttpResponse response) {
            hasResponse = true;
            balancedNodeId = response.headers().get(LoadBalancer.NODE_HEADER);
            if (response.status().code() != 200) {
                fail("HTTP " + response.status().code());
            }
        }
        if (message instanceof HttpContent content && !isClosed) {
            try {
                parseLines(context, content.content());
            } catch (ViolationException e) {
                tablet.reportViolation(e);
            }
        }
        if (message instanceof LastHttpContent) {
            fail("end of stream");
        }
    }

    private void parseLines(ChannelHandlerContext context, ByteBuf content) throws ViolationException {
        for (int length = content.bytesBefore((byte) '\n');
                length >= 0 && !isClosed;
                length = content.bytesBefore((byte) '\n')) {
            int prefixLength = incompleteLine.readableBytes();
            byte[] line = new byte[prefixLength + length];
            incompleteLine.readBytes(line, 0, prefixLength);
            releaseIncompleteLine();
            content.readBytes(line, prefixLength, length).skipBytes(1);
            switch (parser.parseLine(line)) {
                case COMPLETE_CHECKPOINT -> tablet.completeCheckpoint(lastArrivalMicros);
                case COMPLETE_PARTIAL_CHECKPOINT -> tablet.completePartialCheckpoint(lastArrivalMicros);
                case RECONNECT -> tablet.reconnectNow();
                case NONE -> {}
            }
        }
        if (content.isReadable() && !isClosed) {
            incompleteLine = ByteToMessageDecoder.COMPOSITE_CUMULATOR.cumulate(
                    context.alloc(), incompleteLine, content.retainedSlice());
        }
    }

    private void releaseIncompleteLine() {
        incompleteLine.release();
        incompleteLine = Unpooled.EMPTY_BUFFER;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause instanceof IOException ? "connection reset" : cause.toString());
    }

    /** Reconnects if nothing has arrived since {@code timeMicros}, although the tablet reads. */
    void failIfSilentSince(long timeMicros) {
        if (lastArrivalMicros <= timeMicros && tablet.isReading()) {
            fail("silent after a checkpoint request");
        }
    }

    private void fail(String cause) {
        if (!isClosed) {
            close();
            tablet.handleConnectionFailure(cause);
        }
    }

    /** Returns the node that the load balancer chose, or null without one. */
    @Nullable
    String getBalancedNodeId() {
        return balancedNodeId;
    }

    void setReading(boolean isReading) {
        lastArrivalMicros = Math.max(lastArrivalMicros, EpochClock.getMicros());
        if (gate != null) {
            gate.setStopped(!isReading);
        }
    }

    /** Stops reading permanently and leaves the socket open. */
    void leaveHalfOpen() {
        isClosed = true;
        releaseIncompleteLine();
        setReading(false);
    }

    void close() {
        leaveHalfOpen();
        if (connecting.channel().isRegistered()) {
            Futures.ignoreResult(connecting.channel().close());
        }
    }
}
