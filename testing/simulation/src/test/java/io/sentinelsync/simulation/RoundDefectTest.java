package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Shows that the interleavings of {@link RoundTest} end in a checkpoint that the source never had if one of the rounds' rules is removed. */
class RoundDefectTest {
    @Test
    void detectsCheckThatPrecedesBump() {
        assertWrongCheckpoint(Defect.CHECK_PRECEDES_BUMP, RoundTest::publishesNoOutBetweenRoundAndItsBump);
    }

    @Test
    void detectsAcceptanceOfEarlierExpectation() {
        assertWrongCheckpoint(
                Defect.UNSOUND_EXPECTATION_IS_ACCEPTED,
                test -> test.answersAfterInsertIntoEmptyCollectionAndOutThatPrecedeRegistration(true));
    }

    @Test
    void detectsListingThatPrecedesKeyQuery() {
        assertWrongCheckpoint(Defect.ROUND_IS_NOT_ORDERED, test -> test.answersAfterOutAndRenameBeforeRead(4));
    }

    @Test
    void detectsBumpThatListsRoundOfEarlierConnection() {
        assertWrongCheckpoint(
                Defect.ROUND_SURVIVES_RECONNECTION,
                test -> test.answersAfterOutIfRestoreUndoesInsertThatRoundHasRead(true));
    }

    @Test
    void detectsReportOfBumpThatWasAcknowledgedDuringRound() {
        assertViolation(seed -> {
            var test = new FollowUpTest(seed);
            test.startStream();
            return runScenario(
                    test.simulation,
                    Defect.REPORT_NAMES_BUMP_DURING_ROUND,
                    test::publishesNoOutThatPrecedesBumpDuringRound);
        });
    }

    private static void assertWrongCheckpoint(Defect defect, Consumer<RoundTest> scenario) {
        assertViolation(seed -> {
            var test = new RoundTest(seed);
            test.completeFirstSnapshot();
            test.createParts();
            return runScenario(test.simulation, defect, () -> scenario.accept(test));
        });
    }

    private static Throwable runScenario(Simulation simulation, Defect defect, Runnable scenario) {
        simulation.defect = defect;
        Throwable failure = catchThrowable(scenario::run);
        simulation.loop.coroutines.cancelCoroutines();
        return failure;
    }

    private static void assertViolation(LongFunction<Throwable> runSeed) {
        assertThat(ScenarioTestBase.listSeeds().mapToObj(runSeed))
                .anySatisfy(failure -> assertThat(failure)
                        .isInstanceOf(PromiseChecker.Violation.class)
                        .hasMessageStartingWith("P2"));
    }
}
