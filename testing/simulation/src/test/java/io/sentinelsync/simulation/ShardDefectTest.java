package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shows that each of the invariants S2 to S5 is needed: without it, a scenario breaks a promise. */
class ShardDefectTest {
    private static final int SEED_COUNT = 10;
    private static final String INCONSISTENT_CHECKPOINT = "P2: the common checkpointId.*";

    @Test
    void findsCheckpointThatIsMinimumOfHeads() {
        assertFindsDefect(
                Defect.COMMON_CHECKPOINT_IS_MINIMUM,
                ShardScenarioTest::servesNoCheckpointThatAnotherShardHasSkipped,
                INCONSISTENT_CHECKPOINT);
    }

    @Test
    void findsCheckpointThatIgnoresNonce() {
        assertFindsDefect(
                Defect.COMMON_CHECKPOINT_IGNORES_NONCE,
                ShardScenarioTest::servesNoCheckpointThatShardsReachedInDifferentHistories,
                INCONSISTENT_CHECKPOINT);
    }

    @Test
    void findsCheckpointThatIgnoresRevision() {
        assertFindsDefect(
                Defect.COMMON_CHECKPOINT_IGNORES_REVISION,
                ShardScenarioTest::servesNoCheckpointThatMixesRevisions,
                INCONSISTENT_CHECKPOINT);
    }

    @Test
    void findsAnswerOfFirstShardAlone() {
        assertFindsDefect(
                Defect.FIRST_SHARD_ANSWERS_ALONE,
                ShardScenarioTest::answersNoRequestAtBumpThatPrecedesScanOfOneShard,
                "P3: .* lacks the unreported change .*");
    }

    @Test
    void findsDeletionBeyondCommonCheckpoint() {
        assertFindsDefect(
                Defect.RETAINED_CHECKPOINT_IS_NOT_COMMON,
                ShardScenarioTest::keepsLastCommonCheckpointWhileOneShardScansAndThenPurgesRecords,
                "P5: .* can no longer be read: .*");
    }

    @Test
    void findsRecoveryThatKeepsEarlierRecords() {
        assertFindsDefect(
                Defect.RECOVERY_KEEPS_EARLIER_RECORDS,
                ShardScenarioTest::servesNoEarlierCheckpointAfterOneShardLosesSuffixWhileAnotherScans,
                "P4: .* after checkpointId=.*");
    }

    @Test
    void findsRecoveryThatIgnoresScanOfSibling() {
        assertFindsDefect(
                Defect.RECOVERY_IGNORES_SIBLING_SCAN,
                test -> test.keepsLastCommonCheckpointAfterOneShardRestartsWhileAnotherScans(false),
                "P5: .* can no longer be read");
    }

    @Test
    void findsRecoveryThatIgnoresCheckpointOfSibling() {
        assertFindsDefect(
                Defect.RECOVERY_IGNORES_SIBLING_CHECKPOINT,
                ShardScenarioTest::servesNoEarlierCheckpointAfterOneShardLosesSuffixWhileAnotherScans,
                "P4: .* after checkpointId=.*");
    }

    private static void assertFindsDefect(Defect defect, Consumer<ShardScenarioTest> scenario, String messagePattern) {
        assertThat(LongStream.rangeClosed(1, SEED_COUNT).anyMatch(seed -> {
                    var test = new ShardScenarioTest(seed);
                    test.simulation.defect = defect;
                    Throwable failure = catchThrowable(() -> scenario.accept(test));
                    test.cancelCoroutines();
                    return failure instanceof PromiseChecker.Violation
                            && failure.getMessage().matches(messagePattern);
                }))
                .as("a seed has a violation that matches \"%s\"", messagePattern)
                .isTrue();
    }
}
