package io.sentinelsync.control.migration;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ObjDoubleConsumer;

/** Runs one step at a time for each rule set, so that a step which blocks delays no other rule set. Not thread-safe. */
final class StepScheduler {
    /** Keeps a coordinator that was paused from moving many users at once. */
    private static final double MAX_ELAPSED_SECONDS = 5;

    private record Step(long startNanos, CompletableFuture<Void> completion) {}

    private final Executor executor;
    private final ObjDoubleConsumer<String> action;
    private final Map<String, Step> lastSteps = new HashMap<>();

    /** {@code action} receives a rule set's name and the seconds since its previous step started. It must not throw. */
    StepScheduler(Executor executor, ObjDoubleConsumer<String> action) {
        this.executor = executor;
        this.action = action;
    }

    /** Starts a step for each of {@code ruleSets} whose previous step has ended. */
    void startSteps(Set<String> ruleSets, long nowNanos) {
        lastSteps
                .entrySet()
                .removeIf(entry -> !ruleSets.contains(entry.getKey())
                        && entry.getValue().completion().isDone());
        for (String name : ruleSets) {
            Step last = lastSteps.get(name);
            if (last == null || last.completion().isDone()) {
                double elapsedSeconds =
                        last == null ? 0 : Math.min(MAX_ELAPSED_SECONDS, (nowNanos - last.startNanos()) / 1e9);
                lastSteps.put(
                        name,
                        new Step(
                                nowNanos,
                                CompletableFuture.runAsync(() -> action.accept(name, elapsedSeconds), executor)));
            }
        }
    }
}
