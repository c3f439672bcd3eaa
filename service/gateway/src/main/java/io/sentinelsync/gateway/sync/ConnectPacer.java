package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Decides when a connecting session starts its reads. The connects of a burst start in batches at the ticks, and so share
 * their head reads, subscriptions and storage reads.
 *
 * <p>When a node fails, all its clients reconnect at the same moment. Serving them at once saturates the machines that also
 * carry everyone's confirmations, so a batch is only a fraction of the waiting connects. Users who have recently requested a
 * checkpoint go first, because they wait for a confirmation.
 */
final class ConnectPacer {
    static final int MIN_CONNECTS_PER_TICK = 10;

    /** The hub and the stream's leader each process a batch's subscriptions in one task. */
    private static final int MAX_CONNECTS_PER_TICK = 500;

    /** A steady flow of more than the minimum therefore waits for this many ticks. */
    static final int WAITING_CONNECTS_PER_START = 20;

    private static final int MAX_UNBATCHED_CONNECTS_PER_TICK = 2;

    /** A request is remembered for one or two generations, which covers the SDKs' default retry delay of 5 s. */
    private static final int TICKS_PER_GENERATION = 80;

    private final Map<Session, CompletableFuture<Void>> waitingConnects = new LinkedHashMap<>();
    private Set<Long> requestingUserKeys = new HashSet<>();
    private Set<Long> previousUserKeys = Set.of();
    private int connectCountSinceTick;
    private long tickCount;

    /** Completes when {@code session} may start. Never completes if the session closes before. */
    CompletableFuture<Void> awaitStart(Session session) {
        if (++connectCountSinceTick <= MAX_UNBATCHED_CONNECTS_PER_TICK && waitingConnects.isEmpty()) {
            return CompletableFuture.allOf();
        }
        var start = new CompletableFuture<Void>();
        waitingConnects.put(session, start);
        return start;
    }

    /** Records a checkpoint request from the feed. Another node may have received it, and before the client connects here. */
    void recordRequest(long userKey) {
        requestingUserKeys.add(userKey);
    }

    void onTick() {
        if (++tickCount % TICKS_PER_GENERATION == 0) {
            previousUserKeys = requestingUserKeys;
            requestingUserKeys = new HashSet<>();
        }
        // The carried-over count keeps a sustained burst fully batched.
        connectCountSinceTick = Ints.constrainToRange(
                connectCountSinceTick - MAX_UNBATCHED_CONNECTS_PER_TICK, 0, MAX_UNBATCHED_CONNECTS_PER_TICK);
        waitingConnects.keySet().removeIf(Session::isClosed);
        Set<Session> sessions = waitingConnects.keySet();
        List<Session> batch = Stream.concat(sessions.stream().filter(this::hasRecentRequest), sessions.stream())
                .distinct()
                .limit(Ints.constrainToRange(
                        sessions.size() / WAITING_CONNECTS_PER_START, MIN_CONNECTS_PER_TICK, MAX_CONNECTS_PER_TICK))
                .toList();
        batch.forEach(session -> requireNonNull(waitingConnects.remove(session)).complete(null));
    }

    private boolean hasRecentRequest(Session session) {
        return requestingUserKeys.contains(session.getUserKey()) || previousUserKeys.contains(session.getUserKey());
    }
}
