package io.sentinelsync.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the frames of one connection from their encoding until its socket has taken them, whether they wait for the event
 * loop, for the connection attempt or for the peer. Thread-safe.
 */
final class SendQueue {
    /** A connection with less queued than this accepts a frame even if slow peers have used up the node's budget. */
    static final long GUARANTEED_BYTES = 4 << 20;

    private static final long MAX_BYTES = FrameHandler.MAX_FRAME_BYTES / 2;

    /** The limit that all connections of a node share. */
    record Budget(long maxBytes, AtomicLong usedBytes) {
        Budget(long maxBytes) {
            this(maxBytes, new AtomicLong());
        }
    }

    private final Budget budget;
    private final AtomicLong queuedBytes = new AtomicLong();

    SendQueue(Budget budget) {
        this.budget = budget;
    }

    /** Releases {@code frame} and returns false if the queue is full. Otherwise the caller must write or discard it. */
    boolean offerFrame(ByteBuf frame) {
        if (queuedBytes.get() >= (budget.usedBytes().get() < budget.maxBytes() ? MAX_BYTES : GUARANTEED_BYTES)) {
            frame.release();
            return false;
        }
        addBytes(frame.readableBytes());
        return true;
    }

    void writeFrame(Channel channel, ByteBuf frame) {
        if (!channel.eventLoop().inEventLoop()) {
            // Netty logs an error if another thread adds a listener after the event loop has stopped.
            try {
                channel.eventLoop().execute(() -> writeFrame(channel, frame));
            } catch (RejectedExecutionException e) {
                discardFrame(frame);
            }
            return;
        }
        int size = frame.readableBytes();
        channel.writeAndFlush(frame).addListener(write -> addBytes(-size));
    }

    void discardFrame(ByteBuf frame) {
        addBytes(-frame.readableBytes());
        frame.release();
    }

    private void addBytes(long byteCount) {
        queuedBytes.addAndGet(byteCount);
        budget.usedBytes().addAndGet(byteCount);
    }
}
