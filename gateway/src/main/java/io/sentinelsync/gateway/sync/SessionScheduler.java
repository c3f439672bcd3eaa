package io.sentinelsync.gateway.sync;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * The serial executor of a hub. After each task it advances the sessions that the task scheduled: all that have a
 * confirmation due, then a limited number of others, so that a large fan-out does not delay the next confirmation.
 */
final class SessionScheduler implements Executor {
    private static final int MAX_SESSIONS_PER_TASK = 128;

    private final Executor executor;
    private final Executor yieldingExecutor;
    private final Queue<Session> confirmationQueue = new ArrayDeque<>();
    private final Set<Session> runQueue = new LinkedHashSet<>();
    private final Set<Session> retryQueue = new LinkedHashSet<>();
    private boolean isContinuationScheduled;

    SessionScheduler(Executor executor, Executor yieldingExecutor) {
        this.executor = executor;
        this.yieldingExecutor = yieldingExecutor;
    }

    /** Thread-safe, unlike the other methods. */
    @Override
    public void execute(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } finally {
                advanceSessions();
            }
        });
    }

    void scheduleSession(Session session) {
        if (session.isConfirmationDue()) {
            confirmationQueue.add(session);
        } else {
            runQueue.add(session);
        }
    }

    void scheduleSessions(Collection<Session> sessions) {
        for (Session session : sessions) {
            scheduleSession(session);
        }
    }

    /** Schedules {@code session} at the next tick. */
    void scheduleRetry(Session session) {
        retryQueue.add(session);
    }

    void onTick() {
        scheduleSessions(retryQueue);
        retryQueue.clear();
    }

    private void advanceSessions() {
        while (!confirmationQueue.isEmpty()) {
            confirmationQueue.remove().advanceState();
        }
        if (isContinuationScheduled) {
            return;
        }
        for (int count = 0; count < MAX_SESSIONS_PER_TASK && !runQueue.isEmpty(); count++) {
            Session session = runQueue.iterator().next();
            runQueue.remove(session);
            session.advanceState();
        }
        if (!runQueue.isEmpty() || !confirmationQueue.isEmpty()) {
            isContinuationScheduled = true;
            yieldingExecutor.execute(() -> {
                isContinuationScheduled = false;
                advanceSessions();
            });
        }
    }
}
