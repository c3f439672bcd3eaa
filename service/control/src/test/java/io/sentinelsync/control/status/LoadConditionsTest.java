package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadConditionsTest {
    private static final Instant NOW = Instant.ofEpochSecond(1000);

    @Test
    void reportsLatencyOnlyWhileItLasts() {
        BiFunction<Long, Long, LoadSample> p99 = (endSecond, millis) ->
                new LoadSample(endSecond, 0, millis == 0 ? Map.of() : Map.of(1000 * millis, 1L), Map.of(), 0, 1, 0, 0);

        assertThat(listCodes(p99, List.of(20L, 20L, 5000L))).isEmpty();
        assertThat(listCodes(p99, List.of(1500L, 0L, 1500L, 0L))).containsExactly("CRITICAL SLOW_CONFIRMATIONS");
        assertThat(listCodes(p99, List.of(1500L, 1500L, 20L))).isEmpty();
        assertThat(listCodes(p99, Collections.nCopies(9, 400L))).isEmpty();
        assertThat(listCodes(p99, Collections.nCopies(10, 400L))).containsExactly("WARNING SLOW_CONFIRMATIONS");
    }

    @ParameterizedTest
    @CsvSource({
        "120, 340,",
        "320, 1150,",
        "1020, 2100,",
        "120, 700, WARNING",
        "120, 1500, CRITICAL",
        "1020, 4500, CRITICAL",
        "1500, 1600, CRITICAL"
    })
    void judgesOnlyTheServicesShareUnlessSourceIsAbnormallySlow(double sourceMillis, long p99Millis, String severity) {
        List<String> codes = listCodes(
                (endSecond, millis) ->
                        new LoadSample(endSecond, 0, Map.of(1000 * millis, 1L), Map.of(), 0, 1, sourceMillis, 0),
                Collections.nCopies(10, p99Millis));

        assertThat(codes).isEqualTo(severity == null ? List.of() : List.of(severity + " SLOW_CONFIRMATIONS"));
    }

    @Test
    void takesSourceLatencyFromFastestReader() {
        assertThat(Stream.of(0.0, 900.0, 20.0, 0.0)
                        .map(millis -> new LoadSample(2, 0, Map.of(), Map.of(), 0, 1, millis, 0))
                        .reduce(LoadSample::mergeWith)
                        .map(LoadSample::sourceLatencyMillis))
                .contains(20.0);
    }

    @ParameterizedTest
    @CsvSource({"0, SOURCE_READS_FAILING", "3, SOURCE_READS_FAILING", "4, SOURCE_UNREACHABLE"})
    void reportsSourceAsUnreachableOnlyWithoutRecentBump(long secondsSinceBump, Condition.Code expectedCode) {
        var sample = new LoadSample(NOW.getEpochSecond() - secondsSinceBump, 1, Map.of(), Map.of(), 0, 1, 0, 0);
        var timeout = Condition.ofCluster(
                Condition.Severity.WARNING, Condition.Code.SPOOL_FAILING, "SOURCE_TIMEOUT: A read took too long.");

        assertThat(SourceOutage.mergeCauses(
                        List.of(timeout, timeout), LoadConditions.hasRecentBump(List.of(sample), NOW)))
                .map(Condition::code)
                .containsExactly(expectedCode, timeout.code(), timeout.code());
    }

    @Test
    void reportsSustainedFailuresWithLimitByCause() {
        assertThat(listCodes(createFailures("LIMIT_EXCEEDED"), Collections.nCopies(5, 2L)))
                .containsExactly("CRITICAL REQUESTS_FAILING");
        assertThat(listCodes(createFailures("GATEWAY_UNAVAILABLE"), List.of(0L, 0L, 50_000L, 0L)))
                .isEmpty();
        assertThat(listCodes(createFailures("LIMIT_EXCEEDED"), List.of(70L, 70L, 0L, 0L, 0L, 0L, 0L)))
                .isEmpty();
        assertThat(listCodes(createFailures("TOKEN_EXPIRED"), Collections.nCopies(5, 10L)))
                .isEmpty();
        assertThat(listCodes(createFailures("TOKEN_EXPIRED"), Collections.nCopies(5, 70L)))
                .containsExactly("CRITICAL REQUESTS_FAILING");
    }

    @Test
    void reportsFailingStorageReads() {
        assertThat(listCodes(
                        (endSecond, count) -> new LoadSample(endSecond, 0, Map.of(), Map.of(), count, 1, 0, 0),
                        List.of(20L, 20L)))
                .containsExactly("CRITICAL STORAGE_READS_FAILING");
    }

    @Test
    void mergesSampleOfFeatureLevel1() {
        LoadSample earlierRelease = Json.decode(Bytes.fromUtf8("""
                {"endSecond": 2, "sentinelWriteCount": 4, "confirmationCounts": {"1000": 2}}"""), LoadSample.class);

        assertThat(earlierRelease.mergeWith(new LoadSample(2, 0, Map.of(1000L, 1L), Map.of("X", 1L), 3, 1, 0, 0)))
                .isEqualTo(new LoadSample(2, 4, Map.of(1000L, 3L), Map.of("X", 1L), 3, 2, 0, 0));
    }

    @Test
    void reportsNoCriticalConditionForOneClientWithTooManyBuckets() {
        // One client with retryDelayMs=200 fails three times a second.
        List<Long> failureCounts = Collections.nCopies(5, 3L * LoadSample.INTERVAL_SECONDS);

        assertThat(listCodes(createFailures("BUCKET_RESOLUTION_FAILED"), failureCounts))
                .doesNotContain("CRITICAL REQUESTS_FAILING");
    }

    @Test
    void countsUserAtOwnLimitOnlyOnce() {
        BiFunction<Long, Long, LoadSample> withRepeats = (endSecond, repeatCount) ->
                new LoadSample(endSecond, 0, Map.of(), Map.of("LIMIT_EXCEEDED", 10L), 0, 1, 0, repeatCount);

        assertThat(listCodes(withRepeats, List.of(9L, 10L, 10L, 10L, 10L))).isEmpty();
        assertThat(listCodes(withRepeats, Collections.nCopies(5, 8L))).containsExactly("CRITICAL REQUESTS_FAILING");
    }

    private static BiFunction<Long, Long, LoadSample> createFailures(String code) {
        return (endSecond, count) -> new LoadSample(endSecond, 0, Map.of(), Map.of(code, count), 0, 1, 0, 0);
    }

    /** Creates one sample for each of {@code values}, the last of which ends now. */
    private static List<String> listCodes(BiFunction<Long, Long, LoadSample> factory, List<Long> values) {
        List<LoadSample> samples = IntStream.range(0, values.size())
                .mapToObj(index -> factory.apply(
                        NOW.getEpochSecond() - (values.size() - 1L - index) * LoadSample.INTERVAL_SECONDS,
                        values.get(index)))
                .toList();
        return LoadConditions.listConditions(samples, Map.of(), NOW).stream()
                .map(condition -> condition.severity() + " " + condition.code())
                .toList();
    }
}
