package io.sentinelsync.gateway.sync;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a rule set actor's large bucket resolutions on a worker, because on the executor one of them could delay confirmations.
 * Only one resolution runs at a time, so that each resolution is charged to the work limits before the next one starts.
 */
final class LargeResolutions {
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final Set<Session> waitingSessions = new LinkedHashSet<>();
    /** The waiting session that is being advanced because its turn has come. */
    private @Nullable Session grantedSession;

    private int runningCount;

    LargeResolutions(SyncEnvironment environment, SessionScheduler scheduler) {
        this.environment = environment;
        this.scheduler = scheduler;
    }

    /** Returns whether {@code session} may start a resolution now. Otherwise the session is advanced at its turn. */
    boolean requestTurn(Session session) {
        if (hasCapacity() && (waitingSessions.isEmpty() || session == grantedSession)) {
            return true;
        }
        waitingSessions.add(session);
        return false;
    }

    /** Completes on the actor's executor, with the work charged to the node and to the user of {@code session}. */
    CompletableFuture<BucketEvaluation> startEvaluation(Session session, Supplier<BucketEvaluation> evaluator) {
        runningCount++;
        return CompletableFuture.supplyAsync(evaluator, environment.resolutionExecutor())
                .whenCompleteAsync(
                        (evaluation, failure) -> {
                            runningCount--;
                            if (evaluation != null) {
                                session.chargeWork(evaluation.workUnits());
                                environment.bucketBudget().chargeResolution(evaluation.workUnits());
                            }
                            grantTurns();
                        },
                        scheduler);
    }

    void removeSession(Session session) {
        waitingSessions.remove(session);
    }

    /** Must also be called at each tick, which renews the node's work budget. */
    void grantTurns() {
        while (!waitingSessions.isEmpty() && hasCapacity()) {
            Session session = waitingSessions.iterator().next();
            waitingSessions.remove(session);
            grantedSession = session;
            session.advanceState();
        }
        grantedSession = null;
    }

    private boolean hasCapacity() {
        return runningCount == 0 && environment.bucketBudget().allowsLargeResolution();
    }
}
