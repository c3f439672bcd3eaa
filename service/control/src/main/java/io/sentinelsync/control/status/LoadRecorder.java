package io.sentinelsync.control.status;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.EvictingQueue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.sentinelsync.ingest.IngestService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Converts this node's cumulative meters to one {@link LoadSample} per interval. Thread-safe. */
final class LoadRecorder {
    private final MeterRegistry meters;
    private final LongSupplier sentinelWriteCount;

    @GuardedBy("this")
    private final Queue<LoadSample> samples = EvictingQueue.create(LoadSample.HISTORY_LENGTH);

    @GuardedBy("this")
    private LoadSample previousTotals = new LoadSample(0, 0, Map.of(), Map.of(), 0, 1, 0, 0);

    LoadRecorder(MeterRegistry meters, LongSupplier sentinelWriteCount) {
        this.meters = meters;
        this.sentinelWriteCount = sentinelWriteCount;
    }

    synchronized List<LoadSample> getLatestSamples(int count) {
        return samples.stream().skip(Math.max(0, samples.size() - count)).toList();
    }

    synchronized void recordSample() {
        Map<String, Long> failureCounts = new HashMap<>();
        meters.find("sentinelsync.gateway.errors")
                .counters()
                .forEach(counter -> failureCounts.put(
                        requireNonNullElse(counter.getId().getTag("code"), ""), (long) counter.count()));
        var totals = new LoadSample(
                Math.round((double) System.currentTimeMillis() / 1000 / LoadSample.INTERVAL_SECONDS)
                        * LoadSample.INTERVAL_SECONDS,
                sentinelWriteCount.getAsLong(),
                readConfirmationCounts(),
                failureCounts,
                readCount("sentinelsync.gateway.read.failures"),
                1,
                meters.find(IngestService.SOURCE_LATENCY_METER).gauges().stream()
                        .mapToDouble(gauge -> 1000 * gauge.value())
                        .sum(),
                readCount("sentinelsync.gateway.repeated.refusals"));
        samples.add(totals.subtractTotals(previousTotals));
        previousTotals = totals;
    }

    private long readCount(String meterName) {
        return (long) meters.find(meterName).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    private Map<Long, Long> readConfirmationCounts() {
        Map<Long, Long> counts = new HashMap<>();
        Timer confirmations = meters.find("sentinelsync.gateway.confirmation").timer();
        long countBelow = 0;
        for (CountAtBucket bucket : confirmations == null
                ? new CountAtBucket[0]
                : confirmations.takeSnapshot().histogramCounts()) {
            counts.put(Math.round(bucket.bucket(TimeUnit.MICROSECONDS)), (long) bucket.count() - countBelow);
            countBelow = (long) bucket.count();
        }
        return counts;
    }
}
