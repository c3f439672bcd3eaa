package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.PeriodicTasks;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Asks clients to reconnect, one after the other, so that they do not reach the other nodes in one wave. Thread-safe. */
final class ReconnectNotices {
    private static final long MAX_NOTICE_INTERVAL_MILLIS = 5;
    private static final long MAX_NOTICE_PERIOD_MILLIS = 10_000;

    private final String cause;
    private final long closeDelayMillis;
    private volatile boolean isCancelled;

    /** A client that ignores its notice is disconnected after {@code closeDelayMillis}. */
    ReconnectNotices(String cause, long closeDelayMillis) {
        this.cause = cause;
        this.closeDelayMillis = closeDelayMillis;
    }

    void scheduleNotices(Collection<StreamConnection> openStreams, long firstDelayMillis) {
        // Clients of one rule set that arrive at a gateway together share their head reads, subscriptions and storage
        // reads.
        List<StreamConnection> streams = openStreams.stream()
                .sorted(Comparator.comparing(StreamConnection::getRuleSet))
                .toList();
        long periodMillis = Math.min(MAX_NOTICE_PERIOD_MILLIS, streams.size() * MAX_NOTICE_INTERVAL_MILLIS);
        for (int index = 0; index < streams.size(); index++) {
            scheduleNotice(streams.get(index), firstDelayMillis + periodMillis * index / streams.size());
        }
    }

    void scheduleNotice(StreamConnection stream, long delayMillis) {
        Runnable notice = () -> {
            if (!isCancelled) {
                stream.requestReconnect(cause);
                stream.scheduleClose(closeDelayMillis);
            }
        };
        PeriodicTasks.scheduleOnce(stream.channel.eventLoop(), notice, delayMillis, MILLISECONDS);
    }

    /** Keeps the clients that have not been asked yet. */
    void cancel() {
        isCancelled = true;
    }

    boolean isCancelled() {
        return isCancelled;
    }
}
