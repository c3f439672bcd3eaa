package io.sentinelsync.bench.trace;

import java.util.List;

/** One confirmation, from the gateway's receipt of the request to its write to the client's socket. */
record ConfirmationTrace(long userKey, List<Span> spans) {
    /** One stage, which starts on {@code startNode} and ends on {@code endNode}. */
    record Span(TraceStage stage, String startNode, String endNode, long startMicros, long endMicros) {
        double getMillis() {
            return (endMicros - startMicros) / 1e3;
        }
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
