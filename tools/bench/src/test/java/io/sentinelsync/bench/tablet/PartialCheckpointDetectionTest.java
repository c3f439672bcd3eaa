package io.sentinelsync.bench.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.tablet.CheckedTablet.LoggedOperation;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Overrides;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants defects in a server's partial checkpoints. Orders have priority 1, and shifts priority 3. */
class PartialCheckpointDetectionTest {
    private CheckedTablet tablet =
            new CheckedTablet(new Overrides(false, null, null, null, null, null, null, null, null, true));

    @BeforeEach
    void downloadSlice() {
        tablet.sendCheckpoint();
    }

    @Test
    void acceptsOrdersThatOvertakeShiftsAcrossInterruptions() {
        tablet.writeDocument("shifts", 0, 0);
        List<LoggedOperation> shifts = tablet.takeNewOperations();
        for (int id = 0; id < 2; id++) {
            tablet.writeDocument("orders", id, 0);
            sendPartialCheckpoint(tablet.takeNewOperations(), 1);
        }
        tablet.sendCheckpoint(shifts);

        assertThat(tablet.finishRun()).isEmpty();
    }

    @Test
    void detectsPartialCheckpointOfRuleSetWithoutThem() {
        tablet = new CheckedTablet();
        tablet.sendCheckpoint();
        sendPartialCheckpoint(List.of(), 1);

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsRulesMarkerOfRuleSetWithoutPartialCheckpoints() {
        announceRulesMarker();
        assertThat(tablet.violations).isEmpty();

        tablet = new CheckedTablet();
        tablet.sendCheckpoint();
        announceRulesMarker();

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    private void announceRulesMarker() {
        Map<String, Object> marker = Map.of("bucket", "000000000001#~rules-1", "checksum", 0);
        tablet.sendLine(
                "checkpoint_diff",
                Map.of("last_op_id", "100", "updated_buckets", List.of(marker), "removed_buckets", List.of()));
    }

    @Test
    void detectsPriorityThatOverwritesUnconfirmedEdits() {
        sendPartialCheckpoint(List.of(), 0);

        assertThat(tablet.violations).containsExactly(Invariant.NO_EARLY_ANSWER);
    }

    @Test
    void detectsCompletionBeforeItsData() {
        tablet.writeDocument("orders", 0, 0);
        tablet.announceCheckpoint(tablet.takeNewOperations());
        tablet.sendLine("partial_checkpoint_complete", Map.of("priority", 1));

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsOrdersOfNoSourceStateDespiteMatchingChecksums() {
        tablet.writeDocument("orders", 0, 0);
        tablet.takeNewOperations();
        tablet.writeDocument("orders", 1, 0);
        sendPartialCheckpoint(tablet.takeNewOperations(), 1);

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsOrdersThatAreNewerThanTheBucketSet() {
        tablet.joinCrew(1);
        tablet.writeDocument("orders", 0, 0);
        sendPartialCheckpoint(tablet.takeNewOperations(), 1);

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsPartialCheckpointDuringChangeOfStream() {
        tablet.switchStream();
        sendPartialCheckpoint(listOrders(tablet.takeNewOperations()), 1);

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsWholeCheckpointThatPrecedesPartialOne() {
        List<LoggedOperation> earlierOperations = List.copyOf(tablet.log);
        tablet.writeDocument("orders", 0, 0);
        sendPartialCheckpoint(tablet.takeNewOperations(), 1);
        assertThat(tablet.violations).isEmpty();

        tablet.switchStream();
        tablet.sendCheckpoint(earlierOperations.stream()
                .filter(operation -> tablet.buckets.contains(operation.bucket()))
                .toList());

        assertThat(tablet.violations).containsExactly(Invariant.MONOTONIC_CHECKPOINTS);
    }

    private static List<LoggedOperation> listOrders(List<LoggedOperation> operations) {
        return operations.stream()
                .filter(operation -> operation.table().equals("orders"))
                .toList();
    }

    private void sendPartialCheckpoint(List<LoggedOperation> operations, int priority) {
        long checkpointId = tablet.announceCheckpoint(operations);
        operations.forEach(tablet::sendOperation);
        tablet.sendLine("partial_checkpoint_complete", Map.of("priority", priority));
        tablet.lastOpId = checkpointId;
    }
}
