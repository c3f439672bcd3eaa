package io.sentinelsync.cluster.rpc;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one peer connection. */
final class InboundConnection extends FrameHandler {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    private final MethodRegistry registry;
    private final RateLimiter warningLimiter;
    private final UnaryOperator<ByteBuf> compressor;

    InboundConnection(MethodRegistry registry, RateLimiter warningLimiter, UnaryOperator<ByteBuf> compressor) {
        this.compressor = compressor;
        this.registry = registry;
        this.warningLimiter = warningLimiter;
    }

    @Override
    void handleFrame(Channel channel, int type, long callId, BinaryReader body) {
        try {
            serveRequest(channel, callId, registry.getRegistration(body.readInt()), body);
        } catch (ServiceException e) {
            sendFailure(channel, callId, e);
        }
    }

    @Override
    void handleFailure(Channel channel, Throwable cause) {
        if (!(cause instanceof IOException) && warningLimiter.tryAcquire()) {
            LOG.warn("Closed the cluster connection from {}: {}", channel.remoteAddress(), cause.toString());
        }
    }

    private <Q, R> void serveRequest(
            Channel channel, long callId, MethodRegistry.Registration<Q, R> registration, BinaryReader body) {
        RpcMethod<Q, R> method = registration.method();
        registration
                .invokeHandler(() -> method.requestCodec().decoder().apply(body))
                .thenAccept(response -> {
                    if (callId == ONE_WAY_CALL_ID) {
                        return;
                    }
                    if (!channel.isWritable()) {
                        throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The peer's response buffer is full.");
                    }
                    channel.writeAndFlush(compressor.apply(encodeFrame(
                            RESPONSE,
                            callId,
                            writer -> method.responseCodec().encoder().accept(response, writer))));
                })
                .exceptionally(failure -> {
                    sendFailure(channel, callId, translateFailure(failure));
                    return null;
                });
    }

    private static ServiceException translateFailure(Throwable failure) {
        return ServiceException.unwrapFailure(failure) instanceof RejectedExecutionException
                ? new ServiceException(RpcError.RPC_UNAVAILABLE, "The peer is stopping or has too many requests.")
                : ServiceException.from(failure);
    }

    private static void sendFailure(Channel channel, long callId, ServiceException failure) {
        if (ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR)) {
            LOG.warn("An RPC handler failed", failure);
        }
        if (callId != ONE_WAY_CALL_ID) {
            channel.writeAndFlush(encodeFrame(
                    FAILURE,
                    callId,
                    writer -> writer.writeString(failure.getCode()).writeString(failure.getMessage())));
        }
    }
}
