package io.sentinelsync.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One node's sentinel writer: the production scheduler and repair planner, with a delay before every step. */
final class ModelSentinelWriter {
    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final ModelMetadata metadata;
    private final BumpScheduler scheduler =
            new BumpScheduler(Duration.ofSeconds(1).dividedBy(300), 64);
    private ModelSource.Commit unacknowledgedBump;
    private long lastAcknowledgedCounter;

    /** Sends the write of a repair. A test replaces it to pause the node at that point. */
    Executor repairSender;

    ModelSentinelWriter(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        source = simulation.source;
        metadata = simulation.metadata;
        repairSender = loop::sendMessage;
    }

    void submitStamp(Stamp stamp) {
        if (simulation.defect == Defect.REQUEST_JOINS_BUMP_IN_FLIGHT
                && unacknowledgedBump != null
                && stamp instanceof Stamp.CheckpointRequest request) {
            var bump = (SentinelDocument) SentinelDocument.parse(unacknowledgedBump.sentinel);
            List<Stamp.CheckpointRequest> requests =
                    Stream.concat(bump.requests().stream(), Stream.of(request)).toList();
            unacknowledgedBump.sentinel = new SentinelDocument(
                            bump.epoch(), bump.counter(), bump.nonce(), bump.barriers(), requests)
                    .toBytes();
            return;
        }
        scheduler.addStamp(stamp);
        startBumpIfDue();
    }

    /** A restarted writer cannot notice a restore from backup, which leaves that to the streams. */
    void restartWriter() {
        lastAcknowledgedCounter = 0;
    }

    private void startBumpIfDue() {
        List<Stamp> stamps = scheduler.startBump(loop.getNanos());
        SentinelEpoch epoch = metadata.getLocalEpoch();
        if (stamps.isEmpty()) {
            scheduler
                    .getDelayNanos(loop.getNanos())
                    .ifPresent(delay -> loop.scheduleTask(Duration.ofNanos(delay), this::startBumpIfDue));
        } else if (epoch.installed()) {
            loop.sendMessage(() -> writeBump(epoch, stamps));
        } else {
            Bytes observed = source.getLastCommit().sentinel;
            loop.sendMessage(() -> runRepairStep(observed));
        }
    }

    private void writeBump(SentinelEpoch epoch, List<Stamp> stamps) {
        if (source.outageCount > 0) {
            loop.scheduleTask(Duration.ofMillis(50), this::failBump);
            return;
        }
        long minCounter = Math.max(epoch.firstCounter(), lastAcknowledgedCounter);
        long nonce = loop.getRandom().nextLong();
        SentinelDocument written = applyBump(epoch, minCounter, nonce, stamps);
        if (written == null) {
            metadata.updateEpoch(
                    latest -> latest.equals(epoch) ? latest.createSuccessor(0, minCounter) : latest, this::failBump);
            return;
        }
        unacknowledgedBump = source.getLastCommit();
        if (simulation.drawMessageFault()) {
            loop.sendMessage(() -> applyBump(epoch, minCounter, nonce, stamps));
        }
        loop.sendMessage(simulation.drawMessageFault() ? this::failBump : () -> completeBump(written));
    }

    private SentinelDocument applyBump(SentinelEpoch epoch, long minCounter, long nonce, List<Stamp> stamps) {
        if (!(SentinelDocument.parse(source.getLastCommit().sentinel) instanceof SentinelDocument current)
                || current.epoch() != epoch.epoch()
                || current.counter() < minCounter
                || current.counter() >= epoch.ceiling()) {
            return null;
        }
        var bumped = new SentinelDocument(
                current.epoch(),
                current.counter() + 1,
                nonce,
                Lists.newArrayList(Iterables.filter(stamps, Stamp.Barrier.class)),
                Lists.newArrayList(Iterables.filter(stamps, Stamp.CheckpointRequest.class)));
        source.writeSentinel(bumped);
        return bumped;
    }

    private void runRepairStep(Bytes observed) {
        SentinelEpoch latest = metadata.getLatestEpoch();
        ParsedSentinel parsed = SentinelDocument.parse(observed);
        RepairPlanner.Step step =
                RepairPlanner.planStep(parsed, latest, loop.getRandom().nextLong());
        if (step instanceof RepairPlanner.UpdateEpoch update) {
            metadata.updateEpoch(
                    current -> current.equals(update.expected()) ? update.next() : current, this::failBump);
        } else if (step instanceof RepairPlanner.WriteSentinel write) {
            repairSender.execute(() -> {
                Bytes current = source.getLastCommit().sentinel;
                if ((current == null) == (observed == null)
                        && SentinelDocument.parse(current).epoch() == parsed.epoch()) {
                    source.writeSentinel(write.document());
                    metadata.updateEpoch(record -> record.markInstalled(latest.epoch()), this::failBump);
                } else {
                    failBump();
                }
            });
        } else {
            failBump();
        }
    }

    private void completeBump(SentinelDocument written) {
        unacknowledgedBump = null;
        lastAcknowledgedCounter = written.counter();
        scheduler.completeBump();
        UnaryOperator<SentinelEpoch> raise =
                epoch -> epoch.raiseCeiling(written.epoch(), written.counter(), CheckpointIds.MAX_COUNTER);
        if (!raise.apply(metadata.getLatestEpoch()).equals(metadata.getLatestEpoch())) {
            metadata.updateEpoch(raise, () -> {});
        }
        if (simulation.defect == Defect.ANSWER_ON_ACKNOWLEDGEMENT) {
            for (Stamp.CheckpointRequest request : written.requests()) {
                simulation.streams.forEach(
                        stream -> stream.checker.checkAnswer(request.nonce(), written.getCheckpointId()));
            }
        }
        startBumpIfDue();
    }

    private void failBump() {
        unacknowledgedBump = null;
        scheduler.failBump();
        startBumpIfDue();
    }
}
