package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.workload.PassCriteria.Limit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses {@code pass_criteria}. */
record CriteriaParser(Scaling scaling, LoadParser loadParser, List<String> collectionNames, List<String> streamNames) {
    static final PassCriteria DEFAULT_CRITERIA =
            new PassCriteria(List.of(Invariant.values()), List.of(), Map.of(), List.of());
    private static final Pattern STATISTIC = Pattern.compile("max|mean|total|p\\d\\d(\\.\\d+)?");

    PassCriteria parseCriteria(YamlValue criteria) {
        List<Integer> required = new ArrayList<>();
        Map<Integer, Double> allowed = new TreeMap<>();
        criteria.findField("resnapshots").ifPresent(resnapshots -> {
            required.addAll(resnapshots.readField("required", value -> value.asIndexesIn(streamNames), List.of()));
            for (YamlValue entry : resnapshots.readList("allowed", value -> value)) {
                double afterSeconds = scaling.time().compressTime(entry.readField("after_s", YamlValue::asNumber, 0.0));
                entry.getField("streams")
                        .asIndexesIn(streamNames)
                        .forEach(stream -> allowed.merge(stream, afterSeconds, Math::min));
            }
        });
        boolean hasAllInvariants = criteria.readField("invariants", value -> value.isText("all"), true);
        return new PassCriteria(
                hasAllInvariants
                        ? DEFAULT_CRITERIA.invariants()
                        : addFinalAdmission(criteria.readList("invariants", value -> value.asEnum(Invariant.class))),
                required,
                allowed,
                criteria.readList("limits", this::parseLimit));
    }

    /** A tablet without a sync stream violates FINAL_ADMISSION instead of these two, so either implies it. */
    private static List<Invariant> addFinalAdmission(List<Invariant> listed) {
        return listed.contains(Invariant.NO_LOST_ANSWER) || listed.contains(Invariant.FINAL_CONVERGENCE)
                ? Stream.concat(listed.stream(), Stream.of(Invariant.FINAL_ADMISSION))
                        .distinct()
                        .toList()
                : listed;
    }

    private Limit parseLimit(YamlValue entry) {
        Metric metric = entry.getField("metric").asEnum(Metric.class);
        YamlValue statistic = entry.getField("statistic");
        if (!STATISTIC.matcher(statistic.asText()).matches()) {
            throw statistic.createMismatchError("max, mean, total or a percentile such as p99.9");
        }
        double atMost = entry.getField("at_most").asNumber();
        boolean isScaled = metric == Metric.SERVICE_CORES && scaling.factor() != 1;
        return new Limit(
                metric,
                statistic.asText(),
                isScaled ? atMost * scaling.factor() + 1 : atMost,
                entry.readList("windows_s", this::parseWindow),
                loadParser.parseSelector(entry),
                entry.readField("collections", value -> value.asIndexesIn(collectionNames), List.of()),
                entry.readField("streams", value -> value.asIndexesIn(streamNames), List.of()),
                entry.readField("advisory", YamlValue::asBoolean, false));
    }

    private Interval parseWindow(YamlValue value) {
        Interval window = value.asInterval();
        return new Interval(
                scaling.time().compressTime(window.start()), scaling.time().compressTime(window.end()));
    }
}
