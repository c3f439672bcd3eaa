package io.sentinelsync.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sentinelsync.gateway.GatewayError;
import java.util.concurrent.Semaphore;

/** Bounds the memory of incomplete requests: a socket needs a permit to buffer more than a typical request. */
final class UploadLimiter extends ChannelInboundHandlerAdapter {
    private static final int MAX_BYTES_WITHOUT_PERMIT = 48 * 1024;

    private final Semaphore permits;
    private final TransportMetrics metrics;
    private long bufferedBytes;
    private boolean hasPermit;

    UploadLimiter(Semaphore permits, TransportMetrics metrics) {
        this.permits = permits;
        this.metrics = metrics;
    }

    /** Reports that the bytes read so far are no longer buffered. */
    void releaseBytes() {
        bufferedBytes = 0;
        if (hasPermit) {
            hasPermit = false;
            permits.release();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        bufferedBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        if (bufferedBytes > MAX_BYTES_WITHOUT_PERMIT && !hasPermit) {
            hasPermit = permits.tryAcquire();
            if (!hasPermit) {
                metrics.recordFailure(GatewayError.LIMIT_EXCEEDED.createException(
                        "Closed a socket because incomplete requests could exceed maxBufferedBytes."));
                context.close();
            }
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseBytes();
    }
}
