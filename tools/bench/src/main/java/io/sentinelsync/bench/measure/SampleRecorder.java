package io.sentinelsync.bench.measure;

import io.sentinelsync.bench.check.Sample;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.PassCriteria.Limit;
import java.util.List;

/** Records each sample under its cohort, its node and every limit whose filters it passes. Thread-safe. */
public record SampleRecorder(Fleet fleet, Measurements measurements) {
    public void recordTabletSample(Sample sample) {
        String cohort = fleet.getCohort(sample.tablet()).name();
        if (!sample.isMaxOnly()) {
            recordIn(SeriesNames.forCohort(sample.metric(), cohort), sample);
            if (sample.metric() == Metric.CONFIRMATION_MS && Double.isFinite(sample.value())) {
                measurements.addConfirmation(
                        new ClientConfirmation(sample.tablet(), cohort, sample.startMicros(), sample.value()));
            }
            if (!sample.node().isEmpty()) {
                recordIn(SeriesNames.forNode(sample.metric(), sample.node()) + "/" + cohort, sample);
            }
        }
        List<Limit> limits = fleet.getWorkload().passCriteria().limits();
        for (int index = 0; index < limits.size(); index++) {
            Limit limit = limits.get(index);
            if (passesFilters(limit, sample)) {
                recordIn(SeriesNames.forLimit(index, limit.selector().cohorts().isEmpty() ? "" : cohort), sample);
            }
        }
    }

    private boolean passesFilters(Limit limit, Sample sample) {
        return limit.metric() == sample.metric()
                && (!sample.isMaxOnly() || limit.statistic().equals("max"))
                && isListed(limit.collections(), sample.collection())
                && isListed(limit.streams(), sample.stream())
                && fleet.isSelected(limit.selector(), OwnerScope.OWN, sample.tablet());
    }

    private static boolean isListed(List<Integer> indexes, int index) {
        return indexes.isEmpty() || index < 0 || indexes.contains(index);
    }

    private void recordIn(String seriesName, Sample sample) {
        measurements.recordValue(seriesName, sample.startMicros(), sample.value(), sample.weight());
    }

    /** Records a sample of one stream, or of the whole service if {@code stream} is -1. */
    public void recordServiceSample(Metric metric, int stream, long startMicros, double value, double weight) {
        measurements.recordValue(metric.getFormatName(), startMicros, value, weight);
        List<Limit> limits = fleet.getWorkload().passCriteria().limits();
        for (int index = 0; index < limits.size(); index++) {
            if (limits.get(index).metric() == metric
                    && isListed(limits.get(index).streams(), stream)) {
                measurements.recordValue(SeriesNames.forLimit(index, ""), startMicros, value, weight);
            }
        }
    }
}
