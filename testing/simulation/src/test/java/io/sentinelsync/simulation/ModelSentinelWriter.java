package io.sentinelsync.simulation;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import io.sentinelsync.sentinel.service.SimulatedUpdater;
import java.time.Duration;
import java.util.List;

/** One node's sentinel writer: the production scheduler, and the production updater in a coroutine. */
final class ModelSentinelWriter {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    final ModelSentinelStore store;
    final ModelMetadata.Copy metadata;

    private final Simulation simulation;
    private final EventLoop loop;
    private final BumpScheduler scheduler =
            new BumpScheduler(Duration.ofSeconds(1).dividedBy(300), 64);
    private SimulatedUpdater updater;
    private boolean hasPreviousBumpFailed;

    ModelSentinelWriter(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        store = new ModelSentinelStore(simulation);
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

    /** A restarted writer cannot notice a restore from backup, which leaves that to the streams. */
    void restartWriter() {
        updater = new SimulatedUpdater(store, metadata, loop::getInstant);
    }

    private void probeSource() {
        loop.coroutines.startCoroutine(() -> loop.scheduleTask(updater.probeSource(), this::probeSource));
    }

    private void startBumpIfDue() {
        List<Stamp> stamps = scheduler.startBump(loop.getNanos());
        if (stamps.isEmpty()) {
            scheduler
                    .getDelayNanos(loop.getNanos())
                    .ifPresent(delay -> loop.scheduleTask(Duration.ofNanos(delay), this::startBumpIfDue));
        } else {
            loop.coroutines.startCoroutine(() -> attemptBump(stamps));
        }
    }

    private void attemptBump(List<Stamp> stamps) {
        boolean isAcknowledged;
        try {
            isAcknowledged = updater.writeBump(stamps);
        } catch (ServiceException e) {
            isAcknowledged = false;
        }
        if (isAcknowledged) {
            completeBump(stamps);
        } else {
            loop.scheduleTask(hasPreviousBumpFailed ? RETRY_DELAY : Duration.ZERO, this::failBump);
        }
        hasPreviousBumpFailed = !isAcknowledged;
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
