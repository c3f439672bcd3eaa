package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import io.sentinelsync.sentinel.protocol.RoundScheduler;
import io.sentinelsync.sentinel.protocol.RoundScheduler.Bump;
import io.sentinelsync.sentinel.protocol.RoundScheduler.StartedRound;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the stamps that this node receives into bumps, on its own thread, and retries until the source acknowledges
 * them. Every node has two, as the writer and as the standby; each is idle unless some node has selected it. Thread-safe.
 */
final class SentinelWriter implements AutoCloseable {
    private static final int MAX_QUEUE_LENGTH = 1 << 16;
    private static final long RETRY_DELAY_MILLIS = 50;

    /** The first retry is immediate, on another server; this many failures in a row make the node unhealthy. */
    private static final int UNHEALTHY_FAILURE_COUNT = 10;

    private record Waiter(
            List<Stamp> stamps, long sequence, long submittedNanos, CompletableFuture<Duration> acknowledgement) {}

    /** {@code startNanos} is when the bump's stamps were taken, which its round follows. It has no stamp after {@code lastSequence}. */
    private record DueBump(Bump bump, long startNanos, long lastSequence) {}

    private final SentinelUpdater updater;
    private final SentinelStore store;
    private final BiConsumer<NodeId, RoundReport> sendReport;
    private final EventLog eventLog;
    private final TraceLog trace;
    private final Timer waitTimer;
    private final Timer roundTimer;
    private final Timer writeTimer;
    private final Counter bumpCounter;
    private final Counter stampCounter;
    private final Counter failureCounter;
    private final RateLimitedLogger failureLogger = new RateLimitedLogger(SentinelWriter.class);
    private final Thread thread = new Thread(this::runLoop, "sentinel-writer");

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition bumpDue = lock.newCondition();

    @GuardedBy("lock")
    private final BumpScheduler scheduler;

    @GuardedBy("lock")
    private final RoundScheduler rounds;

    @GuardedBy("lock")
    private long lastRoundStartNanos;

    @GuardedBy("lock")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private final AtomicInteger consecutiveFailures = new AtomicInteger();
    private volatile @Nullable ServiceException lastFailure;
    private volatile boolean closed;

    /** Confined to the writer's thread. */
    private long lastBumpEndNanos = System.nanoTime();

    SentinelWriter(
            SentinelUpdater updater,
            SentinelStore store,
            BumpScheduler scheduler,
            BooleanSupplier hasFeatureLevel7,
            BiConsumer<NodeId, RoundReport> sendReport,
            EventLog eventLog,
            MeterRegistry meters,
            TraceLog trace) {
        this.trace = trace;
        this.updater = updater;
        this.eventLog = eventLog;
        this.store = store;
        this.sendReport = sendReport;
        this.scheduler = scheduler;
        rounds = new RoundScheduler(scheduler, hasFeatureLevel7, store::getConnectionGeneration);
        waitTimer = ConfirmationStage.BUMP_WAIT.registerTimer(meters);
        roundTimer = ConfirmationStage.ROUND.registerTimer(meters);
        writeTimer = ConfirmationStage.SOURCE_WRITE.registerTimer(meters);
        bumpCounter = meters.counter("sentinelsync.sentinel.bumps");
        stampCounter = meters.counter("sentinelsync.sentinel.stamps");
        failureCounter = meters.counter("sentinelsync.sentinel.failures");
        thread.setDaemon(true);
        thread.start();
    }

    /** Completes when the source has acknowledged bumps that started after this call and carry all {@code stamps}. */
    CompletableFuture<Duration> submitStamps(List<Stamp> stamps) {
        CompletableFuture<Duration> acknowledgement = addStamps(stamps);
        startRoundIfDue();
        return acknowledgement;
    }

    void registerExpectation(Registration registration) {
        lock.lock();
        try {
            rounds.registerExpectation(registration, System.nanoTime());
        } finally {
            lock.unlock();
        }
        startRoundIfDue();
    }

    private CompletableFuture<Duration> addStamps(List<Stamp> stamps) {
        lock.lock();
        try {
            if (closed || Math.max(waiters.size(), scheduler.getPendingCount()) >= MAX_QUEUE_LENGTH) {
                return CompletableFuture.failedFuture(createUnavailableError());
            }
            long nowNanos = System.nanoTime();
            boolean wasIdle = scheduler.getDelayNanos(nowNanos).isEmpty();
            long sequence = 0;
            for (Stamp stamp : stamps) {
                sequence = scheduler.addStamp(stamp);
                if (stamp instanceof Stamp.CheckpointRequest request && !request.isRoundRequest()) {
                    trace.recordEvent(TracePoint.STAMP_RECEIVED, request.nonce(), 0);
                }
            }
            if (wasIdle && scheduler.getDelayNanos(nowNanos).isPresent()) {
                bumpDue.signal();
            }
            var waiter = new Waiter(stamps, sequence, nowNanos, new CompletableFuture<>());
            waiters.add(waiter);
            return waiter.acknowledgement();
        } finally {
            lock.unlock();
        }
    }

    boolean isHealthy() {
        return !closed && consecutiveFailures.get() < UNHEALTHY_FAILURE_COUNT;
    }

    /** Returns the failure of the last bump, unless that bump succeeded. A failed bump is repeated until it succeeds. */
    Optional<ServiceException> findLastFailure() {
        return Optional.ofNullable(lastFailure);
    }

    long getBumpCount() {
        return (long) bumpCounter.count();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        removeWaiters(Long.MAX_VALUE)
                .forEach(waiter -> waiter.acknowledgement().completeExceptionally(createUnavailableError()));
    }

    private void runLoop() {
        try {
            boolean previousSucceeded = true;
            while (!closed) {
                DueBump due = awaitBump();
                startRoundIfDue();
                boolean succeeded = attemptBump(due);
                if (!succeeded && !previousSucceeded) {
                    Thread.sleep(RETRY_DELAY_MILLIS);
                }
                previousSucceeded = succeeded;
                // A bump that was sent before the first registration can have returned its requests.
                startRoundIfDue();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void startRoundIfDue() {
        StartedRound started;
        long startNanos = System.nanoTime();
        lock.lock();
        try {
            checkSharding();
            started = rounds.startRound(startNanos);
        } finally {
            lock.unlock();
        }
        if (started != null) {
            Futures.onCompletion(
                    Futures.composeAsync(() -> store.startRound(started.request()), Runnable::run),
                    (round, failure) -> finishRound(started, round));
        }
    }

    @GuardedBy("lock")
    private void checkSharding() {
        if (store.isSharded()) {
            rounds.markSharded();
        }
    }

    private void finishRound(StartedRound started, @Nullable Round round) {
        lock.lock();
        try {
            if (rounds.finishRound(started, round, System.nanoTime())) {
                lastRoundStartNanos = started.startNanos();
                bumpDue.signal();
            }
        } finally {
            lock.unlock();
        }
        startRoundIfDue();
    }

    private DueBump awaitBump() throws InterruptedException {
        lock.lock();
        try {
            while (true) {
                long nowNanos = System.nanoTime();
                checkSharding();
                Bump bump = rounds.startBump(nowNanos);
                if (bump != null) {
                    return new DueBump(
                            bump, bump.round() == null ? nowNanos : lastRoundStartNanos, scheduler.getLastSequence());
                }
                bumpDue.awaitNanos(scheduler.getDelayNanos(nowNanos).orElse(Long.MAX_VALUE));
            }
        } finally {
            lock.unlock();
        }
    }

    private boolean attemptBump(DueBump due) throws InterruptedException {
        Bump bump = due.bump();
        long startNanos = due.startNanos();
        long writeStartNanos = System.nanoTime();
        boolean acknowledged = false;
        try {
            acknowledged = updater.writeBump(bump.stamps(), bump.round());
        } catch (ExecutionException | RuntimeException e) {
            recordFailure(ServiceException.from(e));
        }
        long endNanos = System.nanoTime();
        for (Waiter waiter : acknowledged ? completeBump(due, endNanos) : failBump()) {
            if (acknowledged) {
                waitTimer.record(Math.max(0, startNanos - waiter.submittedNanos()), NANOSECONDS);
                waiter.acknowledgement().complete(Duration.ofNanos(endNanos - waiter.submittedNanos()));
            } else {
                waiter.acknowledgement()
                        .completeExceptionally(new ServiceException(
                                SentinelError.SENTINEL_WRITER_UNAVAILABLE,
                                "The sentinel writer has discarded stamps after repeated failures."));
            }
        }
        if (acknowledged) {
            consecutiveFailures.set(0);
            lastFailure = null;
            if (bump.round() != null) {
                roundTimer.record(writeStartNanos - startNanos, NANOSECONDS);
            }
            writeTimer.record(endNanos - writeStartNanos, NANOSECONDS);
            bumpCounter.increment();
            stampCounter.increment(bump.stamps().size());
            long checkpointId = updater.getLastAcknowledgedCheckpointId();
            trace.recordEvent(TracePoint.BUMP_STARTED, checkpointId, lastBumpEndNanos, startNanos);
            trace.recordEvent(TracePoint.ROUND_ENDED, checkpointId, 0, writeStartNanos);
            trace.recordEvent(TracePoint.BUMP_WRITTEN, checkpointId, 0, endNanos);
        }
        lastBumpEndNanos = endNanos;
        return acknowledged;
    }

    /** Starts the follow-up's round, sends the report, and returns the waiters whose stamps are now all written. */
    private List<Waiter> completeBump(DueBump due, long endNanos) {
        Bump bump = due.bump();
        Set<Stamp> writtenStamps = new HashSet<>(bump.stamps());
        CompletableFuture<RoundReport> report;
        List<Waiter> written;
        lock.lock();
        try {
            report = rounds.completeBump(bump, updater.getLastBump(), endNanos);
            written = removeWaiters(scheduler.completeBump());
            // These have overtaken a stamp that waits for a round.
            waiters.removeIf(waiter -> waiter.sequence() <= due.lastSequence()
                    && writtenStamps.containsAll(waiter.stamps())
                    && written.add(waiter));
        } finally {
            lock.unlock();
        }
        startRoundIfDue();
        Futures.onSuccess(report, value -> bump.recipients().forEach(node -> sendReport.accept(node, value)));
        return written;
    }

    /** Returns the waiters whose stamps may be discarded. */
    private List<Waiter> failBump() {
        lock.lock();
        try {
            return scheduler.failBump() ? removeWaiters(Long.MAX_VALUE) : List.of();
        } finally {
            lock.unlock();
        }
    }

    private List<Waiter> removeWaiters(long throughSequence) {
        lock.lock();
        try {
            List<Waiter> removed = new ArrayList<>();
            while (!waiters.isEmpty() && waiters.element().sequence() <= throughSequence) {
                removed.add(waiters.remove());
            }
            return removed;
        } finally {
            lock.unlock();
        }
    }

    private void recordFailure(ServiceException failure) {
        if (closed) {
            return;
        }
        lastFailure = failure;
        failureCounter.increment();
        String message = "This node cannot write the sentinel, so checkpoints are delayed (%s). %s"
                .formatted(failure.getCode(), failure.getMessage());
        if (consecutiveFailures.incrementAndGet() == UNHEALTHY_FAILURE_COUNT) {
            eventLog.recordEvent(SentinelError.SENTINEL_WRITE_FAILED, null, message);
        } else {
            failureLogger
                    .atWarn()
                    .setCause(ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR) ? failure : null)
                    .log(message);
        }
    }

    private ServiceException createUnavailableError() {
        return new ServiceException(
                SentinelError.SENTINEL_WRITER_UNAVAILABLE,
                closed
                        ? "The sentinel writer is stopping."
                        : "The sentinel writer has %d queued stamps.".formatted(MAX_QUEUE_LENGTH));
    }
}
