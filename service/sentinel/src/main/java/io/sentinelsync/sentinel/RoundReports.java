package io.sentinelsync.sentinel;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.source.ChangeEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The reports that the sentinel writers have sent to one node. A round's listing runs beside its bump, so its result cannot be in
 * the sentinel. It usually arrives before the bump's event, and a stream holds that event briefly if it does not.
 *
 * <p>Invariant: a result counts only for the bump with its nonce. A missing one costs the stream a further round, so the waits decide
 * only the latency. Each registration or report allows one wait that times out, so a node that gets no reports is not slowed. Thread-safe.
 */
public final class RoundReports {
    /** A stream that waited longer would have been faster with a further round; see journal/source/rounds.md. */
    private static final Duration MAX_WAIT = Duration.ofMillis(50);

    /** At the highest rate of bumps, this covers a stream that lags by 13 s. */
    private static final int MAX_REPORT_COUNT = 4096;

    private final BiConsumer<Duration, Runnable> scheduler;

    @GuardedBy("this")
    private final Map<Long, RoundReport> reportsByNonce = new LinkedHashMap<>();

    @GuardedBy("this")
    private final Map<Long, CompletableFuture<Boolean>> waitsByCounter = new HashMap<>();

    @GuardedBy("this")
    private long lastCounter;

    private volatile boolean expectsReports;

    /** {@code scheduler} runs a task after a delay. */
    public RoundReports(BiConsumer<Duration, Runnable> scheduler) {
        this.scheduler = scheduler;
    }

    /** Call it when a stream of this node registers an expectation. */
    public void expectReports() {
        expectsReports = true;
    }

    /** Also ends the waits for earlier bumps, whose reports a failed write or a lost message can have prevented. */
    public void addReport(RoundReport report) {
        List<CompletableFuture<Boolean>> ended = new ArrayList<>();
        synchronized (this) {
            reportsByNonce.put(report.nonce(), report);
            if (reportsByNonce.size() > MAX_REPORT_COUNT) {
                reportsByNonce.remove(reportsByNonce.keySet().iterator().next());
            }
            lastCounter = report.counter();
            expectsReports = true;
            waitsByCounter.entrySet().removeIf(wait -> wait.getKey() <= report.counter() && ended.add(wait.getValue()));
        }
        ended.forEach(wait -> wait.complete(true));
    }

    /** Returns {@link RoundReport#MISSING} unless the report of the bump with {@code nonce} has arrived. */
    public synchronized RoundReport findReport(long nonce) {
        return reportsByNonce.getOrDefault(nonce, RoundReport.MISSING);
    }

    /** Completes when no further report is due for {@code events}, and never with a failure. */
    public CompletableFuture<?> awaitReports(List<ChangeEvent> events) {
        if (expectsReports) {
            for (ChangeEvent event : Lists.reverse(events)) {
                if (event instanceof ChangeEvent.SentinelChange change
                        && SentinelDocument.parse(change.document()) instanceof SentinelDocument bump
                        && !bump.requests().isEmpty()) {
                    return awaitReport(bump);
                }
            }
        }
        return CompletableFuture.allOf();
    }

    private synchronized CompletableFuture<?> awaitReport(SentinelDocument bump) {
        if (bump.counter() <= lastCounter || reportsByNonce.containsKey(bump.nonce())) {
            return CompletableFuture.allOf();
        }
        return waitsByCounter.computeIfAbsent(bump.counter(), counter -> {
            scheduler.accept(MAX_WAIT, () -> endWait(counter));
            return new CompletableFuture<>();
        });
    }

    private void endWait(long counter) {
        CompletableFuture<Boolean> wait;
        synchronized (this) {
            wait = waitsByCounter.remove(counter);
        }
        if (wait != null) {
            expectsReports = false;
            wait.complete(false);
        }
    }
}
