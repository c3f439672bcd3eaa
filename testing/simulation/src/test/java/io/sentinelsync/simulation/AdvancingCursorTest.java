package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor that delivers no event is reopened only if the source reports no progress for it. */
class AdvancingCursorTest extends ScenarioTestBase {
    private static final Duration HOLD_DURATION = Duration.ofSeconds(30);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOwnCursorOnlyWhileItAdvances(boolean advances) {
        stream.directCursorCount = 0;

        holdCursors(advances);

        assertThat(stream.directCursorCount == 0).isEqualTo(advances);
        releaseCursors();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsCursorsOfReadersOnlyWhileTheyAdvance(boolean advances) {
        simulation.startSpools();
        loop.runFor(Duration.ofSeconds(15));
        ModelSource.Cursor first = simulation.spools.get(0).getCursor();
        ModelSource.Cursor second = simulation.spools.get(1).getCursor();

        holdCursors(advances);

        assertThat(first.isOpen()).isEqualTo(advances);
        assertThat(second.isOpen()).isEqualTo(advances);
        releaseCursors();
    }

    private void holdCursors(boolean advances) {
        source.holdsCursors = true;
        source.advancesHeldCursors = advances;
        loop.runFor(HOLD_DURATION);
    }

    private void releaseCursors() {
        source.holdsCursors = false;
        assertConvergesWithoutResnapshot();
    }
}
