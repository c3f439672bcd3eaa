package io.sentinelsync.bench.trace;

import java.util.List;
import java.util.stream.Stream;

/** One confirmation, from the gateway's receipt of the request to its write to the client's socket. */
record ConfirmationTrace(long userKey, List<Span> spans) {
    private static final String UNKNOWN_NODE = "untraced";

    /** One stage, which starts on {@code startNode} and ends on {@code endNode}. */
    record Span(TraceStage stage, String startNode, String endNode, long startMicros, long endMicros) {
        double getMillis() {
            return (endMicros - startMicros) / 1e3;
        }
    }

    /** Returns the trace of a confirmation of which the nodes recorded nothing. */
    static ConfirmationTrace createEmpty(long userKey, long timeMicros) {
        return new ConfirmationTrace(
                userKey,
                Stream.of(TraceStage.values())
                        .filter(stage -> stage != TraceStage.CLIENT)
                        .map(stage -> new Span(stage, UNKNOWN_NODE, UNKNOWN_NODE, timeMicros, timeMicros))
                        .toList());
    }

    ConfirmationTrace appendClientSpan(double millis) {
        Span last = spans.get(spans.size() - 1);
        var span = new Span(
                TraceStage.CLIENT,
                last.endNode(),
                last.endNode(),
                last.endMicros(),
                last.endMicros() + Math.round(millis * 1e3));
        return new ConfirmationTrace(
                userKey, Stream.concat(spans.stream(), Stream.of(span)).toList());
    }

    long getStartMicros() {
        return spans.get(0).startMicros();
    }

    double getMillis() {
        return (spans.get(spans.size() - 1).endMicros() - getStartMicros()) / 1e3;
    }

    double getSourceMillis() {
        return spans.stream()
                .filter(span -> span.stage().waitsForSource())
                .mapToDouble(Span::getMillis)
                .sum();
    }
}
