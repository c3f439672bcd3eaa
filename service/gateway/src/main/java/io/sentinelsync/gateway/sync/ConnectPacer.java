package io.sentinelsync.gateway.sync;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a connecting session starts its reads. When many clients connect at once, their sessions start together
 * at the next tick, so that they share their head reads, subscriptions and storage reads. A batch is limited, because
 * the actor and the stream's leader each process its subscriptions in one task.
 */
final class ConnectPacer {
    static final int MAX_CONNECTS_PER_TICK = 500;

    private static final int MAX_UNBATCHED_CONNECTS_PER_TICK = 2;

    private record Connect(Session session, CompletableFuture<Void> start) {}

    private final Queue<Connect> waitingConnects = new ArrayDeque<>();
    private int connectCountSinceTick;

    /** Completes when {@code session} may start. Never completes if the session closes before. */
    CompletableFuture<Void> awaitStart(Session session) {
        if (++connectCountSinceTick <= MAX_UNBATCHED_CONNECTS_PER_TICK && waitingConnects.isEmpty()) {
            return CompletableFuture.allOf();
        }
        var connect = new Connect(session, new CompletableFuture<>());
        waitingConnects.add(connect);
        return connect.start();
    }

    void onTick() {
        // The carried-over count keeps a sustained burst fully batched.
        connectCountSinceTick = Ints.constrainToRange(
                connectCountSinceTick - MAX_UNBATCHED_CONNECTS_PER_TICK, 0, MAX_UNBATCHED_CONNECTS_PER_TICK);
        waitingConnects.removeIf(connect -> connect.session().isClosed());
        for (int count = 0; count < MAX_CONNECTS_PER_TICK && !waitingConnects.isEmpty(); count++) {
            waitingConnects.remove().start().complete(null);
        }
    }
}
