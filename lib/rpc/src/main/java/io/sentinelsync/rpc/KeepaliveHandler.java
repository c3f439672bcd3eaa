package io.sentinelsync.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sends keepalives on an idle connection, and fails one that a partition left silent, because TCP's retransmission backoff
 * outlasts the partition. Unlike with Netty's IdleStateHandler, all connections of an event loop share one wake-up.
 */
final class KeepaliveHandler extends ChannelDuplexHandler {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration READ_TIMEOUT = FailureTimeouts.scaleMillis(5000);
    private static final long CHECKS_PER_TIMEOUT = READ_TIMEOUT.dividedBy(CHECK_INTERVAL);
    private static final long CHECKS_PER_KEEPALIVE = Duration.ofSeconds(2).dividedBy(CHECK_INTERVAL);

    private @Nullable Future<?> timer;
    private int checksSinceRead;
    private int checksSinceWrite;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timer = PeriodicTasks.scheduleAligned(context.executor(), () -> checkActivity(context), CHECK_INTERVAL);
    }

    /** Netty also removes the handlers of a closed channel. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        requireNonNull(timer).cancel(false);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        checksSinceRead = 0;
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
        checksSinceWrite = 0;
        Futures.ignoreResult(context.write(bytes, promise));
    }

    private void checkActivity(ChannelHandlerContext context) {
        if (++checksSinceRead >= CHECKS_PER_TIMEOUT) {
            context.fireExceptionCaught(new IOException("no data for %d ms".formatted(READ_TIMEOUT.toMillis())));
        } else if (++checksSinceWrite >= CHECKS_PER_KEEPALIVE) {
            Futures.ignoreResult(context.channel()
                    .writeAndFlush(FrameHandler.encodeFrame(
                            FrameHandler.KEEPALIVE, FrameHandler.ONE_WAY_CALL_ID, writer -> {})));
        }
    }
}
