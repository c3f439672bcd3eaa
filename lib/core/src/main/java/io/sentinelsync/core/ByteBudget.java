package io.sentinelsync.core;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The memory of one stage of a node for items that exceed their stream shard's own share. A caller reserves an item's size before it
 * reads the item. Reservations are granted in order, and one that exceeds the whole budget is granted alone. Thread-safe.
 *
 * <p>A holder can depend on another node, and cannot tell a slow one from a failed one. A granted reservation therefore expires, so
 * that a stalled shard delays the others once, for a bounded time. It then keeps its item, but reserves nothing further.
 */
public final class ByteBudget {
    private static final int EXPIRY_MILLIS = 2000;

    private final long maxBytes;
    private final Duration expiry;

    @GuardedBy("this")
    private final Deque<Reservation> waiting = new ArrayDeque<>();

    @GuardedBy("this")
    private long grantedBytes;

    public ByteBudget(long maxBytes) {
        this(maxBytes, FailureTimeouts.scaleMillis(EXPIRY_MILLIS));
    }

    public ByteBudget(long maxBytes, Duration expiry) {
        this.maxBytes = maxBytes;
        this.expiry = expiry;
    }

    /** Queues a reservation, which the caller must close whether or not it has been granted. */
    public Reservation reserveBytes(long byteCount) {
        var reservation = new Reservation(byteCount);
        synchronized (this) {
            waiting.add(reservation);
        }
        grantReservations();
        return reservation;
    }

    private void grantReservations() {
        List<Reservation> granted = new ArrayList<>();
        synchronized (this) {
            while (!waiting.isEmpty()
                    && (grantedBytes == 0 || grantedBytes + waiting.getFirst().byteCount <= maxBytes)) {
                grantedBytes += waiting.getFirst().byteCount;
                granted.add(waiting.removeFirst());
            }
        }
        for (Reservation reservation : granted) {
            Futures.ignoreResult(reservation.release.completeOnTimeout(true, expiry.toNanos(), TimeUnit.NANOSECONDS));
            reservation.grant.complete(true);
        }
    }

    private void releaseBytes(Reservation reservation) {
        synchronized (this) {
            if (!waiting.remove(reservation)) {
                grantedBytes -= reservation.byteCount;
            }
        }
        grantReservations();
    }

    /** Bytes of the budget, or a position in its queue. */
    public final class Reservation implements AutoCloseable {
        private final long byteCount;
        private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
        private final CompletableFuture<Boolean> release = new CompletableFuture<>();

        private Reservation(long byteCount) {
            this.byteCount = byteCount;
            Futures.onSuccess(release, unused -> releaseBytes(this));
        }

        /** Completes on a thread that must not block. It may never complete once the reservation is closed. */
        public CompletableFuture<Boolean> getGrant() {
            return grant;
        }

        /** Can be called repeatedly, and from any thread. */
        @Override
        public void close() {
            release.complete(true);
        }
    }
}
