package io.sentinelsync.simulation;

import io.sentinelsync.source.CollectionFilter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The staged deployments and cancellations of a {@link RandomScenario}, and the coordinator that switches. */
final class StagingCommands {
    private static final Duration STEP_PERIOD = Duration.ofMillis(250);

    private final Simulation simulation;
    private final EventLoop loop;
    private final List<String> collections;

    StagingCommands(Simulation simulation, List<String> collections) {
        this.simulation = simulation;
        this.collections = collections;
        loop = simulation.loop;
        loop.scheduleTask(STEP_PERIOD, this::advanceStreams);
    }

    void runCommand() {
        ModelStream stream = loop.drawElement(simulation.streams);
        ModelRules latest = stream.getLatestRules();
        if (latest.staged() != null && loop.drawChance(0.6)) {
            return;
        }
        if (latest.staged() != null && loop.drawChance(0.5)) {
            // The switch is early if a shard restarts its scan, or loses its log's end, after the coordinator's
            // decision.
            loop.drawElement(List.<Runnable>of(
                            stream::cancelStaging, stream::cancelStaging, stream::switchToStagedRules))
                    .run();
            return;
        }
        Map<String, Integer> masks = new HashMap<>(latest.masksByCollection());
        if (loop.drawChance(0.7)) {
            masks.put(loop.drawElement(collections), loop.getRandom().nextInt(ModelDocument.ALL_OWNERS + 1));
        }
        CollectionFilter filter = loop.drawElement(List.of(
                latest.collections(),
                ModelSource.ALL_COLLECTIONS,
                CollectionFilter.of(
                        collections.stream()
                                .filter(collection -> loop.drawChance(0.6))
                                .toList(),
                        List.of())));
        if (loop.drawChance(0.15)) {
            stream.changeRulesAndNames(filter, masks);
        } else {
            stream.stageRules(
                    filter,
                    masks,
                    loop.drawElement(List.of(latest.failingOwnerMask(), latest.failingOwnerMask(), 0, 1, 2)));
        }
    }

    private void advanceStreams() {
        for (ModelStream stream : simulation.streams) {
            if (stream.getLatestRules().staged() != null && stream.isStagingComplete() && loop.drawChance(0.5)) {
                stream.switchToStagedRules();
            }
        }
        loop.scheduleTask(STEP_PERIOD, this::advanceStreams);
    }
}
