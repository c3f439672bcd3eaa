package io.sentinelsync.bench.trace;

import com.google.common.primitives.Longs;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.trace.ConfirmationTrace.Span;
import io.sentinelsync.core.trace.TracePoint;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows each request through the events of all nodes: by its nonce, then by the checkpoint ID of its bump. */
final class TraceAssembler {
    private static final Comparator<TraceEvent> BY_TIME = Comparator.comparingLong(TraceEvent::timeMicros);
    private static final long MAX_SOCKET_MICROS = EpochClock.MICROS_PER_SECOND;

    private final Long2ObjectMap<List<TraceEvent>> eventsByKey = new Long2ObjectOpenHashMap<>();

    void addEvent(TraceEvent event) {
        eventsByKey.computeIfAbsent(event.key(), key -> new ArrayList<>(8)).add(event);
    }

    /** Omits a request that was never answered, or that passed through a process whose events are missing. */
    List<ConfirmationTrace> assembleTraces() {
        return eventsByKey.values().stream()
                .flatMap(events -> events.stream()
                        .filter(event -> event.point() == TracePoint.REQUESTED)
                        .min(BY_TIME)
                        .flatMap(this::assembleTrace)
                        .stream())
                .toList();
    }

    private Optional<ConfirmationTrace> assembleTrace(TraceEvent request) {
        // A resent request is in several bumps, of which the first answers it.
        return findEvents(TracePoint.NOTIFIED, request.key(), request.node())
                .map(TraceEvent::value)
                .min(Comparator.naturalOrder())
                .flatMap(checkpointId -> assembleTrace(request, checkpointId));
    }

    private Optional<ConfirmationTrace> assembleTrace(TraceEvent request, long checkpointId) {
        long nonce = request.key();
        TraceEvent started = findFirst(findEvents(TracePoint.BUMP_STARTED, checkpointId));
        TraceEvent written = findFirst(findEvents(TracePoint.BUMP_WRITTEN, checkpointId));
        // While a rule set has two versions, the answer waits for the slower stream.
        TraceEvent committed = findLast(findEvents(TracePoint.COMMITTED, nonce), checkpointId);
        TraceEvent notified = findLast(findEvents(TracePoint.NOTIFIED, nonce, request.node()), checkpointId);
        if (started == null || written == null || committed == null || notified == null) {
            return Optional.empty();
        }
        TraceEvent received = findFirst(findEvents(TracePoint.STAMP_RECEIVED, nonce, started.node()));
        TraceEvent fetched = findLast(findEvents(TracePoint.FETCHED, nonce, committed.node()), checkpointId);
        TraceEvent evaluated = findLast(findEvents(TracePoint.EVALUATED, nonce, committed.node()), checkpointId);
        TraceEvent answered = findLast(findEvents(TracePoint.ANSWERED, nonce, committed.node()), checkpointId);
        if (received == null || fetched == null || evaluated == null || answered == null) {
            return Optional.empty();
        }
        // A stream that has its own cursor reads the bump itself.
        TraceEvent read = findFirstOr(
                findEvents(TracePoint.BUMP_READ, checkpointId).filter(event -> BY_TIME.compare(event, fetched) < 0),
                fetched);
        TraceEvent roundEnded = findFirstOr(findEvents(TracePoint.ROUND_ENDED, checkpointId, started.node()), started);
        // The client's sync stream can be on another node than its request. If the checkpoint was sent before the
        // answer arrived, the user's next event belongs to a later request.
        TraceEvent sent = findFirstOr(
                findEvents(TracePoint.SENT, request.value(), request.node())
                        .filter(event -> event.value() < checkpointId
                                && event.timeMicros() >= notified.timeMicros()
                                && event.timeMicros() - notified.timeMicros() < MAX_SOCKET_MICROS),
                notified);
        var builder = new SpanBuilder(request, sent.timeMicros());
        builder.addSpan(TraceStage.SUBMIT, received.node(), received.timeMicros());
        builder.addSpan(TraceStage.BUMP_WAIT, started.node(), started.value());
        builder.addSpan(TraceStage.PACING, started.node(), started.timeMicros());
        builder.addSpan(TraceStage.ROUND, started.node(), roundEnded.timeMicros());
        // The change event can overtake the acknowledgement.
        builder.addSpan(TraceStage.SOURCE_WRITE, written.node(), Math.min(written.timeMicros(), read.timeMicros()));
        builder.addSpan(TraceStage.DELIVERY, read.node(), read.timeMicros());
        builder.addSpan(TraceStage.SPOOL, fetched.node(), fetched.timeMicros());
        builder.addSpan(TraceStage.EVALUATION, evaluated.node(), evaluated.timeMicros());
        builder.addSpan(TraceStage.CHECK, answered.node(), answered.timeMicros());
        builder.addSpan(TraceStage.RAFT, committed.node(), committed.timeMicros());
        builder.addSpan(TraceStage.FEED, notified.node(), notified.timeMicros());
        builder.addSpan(TraceStage.SOCKET, sent.node(), sent.timeMicros());
        return Optional.of(new ConfirmationTrace(request.value(), builder.spans));
    }

    private Stream<TraceEvent> findEvents(TracePoint point, long key) {
        return eventsByKey.getOrDefault(key, List.of()).stream().filter(event -> event.point() == point);
    }

    private Stream<TraceEvent> findEvents(TracePoint point, long key, String node) {
        return findEvents(point, key).filter(event -> event.node().equals(node));
    }

    private static @Nullable TraceEvent findFirst(Stream<TraceEvent> events) {
        return events.min(BY_TIME).orElse(null);
    }

    private static TraceEvent findFirstOr(Stream<TraceEvent> events, TraceEvent fallback) {
        return events.min(BY_TIME).orElse(fallback);
    }

    private static @Nullable TraceEvent findLast(Stream<TraceEvent> events, long checkpointId) {
        return events.filter(event -> event.value() == checkpointId)
                .max(BY_TIME)
                .orElse(null);
    }

    /** Keeps the spans consecutive and within the gateway's own two timestamps, whatever the errors of the clocks. */
    private static final class SpanBuilder {
        final List<Span> spans = new ArrayList<>();
        private final long lastMicros;
        private String node;
        private long timeMicros;

        SpanBuilder(TraceEvent first, long lastMicros) {
            node = first.node();
            timeMicros = first.timeMicros();
            this.lastMicros = Math.max(timeMicros, lastMicros);
        }

        void addSpan(TraceStage stage, String endNode, long endMicros) {
            long end = Longs.constrainToRange(endMicros, timeMicros, lastMicros);
            spans.add(new Span(stage, stage == TraceStage.DELIVERY ? endNode : node, endNode, timeMicros, end));
            node = endNode;
            timeMicros = end;
        }
    }
}
