package io.sentinelsync.bench.trace;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.math.Quantiles;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.ClientConfirmation;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.stream.ObservedRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Matches the confirmations of this machine's clients, whose clock is the benchmark's, with their traces by user and
 * time. A trace lacks the time in which its client was reconnecting, and a request through a failed node has none.
 */
final class ClientMatcher {
    /** {@link ClockMap} errs by half the difference between a request's and a response's transit, which load makes unequal. */
    private static final long MAX_CLOCK_ERROR_MICROS = 50_000;

    private record Match(ClientConfirmation client, ConfirmationTrace trace) {
        double getClientMillis() {
            return client.millis() - trace.getMillis();
        }
    }

    private final List<ConfirmationTrace> traces;
    private final List<Match> matches = new ArrayList<>();

    /** Ignores the {@code clients} that start outside the period of {@code traces}, in which no events were collected. */
    ClientMatcher(List<ConfirmationTrace> traces, List<ClientConfirmation> clients) {
        this.traces = traces;
        var period =
                traces.stream().mapToLong(ConfirmationTrace::getStartMicros).summaryStatistics();
        ListMultimap<Long, ConfirmationTrace> tracesByUser = Multimaps.index(traces, ConfirmationTrace::userKey);
        for (ClientConfirmation client : clients) {
            long userKey = ObservedRequest.computeUserKey(Fleet.getUserId(client.tablet()));
            long minMicros = client.startMicros() - MAX_CLOCK_ERROR_MICROS;
            double maxMicros = client.startMicros() + client.millis() * 1000;
            if (maxMicros >= period.getMin() && minMicros <= period.getMax()) {
                matches.add(new Match(
                        client,
                        tracesByUser.get(userKey).stream()
                                .filter(trace ->
                                        trace.getStartMicros() >= minMicros && trace.getStartMicros() <= maxMicros)
                                .min(Comparator.comparingLong(
                                        trace -> Math.abs(trace.getStartMicros() - client.startMicros())))
                                .orElseGet(() -> ConfirmationTrace.createEmpty(userKey, client.startMicros()))));
            }
        }
    }

    /** A confirmation without a trace counts whole in both series, so that a failure cannot improve them. */
    void recordShares(Measurements measurements) {
        for (Match match : matches) {
            ClientConfirmation client = match.client();
            measurements.recordValue(
                    SeriesNames.forClientShare(client.cohort()), client.startMicros(), match.getClientMillis(), 1);
            measurements.recordValue(
                    SeriesNames.forOwnShare(client.cohort()),
                    client.startMicros(),
                    client.millis() - match.trace().getSourceMillis(),
                    1);
        }
    }

    /**
     * Returns all traces, each with a last span of the stage {@link TraceStage#CLIENT}. That span excludes the median of
     * the client's cohort, so that the usual round trip of a slow link does not make its clients the slowest.
     */
    List<ConfirmationTrace> appendClientSpans() {
        List<ConfirmationTrace> extended = new ArrayList<>();
        Set<ConfirmationTrace> matchedTraces = Sets.newIdentityHashSet();
        Multimaps.index(matches, match -> match.client().cohort()).asMap().forEach((cohort, cohortMatches) -> {
            double medianMillis = Quantiles.median()
                    .compute(cohortMatches.stream().map(Match::getClientMillis).toList());
            for (Match match : cohortMatches) {
                matchedTraces.add(match.trace());
                extended.add(match.trace().appendClientSpan(Math.max(0, match.getClientMillis() - medianMillis)));
            }
        });
        traces.stream()
                .filter(trace -> !matchedTraces.contains(trace))
                .forEach(trace -> extended.add(trace.appendClientSpan(0)));
        return extended;
    }
}
