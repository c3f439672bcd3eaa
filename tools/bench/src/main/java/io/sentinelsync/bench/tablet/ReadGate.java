package io.sentinelsync.bench.tablet;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.core.PeriodicTasks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Stops reading from a socket during a partition, while the link is busy, or on request. */
public final class ReadGate extends ChannelDuplexHandler {
    private final LongSupplier partitionEndMicros;
    private final Queue<ByteBuf> heldBuffers = new ArrayDeque<>(1);
    private IntConsumer onBytes = byteCount -> {};
    private @Nullable ChannelHandlerContext context;
    private long pausedUntilMicros;
    private boolean isStopped;
    private boolean hasTimer;

    public ReadGate(LongSupplier partitionEndMicros) {
        this.partitionEndMicros = partitionEndMicros;
    }

    /** Calls {@code listener} with the size of each buffer before the next handler sees it. */
    void setByteListener(IntConsumer listener) {
        onBytes = listener;
    }

    void pauseUntil(long timeMicros) {
        pausedUntilMicros = timeMicros;
    }

    /** Keeps within all of {@code limits} from now on. It replaces the byte listener. */
    public void limitRate(List<RateLimit> limits) {
        setByteListener(byteCount ->
                limits.forEach(limit -> pauseUntil(Math.max(pausedUntilMicros, limit.chargeBytes(byteCount)))));
    }

    public void setStopped(boolean stopped) {
        isStopped = stopped;
        if (context != null) {
            releaseBuffers(context);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        context = handlerContext;
        heldBuffers.add((ByteBuf) message);
        releaseBuffers(handlerContext);
    }

    /** Netty's decoders call {@code read} themselves when {@code autoRead} is false. */
    @Override
    public void read(ChannelHandlerContext handlerContext) {
        if (heldBuffers.isEmpty()) {
            handlerContext.read();
        }
    }

    private void releaseBuffers(ChannelHandlerContext handlerContext) {
        while (!isStopped && !hasTimer && !heldBuffers.isEmpty()) {
            long delayMicros = Math.max(pausedUntilMicros, partitionEndMicros.getAsLong()) - EpochClock.getMicros();
            if (delayMicros > 0) {
                hasTimer = true;
                Runnable resume = () -> {
                    hasTimer = false;
                    releaseBuffers(handlerContext);
                };
                PeriodicTasks.scheduleOnce(handlerContext.executor(), resume, delayMicros, TimeUnit.MICROSECONDS);
            } else {
                ByteBuf buffer = heldBuffers.remove();
                onBytes.accept(buffer.readableBytes());
                handlerContext.fireChannelRead(buffer);
            }
        }
        handlerContext.channel().config().setAutoRead(heldBuffers.isEmpty());
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext handlerContext) {
        heldBuffers.forEach(ByteBuf::release);
        heldBuffers.clear();
    }
}
