package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ShardStatuses;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationPlannerTest {
    private static final StreamRecord OLD = new StreamRecord(new StreamId(1), "north", 1, "old rules", false);
    private static final StreamRecord NEW = new StreamRecord(new StreamId(2), "north", 2, "new rules", false);
    private static final long FINAL_CHECKPOINT_ID = 900;

    private Optional<List<String>> holdReasons = Optional.of(List.of());
    private final MigrationPlanner planner = new MigrationPlanner(() -> new StreamId(3), ignored -> holdReasons);
    private final Set<StreamId> laggingStreams = new HashSet<>();
    private final Set<StreamId> lostStreams = new HashSet<>();
    private final Set<StreamId> blockedStreams = new HashSet<>();
    private final Set<StreamId> reloadingStreams = new HashSet<>();
    private boolean sealsComplete = true;
    private RuleSetState state = new RuleSetState(TokenPolicy.ofAudience("north"), OLD, null, 0)
            .startMigration(new Migration.Deployment(NEW, false, new Migration.Pace(10, 5)));

    @Test
    void movesUsersAtPaceOnlyWhileCandidateIsCurrent() {
        laggingStreams.add(NEW.id());
        runSeconds(30);
        assertThat(state.candidate().permille()).isZero();

        laggingStreams.clear();
        runSeconds(3);
        assertThat(state.candidate().permille()).isEqualTo(300);
    }

    @Test
    void neitherChecksNorMovesUsersWhileActiveStreamWaitsForReload() {
        reloadingStreams.add(OLD.id());
        holdReasons = Optional.of(List.of("The partly loaded collection has too few rows."));
        runSeconds(30);
        assertThat(state.getHoldReason()).isNull();

        reloadingStreams.clear();
        holdReasons = Optional.of(List.of());
        runSeconds(3);
        reloadingStreams.add(OLD.id());
        runSeconds(30);
        assertThat(state.candidate().permille()).isEqualTo(300);
    }

    /** A stream without a leader does not report its pause. */
    @Test
    void awaitsPauseInMetadataOnlyBeforeFirstMove() {
        var metadata = new FakeMetadata();
        metadata.update((latest, changes) -> changes.put(StreamRecord.TABLE.getKey(OLD.id()), OLD));
        var statuses = new ShardStatuses(List.of());
        assertThat(state.candidate().mayExposeReload(metadata.getView(), OLD.id(), statuses))
                .isFalse();

        metadata.update((latest, changes) -> PausedStreams.setPaused(latest, changes, OLD.id(), true));
        assertThat(state.candidate().mayExposeReload(metadata.getView(), OLD.id(), statuses))
                .isTrue();

        runSeconds(1);
        assertThat(state.candidate().mayExposeReload(metadata.getView(), OLD.id(), statuses))
                .isFalse();
    }

    @Test
    void movesUsersFromBlockedStreamThatWaitsForReload() {
        reloadingStreams.add(OLD.id());
        blockedStreams.add(OLD.id());
        runSeconds(3);

        assertThat(state.candidate().permille()).isEqualTo(300);
    }

    @Test
    void abortsUnusedCandidateWhileActiveStreamWaitsForReload() {
        reloadingStreams.add(OLD.id());
        applyAction("abort");
        runSeconds(1);

        assertThat(state.listStreams()).containsExactly(OLD);
    }

    @Test
    void dropsOldStreamOnlyAfterRollbackPeriodAndSeal() {
        sealsComplete = false;
        runSeconds(14);
        assertThat(state.isSealing()).isFalse();
        runSeconds(30);
        assertThat(state.active()).isEqualTo(OLD.withSealRequested());

        sealsComplete = true;
        runSeconds(1);
        assertThat(state).isEqualTo(new RuleSetState(TokenPolicy.ofAudience("north"), NEW, null, FINAL_CHECKPOINT_ID));
    }

    @Test
    void keepsCandidateAndHighestShareAfterRollback() {
        runSeconds(4);
        applyAction("rollback");
        runSeconds(60);

        assertThat(state.candidate().permille()).isZero();
        assertThat(state.candidate().highestPermille()).isEqualTo(400);
    }

    @Test
    void raisesLowerBoundWhenAbortedCandidateHasServedUsers() {
        runSeconds(4);
        applyAction("abort");
        runSeconds(10);

        assertThat(state).isEqualTo(new RuleSetState(TokenPolicy.ofAudience("north"), OLD, null, FINAL_CHECKPOINT_ID));
    }

    @Test
    void abortsUnusedCandidateThatCannotSeal() {
        sealsComplete = false;
        applyAction("abort");
        runSeconds(1);

        assertThat(state).isEqualTo(new RuleSetState(TokenPolicy.ofAudience("north"), OLD, null, 0));
    }

    @Test
    void holdsShareWhilePaused() {
        runSeconds(2);
        applyAction("pause");
        runSeconds(60);
        applyAction("resume");
        runSeconds(1);

        assertThat(state.candidate().permille()).isEqualTo(300);
    }

    @Test
    void rebuildsNewRulesWhenBothStreamsAreLost() {
        runSeconds(2);
        lostStreams.addAll(List.of(OLD.id(), NEW.id()));
        runSeconds(30);

        assertThat(state.listStreams())
                .containsExactly(new StreamRecord(new StreamId(3), "north", 3, "new rules", false));
    }

    @Test
    void rebuildsActiveRulesWhenLossFollowsRollback() {
        runSeconds(2);
        applyAction("rollback");
        lostStreams.add(OLD.id());
        runSeconds(30);

        assertThat(state.listStreams())
                .containsExactly(new StreamRecord(new StreamId(3), "north", 3, "old rules", false));
    }

    @Test
    void movesNoUserUntilRowCountsAreComparedAndTheirLossIsConfirmed() {
        holdReasons = Optional.empty();
        applyAction("finish");
        runSeconds(30);
        holdReasons = Optional.of(List.of("The table is empty."));
        runSeconds(1);
        holdReasons = Optional.of(List.of());
        applyAction("resume");
        runSeconds(30);
        assertThat(state.getHoldReason()).startsWith("The table is empty.");
        assertThat(state.candidate().highestPermille()).isZero();

        applyAction("confirm");
        runSeconds(3);

        assertThat(state.getHoldReason()).isNull();
        assertThat(state.candidate().permille()).isEqualTo(300);
    }

    @Test
    void rebuildsActiveRulesWhenLossFollowsHold() {
        holdReasons = Optional.of(List.of("The table is empty."));
        runSeconds(1);
        holdReasons = Optional.of(List.of());
        lostStreams.add(OLD.id());
        runSeconds(30);

        assertThat(state.listStreams())
                .containsExactly(new StreamRecord(new StreamId(3), "north", 3, "old rules", false));
    }

    @Test
    void retiresLostOldStreamWhenAllUsersAreOnAManualCandidate() {
        setPercent(100);
        lostStreams.add(OLD.id());
        runSeconds(30);

        assertThat(state.listStreams()).containsExactly(NEW);
    }

    @ParameterizedTest
    @CsvSource({"finish, new rules", "abort, old rules"})
    void keepsDividedUsersOnTheirVersionsAfterLossOfOldStreamUntilTheOperatorDecides(
            String action, String expectedRules) {
        setPercent(50);
        lostStreams.add(OLD.id());
        runSeconds(30);
        assertThat(state.listStreams()).containsExactlyInAnyOrder(OLD, NEW);
        assertThat(state.candidate().permille()).isEqualTo(500);

        applyAction(action);
        runSeconds(30);
        assertThat(state.listStreams()).map(StreamRecord::rulesText).containsExactly(expectedRules);
        assertThat(lostStreams).doesNotContain(state.active().id());
    }

    @Test
    void returnsNoUserToOldRulesWhenCandidateIsLostInTheRollbackWindow() {
        runSeconds(11);
        lostStreams.add(NEW.id());
        laggingStreams.add(new StreamId(3));
        for (int second = 0; second < 30; second++) {
            runSeconds(1);
            assertThat(state.candidate().permille()).isEqualTo(1000);
        }
        assertThat(state.checkpointLowerBound()).isEqualTo(FINAL_CHECKPOINT_ID);

        laggingStreams.clear();
        runSeconds(30);
        assertThat(state.listStreams())
                .containsExactly(new StreamRecord(new StreamId(3), "north", 3, "new rules", false));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void keepsPaceWhenCandidateIsRebuilt(int secondsBeforeLoss) {
        runSeconds(secondsBeforeLoss);
        lostStreams.add(NEW.id());
        laggingStreams.add(new StreamId(3));
        runSeconds(30);

        assertThat(state.candidate().stream().id()).isEqualTo(new StreamId(3));
        assertThat(state.candidate().migration().pace()).isEqualTo(new Migration.Pace(10, 5));
    }

    @Test
    void sealsAbortedCandidateWithoutUsersWhileActiveStreamIsNotCurrent() {
        runSeconds(4);
        applyAction("rollback");
        runSeconds(10);
        laggingStreams.add(OLD.id());
        applyAction("abort");
        runSeconds(2);

        assertThat(state).isEqualTo(new RuleSetState(TokenPolicy.ofAudience("north"), OLD, null, FINAL_CHECKPOINT_ID));
    }

    @ParameterizedTest
    @CsvSource({"finish, 4", "finish, 11", "abort, 4", "abort, 11"})
    void endsMigrationOfTwoBlockedStreamsOnlyOnCommand(String action, int secondsBeforeStall) {
        runSeconds(secondsBeforeStall);
        blockedStreams.addAll(List.of(OLD.id(), NEW.id()));
        RuleSetState stalled = state;
        runSeconds(60);
        assertThat(state).isEqualTo(stalled);

        applyAction(action);
        runSeconds(15);
        assertThat(state)
                .isEqualTo(new RuleSetState(
                        TokenPolicy.ofAudience("north"),
                        action.equals("finish") ? NEW : OLD,
                        null,
                        FINAL_CHECKPOINT_ID));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void finishesToNoBlockedCandidateThatIsWorseThanTheActiveStream(boolean hasBeenCurrent) {
        if (hasBeenCurrent) {
            runSeconds(11);
        } else {
            applyAction("confirm");
            blockedStreams.add(OLD.id());
        }
        blockedStreams.add(NEW.id());
        applyAction("finish");
        runSeconds(60);

        assertThat(state.active()).isEqualTo(OLD);
    }

    private void setPercent(double percent) {
        state = new MigrationCommand("set", percent, null).applyTo(state, List.of());
        runSeconds(10);
    }

    private void applyAction(String action) {
        state = new MigrationCommand(action, null, null).applyTo(state, List.of());
    }

    private void runSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            state = planner.planStep(state, this::getHealth, 1);
        }
    }

    private StreamHealth getHealth(StreamRecord stream) {
        boolean isLost = lostStreams.contains(stream.id());
        return new StreamHealth(
                !isLost && !laggingStreams.contains(stream.id()) && !blockedStreams.contains(stream.id()),
                blockedStreams.contains(stream.id()),
                reloadingStreams.contains(stream.id()),
                isLost,
                stream.sealRequested() && sealsComplete ? OptionalLong.of(FINAL_CHECKPOINT_ID) : OptionalLong.empty());
    }
}
