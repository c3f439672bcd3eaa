package io.sentinelsync.bench.trace;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Table;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.bench.trace.ConfirmationTrace.Span;
import io.sentinelsync.core.trace.TracePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The intervals in which each node was stalled. It names the cause of a slow span. */
final class StallIndex {
    /** {@code node} is {@code from>to} if the time passed between two nodes. */
    record Cause(String name, String node) {}

    private final Table<String, TracePoint, RangeSet<Long>> stalls = HashBasedTable.create();

    void addStall(TraceEvent interval) {
        stalls.row(interval.node())
                .computeIfAbsent(interval.point(), point -> TreeRangeSet.create())
                .add(Range.closedOpen(interval.value(), interval.timeMicros()));
    }

    /**
     * Returns the stall of one of the span's nodes that lasted for at least half of {@code excessMillis}. A pause of the
     * whole process comes first, because waiting for a core or the disk may have delayed only other threads.
     */
    Cause findCause(Span span, double excessMillis) {
        if (span.stage() == TraceStage.CLIENT) {
            // The time can have passed before or after the trace, so no interval of a node can be compared with it.
            return new Cause("other", span.endNode());
        }
        boolean waitsForSource = span.stage().waitsForSource();
        List<TracePoint> candidates = new ArrayList<>(List.of(TracePoint.COLLECTOR, TracePoint.HOST));
        if (span.stage() == TraceStage.RAFT) {
            candidates.add(TracePoint.DISK);
        }
        if (!waitsForSource) {
            candidates.add(TracePoint.RUN_QUEUE);
        }
        for (TracePoint point : candidates) {
            for (String node : List.of(span.endNode(), span.startNode())) {
                if (2 * measureOverlapMillis(span, node, point) >= excessMillis) {
                    boolean isCompacting = (point == TracePoint.RUN_QUEUE || point == TracePoint.DISK)
                            && 2 * measureOverlapMillis(span, node, TracePoint.COMPACTION) >= excessMillis;
                    return new Cause(
                            (isCompacting ? TracePoint.COMPACTION : point)
                                    .name()
                                    .toLowerCase(Locale.ROOT),
                            node);
                }
            }
        }
        if (span.startNode().equals(span.endNode())) {
            return new Cause(waitsForSource ? "source" : "other", span.endNode());
        }
        return new Cause("other", span.startNode() + ">" + span.endNode());
    }

    private double measureOverlapMillis(Span span, String node, TracePoint point) {
        RangeSet<Long> intervals = stalls.get(node, point);
        return intervals == null
                ? 0
                : intervals.subRangeSet(Range.closedOpen(span.startMicros(), span.endMicros())).asRanges().stream()
                                .mapToLong(interval -> interval.upperEndpoint() - interval.lowerEndpoint())
                                .sum()
                        / 1e3;
    }
}
