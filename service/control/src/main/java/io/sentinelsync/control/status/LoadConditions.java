package io.sentinelsync.control.status;

import static io.sentinelsync.control.status.Condition.Severity.CRITICAL;
import static io.sentinelsync.control.status.Condition.Severity.WARNING;

import com.google.common.base.Enums;
import com.google.common.collect.Lists;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.Json;
import io.sentinelsync.gateway.GatewayError;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToLongFunction;

/**
 * Derives conditions from what clients recently experienced. Each needs at least two intervals, because a failover
 * delays or fails the requests of one interval and is then over.
 */
final class LoadConditions {
    /** The number of recent intervals that {@link #listConditions} needs. */
    static final int SAMPLE_COUNT = 16;

    private static final int FAILURE_WINDOW_SECONDS = 10;
    private static final double MAX_SERVICE_FAILURES_PER_SECOND = 1;

    /** Some clients of a large fleet always have an expired token, so invalid requests have a higher limit. */
    private static final double MAX_INVALID_REQUESTS_PER_SECOND = 10;

    private record LatencyLimit(Severity severity, int p99Millis, int intervalCount) {}

    private static final List<LatencyLimit> LATENCY_LIMITS =
            List.of(new LatencyLimit(CRITICAL, 1000, 2), new LatencyLimit(WARNING, 250, 10));

    /**
     * On DocumentDB an answer can wait for its own bump, for the queries of a catalog check, and for a barrier after that check.
     * journal/cluster/health-conditions.md has the measured multiples. deploy/alerts.yaml repeats this value and the
     * next.
     */
    private static final int SOURCE_ROUND_TRIP_COUNT = 3;

    /** A delivery of 1 s, with the write and jitter. A slower source has a backlog or a fault, so it excuses no latency. */
    private static final double MAX_NORMAL_SOURCE_MILLIS = 1250;

    private LoadConditions() {}

    /**
     * Returns the conditions that {@code samples} of the whole cluster, oldest first, show at {@code now}.
     *
     * @param failureSamples a recent message for each error code
     */
    static List<Condition> listConditions(List<LoadSample> samples, Map<String, String> failureSamples, Instant now) {
        List<Condition> conditions = new ArrayList<>();
        findSlowConfirmations(selectRecent(samples, now, SAMPLE_COUNT * LoadSample.INTERVAL_SECONDS))
                .ifPresent(conditions::add);
        List<LoadSample> recent = selectRecent(samples, now, FAILURE_WINDOW_SECONDS);
        List<String> codes = recent.stream()
                .flatMap(sample -> sample.failureCounts().keySet().stream())
                .distinct()
                .sorted()
                .toList();
        for (String code : codes) {
            findSustainedRate(recent, sample -> countServiceFailures(sample, code), getMaxRate(code))
                    .ifPresent(rate -> conditions.add(Condition.ofCluster(
                            CRITICAL,
                            Code.REQUESTS_FAILING,
                            "%.0f requests a second fail with %s, such as: %s"
                                    .formatted(
                                            rate,
                                            code,
                                            Json.encode(failureSamples.getOrDefault(code, ""))
                                                    .toUtf8()))));
        }
        findSustainedRate(recent, LoadSample::readFailureCount, MAX_SERVICE_FAILURES_PER_SECOND)
                .ifPresent(rate -> conditions.add(Condition.ofCluster(
                        CRITICAL,
                        Code.STORAGE_READS_FAILING,
                        "%.0f storage reads a second fail, and their clients wait. The gateways' logs have the cause."
                                .formatted(rate))));
        return conditions;
    }

    /** Returns whether the source has acknowledged a bump in the last two intervals that have ended. */
    static boolean hasRecentBump(List<LoadSample> samples, Instant now) {
        return selectRecent(samples, now, 2 * LoadSample.INTERVAL_SECONDS).stream()
                .anyMatch(sample -> sample.sentinelWriteCount() > 0);
    }

    private static Optional<Condition> findSlowConfirmations(List<LoadSample> samples) {
        List<Double> newestFirst = Lists.reverse(samples).stream()
                .map(sample -> sample.toLoad().confirmationP99Millis())
                .filter(Objects::nonNull)
                .toList();
        double sourceMillis = Lists.reverse(samples).stream()
                .mapToDouble(LoadSample::sourceLatencyMillis)
                .filter(millis -> millis > 0)
                .findFirst()
                .orElse(0);
        double allowedMillis = sourceMillis <= MAX_NORMAL_SOURCE_MILLIS ? SOURCE_ROUND_TRIP_COUNT * sourceMillis : 0;
        String sourceShare =
                sourceMillis == 0 ? "" : " A write and its event take %.0f ms in the source.".formatted(sourceMillis);
        return LATENCY_LIMITS.stream()
                .filter(limit -> newestFirst.stream()
                                .takeWhile(millis -> millis - allowedMillis > limit.p99Millis())
                                .count()
                        >= limit.intervalCount())
                .findFirst()
                .map(limit -> Condition.ofCluster(
                        limit.severity(),
                        Code.SLOW_CONFIRMATIONS,
                        "Confirmations are slow: their p99 is %.0f ms.%s".formatted(newestFirst.get(0), sourceShare)));
    }

    /** Returns the rate per second if it reaches {@code maxRate} even without the worst interval. */
    private static OptionalDouble findSustainedRate(
            List<LoadSample> samples, ToLongFunction<LoadSample> counter, double maxRate) {
        var counts = samples.stream().mapToLong(counter).summaryStatistics();
        double seconds = FAILURE_WINDOW_SECONDS;
        return samples.size() > 1
                        && counts.getSum() - counts.getMax() >= maxRate * (seconds - LoadSample.INTERVAL_SECONDS)
                ? OptionalDouble.of(counts.getSum() / seconds)
                : OptionalDouble.empty();
    }

    /** Omits what one user's retries can cause alone. USERS_CANNOT_SYNC counts the users whose buckets cannot be resolved. */
    private static long countServiceFailures(LoadSample sample, String code) {
        if (code.equals(GatewayError.BUCKET_RESOLUTION_FAILED.name())) {
            return 0;
        }
        return sample.failureCounts().getOrDefault(code, 0L)
                - (code.equals(GatewayError.LIMIT_EXCEEDED.name()) ? sample.repeatedRefusalCount() : 0);
    }

    private static double getMaxRate(String code) {
        int status = Enums.getIfPresent(GatewayError.class, code)
                .or(GatewayError.GATEWAY_UNAVAILABLE)
                .getHttpStatus();
        return status >= GatewayError.LIMIT_EXCEEDED.getHttpStatus()
                ? MAX_SERVICE_FAILURES_PER_SECOND
                : MAX_INVALID_REQUESTS_PER_SECOND;
    }

    private static List<LoadSample> selectRecent(List<LoadSample> samples, Instant now, int seconds) {
        return samples.stream()
                .filter(sample -> sample.endSecond() > now.getEpochSecond() - seconds)
                .toList();
    }
}
