package io.sentinelsync.simulation;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundOrder;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import io.sentinelsync.sentinel.protocol.RoundScheduler;
import io.sentinelsync.sentinel.service.SimulatedUpdater;
import java.time.Duration;
import java.util.List;

/** One node's sentinel writer: the production schedulers, and the production updater in a coroutine. */
final class ModelSentinelWriter {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    final ModelSentinelStore store;
    final ModelMetadata.Copy metadata;

    private final Simulation simulation;
    private final EventLoop loop;
    private final BumpScheduler scheduler =
            new BumpScheduler(Duration.ofSeconds(1).dividedBy(300), 64);
    private final RoundScheduler rounds;
    private SentinelId previousBump;
    private SimulatedUpdater updater;
    private boolean hasPreviousBumpFailed;

    ModelSentinelWriter(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        store = new ModelSentinelStore(simulation);
        rounds = new RoundScheduler(
                scheduler,
                () -> simulation.hasFeatureLevel6 && simulation.hasFeatureLevel7,
                store::getConnectionGeneration);
        metadata = simulation.metadata.createCopy();
        restartWriter();
        probeSource();
    }

    SimulatedUpdater getUpdater() {
        return updater;
    }

    void submitStamp(Stamp stamp) {
        if (simulation.defect == Defect.REQUEST_JOINS_BUMP_IN_FLIGHT
                && stamp instanceof Stamp.CheckpointRequest request
                && store.addToBumpInFlight(request)) {
            return;
        }
        scheduler.addStamp(stamp);
        startBumpIfDue();
    }

    void registerExpectation(Registration registration) {
        rounds.registerExpectation(registration, loop.getNanos());
        startRoundIfDue();
    }

    /** A restarted writer cannot notice a restore from backup, which leaves that to the streams. */
    void restartWriter() {
        updater = new SimulatedUpdater(store, metadata, loop::getInstant);
    }

    private void probeSource() {
        loop.coroutines.startCoroutine(() -> loop.scheduleTask(updater.probeSource(), this::probeSource));
    }

    private void startRoundIfDue() {
        RoundScheduler.StartedRound started = rounds.startRound(loop.getNanos());
        if (started != null) {
            // A task of the loop, unlike a callback, reports its exception.
            store.startRound(started.request())
                    .whenComplete((round, failure) -> loop.scheduleTask(Duration.ZERO, () -> {
                        rounds.finishRound(started, requireNonNull(round, String.valueOf(failure)), loop.getNanos());
                        startBumpIfDue();
                    }));
        }
    }

    private void startBumpIfDue() {
        RoundScheduler.Bump bump = rounds.startBump(loop.getNanos());
        startRoundIfDue();
        if (bump == null) {
            scheduler
                    .getDelayNanos(loop.getNanos())
                    .ifPresent(delay -> loop.scheduleTask(Duration.ofNanos(delay), this::startBumpIfDue));
        } else {
            loop.coroutines.startCoroutine(() -> attemptBump(bump));
        }
    }

    private void attemptBump(RoundScheduler.Bump bump) {
        // A restart can replace the updater during the write.
        SimulatedUpdater ownUpdater = updater;
        boolean isAcknowledged;
        try {
            isAcknowledged = ownUpdater.writeBump(bump.stamps(), bump.round());
        } catch (ServiceException e) {
            isAcknowledged = false;
        }
        if (isAcknowledged) {
            SentinelId previous = previousBump;
            previousBump = ownUpdater.getLastBump().id();
            Futures.onSuccess(
                    rounds.completeBump(bump, ownUpdater.getLastBump(), loop.getNanos()),
                    report -> bump.recipients()
                            .forEach(node -> simulation.sendReport(node, applyDefect(report, previous))));
            completeBump(bump.stamps());
        } else {
            loop.scheduleTask(hasPreviousBumpFailed ? RETRY_DELAY : Duration.ZERO, this::failBump);
        }
        hasPreviousBumpFailed = !isAcknowledged;
    }

    private RoundReport applyDefect(RoundReport report, SentinelId previous) {
        RoundOrder order = report.order();
        return simulation.defect == Defect.REPORT_NAMES_BUMP_DURING_ROUND
                ? report.withOrder(new RoundOrder(previous, order.lateRuleSets(), order.followUpHashes()))
                : report;
    }

    private void completeBump(List<Stamp> stamps) {
        scheduler.completeBump();
        for (Stamp stamp : stamps) {
            if (simulation.defect == Defect.ANSWER_ON_ACKNOWLEDGEMENT
                    && stamp instanceof Stamp.CheckpointRequest request) {
                simulation.streams.forEach(stream ->
                        stream.checker.checkAnswer(request.nonce(), updater.getLastAcknowledgedCheckpointId()));
            }
        }
        startBumpIfDue();
    }

    private void failBump() {
        scheduler.failBump();
        startBumpIfDue();
    }
}
