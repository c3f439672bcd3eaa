package io.sentinelsync.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one peer connection. */
final class InboundConnection extends FrameHandler {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    /**
     * What all inbound connections of a node share.
     *
     * @param onFirstFrame is called with the peer's greeting, or with null if its first frame is a request
     */
    record Server(
            MethodRegistry registry,
            Handshake handshake,
            Function<Address, PeerActivity> activityLookup,
            RateLimitedLogger logger,
            FrameEncoder encoder,
            SendQueue.Budget sendBudget,
            EventLoop livenessLoop,
            BiConsumer<Channel, @Nullable Greeting> onFirstFrame) {}

    private final Server server;
    private final SendQueue sendQueue;
    private boolean hasReceivedFrame;
    private @Nullable Greeting peerGreeting;

    /** The class of the last request. A peer uses each connection for one class. */
    private @Nullable TrafficClass trafficClass;

    /** Belongs to no peer until the greeting, which a release of feature level 1 does not send. */
    private PeerActivity activity = new PeerActivity();

    /** The requests that follow the greeting while the channel moves to the liveness loop; null at other times. */
    private @Nullable List<Runnable> deferredRequests;

    InboundConnection(Server server) {
        this.server = server;
        this.sendQueue = new SendQueue(server.sendBudget());
    }

    @Override
    void handleGreeting(Channel channel, Greeting greeting) {
        if (!hasReceivedFrame) {
            peerGreeting = greeting;
            activity = server.activityLookup().apply(greeting.advertisedAddress());
            reportFirstFrame(channel);
            if (greeting.isLiveness()) {
                moveToLivenessLoop(channel);
            } else {
                sendGreeting(channel);
            }
        }
    }

    @Override
    void handleFrame(Channel channel, int type, long callId, BinaryReader body) {
        if (deferredRequests != null) {
            deferredRequests.add(() -> handleFrame(channel, type, callId, body));
            return;
        }
        if (!hasReceivedFrame) {
            reportFirstFrame(channel);
        }
        try {
            server.handshake().checkFeatureLevel(channel, peerGreeting);
            activity.recordMessage();
            serveRequest(channel, callId, server.registry().getRegistration(RpcMethod.WireId.readFrom(body)), body);
        } catch (ServiceException e) {
            // The sender of a one-way message, or an earlier release, would not report these failures by itself.
            if (!ServiceException.hasCode(e, RpcError.RPC_UNAVAILABLE)) {
                server.logger().atWarn().log("{}: {}", e.getCode(), e.getMessage());
            }
            sendFailure(channel, callId, e);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        activity.recordClose();
    }

    @Override
    void handleTransferProgress(long elapsedNanos) {
        if (trafficClass != null) {
            activity.recordTransferProgress(trafficClass);
        }
    }

    @Override
    void handleFailure(Channel channel, Throwable cause) {
        if (!(cause instanceof IOException)) {
            server.logger()
                    .atWarn()
                    .log("Closed the cluster connection from {}: {}", channel.remoteAddress(), cause.toString());
        }
    }

    /** Nothing is written before the move has ended, because a write that is queued on the previous loop would run there. */
    private void moveToLivenessLoop(Channel channel) {
        List<Runnable> requests = new ArrayList<>();
        deferredRequests = requests;
        channel.pipeline().remove(KeepaliveHandler.class);
        Transports.moveChannel(channel, server.livenessLoop(), () -> {
            deferredRequests = null;
            channel.pipeline().addFirst(new KeepaliveHandler());
            sendGreeting(channel);
            requests.forEach(Runnable::run);
        });
    }

    private void sendGreeting(Channel channel) {
        Futures.ignoreResult(
                channel.writeAndFlush(encodeGreeting(server.handshake().createGreeting(channel, false))));
    }

    private void reportFirstFrame(Channel channel) {
        hasReceivedFrame = true;
        server.onFirstFrame().accept(channel, peerGreeting);
    }

    private <Q, R> void serveRequest(
            Channel channel, long callId, MethodRegistry.Registration<Q, R> registration, BinaryReader body) {
        RpcMethod<Q, R> method = registration.method();
        trafficClass = method.trafficClass();
        registration
                .invokeHandler(() -> method.requestCodec().decoder().apply(body))
                .thenAccept(response -> {
                    if (callId == ONE_WAY_CALL_ID) {
                        return;
                    }
                    ByteBuf frame = server.encoder().encodeResponse(callId, method, response);
                    if (!sendQueue.offerFrame(frame)) {
                        throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The peer's queue of responses is full.");
                    }
                    sendQueue.writeFrame(channel, frame);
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
            Futures.ignoreResult(channel.writeAndFlush(encodeFrame(
                    FAILURE,
                    callId,
                    writer -> writer.writeString(failure.getCode()).writeString(failure.getMessage()))));
        }
    }
}
