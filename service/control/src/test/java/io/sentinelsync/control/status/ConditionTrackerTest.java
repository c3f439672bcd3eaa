package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConditionTrackerTest {
    private static final Condition NO_QUORUM = Condition.ofCluster(Severity.CRITICAL, Code.NO_QUORUM, "");
    private static final Condition UNREACHABLE =
            Condition.ofNode(Severity.WARNING, Code.NODE_UNREACHABLE, new NodeId("node-1"), "");

    private final List<String> events = new ArrayList<>();
    private final ConditionTracker tracker =
            new ConditionTracker((code, streamId, message) -> events.add(code.name()), nodeId -> false);

    @Test
    void recordsCriticalConditionOnceIfItIsObservedTwiceInRow() {
        tracker.observeConditions(List.of(NO_QUORUM), true);
        tracker.observeConditions(List.of(), true);
        tracker.observeConditions(List.of(NO_QUORUM), true);
        assertThat(events).isEmpty();

        tracker.observeConditions(List.of(NO_QUORUM), true);
        tracker.observeConditions(List.of(NO_QUORUM), true);
        assertThat(events).containsExactly("NO_QUORUM");
    }

    @Test
    void recordsOnlyEndsAfterAnotherNodeHasTakenOver() {
        tracker.observeConditions(List.of(UNREACHABLE), true);
        tracker.observeConditions(List.of(NO_QUORUM), false);
        tracker.observeConditions(List.of(NO_QUORUM), false);

        assertThat(events).containsExactly("NODE_UNREACHABLE", "CONDITION_CLEARED");
        assertThat(tracker.hasOpenConditions()).isFalse();
    }
}
