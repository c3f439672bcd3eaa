package io.sentinelsync.gateway.sync;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The serial executor of a rule set actor. After each task it first advances the sessions whose clients wait for a confirmation.
 * Other sessions and background tasks run in short time slices.
 */
final class SessionScheduler extends SlicedWork implements Executor {
    private final Executor executor;
    private final Queue<Session> confirmationQueue = new ArrayDeque<>();
    private final Set<Session> runQueue = new LinkedHashSet<>();
    private final Set<Session> retryQueue = new LinkedHashSet<>();
    private final Set<Session> readRetryQueue = new LinkedHashSet<>();
    private final ReadRetryTimer readRetryTimer = new ReadRetryTimer();
    /** At most one task each to open, revoke and close a connection. */
    private final Queue<Runnable> backgroundTasks = new ConcurrentLinkedQueue<>();

    private final Queue<Runnable> idleTasks = new ArrayDeque<>();

    SessionScheduler(Executor executor, Executor yieldingExecutor, LongSupplier nanoClock) {
        super(yieldingExecutor, yieldingExecutor, nanoClock);
        this.executor = executor;
    }

    /** Thread-safe. */
    @Override
    public void execute(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } finally {
                finishTask();
            }
        });
    }

    /** Runs {@code task} in a slice, after the earlier background tasks. Thread-safe. */
    void executeInBackground(Runnable task) {
        backgroundTasks.add(task);
        scheduleSlice();
    }

    /** Runs {@code task} once no session and no background task is waiting, which an overload can postpone indefinitely. */
    void executeWhenIdle(Runnable task) {
        idleTasks.add(task);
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

    /** Schedules {@code session}, whose storage read has failed, at one of the next ticks. */
    void scheduleReadRetry(Session session) {
        readRetryQueue.add(session);
    }

    void onTick() {
        if (readRetryTimer.advanceTick(!readRetryQueue.isEmpty())) {
            scheduleSessions(readRetryQueue);
            readRetryQueue.clear();
        }
        scheduleSessions(retryQueue);
        retryQueue.clear();
    }

    private void finishTask() {
        while (!confirmationQueue.isEmpty()) {
            confirmationQueue.remove().advanceState();
        }
        while (!hasWork() && !idleTasks.isEmpty()) {
            idleTasks.remove().run();
        }
        if (hasWork()) {
            scheduleSlice();
        }
    }

    @Override
    protected boolean hasWork() {
        return !runQueue.isEmpty() || !backgroundTasks.isEmpty();
    }

    /** Takes one item from each queue, so that neither starves the other. */
    @Override
    protected void runStep() {
        if (!runQueue.isEmpty()) {
            Session session = runQueue.iterator().next();
            runQueue.remove(session);
            session.advanceState();
        }
        Runnable task = backgroundTasks.poll();
        if (task != null) {
            task.run();
        }
        finishTask();
    }
}
