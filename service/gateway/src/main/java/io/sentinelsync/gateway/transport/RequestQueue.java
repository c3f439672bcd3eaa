package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.sentinelsync.gateway.OverloadException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Requests of one kind that an event loop has read and not started. The loop prefers the requests in progress, so this
 * queue grows when the node is overloaded. It then refuses new requests before the node spends CPU time on verifying
 * their tokens. Confined to the loop.
 */
final class RequestQueue extends EventLoopWork {
    static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);
    static final int MAX_QUEUED_BYTES = 8 << 20;
    /** A shorter queue whose head is old shows that the process was paused, not that it is overloaded. */
    static final int MIN_OVERLOAD_LENGTH = 64;

    /** The decoded form of a request, beyond its bytes. */
    private static final int OVERHEAD_BYTES = 512;

    private record Request(CompletableFuture<Void> start, long byteCount, long queuedAtNanos) {}

    private final Queue<Request> requests = new ArrayDeque<>();
    private final LongSupplier nanoClock;
    private long queuedBytes;

    RequestQueue(EventLoop loop, LongSupplier nanoClock) {
        super(loop);
        this.nanoClock = nanoClock;
    }

    /** Completes on the event loop when a request of {@code byteCount} bytes may start, or fails with LIMIT_EXCEEDED. */
    CompletableFuture<Void> awaitStart(long byteCount) {
        long nowNanos = nanoClock.getAsLong();
        long waitNanos = requests.isEmpty() ? 0 : nowNanos - requests.element().queuedAtNanos();
        if (queuedBytes > MAX_QUEUED_BYTES || (waitNanos > MAX_WAIT_NANOS && requests.size() >= MIN_OVERLOAD_LENGTH)) {
            return CompletableFuture.failedFuture(new OverloadException(
                    "This node is overloaded: requestCount=%d requests have waited for up to %d ms. Retry later."
                            .formatted(requests.size(), NANOSECONDS.toMillis(waitNanos))));
        }
        var request = new Request(new CompletableFuture<>(), byteCount + OVERHEAD_BYTES, nowNanos);
        requests.add(request);
        queuedBytes += request.byteCount();
        scheduleSlice();
        return request.start();
    }

    @Override
    protected boolean hasWork() {
        return !requests.isEmpty();
    }

    @Override
    protected void runStep() {
        Request request = requests.remove();
        queuedBytes -= request.byteCount();
        request.start().complete(null);
    }
}
