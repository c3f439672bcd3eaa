package io.sentinelsync.bench.tablet;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.bench.tablet.CheckedTablet.LoggedOperation;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends a tablet the lines that a server with one defect would send, and expects the checker to name the invariant. */
class DefectDetectionTest {
    private final CheckedTablet tablet = new CheckedTablet();

    @BeforeEach
    void downloadSlice() {
        tablet.sendCheckpoint();
        assertThat(tablet.violations).isEmpty();
    }

    @Test
    void acceptsCorrectServerAndMeasuresLatencies() {
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.writeDocument("shifts", 0, 0);
        tablet.writeDocument("orders", 1, 1);
        tablet.nowMicros += 20_000;
        long checkpointId = tablet.sendCheckpoint();
        tablet.nowMicros += 5_000;
        tablet.answerRequest(tag, checkpointId);

        assertThat(tablet.finishRun()).isEmpty();
        assertThat(tablet.getValues(Metric.CONFIRMATION_MS)).containsExactly(25.0);
        assertThat(tablet.getValues(Metric.PROPAGATION_MS)).containsExactly(20.0);
        assertThat(tablet.getValues(Metric.REMOVAL_MS)).containsExactly(20.0);
        assertThat(tablet.getValues(Metric.FULL_DOWNLOADS)).isEmpty();
    }

    @Test
    void detectsRequestThatJoinsBumpInFlight() {
        tablet.writeDocument("shifts", 0, 0);
        List<LoggedOperation> beforeBump = tablet.takeNewOperations();
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.answerRequest(tag, tablet.sendCheckpoint(beforeBump));
        tablet.sendCheckpoint();

        assertThat(tablet.finishRun()).containsExactly(Invariant.NO_EARLY_ANSWER);
    }

    @Test
    void detectsAnswerOnAcknowledgementWithCurrentCheckpoint() {
        long headCheckpointId = tablet.sendCheckpoint();
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.answerRequest(tag, headCheckpointId);
        tablet.sendCheckpoint();

        assertThat(tablet.finishRun()).containsExactly(Invariant.NO_EARLY_ANSWER);
    }

    @Test
    void detectsCheckpointPublishedOnAcknowledgementOfBump() {
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.answerRequest(tag, tablet.lastOpId + 1);
        tablet.sendCheckpoint(List.of());
        tablet.sendCheckpoint();

        assertThat(tablet.finishRun()).containsExactly(Invariant.NO_EARLY_ANSWER);
    }

    @Test
    void detectsEventsSkippedByTokenSavedBeforeThem() {
        tablet.writeDocument("orders", 0, 0);
        tablet.takeNewOperations();
        tablet.writeDocument("orders", 1, 0);
        tablet.sendCheckpoint();

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsEventAppliedTwiceInOneCheckpoint() {
        tablet.writeDocument("orders", 0, 0);
        tablet.sendCheckpoint(Collections.nCopies(2, tablet.takeNewOperations().get(0)));

        assertThat(tablet.violations).containsExactly(Invariant.EXACTLY_ONCE_IN_ORDER);
    }

    @Test
    void detectsEventAppliedAgainInLaterCheckpoint() {
        tablet.writeDocument("orders", 0, 0);
        List<LoggedOperation> operations = tablet.takeNewOperations();
        tablet.sendCheckpoint(operations);
        tablet.sendCheckpoint(operations);

        assertThat(tablet.violations).containsExactly(Invariant.EXACTLY_ONCE_IN_ORDER);
    }

    @Test
    void detectsReorderedVersionsEvenIfFinalStateIsRight() {
        IntStream.range(0, 3).forEach(count -> tablet.writeDocument("orders", 0, 0));
        List<LoggedOperation> operations = tablet.takeNewOperations();
        Collections.swap(operations, 0, 1);
        tablet.sendCheckpoint(operations);

        assertThat(tablet.violations).containsExactly(Invariant.EXACTLY_ONCE_IN_ORDER);
    }

    @Test
    void detectsPartialCheckpointWithOneBucketBehind() {
        tablet.writeDocument("shifts", 0, 0);
        tablet.writeDocument("orders", 0, 0);
        tablet.sendCheckpoint(tablet.takeNewOperations().subList(1, 2));

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsChecksumMismatch() {
        Map<String, Object> bucket = Map.of("bucket", tablet.formatName(CheckedTablet.OWN_BUCKET), "checksum", 1);
        tablet.sendLine(
                "checkpoint_diff",
                Map.of("last_op_id", "100", "updated_buckets", List.of(bucket), "removed_buckets", List.of()));
        tablet.sendLine("checkpoint_complete", Map.of());

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void acceptsResumeMarkerThatIsRemovedBeforeCompletion() {
        String marker = announceMarker();
        sendMarkerOperation(marker, "MOVE");
        sendDifference(List.of(), List.of(marker));
        tablet.sendLine("checkpoint_complete", Map.of());

        assertThat(tablet.violations).isEmpty();
    }

    @Test
    void detectsResumeMarkerWithAnotherOperation() {
        sendMarkerOperation(announceMarker(), "CLEAR");

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    @Test
    void detectsResumeMarkerWithoutItsBucket() {
        announceMarker();
        sendDifference(List.of(), List.of(tablet.formatName(CheckedTablet.OWN_BUCKET)));

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    @Test
    void detectsResumeMarkerInCompletedCheckpoint() {
        announceMarker();
        tablet.sendLine("checkpoint_complete", Map.of());

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void acceptsOriginMarkerThatIsRemovedBeforeCompletion() {
        sendDifference(List.of(Map.of("bucket", "1#~empty", "checksum", 0)), List.of());
        sendMarkerOperation("1#~empty", "MOVE");
        sendDifference(List.of(), List.of("1#~empty"));
        tablet.sendLine("checkpoint_complete", Map.of());

        assertThat(tablet.violations).isEmpty();
    }

    @Test
    void detectsOriginMarkerWithAnotherOperation() {
        sendDifference(List.of(Map.of("bucket", "1#~empty", "checksum", 0)), List.of());
        sendMarkerOperation("1#~empty", "CLEAR");

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    @Test
    void detectsUnconfirmedMarkerInCompletedWriteCheckpoint() {
        sendDifference(List.of(Map.of("bucket", "1#~unconfirmed-0123456789abcdef", "checksum", 0)), List.of());
        tablet.sendLine("checkpoint_complete", Map.of());

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    private String announceMarker() {
        String marker = tablet.formatName(CheckedTablet.OWN_BUCKET) + "~01ab";
        sendDifference(List.of(Map.of("bucket", marker, "checksum", 0)), List.of());
        return marker;
    }

    private void sendMarkerOperation(String marker, String kind) {
        tablet.sendLine(
                "data", Map.of("bucket", marker, "data", List.of(Map.of("op_id", "1", "op", kind, "checksum", 0))));
    }

    private void sendDifference(List<Map<String, Object>> updatedBuckets, List<String> removedNames) {
        tablet.sendLine(
                "checkpoint_diff",
                Map.of(
                        "last_op_id",
                        Long.toString(tablet.lastOpId + 1),
                        "write_checkpoint",
                        Long.toString(tablet.lastOpId + 1),
                        "updated_buckets",
                        updatedBuckets,
                        "removed_buckets",
                        removedNames));
    }

    @Test
    void detectsMissingRemoveAtNextChange() {
        tablet.writeDocument("orders", 0, 1);
        tablet.writeDocument("orders", 1, 0);
        tablet.sendCheckpoint(tablet.takeNewOperations().stream()
                .filter(operation -> !operation.isRemoval())
                .toList());

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void detectsMissingRemoveAtEndOfRun() {
        tablet.deleteDocument("orders", 0);
        tablet.sendCheckpoint(List.of());

        assertThat(tablet.finishRun()).containsExactly(Invariant.FINAL_CONVERGENCE);
        assertThat(tablet.getValues(Metric.REMOVAL_MS)).containsExactly(Double.POSITIVE_INFINITY);
    }

    @Test
    void detectsLowerCheckpointAfterReconnect() {
        tablet.lastOpId += 10;
        tablet.sendCheckpoint();
        tablet.lastOpId -= 5;
        tablet.sendCheckpoint();

        assertThat(tablet.violations).containsExactly(Invariant.MONOTONIC_CHECKPOINTS);
    }

    @Test
    void detectsOlderStateUnderHigherCheckpointOfNewStream() {
        tablet.writeDocument("orders", 0, 0);
        tablet.sendCheckpoint();
        tablet.switchStream();
        List<LoggedOperation> history = tablet.takeNewOperations();
        tablet.sendCheckpoint(history.subList(0, history.size() - 1));

        assertThat(tablet.violations).containsExactly(Invariant.MONOTONIC_CHECKPOINTS);
    }

    @Test
    void countsSwitchOfStreamAsFullDownload() {
        tablet.switchStream();
        tablet.sendCheckpoint();

        assertThat(tablet.violations).isEmpty();
        assertThat(tablet.getValues(Metric.FULL_DOWNLOADS)).containsExactly(1.0);
    }

    @Test
    void detectsDocumentOfAnotherTablet() {
        tablet.sendCheckpoint(List.of(new LoggedOperation(0, CheckedTablet.OWN_BUCKET, "orders", 4, 1, 0)));

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    @Test
    void detectsBucketOfAnotherCrew() {
        tablet.buckets = List.of(CheckedTablet.OWN_BUCKET, CheckedTablet.CREW_BUCKET, "crew[1]");
        tablet.sendCheckpoint();

        assertThat(tablet.violations).containsExactly(Invariant.SLICE_ISOLATION);
    }

    @Test
    void detectsBucketsResolvedBeforeMembershipChange() {
        tablet.joinCrew(1);
        tablet.writeDocument("orders", 0, 0);
        tablet.sendCheckpoint();

        assertThat(tablet.violations).containsExactly(Invariant.WHOLE_CHECKPOINTS);
    }

    @Test
    void acceptsMembershipChangeAndMeasuresRemoval() {
        tablet.nowMicros += 1_000;
        tablet.joinCrew(1);
        tablet.nowMicros += 7_000;
        tablet.buckets = List.of(CheckedTablet.OWN_BUCKET, "crew[1]");
        tablet.sendCheckpoint(tablet.log.stream()
                .filter(operation -> operation.bucket().equals("crew[1]"))
                .toList());

        assertThat(tablet.finishRun()).isEmpty();
        assertThat(tablet.getValues(Metric.REMOVAL_MS)).containsExactly(7.0);
    }

    @Test
    void detectsTabletWhoseLastStreamCompletedNoCheckpoint() {
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.requestStream();

        assertThat(tablet.finishRun()).containsExactly(Invariant.FINAL_ADMISSION, Invariant.FINAL_ADMISSION);
        assertThat(tablet.getValues(Metric.CONFIRMATION_MS)).containsExactly(Double.POSITIVE_INFINITY);
    }

    @Test
    void detectsAnswerWhoseCheckpointNeverArrives() {
        tablet.requestStream();
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.answerRequest(tag, tablet.sendCheckpoint() + 1);

        assertThat(tablet.finishRun()).containsExactly(Invariant.NO_LOST_ANSWER);
        assertThat(tablet.getValues(Metric.CONFIRMATION_MS)).containsExactly(Double.POSITIVE_INFINITY);
    }

    @Test
    void excludesSamplesInterruptedByScheduledOfflineTime() {
        long tag = tablet.writeDocument("orders", 0, 0);
        tablet.requestCheckpoint(tag);
        tablet.writeDocument("shifts", 0, 0);
        tablet.endSession();
        tablet.answerRequest(tag, tablet.sendCheckpoint());

        assertThat(tablet.finishRun()).isEmpty();
        assertThat(tablet.getValues(Metric.CONFIRMATION_MS)).isEmpty();
        assertThat(tablet.getValues(Metric.PROPAGATION_MS)).isEmpty();
    }
}
