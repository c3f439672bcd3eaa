package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's counters and timers. */
public final class TransportMetrics {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransportMetrics.class);

    private final MeterRegistry registry;
    private final Timer confirmationTimer;
    private final Timer socketStageTimer;
    private final Counter sentBytes;
    private final Counter checkpoints;

    public TransportMetrics(MeterRegistry registry) {
        this.registry = registry;
        confirmationTimer = registry.timer("sentinelsync.gateway.confirmation");
        socketStageTimer = registry.timer("sentinelsync.confirmation.stage", "stage", "socket");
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

    /** Counts a failure that is reported to a tablet, and logs it if it is a defect. */
    void recordFailure(ServiceException failure) {
        recordError(GatewayError.fromException(failure));
        if (ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR)) {
            LOGGER.error("[{}] A tablet's request failed.", failure.getCode(), failure);
        }
    }

    void recordError(GatewayError error) {
        registry.counter("sentinelsync.gateway.errors", "code", error.name()).increment();
    }
}
