package io.sentinelsync.bench.trace;

import com.google.common.base.Enums;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.core.trace.TraceBatch;
import io.sentinelsync.core.trace.TracePoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the trace events that the nodes have returned, and evaluates them after the run. Thread-safe. */
public final class TraceCollector {
    /** About ten minutes of the peak. Later confirmations of a longer run are not traced. */
    private static final int MAX_EVENT_COUNT = 5_000_000;

    private record TracedProcess(String node, ClockMap clock, List<TraceBatch> batches) {}

    @GuardedBy("this")
    private final Map<Long, TracedProcess> processes = new LinkedHashMap<>();

    @GuardedBy("this")
    private long eventCount;

    /** Adds the response to a request that was sent and answered at the given times of the benchmark's clock. */
    public synchronized void addBatch(String node, TraceBatch batch, long sentAtMicros, long receivedAtMicros) {
        if (eventCount < MAX_EVENT_COUNT) {
            TracedProcess process = processes.computeIfAbsent(
                    batch.processId(), id -> new TracedProcess(node, new ClockMap(), new ArrayList<>()));
            process.clock().addReading(sentAtMicros, batch.readAtNanos(), receivedAtMicros);
            process.batches().add(batch);
            eventCount += batch.events().length / TraceBatch.FIELD_COUNT;
        }
    }

    /** Records the series of the traced stages in {@code measurements}, and attributes the tail of the measured period. */
    public synchronized TailAttribution evaluateTraces(Measurements measurements, double durationSeconds) {
        var assembler = new TraceAssembler();
        var stalls = new StallIndex();
        for (TracedProcess process : processes.values()) {
            process.batches()
                    .forEach(batch -> decodeEvents(process, batch, event -> {
                        if (event.point().isInterval()) {
                            stalls.addStall(event);
                        } else {
                            assembler.addEvent(event);
                        }
                    }));
        }
        List<ConfirmationTrace> traces = assembler.assembleTraces();
        for (ConfirmationTrace trace : traces) {
            measurements.recordValue(SeriesNames.TRACED_MS, trace.getStartMicros(), trace.getMillis(), 1);
            trace.spans()
                    .forEach(span -> measurements.recordValue(
                            SeriesNames.forTraceStage(span.stage().getFormatName()),
                            trace.getStartMicros(),
                            span.getMillis(),
                            1));
        }
        var clients = new ClientMatcher(traces, measurements.takeConfirmations());
        clients.recordShares(measurements);
        return TailAttribution.attributeTail(
                clients.appendClientSpans().stream()
                        .filter(trace -> {
                            int second = measurements.getSecond(trace.getStartMicros());
                            return second >= 0 && second < durationSeconds;
                        })
                        .toList(),
                stalls);
    }

    private static void decodeEvents(TracedProcess process, TraceBatch batch, Consumer<TraceEvent> consumer) {
        long[] fields = batch.events();
        for (int offset = 0; offset < fields.length; offset += TraceBatch.FIELD_COUNT) {
            TracePoint point = Enums.getIfPresent(
                            TracePoint.class, batch.points().get((int) fields[offset]))
                    .orNull();
            if (point != null) {
                long timeMicros = process.clock().toMicros(fields[offset + 3]);
                long value = fields[offset + 2];
                if (point.isInterval()) {
                    value = timeMicros - value / 1000;
                } else if (point == TracePoint.BUMP_STARTED) {
                    value = timeMicros - (fields[offset + 3] - value) / 1000;
                }
                consumer.accept(new TraceEvent(process.node(), point, fields[offset + 1], value, timeMicros));
            }
        }
    }
}
