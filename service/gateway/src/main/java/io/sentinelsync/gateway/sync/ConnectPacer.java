package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a connecting session starts its reads. When many clients connect at once, their sessions start in batches
 * at the ticks, within the node's {@link ConnectBudget}. A batch shares its head reads, subscriptions and storage reads.
 * A session is urgent if its client waits for a confirmation, and then starts ahead of the others.
 */
final class ConnectPacer {
    /** The actor and the stream's leader each process the subscriptions of a batch in one task. */
    static final int MAX_CONNECTS_PER_TICK = 500;
    /** Even without a budget, a session starts within this many ticks, which is half of the SDKs' shortest timeout. */
    static final int MAX_WAIT_TICKS = 150;
    /** A tick starts at least this fraction of the urgent sessions. */
    static final int MIN_URGENT_BATCH_DIVISOR = 50;
    /** Some SDKs request a checkpoint at every connect, which makes all their sessions urgent. */
    static final int MAX_UNBATCHED_URGENT_CONNECTS_PER_TICK = 4;

    private static final int MAX_UNBATCHED_CONNECTS_PER_TICK = 2;

    private final ConnectBudget budget;
    private final Map<Session, CompletableFuture<Void>> urgentStarts = new LinkedHashMap<>();
    private final Map<Session, CompletableFuture<Void>> otherStarts = new LinkedHashMap<>();
    private int connectCountSinceTick;
    private int urgentCountSinceTick;
    /** The queue's greatest length since it was empty. */
    private int maxWaitingCount;

    ConnectPacer(ConnectBudget budget) {
        this.budget = budget;
    }

    /** Completes when {@code session} may start. Never completes if the session is removed before. */
    CompletableFuture<Void> awaitStart(Session session) {
        if (++connectCountSinceTick <= MAX_UNBATCHED_CONNECTS_PER_TICK && getWaitingCount() == 0) {
            return CompletableFuture.allOf();
        }
        var start = new CompletableFuture<Void>();
        otherStarts.put(session, start);
        return start;
    }

    /** Makes {@code session} urgent, unless it has started. */
    void expediteSession(Session session) {
        CompletableFuture<Void> start = otherStarts.remove(session);
        if (start == null) {
            return;
        }
        if (++urgentCountSinceTick <= MAX_UNBATCHED_URGENT_CONNECTS_PER_TICK && urgentStarts.isEmpty()) {
            start.complete(null);
        } else {
            urgentStarts.put(session, start);
        }
    }

    void removeSession(Session session) {
        urgentStarts.remove(session);
        otherStarts.remove(session);
    }

    void onTick() {
        // The carried-over count keeps a sustained burst fully batched.
        connectCountSinceTick = Ints.constrainToRange(
                connectCountSinceTick - MAX_UNBATCHED_CONNECTS_PER_TICK, 0, MAX_UNBATCHED_CONNECTS_PER_TICK);
        urgentCountSinceTick = 0;
        int waitingCount = getWaitingCount();
        if (waitingCount == 0) {
            maxWaitingCount = 0;
            return;
        }
        maxWaitingCount = Math.max(maxWaitingCount, waitingCount);
        int batchSize = Ints.constrainToRange(
                IntMath.divide(maxWaitingCount, MAX_WAIT_TICKS, RoundingMode.CEILING)
                        + IntMath.divide(urgentStarts.size(), MIN_URGENT_BATCH_DIVISOR, RoundingMode.CEILING),
                budget.takeConnects(Math.min(waitingCount, MAX_CONNECTS_PER_TICK)),
                MAX_CONNECTS_PER_TICK);
        for (int count = 0; count < batchSize && getWaitingCount() > 0; count++) {
            startFirstSession(urgentStarts.isEmpty() ? otherStarts : urgentStarts);
        }
    }

    private int getWaitingCount() {
        return urgentStarts.size() + otherStarts.size();
    }

    private static void startFirstSession(Map<Session, CompletableFuture<Void>> starts) {
        Session session = starts.keySet().iterator().next();
        CompletableFuture<Void> start = requireNonNull(starts.remove(session));
        if (!session.isClosed()) {
            start.complete(null);
        }
    }
}
