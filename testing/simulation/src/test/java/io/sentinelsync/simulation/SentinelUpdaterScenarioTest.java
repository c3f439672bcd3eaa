package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ClockCounter;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Races and limits of the production sentinel updater that {@link RandomScenario} reaches too rarely. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class SentinelUpdaterScenarioTest extends ScenarioTestBase {
    private static final int ROUND_COUNT = 20;

    SentinelUpdaterScenarioTest(long seed) {
        super(seed);
        source.maxReadLagCommits = 5;
    }

    @Test
    void passesFencesWithoutResnapshotWhileTwoWritersBump() {
        simulation.messageFaultProbability = 0.1;

        for (int count = 1; count <= 5 * ROUND_COUNT; count++) {
            var fenced = new ShardId(100 + count % 3);
            simulation.metadata.commitUpdate(
                    (metadata, changes) -> SentinelEpoch.fenceStreams(List.of(fenced), metadata, changes));
            bumpWithBothWriters(5);
        }

        simulation.messageFaultProbability = 0;
        assertConvergesWithoutResnapshot();
        assertThat(readSentinel().getCheckpointCounter())
                .isGreaterThanOrEqualTo(simulation.metadata.getLatestEpoch().computeCounterAboveFences());
    }

    @Test
    void waitsAtCeilingWhileMetadataHasNoQuorum() {
        long ceiling = readSentinel().counter() + 20;
        simulation.metadata.commitUpdate(
                (metadata, changes) -> changes.put(SentinelEpoch.KEY, new SentinelEpoch(1, 1, ceiling, true)));
        simulation.metadata.removeQuorum(Duration.ofSeconds(5));
        loop.runFor(Duration.ofMillis(100));

        bumpWithBothWriters(100);

        assertThat(readSentinel().counter()).isEqualTo(ceiling);
        assertConvergesWithoutResnapshot();
    }

    /** The stream is down, so only the writer can notice the restore. */
    @Test
    void issuesNoCounterTwiceAfterRestoreOfSource() {
        stream.getLeader().crashLeader();
        ModelSource.Commit backup = source.getLastCommit();
        bumpWithWriters(20, simulation.writers.subList(0, 1));
        loop.runFor(Duration.ofSeconds(2));
        long issuedCounter = readSentinel().counter();

        source.restoreBackup(backup);
        bumpWithWriters(1, simulation.writers.subList(0, 1));
        simulation.runUntil(() -> !source.getLastCommit().equals(backup));

        assertThat(readSentinel().counter()).isGreaterThan(issuedCounter);
    }

    /** A further epoch would restart the re-snapshot of every stream. */
    @Test
    void startsOneEpochForEachDamageAlthoughWritersHaveStaleMetadata() {
        for (int round = 1; round <= ROUND_COUNT; round++) {
            simulation.writers.forEach(writer -> writer.metadata.lag = loop.drawDuration(1000));
            long epoch = simulation.metadata.getLatestEpoch().epoch();

            source.overwriteCounter(counter -> 1L << 45, true);
            bumpWithBothWriters(20);
            simulation.awaitConvergence();
            loop.runFor(Duration.ofSeconds(1));

            assertThat(simulation.metadata.getLatestEpoch().epoch()).isEqualTo(epoch + 1);
        }
    }

    /** Every bump matches such a sentinel, and a stream without a position reports no damage of its epoch. */
    @Test
    void repairsMalformedSentinelThatNoStreamReports() {
        stream.getLeader().crashLeader();
        source.overwriteCounter(counter -> counter + 1, false);

        for (int second = 0; second < 30; second++) {
            bumpWithBothWriters(1);
            loop.runFor(Duration.ofSeconds(1));
        }

        assertThat(SentinelDocument.parse(source.getLastCommit().sentinel)).isInstanceOf(SentinelDocument.class);
    }

    /** Restored nodes take such a bound from the sentinel, which can then be lost before a repair has continued above it. */
    @Test
    void repairsSentinelAboveLowerBoundThatIsAheadOfClock() {
        long lowerBound = CheckpointIds.fromCounter(
                ClockCounter.fromInstant(loop.getInstant().plus(Duration.ofDays(365))));
        simulation.metadata.commitUpdate((metadata, changes) -> changes.put(
                RuleSetRecord.TABLE.getKey(Simulation.RULE_SET),
                new RuleSetRecord(
                        Simulation.RULE_SET, TokenPolicy.ofAudience("app"), stream.id, null, 0, 0, lowerBound)));
        simulation.checkpointLowerBound = lowerBound;
        loop.runFor(Duration.ofSeconds(1));

        simulation.awaitConvergence();

        assertThat(stream.getProgress().checkpointId()).isGreaterThan(lowerBound);
    }

    private void bumpWithBothWriters(int count) {
        bumpWithWriters(count, simulation.writers);
    }

    private void bumpWithWriters(int count, List<ModelSentinelWriter> writers) {
        for (int index = 0; index < count; index++) {
            writers.forEach(writer -> writer.submitStamp(
                    new Stamp.CheckpointRequest("other", 1, loop.getRandom().nextLong())));
            loop.runFor(loop.drawDuration(30));
        }
    }

    private SentinelDocument readSentinel() {
        return (SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel);
    }
}
