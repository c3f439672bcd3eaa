package io.sentinelsync.bench.trace;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.sentinelsync.bench.trace.ConfirmationTrace.Span;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Where the slowest 1% of the traced confirmations spent more time than the median of each stage.
 *
 * @param thresholdMs the latency of the fastest of them
 * @param shares the parts of their total excess, largest first
 */
public record TailAttribution(int tracedCount, int slowCount, double thresholdMs, List<Share> shares) {
    public static final TailAttribution EMPTY = new TailAttribution(0, 0, 0, List.of());

    /** The time that one cause added to one stage on one node. */
    public record Share(TraceStage stage, String cause, String node, double percent) {}

    private record Origin(TraceStage stage, StallIndex.Cause cause) {}

    static TailAttribution attributeTail(List<ConfirmationTrace> traces, StallIndex stalls) {
        if (traces.isEmpty()) {
            return EMPTY;
        }
        List<ConfirmationTrace> slowest = traces.stream()
                .sorted(Comparator.comparingDouble(ConfirmationTrace::getMillis).reversed())
                .limit(Math.max(1, traces.size() / 100))
                .toList();
        Map<Origin, Double> excessMillis = new LinkedHashMap<>();
        for (int index = 0; index < TraceStage.values().length; index++) {
            int spanIndex = index;
            Function<ConfirmationTrace, Span> getSpan = trace -> trace.spans().get(spanIndex);
            double medianMillis = Quantiles.median()
                    .computeInPlace(traces.stream()
                            .map(getSpan)
                            .mapToDouble(Span::getMillis)
                            .toArray());
            for (Span span : Lists.transform(slowest, getSpan::apply)) {
                double excess = span.getMillis() - medianMillis;
                if (excess > 0) {
                    excessMillis.merge(new Origin(span.stage(), stalls.findCause(span, excess)), excess, Double::sum);
                }
            }
        }
        double totalMillis =
                excessMillis.values().stream().mapToDouble(Double::doubleValue).sum();
        return new TailAttribution(
                traces.size(),
                slowest.size(),
                slowest.get(slowest.size() - 1).getMillis(),
                excessMillis.entrySet().stream()
                        .map(entry -> new Share(
                                entry.getKey().stage(),
                                entry.getKey().cause().name(),
                                entry.getKey().cause().node(),
                                100 * entry.getValue() / totalMillis))
                        .sorted(Comparator.comparingDouble(Share::percent).reversed())
                        .toList());
    }

    /** Returns a few lines for a terminal, or none if no confirmation was traced. */
    public List<String> formatLines() {
        return shares.isEmpty()
                ? List.of()
                : List.of(
                        String.format(
                                Locale.ROOT,
                                "slowest %d of %d traced confirmations, from %.1f ms; excess over the median:",
                                slowCount,
                                tracedCount,
                                thresholdMs),
                        "  by stage: " + formatLargest(share -> share.stage().getFormatName()),
                        "  by cause: " + formatLargest(Share::cause),
                        "  largest: "
                                + formatLargest(share -> "%s/%s/%s"
                                        .formatted(share.stage().getFormatName(), share.cause(), share.node())));
    }

    private String formatLargest(Function<Share, String> getGroup) {
        return shares.stream()
                .collect(Collectors.groupingBy(getGroup, TreeMap::new, Collectors.summingDouble(Share::percent)))
                .entrySet()
                .stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(8)
                .map(group -> "%s %d%%".formatted(group.getKey(), Math.round(group.getValue())))
                .collect(Collectors.joining(", "));
    }
}
