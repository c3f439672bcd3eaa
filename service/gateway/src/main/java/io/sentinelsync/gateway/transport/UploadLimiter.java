package io.sentinelsync.gateway.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Charges one socket's incomplete request to the {@link UploadBudget}. Once the request exceeds a typical size, the
 * socket is not read until the request's token is verified. Runs on the channel's event loop.
 */
final class UploadLimiter extends ChannelInboundHandlerAdapter {
    static final int MAX_ANONYMOUS_BYTES = 48 * 1024;

    /** The handler that receives the request. */
    interface Receiver {
        /** Returns the verification of the incomplete request's token. */
        CompletableFuture<Caller> authenticateUpload();

        /** Reports {@code failure} to the client and frees the request's buffers. */
        void refuseUpload(ServiceException failure);
    }

    private final Channel channel;
    private final TransportContext context;
    private @Nullable Receiver receiver;
    /** The verification for which reading is paused. */
    private @Nullable CompletableFuture<Caller> verification;
    /** Null while the request is anonymous. */
    private @Nullable Long userKey;

    private long bufferedBytes;
    private long chargedBytes;
    private boolean isDiscarding;

    UploadLimiter(Channel channel, TransportContext context) {
        this.channel = channel;
        this.context = context;
    }

    void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
    }

    /** Returns the size of the request that is being received. */
    long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Reports that the bytes read so far are no longer buffered. */
    void releaseBytes() {
        releaseCharge();
        bufferedBytes = 0;
        userKey = null;
        resumeReading();
    }

    /** Drops all further input. Closing instead would reset the socket before the client reads the error. */
    void discardInput() {
        isDiscarding = true;
        releaseBytes();
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        var bytes = (ByteBuf) message;
        if (isDiscarding) {
            bytes.release();
            return;
        }
        bufferedBytes += bytes.readableBytes();
        handlerContext.fireChannelRead(bytes);
        chargeBytes();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext handlerContext) {
        discardInput();
    }

    private void chargeBytes() {
        if (bufferedBytes == 0) {
            return;
        }
        if (userKey != null) {
            try {
                context.uploadBudget().reserveBytes(userKey, bufferedBytes - chargedBytes);
                chargedBytes = bufferedBytes;
            } catch (ServiceException e) {
                refuseUpload(e);
            }
            return;
        }
        chargedBytes = bufferedBytes;
        if (context.uploadBudget().putAnonymousUpload(channel, bufferedBytes) > 0) {
            context.metrics()
                    .recordFailure(
                            GatewayError.LIMIT_EXCEEDED.createException(
                                    "Closed the socket of the oldest incomplete request, because those without a verified token exceed a quarter of maxBufferedBytes."));
        }
        if (bufferedBytes > MAX_ANONYMOUS_BYTES && verification == null) {
            awaitVerification(requireNonNull(receiver).authenticateUpload().copy());
        }
    }

    private void awaitVerification(CompletableFuture<Caller> started) {
        verification = started;
        channel.config().setAutoRead(false);
        Futures.onCompletion(
                started,
                (caller, failure) -> {
                    if (verification != started) {
                        // The request was completed, or the socket closed, in the meantime.
                        return;
                    }
                    if (failure != null) {
                        refuseUpload(ServiceException.from(failure));
                        return;
                    }
                    releaseCharge();
                    userKey = caller.user().computeUserKey();
                    resumeReading();
                    chargeBytes();
                },
                channel.eventLoop());
    }

    private void refuseUpload(ServiceException failure) {
        discardInput();
        requireNonNull(receiver).refuseUpload(failure);
    }

    private void resumeReading() {
        if (verification != null) {
            verification = null;
            channel.config().setAutoRead(true);
        }
    }

    private void releaseCharge() {
        if (userKey != null) {
            context.uploadBudget().releaseBytes(userKey, chargedBytes);
        } else if (chargedBytes > 0) {
            context.uploadBudget().removeAnonymousUpload(channel);
        }
        chargedBytes = 0;
    }
}
