package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Shows that the clients' checks can fail, with the defects that only a restore of all nodes exposes. */
class GatewayDefectTest {
    private static final int SEED_COUNT = 10;

    @Test
    void findsGatewayThatIgnoresHold() {
        assertFindsDefect(
                Defect.GATEWAY_IGNORES_HOLD, GatewayScenarioTest::servesNoReplacedRulesAfterRestoreOfNodes, "I12: .*");
    }

    @Test
    void findsRecoveryThatIgnoresClock() {
        assertFindsDefect(
                Defect.RECOVERY_IGNORES_CLOCK,
                GatewayScenarioTest::raisesCheckpointsAndAnswersAfterRestoreOfNodesAndSource,
                "P[34]: a client .*");
    }

    private static void assertFindsDefect(
            Defect defect, Consumer<GatewayScenarioTest> scenario, String messagePattern) {
        assertThat(LongStream.rangeClosed(1, SEED_COUNT).anyMatch(seed -> {
                    var test = new GatewayScenarioTest(seed);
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
