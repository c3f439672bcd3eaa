package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.OverloadException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Delays the refusals that all clients of a node can receive at once. SDKs ignore {@code Retry-After} and repeat a request
 * after a fixed delay, which can be 200 ms. Only an unanswered request slows them. Thread-safe.
 */
final class HeldRefusals {
    /** Counts from the request's arrival. It is shorter than the wait for admission, because another node may have room. */
    static final long MIN_HOLD_NANOS = SECONDS.toNanos(10);

    private static final long MAX_JITTER_NANOS = SECONDS.toNanos(2);

    /** Oldest first. */
    @GuardedBy("this")
    private final Map<Channel, Runnable> sendersByChannel = new LinkedHashMap<>();

    /** Returns whether {@code failure} is an overload or an outage, rather than the fault of one request or a hand-over to another node. */
    static boolean needsHold(ServiceException failure) {
        return failure instanceof OverloadException
                || (GatewayError.isFromOtherModule(failure)
                        && !ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR));
    }

    /** Runs {@code sender} after the hold, unless {@code channel} closes. Must be called on its event loop, which also runs {@code sender}. */
    void holdRefusal(Channel channel, long arrivedAtNanos, Runnable sender) {
        long delayNanos = arrivedAtNanos + MIN_HOLD_NANOS - System.nanoTime();
        if (delayNanos <= 0) {
            sender.run();
            return;
        }
        Future<?> timer = PeriodicTasks.scheduleOnce(
                channel.eventLoop(),
                () -> runSender(removeSender(channel)),
                delayNanos + ThreadLocalRandom.current().nextLong(MAX_JITTER_NANOS),
                NANOSECONDS);
        ChannelFutureListener cancellation = closed -> {
            timer.cancel(false);
            removeSender(channel);
        };
        synchronized (this) {
            sendersByChannel.put(
                    channel,
                    () -> channel.eventLoop().execute(() -> {
                        timer.cancel(false);
                        channel.closeFuture().removeListener(cancellation);
                        sender.run();
                    }));
        }
        channel.closeFuture().addListener(cancellation);
    }

    /** Sends the oldest refusal now, because its socket is needed. Returns false if there is none. */
    boolean releaseOldest() {
        Runnable sender = removeOldestSender();
        runSender(sender);
        return sender != null;
    }

    private static void runSender(@Nullable Runnable sender) {
        if (sender != null) {
            sender.run();
        }
    }

    private synchronized @Nullable Runnable removeSender(Channel channel) {
        return sendersByChannel.remove(channel);
    }

    private synchronized @Nullable Runnable removeOldestSender() {
        return sendersByChannel.isEmpty()
                ? null
                : removeSender(sendersByChannel.keySet().iterator().next());
    }
}
