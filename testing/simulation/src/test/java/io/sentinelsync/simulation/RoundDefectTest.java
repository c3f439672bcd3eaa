package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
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

    private static void assertWrongCheckpoint(Defect defect, Consumer<RoundTest> scenario) {
        assertThat(ScenarioTestBase.listSeeds().mapToObj(seed -> {
                    var test = new RoundTest(seed);
                    test.completeFirstSnapshot();
                    test.createParts();
                    test.simulation.defect = defect;
                    Throwable failure = catchThrowable(() -> scenario.accept(test));
                    test.loop.coroutines.cancelCoroutines();
                    return failure;
                }))
                .anySatisfy(failure -> assertThat(failure)
                        .isInstanceOf(PromiseChecker.Violation.class)
                        .hasMessageStartingWith("P2"));
    }
}
