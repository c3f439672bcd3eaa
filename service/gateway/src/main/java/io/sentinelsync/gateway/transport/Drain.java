package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Moves a node's clients to other nodes without an error or a close, after which an SDK would wait for its retry delay.
 * Thread-safe.
 *
 * <ol>
 *   <li>The load balancer gets time to notice that readiness fails.
 *   <li>Each client is asked to reconnect, and is served until it does: an SDK fetches a token first. A stream that
 *       arrives meanwhile, for example on a kept-alive socket, is served and then asked too.
 *   <li>The node refuses streams, closes its idle sockets and answers the requests in progress.
 * </ol>
 */
final class Drain {
    private static final String CAUSE = "The node asked the client to reconnect, because it was draining.";
    private static final long FIRST_NOTICE_MILLIS = 500;

    /** Covers a slow token fetch. A client that ignores the notice is disconnected after this time. */
    private static final long RECONNECT_TIMEOUT_MILLIS = 8_000;

    /** Also keeps a client that knows no other node from reconnecting more often. */
    private static final long GRACE_MILLIS = 1_000;

    private static final long POLL_MILLIS = 20;
    private static final int MAX_POLL_COUNT = 150;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final ReconnectNotices notices = new ReconnectNotices(CAUSE, RECONNECT_TIMEOUT_MILLIS);
    private volatile boolean acceptsStreams = true;

    /** {@code idleSocketCloser} closes one socket that has no request in progress, and returns false if there is none. */
    void start(Collection<StreamConnection> openStreams, BooleanSupplier idleSocketCloser, IntSupplier socketCount) {
        List<StreamConnection> streams = List.copyOf(openStreams);
        notices.scheduleNotices(streams, FIRST_NOTICE_MILLIS);
        CompletableFuture<?>[] closures = new CompletableFuture<?>[streams.size()];
        for (int index = 0; index < closures.length; index++) {
            var closure = new CompletableFuture<Void>();
            closures[index] = closure;
            streams.get(index).channel.closeFuture().addListener(ignored -> closure.complete(null));
        }
        Futures.logFailure(CompletableFuture.allOf(closures)
                .thenRunAsync(
                        () -> {
                            acceptsStreams = false;
                            boolean mayHaveIdleSocket = !notices.isCancelled();
                            while (mayHaveIdleSocket) {
                                mayHaveIdleSocket = idleSocketCloser.getAsBoolean();
                            }
                            pollSockets(socketCount, MAX_POLL_COUNT);
                        },
                        createDelayedExecutor(GRACE_MILLIS)));
    }

    /** Returns a future that completes when the last socket has closed, or about 23 s after the start. */
    CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Returns false if the node must refuse {@code stream}. */
    boolean admitStream(StreamConnection stream) {
        if (!acceptsStreams) {
            return false;
        }
        notices.scheduleNotice(stream, GRACE_MILLIS);
        return true;
    }

    /** Keeps the clients that have not been asked yet. */
    void cancel() {
        notices.cancel();
    }

    private void pollSockets(IntSupplier socketCount, int remainingCount) {
        if (remainingCount == 0 || socketCount.getAsInt() == 0) {
            completion.complete(null);
        } else {
            createDelayedExecutor(POLL_MILLIS).execute(() -> pollSockets(socketCount, remainingCount - 1));
        }
    }

    private static Executor createDelayedExecutor(long delayMillis) {
        return CompletableFuture.delayedExecutor(delayMillis, MILLISECONDS);
    }
}
