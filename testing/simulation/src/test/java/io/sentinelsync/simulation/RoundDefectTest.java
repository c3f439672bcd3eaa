package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Shows that the interleavings of {@link RoundTest} end in an early answer if one of the rounds' rules is removed. */
class RoundDefectTest {
    @Test
    void detectsAcceptanceOfEarlierExpectation() {
        assertEarlyAnswer(
                Defect.UNSOUND_EXPECTATION_IS_ACCEPTED,
                RoundTest::answersAfterInsertIntoEmptyCollectionAndOutThatPrecedeRegistration);
    }

    @Test
    void detectsListingThatPrecedesKeyQuery() {
        assertEarlyAnswer(Defect.ROUND_IS_NOT_ORDERED, test -> test.answersAfterOutAndRenameBeforeRead(1));
    }

    @Test
    void detectsBumpThatListsRoundOfEarlierConnection() {
        assertEarlyAnswer(
                Defect.ROUND_SURVIVES_RECONNECTION, RoundTest::answersAfterOutIfRestoreUndoesInsertThatRoundHasRead);
    }

    private static void assertEarlyAnswer(Defect defect, Consumer<RoundTest> scenario) {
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
                        .hasMessageStartingWith("P3"));
    }
}
