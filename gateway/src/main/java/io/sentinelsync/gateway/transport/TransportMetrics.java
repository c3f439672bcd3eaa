package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's counters and timers. */
public final class TransportMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(TransportMetrics.class);

    private static final double LOG_LINES_PER_SECOND = 0.1;

    private final Map<String, RateLimiter> logLimitersByCode = new ConcurrentHashMap<>();
    private final MeterRegistry registry;
    private final Timer confirmationTimer;
    private final Timer socketStageTimer;
    private final Counter sentBytes;
    private final Counter checkpoints;

    public TransportMetrics(MeterRegistry registry) {
        this.registry = registry;
        confirmationTimer = registry.timer("sentinelsync.gateway.confirmation");
        socketStageTimer = ConfirmationStage.SOCKET.registerTimer(registry);
        sentBytes = registry.counter("sentinelsync.gateway.sent.bytes");
        checkpoints = registry.counter("sentinelsync.gateway.checkpoints");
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

    void recordSocketStage(long queuedAtNanos) {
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

    /** Counts a refused or failed request by its code, and logs a sample of each code. */
    void recordFailure(ServiceException failure) {
        Counter counter = registry.counter("sentinelsync.gateway.errors", "code", failure.getCode());
        counter.increment();
        if (logLimitersByCode
                .computeIfAbsent(failure.getCode(), code -> RateLimiter.create(LOG_LINES_PER_SECOND))
                .tryAcquire()) {
            // The message can contain a client's text, so it is logged as a JSON string.
            LOG.atWarn()
                    .setCause(ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR) ? failure : null)
                    .log(
                            "{}: A tablet's request failed (totalCount={} with this code): {}",
                            failure.getCode(),
                            (long) counter.count(),
                            Json.encode(Ascii.truncate(failure.getMessage(), 1000, "..."))
                                    .toUtf8());
        }
    }
}
