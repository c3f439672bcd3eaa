package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.sentinel.SentinelGenerations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The generations in the sentinel reveal restored metadata, and never mistake a writer's stale copy for it (I12). */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class RestoredMetadataTest extends ScenarioTestBase {
    private static final int DEPLOYMENT_COUNT = 20;

    RestoredMetadataTest(long seed) {
        super(seed);
    }

    @Test
    void holdsNoRuleSetWhileWritersLagRestartAndRepair() {
        for (int index = 0; index < DEPLOYMENT_COUNT; index++) {
            simulation.writers.forEach(writer -> writer.metadata.lag = loop.drawDuration(5000));
            incrementGeneration();
            loop.runFor(loop.drawDuration(2000));
            simulation.writers.get(index % simulation.writers.size()).restartWriter();
            if (index % 7 == 3) {
                source.deleteSentinel();
            }
        }

        simulation.runUntil(() -> readSentinel().rules() == DEPLOYMENT_COUNT);
        assertThat(isHeld()).isFalse();
        simulation.awaitConvergence();
    }

    @Test
    void holdsRuleSetBeforeStreamPublishesAfterRestore() {
        GenerationRecord backup = getRecord();
        incrementGeneration();
        simulation.runUntil(() -> readSentinel().rules() == 1);
        loop.runFor(loop.drawDuration(5000));

        simulation.metadata.commitUpdate((latest, changes) -> changes.put(GenerationRecord.KEY, backup));
        simulation.runUntil(() -> simulation.writers.stream()
                        .allMatch(writer ->
                                Generations.readFrom(writer.metadata.getView()).rules() == 0)
                || isHeld());
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        assertAnswerEqualsSource();

        assertThat(isHeld()).isTrue();
        assertThat(readSentinel().rules()).isOne();
    }

    private boolean isHeld() {
        return !simulation.metadata.getLatestView().list(RulesHold.TABLE).isEmpty();
    }

    private void incrementGeneration() {
        var routing = new RuleSetRecord("other", TokenPolicy.ofAudience("other"), stream.id, null, 0, 0, 0);
        simulation.metadata.commitUpdate(
                (latest, changes) -> changes.put(RuleSetRecord.TABLE.getKey("other"), routing));
        simulation.metadata.commitUpdate(GenerationRecord::markRulesChanged);
        simulation.metadata.commitUpdate(
                (latest, changes) -> changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(latest)));
    }

    private GenerationRecord getRecord() {
        return GenerationRecord.readFrom(simulation.metadata.getLatestView());
    }

    private Generations readSentinel() {
        return SentinelGenerations.readFrom(source.getLastCommit().sentinel);
    }
}
