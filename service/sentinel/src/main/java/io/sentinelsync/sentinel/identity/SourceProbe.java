package io.sentinelsync.sentinel.identity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the sentinel periodically, so that a node knows the state of its source even if none of its roles uses it. */
public final class SourceProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceProbe.class);

    /** How long a start waits for the verification of an address that is not recorded. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration STARTING_INTERVAL = Duration.ofMillis(100);
    private static final Duration REFUSED_INTERVAL = Duration.ofSeconds(1);
    private static final Duration VERIFIED_INTERVAL = Duration.ofSeconds(5);

    /** No stream has this ID, so none takes a probe's barrier for its own. */
    static final ShardId PROBE_ID = new ShardId(3);

    private final Metadata metadata;
    private final EventLog events;
    private final OwnershipGuard guard;
    private final DatabaseGuard database;
    private final SentinelClient sentinel;
    private final RebuildDetector rebuilds;
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("sentinel-probe"), new ThreadPoolExecutor.DiscardPolicy());
    private final CompletableFuture<Boolean> startup = new CompletableFuture<>();
    private final AtomicBoolean isVerificationQueued = new AtomicBoolean();
    private final Stopwatch uptime = Stopwatch.createStarted();

    /** Repeated requests with one nonce are one stamp, so they do not accumulate while no node can write. */
    private final long nonce = ThreadLocalRandom.current().nextLong();

    /** Confined to the executor. */
    private boolean isMismatchReported;

    public SourceProbe(
            Metadata metadata,
            EventLog events,
            OwnershipGuard guard,
            DatabaseGuard database,
            SentinelClient sentinel,
            RebuildDetector rebuilds) {
        this.rebuilds = rebuilds;
        this.metadata = metadata;
        this.events = events;
        this.guard = guard;
        this.database = database;
        this.sentinel = sentinel;
    }

    /** Blocks until the node's address is decided, so that a correctly configured node does not start as a refused one. */
    public void start() {
        completeStartupIfDecided();
        executor.execute(this::runProbe);
        startup.completeOnTimeout(false, START_TIMEOUT.toMillis(), MILLISECONDS).join();
    }

    /** Verifies an address that is not recorded. A new cluster's election can replace a founder's address after its start. Blocks. */
    public void awaitDecision() {
        Stopwatch elapsed = Stopwatch.createStarted();
        while (database.isUndecided() && elapsed.elapsed().compareTo(START_TIMEOUT) < 0) {
            sentinel.requestBarrier(PROBE_ID, nonce);
            Uninterruptibles.sleepUninterruptibly(STARTING_INTERVAL);
            guard.refreshState();
        }
    }

    /** Repeats an undecided verification before the next probe. Does not block. */
    public void requestVerification() {
        if (!isVerificationQueued.getAndSet(true)) {
            executor.execute(() -> {
                refreshVerification();
                isVerificationQueued.set(false);
            });
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runProbe() {
        try {
            database.registerAddress();
        } catch (RuntimeException e) {
            LOG.debug("Cannot record the address of the source; the next probe retries.", e);
        }
        completeStartupIfDecided();
        guard.refreshState();
        completeStartupIfDecided();
        refreshVerification();
        // Without streams nothing else advances the sentinel. The first bump ends a new cluster's election of its
        // database, so the other founders get time to start.
        if (database.isUndecided() && (hasEpoch() || hasWaitedForFounders())) {
            sentinel.requestBarrier(PROBE_ID, nonce);
        }
        // A change can precede an outage of the source, and leave no stream that would request a bump.
        if (guard.isVerified() && guard.getGenerationGuard().isSentinelBehind()) {
            sentinel.requestBarrier(PROBE_ID, nonce);
        }
        Duration interval = STARTING_INTERVAL;
        if (startup.isDone()) {
            reportMismatch();
            interval = guard.isVerified() && guard.getGenerationGuard().isVerified()
                    ? VERIFIED_INTERVAL
                    : REFUSED_INTERVAL;
        }
        PeriodicTasks.scheduleOnce(executor, this::runProbe, interval.toMillis(), MILLISECONDS);
    }

    private void refreshVerification() {
        if (guard.findReadFailure().isPresent() || guard.findOwnerRefusal().isPresent()) {
            return;
        }
        try {
            database.refreshVerification();
            rebuilds.checkCollection();
        } catch (RuntimeException e) {
            LOG.debug("Cannot verify the connection to the source; the next probe retries.", e);
        }
    }

    private void completeStartupIfDecided() {
        if (!database.isUndecided()) {
            startup.complete(true);
        }
    }

    private boolean hasEpoch() {
        return SentinelEpoch.readFrom(metadata.getView()).epoch() > 0;
    }

    private boolean hasWaitedForFounders() {
        return uptime.elapsed().compareTo(START_TIMEOUT.dividedBy(2)) >= 0;
    }

    private void reportMismatch() {
        Optional<ServiceException> mismatch = database.findMismatch();
        if (mismatch.isPresent() && !isMismatchReported) {
            events.recordEvent(
                    SentinelError.SOURCE_MISMATCH, null, mismatch.get().getMessage());
        }
        isMismatchReported = mismatch.isPresent();
    }
}
