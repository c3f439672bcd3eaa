package io.sentinelsync.ingest;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The metrics of this node's spool, which exist while it has one. */
record SpoolMeters(MeterRegistry registry, Supplier<SpoolStatus> status) {
    /** Returns the gauges, which the caller removes when the spool stops. */
    List<Gauge> registerGauges() {
        return List.of(
                addGauge("disk.bytes", "The size of the spool's files", SpoolStatus::diskBytes),
                addGauge("max.bytes", "The size at which the spool discards its oldest events", SpoolStatus::maxBytes),
                addGauge(
                        "reading",
                        "1 if the spool's cursor on the source delivers events",
                        spool -> spool.isHealthy() ? 1 : 0),
                addGauge(
                        "failing",
                        "1 if the spool's cursor or disk has failed",
                        spool -> spool.problem() == null ? 0 : 1),
                addGauge(
                        "remaining.seconds",
                        "How much longer the slowest stream can stand still before the spool discards events that it needs",
                        spool -> spool.backlogs().stream()
                                .map(SpoolStatus.Backlog::remainingSeconds)
                                .filter(Objects::nonNull)
                                .mapToDouble(Long::doubleValue)
                                .min()
                                .orElse(Double.POSITIVE_INFINITY)));
    }

    private Gauge addGauge(String name, String description, ToDoubleFunction<SpoolStatus> value) {
        return Gauge.builder("sentinelsync.spool." + name, () -> value.applyAsDouble(status.get()))
                .description(description)
                .register(registry);
    }
}
