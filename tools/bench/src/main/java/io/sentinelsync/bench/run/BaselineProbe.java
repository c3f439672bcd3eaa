package io.sentinelsync.bench.run;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.check.Observation.CheckpointCompleted;
import io.sentinelsync.bench.check.Observation.RequestAnswered;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.tablet.Baseline.StreamBaseline;
import io.sentinelsync.bench.tablet.Tablet;
import io.sentinelsync.bench.tablet.TabletGroup;
import io.sentinelsync.core.ServiceException;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Connects one tablet per rule set during setup, to read bucket names and checkpoint IDs. */
final class BaselineProbe implements AutoCloseable {
    private static final double TIMEOUT_SECONDS = 600;

    private final Measurements measurements = new Measurements();
    private final Map<Integer, Long> answers = new ConcurrentHashMap<>();
    private final Map<Integer, CheckpointCompleted> checkpoints = new ConcurrentHashMap<>();
    private final TabletGroup tablets;
    private volatile @Nullable Observation violation;

    BaselineProbe(Fleet fleet, Target target) {
        tablets = new TabletGroup(
                fleet, target.endpoints(), target.createTokenSource(), 1, measurements, this::recordObservation);
        Set<Integer> probedStreams = new HashSet<>();
        fleet.getTopology().getTablets().stream().forEach(index -> {
            int stream = fleet.getInitialStream(index);
            if (stream >= 0
                    && fleet.getView(stream).getSpec().startAtSeconds().isEmpty()
                    && probedStreams.add(stream)) {
                tablets.addTablet(index).startSession(EpochClock.getMicros(), false);
            }
        });
    }

    private void recordObservation(Observation observation) {
        if (observation instanceof RequestAnswered answer) {
            answers.merge(answer.tablet(), answer.writeCheckpoint(), Math::max);
        } else if (observation instanceof CheckpointCompleted checkpoint) {
            checkpoints.put(checkpoint.tablet(), checkpoint);
        } else if (observation instanceof Observation.ViolationFound) {
            violation = observation;
        }
    }

    /** Returns, by rule set, a checkpoint that covers every write acknowledged so far. Can be called once. */
    Map<String, StreamBaseline> takeCheckpoints() throws InterruptedException {
        tablets.getTablets()
                .forEach(tablet -> tablet.requestCheckpoint(
                        Observation.RequestKind.EDIT, LongList.of(), -1, EpochClock.getMicros()));
        if (!EpochClock.waitUntil(
                () -> tablets.getTablets().stream().allMatch(this::isConfirmed),
                EpochClock.getMicros() + EpochClock.toMicros(TIMEOUT_SECONDS))) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "A checkpoint request was not confirmed within %.0f s. Failures: %s"
                            .formatted(
                                    TIMEOUT_SECONDS, measurements.createTotals().clientFailures()));
        }
        Map<String, StreamBaseline> baselines = new TreeMap<>();
        for (Tablet tablet : tablets.getTablets()) {
            CheckpointCompleted checkpoint = requireNonNull(checkpoints.get(tablet.getIndex()));
            baselines.put(
                    tablet.getSlice().view().getRuleSet(),
                    new StreamBaseline(
                            checkpoint.stream(),
                            checkpoint.checkpointId(),
                            tablet.getBucketNames().join()));
        }
        return baselines;
    }

    private boolean isConfirmed(Tablet tablet) {
        if (violation != null) {
            throw new ServiceException(BenchError.BENCH_SETUP_FAILED, "The first download is wrong: " + violation);
        }
        Set<String> failures = measurements.createTotals().clientFailures().keySet();
        if (failures.stream().anyMatch(failure -> failure.endsWith("HTTP 401"))) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "The server rejects the tokens. Remedy: give it the signing key and the audience %s."
                            .formatted(tablet.getSlice().view().getRuleSet()));
        }
        CheckpointCompleted checkpoint = checkpoints.get(tablet.getIndex());
        return checkpoint != null
                && checkpoint.writeCheckpoint() >= answers.getOrDefault(tablet.getIndex(), Long.MAX_VALUE);
    }

    @Override
    public void close() {
        tablets.close();
    }
}
