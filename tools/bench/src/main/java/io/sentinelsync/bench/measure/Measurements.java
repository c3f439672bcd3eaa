package io.sentinelsync.bench.measure;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.workload.Invariant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Everything that one process measures. Thread-safe. */
public final class Measurements {
    private static final int MAX_EXAMPLES_PER_INVARIANT = 20;
    private static final int MAX_CONFIRMATION_COUNT = 100_000;

    /** The mergeable JSON form. {@code violations} holds the first few of each invariant. A result file has no {@code confirmations}. */
    public record Totals(
            Map<String, Series> series,
            Map<Counter, Long> counters,
            Map<String, Long> clientFailures,
            Map<Invariant, Long> violationCounts,
            List<Violation> violations,
            @Nullable List<ClientConfirmation> confirmations) {}

    private final Map<String, Series> series = new ConcurrentHashMap<>();
    private final Map<Counter, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<String, Long> clientFailures = new ConcurrentHashMap<>();
    private final Map<Invariant, Long> violationCounts = new ConcurrentHashMap<>();
    private final List<Violation> violations = new CopyOnWriteArrayList<>();
    private final BlockingQueue<ClientConfirmation> confirmations = new LinkedBlockingQueue<>(MAX_CONFIRMATION_COUNT);
    private volatile long originMicros = Long.MAX_VALUE;
    private volatile long endMicros = Long.MAX_VALUE;

    /** Sets the time of second 0. Samples recorded before this call are discarded. */
    public void setMeasuredPeriod(long startMicros, double durationSeconds) {
        originMicros = startMicros;
        endMicros = startMicros + EpochClock.toMicros(durationSeconds);
    }

    public long getOriginMicros() {
        return originMicros;
    }

    public int getSecond(long timeMicros) {
        return (int)
                Math.max(Integer.MIN_VALUE, Math.floorDiv(timeMicros - originMicros, EpochClock.MICROS_PER_SECOND));
    }

    public boolean isInMeasuredPeriod(long timeMicros) {
        return timeMicros >= originMicros && timeMicros < endMicros;
    }

    public Series getSeries(String name) {
        return series.computeIfAbsent(name, key -> new Series());
    }

    public void recordValue(String seriesName, long startMicros, double value, double weight) {
        if (originMicros != Long.MAX_VALUE) {
            getSeries(seriesName).recordValue(getSecond(startMicros), value, weight);
        }
    }

    /** Keeps {@code confirmation} for {@link #takeConfirmations}, unless many are kept already. */
    public void addConfirmation(ClientConfirmation confirmation) {
        confirmations.offer(confirmation);
    }

    public List<ClientConfirmation> takeConfirmations() {
        List<ClientConfirmation> taken = new ArrayList<>();
        confirmations.drainTo(taken);
        return taken;
    }

    public void addCount(Counter counter, long count) {
        counters.computeIfAbsent(counter, key -> new LongAdder()).add(count);
    }

    /** Counts only until one second after the measured period. */
    public void addCountIfTimely(Counter counter, long count) {
        if (EpochClock.getMicros() - EpochClock.MICROS_PER_SECOND < endMicros) {
            addCount(counter, count);
        }
    }

    public void countFailure(String cause) {
        clientFailures.merge(cause, 1L, Long::sum);
    }

    /** Counts a violation, and returns it if it is among the first few of its invariant. */
    public Optional<Violation> recordViolation(Invariant invariant, int tablet, long timeMicros, String message) {
        if (violationCounts.merge(invariant, 1L, Long::sum) > MAX_EXAMPLES_PER_INVARIANT) {
            return Optional.empty();
        }
        var violation = new Violation(invariant, tablet, Instant.ofEpochMilli(timeMicros / 1000), message);
        violations.add(violation);
        return Optional.of(violation);
    }

    public boolean hasViolations() {
        return !violations.isEmpty();
    }

    public void addAll(Totals other) {
        other.series().entrySet().parallelStream()
                .forEach(entry -> getSeries(entry.getKey()).addAll(entry.getValue()));
        other.counters().forEach(this::addCount);
        other.clientFailures().forEach((cause, count) -> clientFailures.merge(cause, count, Long::sum));
        other.violationCounts().forEach((invariant, count) -> violationCounts.merge(invariant, count, Long::sum));
        violations.addAll(other.violations());
        if (other.confirmations() != null) {
            other.confirmations().forEach(this::addConfirmation);
        }
    }

    /** Returns the current state. Its series are shared with this object, so read them only after recording has ended. */
    public Totals createTotals() {
        Map<Counter, Long> totals = new EnumMap<>(Counter.class);
        counters.forEach((counter, adder) -> totals.put(counter, adder.sum()));
        return new Totals(
                new TreeMap<>(series),
                totals,
                new TreeMap<>(clientFailures),
                new TreeMap<>(violationCounts),
                violations.stream()
                        .sorted(Comparator.comparing(Violation::time))
                        .toList(),
                List.copyOf(confirmations));
    }
}
