package io.sentinelsync.bench.generator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.CheckListener;
import io.sentinelsync.bench.check.Checker;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.check.Sample;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.core.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link Checker} on its own thread: it takes the queued observations, reads the commits, then checks. */
final class CheckerLoop implements CheckListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CheckerLoop.class);
    private static final long POLL_INTERVAL_MILLIS = 100;
    /** Other shards finish their writes at about the same time, but not at the same instant. */
    private static final long QUIET_PERIOD_MICROS = EpochClock.MICROS_PER_SECOND;

    private final CommitLog commitLog;
    private final SampleRecorder recorder;
    private final BenchListener listener;
    private final Checker checker;
    private final BlockingQueue<Observation> observations = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final Thread thread = new Thread(this::runChecks, "bench-checker");
    private final AtomicLong lastActivityMicros = new AtomicLong();
    private volatile long drainEndMicros = Long.MAX_VALUE;

    CheckerLoop(Shard shard, CommitLog commitLog, SampleRecorder recorder, BenchListener listener) {
        this.commitLog = commitLog;
        this.recorder = recorder;
        this.listener = listener;
        this.checker = new Checker(recorder.fleet(), shard, this);
    }

    /** Applies the commits so far, lets {@code initialization} read the checker, and starts the thread. */
    void startChecking(Consumer<Checker> initialization) {
        readCommits();
        initialization.accept(checker);
        thread.setDaemon(true);
        thread.start();
    }

    void addObservation(Observation observation) {
        if (!completion.isDone()) {
            observations.add(observation);
        }
    }

    private void runChecks() {
        try {
            do {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                List<Observation> batch = new ArrayList<>();
                observations.drainTo(batch);
                readCommits();
                batch.forEach(checker::checkObservation);
            } while (!isDrained());
            checker.checkFinalState(EpochClock.getMicros());
            completion.complete(null);
        } catch (InterruptedException | RuntimeException e) {
            completion.completeExceptionally(e);
        }
    }

    private void readCommits() {
        long nowMicros = EpochClock.getMicros();
        commitLog.readNewCommits(commit -> {
            checker.applyCommit(commit, nowMicros);
            lastActivityMicros.accumulateAndGet(nowMicros, Math::max);
        });
    }

    private boolean isDrained() {
        long nowMicros = EpochClock.getMicros();
        return nowMicros > drainEndMicros
                || (drainEndMicros != Long.MAX_VALUE
                        && nowMicros - lastActivityMicros.get() > QUIET_PERIOD_MICROS
                        && checker.isSettled());
    }

    /** Waits until the tablets have converged or {@code deadlineMicros} has passed, and makes the final checks. */
    void finishChecking(long deadlineMicros) throws InterruptedException {
        lastActivityMicros.set(EpochClock.getMicros());
        drainEndMicros = deadlineMicros;
        try {
            completion.get();
        } catch (ExecutionException e) {
            throw new ServiceException(BenchError.GENERATOR_FAILED, "The checker failed: " + e.getCause(), e);
        }
    }

    @Override
    public void recordSample(Sample sample) {
        recorder.recordTabletSample(sample);
        if (sample.metric() == Metric.CONFIRMATION_MS && Double.isFinite(sample.value())) {
            listener.onConfirmation(sample.tablet(), sample.node(), sample.value());
        }
    }

    @Override
    public void recordViolation(Invariant invariant, int tablet, long timeMicros, String message) {
        recorder.measurements()
                .recordViolation(invariant, tablet, timeMicros, message)
                .ifPresent(violation -> LOG.error("{}", violation));
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        commitLog.close();
    }
}
