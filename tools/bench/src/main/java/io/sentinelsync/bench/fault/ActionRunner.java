package io.sentinelsync.bench.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.fault.ActionOutcome.Status;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a workload's deployments, events and faults at their times, and records what became of each. */
public final class ActionRunner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ActionRunner.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Set<ActionKind> DATA_LOSS_KINDS =
            Set.of(ActionKind.DESTROY_NODE, ActionKind.RESTORE_OLD_DISK, ActionKind.TORN_LOG_TAIL);

    private final Fleet fleet;
    private final ActionExecutor executor;
    private final BenchListener listener;
    private final Consumer<Action> onStart;
    private final List<ActionOutcome> outcomes = new CopyOnWriteArrayList<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("bench-action-%d"));

    public ActionRunner(Fleet fleet, ActionExecutor executor, BenchListener listener, Consumer<Action> onStart) {
        this.fleet = fleet;
        this.executor = executor;
        this.listener = listener;
        this.onStart = onStart;
    }

    public void runPreloadAction(Action action) {
        List<String> targets = new ArrayList<>();
        double seconds = Double.isInfinite(action.durationSeconds()) ? 0 : action.durationSeconds();
        recordOutcome(
                "preload " + action.kind().getFormatName(),
                0,
                targets,
                () -> executor.executeAction(action, seconds, threads, targets::addAll));
    }

    public void scheduleActions(long originMicros) {
        Workload workload = fleet.getWorkload();
        for (StreamContent view : fleet.getViews()) {
            view.getSpec()
                    .startAtSeconds()
                    .ifPresent(
                            second -> scheduleTask("deploy", originMicros, second, () -> deployStream(view, second)));
        }
        for (Action action : workload.actions()) {
            scheduleTask(
                    action.kind().getFormatName(),
                    originMicros,
                    action.atSeconds(),
                    () -> runAction(action, originMicros));
        }
        if (!workload.randomFaults().isEmpty()) {
            String name = "random_faults";
            scheduleTask(
                    name,
                    originMicros,
                    0,
                    () -> recordOutcome(name, 0, List.of(), () -> runRandomFaults(originMicros)));
        }
    }

    private void scheduleTask(String name, long originMicros, double second, Runnable task) {
        if (second >= fleet.getWorkload().durationSeconds()) {
            outcomes.add(new ActionOutcome(name, second, 0, Status.SKIPPED, List.of(), "after the end of the run"));
            return;
        }
        unfinishedCount.incrementAndGet();
        PeriodicTasks.scheduleOnce(
                timer,
                () -> Futures.logFailure(CompletableFuture.runAsync(task, threads)
                        .whenComplete((result, failure) -> unfinishedCount.decrementAndGet())),
                originMicros + EpochClock.toMicros(second) - EpochClock.getMicros(),
                TimeUnit.MICROSECONDS);
    }

    private void deployStream(StreamContent view, double second) {
        listener.onActionStarted("deploy", List.of(view.getName()), second);
        recordOutcome(
                "deploy",
                second,
                List.of(view.getName()),
                () -> executor.getService().deployStream(view.getIndex()));
    }

    /**
     * Starts each group of overlapping faults once the cluster has recovered from the previous group, so the schedule
     * slips and its end is not reached. A group has at most one fault that loses synced data, because replication does
     * not promise to survive more.
     */
    private String runRandomFaults(long originMicros) throws InterruptedException {
        long endMicros = originMicros + EpochClock.toMicros(fleet.getWorkload().durationSeconds());
        Map<Action, CompletableFuture<Void>> group = new HashMap<>();
        double previousSecond = 0;
        double groupEndSecond = 0;
        for (Action fault : fleet.getWorkload().randomFaults()) {
            boolean isSecondDataLoss = DATA_LOSS_KINDS.contains(fault.kind())
                    && group.keySet().stream().map(Action::kind).anyMatch(DATA_LOSS_KINDS::contains);
            if (fault.atSeconds() >= groupEndSecond || isSecondDataLoss) {
                group.values().forEach(CompletableFuture::join);
                group.clear();
                executor.getService().checkRecovery(RECOVERY_TIMEOUT);
                previousSecond = groupEndSecond;
            }
            EpochClock.sleepSeconds(fault.atSeconds() - previousSecond);
            if (EpochClock.getMicros() + EpochClock.toMicros(fault.durationSeconds()) > endMicros) {
                break;
            }
            group.put(fault, CompletableFuture.runAsync(() -> runAction(fault, originMicros), threads));
            previousSecond = fault.atSeconds();
            groupEndSecond = Math.max(groupEndSecond, fault.atSeconds() + fault.durationSeconds());
        }
        group.values().forEach(CompletableFuture::join);
        executor.getService().checkRecovery(RECOVERY_TIMEOUT);
        return "the cluster recovered after every group of faults";
    }

    private void runAction(Action action, long originMicros) {
        double second = EpochClock.toSeconds(EpochClock.getMicros() - originMicros);
        double seconds = Double.isInfinite(action.durationSeconds())
                ? Math.max(0, fleet.getWorkload().durationSeconds() - second)
                : action.durationSeconds();
        String name = action.kind().getFormatName();
        List<String> targets = new ArrayList<>();
        recordOutcome(
                name,
                second,
                targets,
                () -> executor.executeAction(action, seconds, threads, names -> {
                    targets.addAll(names);
                    onStart.accept(action);
                    listener.onActionStarted(name, names, second);
                }));
    }

    private void recordOutcome(String name, double second, List<String> targets, Callable<String> task) {
        long startMicros = EpochClock.getMicros();
        Status status = Status.RUN;
        String details;
        try {
            details = task.call();
        } catch (Exception e) {
            status = ServiceException.hasCode(e, BenchError.UNSUPPORTED_ACTION) ? Status.NOT_RUN : Status.FAILED;
            details = ServiceException.from(e).getMessage();
            if (status == Status.FAILED) {
                LOG.warn("action={} at second={} failed", name, second, e);
            }
        }
        outcomes.add(new ActionOutcome(
                name,
                second,
                EpochClock.toSeconds(EpochClock.getMicros() - startMicros),
                status,
                List.copyOf(targets),
                details));
    }

    public boolean isFinished() {
        return unfinishedCount.get() == 0;
    }

    /** Interrupts unfinished actions, which then count as failed, and returns all outcomes. */
    public List<ActionOutcome> collectOutcomes() {
        close();
        return outcomes.stream()
                .sorted(Comparator.comparingDouble(ActionOutcome::second))
                .toList();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        threads.shutdownNow();
        Uninterruptibles.awaitTerminationUninterruptibly(threads);
    }
}
