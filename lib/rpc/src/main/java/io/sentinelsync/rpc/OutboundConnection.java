package io.sentinelsync.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One traffic class to one peer, from the connection attempt to the first failure. Confined to its event loop, except for {@link #submitFrame}. */
final class OutboundConnection extends FrameHandler {
    private record PendingCall<R>(RpcMethod<?, R> method, CompletableFuture<R> response, ScheduledFuture<?> timer) {
        void completeCall(Address peer, int type, BinaryReader body) {
            timer.cancel(false);
            try {
                if (type == FAILURE) {
                    String code = body.readString();
                    String message = body.readString();
                    throw new ServiceException(
                            () -> code,
                            code.equals(RpcError.RPC_UNAVAILABLE.name())
                                    ? "method=%s version=%d failed at peer=%s: %s"
                                            .formatted(method.name(), method.version(), peer, message)
                                    : message);
                }
                response.complete(method.responseCodec().decoder().apply(body));
            } catch (RuntimeException e) {
                response.completeExceptionally(e);
            }
        }
    }

    private final Address peer;
    private final EventLoop eventLoop;
    private final Handshake handshake;
    private final PeerLocations locations;
    private final PeerActivity activity;
    private final SendQueue sendQueue;
    private final Consumer<OutboundConnection> onClosed;
    private final Map<Long, PendingCall<?>> pendingCalls = new HashMap<>();

    /** Frames that await the connection attempt. */
    private final List<ByteBuf> queuedFrames = new ArrayList<>();

    private long transferNanos;
    private @Nullable Channel channel;
    private final CompletableFuture<Integer> peerLevel = new CompletableFuture<>();
    private @Nullable Greeting peerGreeting;
    private @Nullable ServiceException closeCause;

    OutboundConnection(
            Address peer,
            EventLoop eventLoop,
            Handshake handshake,
            PeerLocations locations,
            PeerActivity activity,
            SendQueue sendQueue,
            Consumer<OutboundConnection> onClosed) {
        this.peer = peer;
        this.eventLoop = eventLoop;
        this.handshake = handshake;
        this.locations = locations;
        this.activity = activity;
        this.sendQueue = sendQueue;
        this.onClosed = onClosed;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Completes with the peer's highest feature level at its first response, or fails with the connection. Thread-safe. */
    CompletableFuture<Integer> getPeerLevel() {
        return peerLevel.copy();
    }

    /**
     * Takes ownership of {@code frame} and passes it to {@code sender} on the event loop. Returns false if it was dropped
     * because the send queue is full.
     */
    boolean submitFrame(ByteBuf frame, Consumer<ByteBuf> sender) {
        if (!sendQueue.offerFrame(frame)) {
            return false;
        }
        try {
            eventLoop.execute(() -> sender.accept(frame));
            return true;
        } catch (RejectedExecutionException e) {
            sendQueue.discardFrame(frame);
            throw e;
        }
    }

    <R> void startCall(
            long callId, RpcMethod<?, R> method, ByteBuf frame, Duration timeout, CompletableFuture<R> response) {
        writeFrame(frame);
        if (closeCause != null) {
            response.completeExceptionally(closeCause);
            return;
        }
        awaitResponse(callId, method, timeout, getIdleClockNanos() + timeout.toNanos(), response);
    }

    private <R> void awaitResponse(
            long callId, RpcMethod<?, R> method, Duration timeout, long deadlineNanos, CompletableFuture<R> response) {
        ScheduledFuture<?> timer = eventLoop.schedule(
                () -> {
                    if (deadlineNanos - getIdleClockNanos() > 0) {
                        awaitResponse(callId, method, timeout, deadlineNanos, response);
                    } else {
                        pendingCalls.remove(callId);
                        response.completeExceptionally(Rpc.createTimeoutError(peer, method, timeout));
                    }
                },
                deadlineNanos - getIdleClockNanos(),
                TimeUnit.NANOSECONDS);
        pendingCalls.put(callId, new PendingCall<>(method, response, timer));
    }

    /**
     * Returns the time of the calls' timeouts, which omits the time in which responses were arriving. They arrive in order, so
     * a repeated call would wait behind the same bytes and then take as long again.
     */
    private long getIdleClockNanos() {
        return System.nanoTime() - transferNanos;
    }

    void writeFrame(ByteBuf frame) {
        if (closeCause != null) {
            sendQueue.discardFrame(frame);
        } else if (channel == null) {
            queuedFrames.add(frame);
        } else {
            sendQueue.writeFrame(channel, frame);
        }
    }

    void failConnection(Throwable cause) {
        if (closeCause != null) {
            return;
        }
        var failure = new ServiceException(
                RpcError.RPC_UNAVAILABLE,
                "The connection to peer=%s failed: %s"
                        .formatted(peer, ServiceException.unwrapFailure(cause).getMessage()),
                cause);
        closeCause = failure;
        peerLevel.completeExceptionally(failure);
        onClosed.accept(this);
        queuedFrames.forEach(sendQueue::discardFrame);
        queuedFrames.clear();
        for (PendingCall<?> call : pendingCalls.values()) {
            call.timer().cancel(false);
            call.response().completeExceptionally(failure);
        }
        pendingCalls.clear();
    }

    void startSending(Channel connected, boolean isLiveness) {
        channel = connected;
        attachTo(connected);
        Futures.ignoreResult(connected.write(encodeGreeting(handshake.createGreeting(connected, isLiveness))));
        queuedFrames.forEach(frame -> sendQueue.writeFrame(connected, frame));
        queuedFrames.clear();
        connected.flush();
    }

    /** Closes a connection to an earlier process of the peer, which would otherwise stay silent until its timeout. */
    void closeUnlessConnectedTo(long processId) {
        if (channel != null && peerGreeting != null && peerGreeting.processId() != processId) {
            failConnection(new IOException("the peer has restarted"));
            Futures.ignoreResult(channel.close());
        }
    }

    @Override
    void handleGreeting(Channel source, Greeting greeting) {
        peerGreeting = greeting;
        if (!greeting.advertisedAddress().equals(peer) && locations.markMisdirected(peer)) {
            failConnection(new IOException("its name resolves to the node " + greeting.advertisedAddress()));
            Futures.ignoreResult(source.close());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        activity.recordClose();
        failConnection(new IOException("connection closed"));
    }

    @Override
    void handleFrame(Channel source, int type, long callId, BinaryReader body) {
        peerLevel.complete(Handshake.getPeerLevel(peerGreeting));
        // A failed check closes the connection, so a node of an unsupported release counts as unreachable.
        handshake.checkFeatureLevel(source, peerGreeting);
        activity.recordMessage();
        PendingCall<?> call = pendingCalls.remove(callId);
        if (call != null) {
            call.completeCall(peer, type, body);
        }
    }

    @Override
    void handleTransferProgress(long elapsedNanos) {
        transferNanos += elapsedNanos;
    }

    @Override
    void handleFailure(Channel source, Throwable cause) {
        failConnection(cause);
    }
}
