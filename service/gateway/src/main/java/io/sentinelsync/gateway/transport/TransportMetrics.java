package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.OverloadException;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.stream.ObservedRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The gateway's counters and timers. */
public final class TransportMetrics {
    /** The window over which the status averages failures. */
    private static final Duration REPEAT_WINDOW = Duration.ofSeconds(10);

    private static final int MAX_LIMITED_USER_COUNT = 10_000;

    /** The keys of the users whose refusal at a limit was counted as a first one within {@link #REPEAT_WINDOW}. */
    private final Cache<Long, Boolean> limitedUsers = CacheBuilder.newBuilder()
            .maximumSize(MAX_LIMITED_USER_COUNT)
            .expireAfterWrite(REPEAT_WINDOW)
            .build();

    private final Counter repeatedRefusals;
    private final FailureCounter requestFailures;
    private final Timer confirmationTimer;
    private final Timer socketStageTimer;
    private final Timer initialSyncTimer;
    private final Timer resumedSyncTimer;
    private final TraceLog trace;
    private final Counter sentBytes;
    private final Counter checkpoints;

    public TransportMetrics(MeterRegistry registry, TraceLog trace) {
        this.trace = trace;
        requestFailures = new FailureCounter(registry, "sentinelsync.gateway.errors", "A client's request failed");
        repeatedRefusals = Counter.builder("sentinelsync.gateway.repeated.refusals")
                .description(
                        "The LIMIT_EXCEEDED errors of users who had reached a limit of their own in the 10 s before")
                .register(registry);
        confirmationTimer = registry.timer("sentinelsync.gateway.confirmation");
        socketStageTimer = ConfirmationStage.SOCKET.registerTimer(registry);
        initialSyncTimer = registerFirstSyncTimer(registry, false);
        resumedSyncTimer = registerFirstSyncTimer(registry, true);
        sentBytes = registry.counter("sentinelsync.gateway.sent.bytes");
        checkpoints = registry.counter("sentinelsync.gateway.checkpoints");
    }

    /** Returns a recent message of each code with which a request has failed. */
    public Map<String, String> getFailureSamples() {
        return requestFailures.getSampleMessages();
    }

    public long getConfirmationCount() {
        return confirmationTimer.count();
    }

    public long getCheckpointCount() {
        return (long) checkpoints.count();
    }

    public long getSentBytes() {
        return (long) sentBytes.count();
    }

    void recordConfirmation(long arrivedAtNanos) {
        confirmationTimer.record(System.nanoTime() - arrivedAtNanos, NANOSECONDS);
    }

    void recordFirstSync(boolean isResumed, long durationMillis) {
        (isResumed ? resumedSyncTimer : initialSyncTimer).record(Duration.ofMillis(durationMillis));
    }

    void recordSocketStage(String userId, long previousCheckpointId, long queuedAtNanos) {
        trace.recordEvent(TracePoint.SENT, ObservedRequest.computeUserKey(userId), previousCheckpointId);
        socketStageTimer.record(System.nanoTime() - queuedAtNanos, NANOSECONDS);
    }

    void recordWrite(List<SyncLine> lines, int byteCount) {
        sentBytes.increment(byteCount);
        for (SyncLine line : lines) {
            if (line instanceof SyncLine.Complete) {
                checkpoints.increment();
            }
        }
    }

    void recordFailure(ServiceException failure) {
        requestFailures.recordFailure(failure);
    }

    /** Counts the retries of a user at a per-user limit, which show no fault of the service. */
    void recordUserFailure(String userId, ServiceException failure) {
        if (ServiceException.hasCode(failure, GatewayError.LIMIT_EXCEEDED)
                && !(failure instanceof OverloadException)
                && limitedUsers.asMap().putIfAbsent(ObservedRequest.computeUserKey(userId), true) != null) {
            repeatedRefusals.increment();
        }
    }

    private static Timer registerFirstSyncTimer(MeterRegistry registry, boolean isResumed) {
        return Timer.builder("sentinelsync.gateway.first.sync")
                .description("The time from a connect until its first complete checkpoint is written to the socket")
                .tag("resumed", Boolean.toString(isResumed))
                .serviceLevelObjectives(LongStream.of(100, 300, 1000, 3000, 10_000, 30_000, 100_000, 300_000, 1_000_000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
