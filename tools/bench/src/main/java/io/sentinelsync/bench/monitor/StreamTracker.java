package io.sentinelsync.bench.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives snapshot times and status delays of one stream from operator status and the source's counters, and checks that
 * the source sees no scan that status does not explain. No I/O or clock; not thread-safe.
 */
final class StreamTracker {
    private static final long MAX_SERVABLE_LAG_MILLIS = 5000;
    /** Status and counters are polled separately, and both can be late while nodes fail. */
    private static final long SCAN_TOLERANCE_MICROS = 15 * EpochClock.MICROS_PER_SECOND;

    private final StreamContent view;
    private final double coveredBytes;
    private final SampleRecorder recorder;
    private final List<Resnapshot> resnapshots = new ArrayList<>();
    private final LongList unreportedFaultMicros = new LongArrayList();
    private boolean hasPreviousPoll;
    private long resnapshotCount;
    private long scannedBytes;
    private long stagedBytes;
    private long tokenErrorCount;
    private long snapshotStartMicros;
    private long scannedBytesAtStart;
    private boolean isSnapshotPending;

    /** Whether the pending snapshot's only cause is a token error, after which a spool can still continue the stream. */
    private boolean isOnlyTokenRefused;

    private long expectedResnapshotCount;
    private long lastVisibleSnapshotMicros;
    private boolean wasSnapshotVisible;
    private long unexplainedScanMicros;

    /** {@code coveredBytes} is the size of the stream's collections and regions before filters. */
    StreamTracker(StreamContent view, double coveredBytes, SampleRecorder recorder) {
        this.view = view;
        this.coveredBytes = coveredBytes;
        this.recorder = recorder;
    }

    void recordDeployment(long timeMicros) {
        if (snapshotStartMicros == 0) {
            hasPreviousPoll = true;
            wasSnapshotVisible = true;
            startSnapshot(timeMicros, 0);
        }
    }

    void recordFault(ActionKind kind, long timeMicros) {
        if (hasPreviousPoll) {
            unreportedFaultMicros.add(timeMicros);
            if (kind == ActionKind.DAMAGE_SENTINEL) {
                isOnlyTokenRefused = false;
                startSnapshot(timeMicros, resnapshotCount + 1);
            }
        }
    }

    /** The counters must have been read after {@code status}, so that a token error is seen before its consequence. */
    void recordPoll(JsonNode status, long newScannedBytes, long newTokenErrorCount, long nowMicros) {
        long newResnapshotCount = status.path("resnapshotCount").asLong();
        String state = status.path("state").asText();
        boolean hasNewResnapshot = hasPreviousPoll && newResnapshotCount > resnapshotCount;
        if (hasNewResnapshot || (hasPreviousPoll && newTokenErrorCount > tokenErrorCount)) {
            isOnlyTokenRefused = !hasNewResnapshot && (isOnlyTokenRefused || !isSnapshotPending);
            startSnapshot(nowMicros, resnapshotCount + 1);
        }
        for (long count = resnapshotCount; hasPreviousPoll && count < newResnapshotCount; count++) {
            double second =
                    EpochClock.toSeconds(nowMicros - recorder.measurements().getOriginMicros());
            resnapshots.add(new Resnapshot(
                    view.getName(), second, status.path("lastSnapshotReason").asText()));
        }
        if (hasNewResnapshot || !state.equals("streaming")) {
            recordStatusDelays(nowMicros);
        }
        // A held staging stays in status after its scan, and must not explain a later one.
        long newStagedBytes = status.path("staging").path("scannedBytes").asLong();
        boolean hasStagedProgress = newStagedBytes > 0 && newStagedBytes != stagedBytes;
        stagedBytes = newStagedBytes;
        boolean isSnapshotVisible =
                hasNewResnapshot || state.endsWith("snapshotting") || (wasSnapshotVisible && state.equals("stalled"));
        if (!hasPreviousPoll || isSnapshotVisible || wasSnapshotVisible || hasStagedProgress) {
            lastVisibleSnapshotMicros = nowMicros;
            unexplainedScanMicros = 0;
        } else if (newScannedBytes > scannedBytes
                && unexplainedScanMicros == 0
                && nowMicros - lastVisibleSnapshotMicros > SCAN_TOLERANCE_MICROS) {
            unexplainedScanMicros = nowMicros;
        } else if (state.equals("streaming") && nowMicros - unexplainedScanMicros > SCAN_TOLERANCE_MICROS) {
            reportUnexplainedScan();
        }
        hasPreviousPoll = true;
        wasSnapshotVisible = isSnapshotVisible;
        resnapshotCount = Math.max(resnapshotCount, newResnapshotCount);
        scannedBytes = newScannedBytes;
        tokenErrorCount = newTokenErrorCount;
        if (state.equals("streaming") && status.path("lagMillis").asLong() < MAX_SERVABLE_LAG_MILLIS) {
            if (resnapshotCount >= expectedResnapshotCount) {
                endSnapshot(EpochClock.toSeconds(nowMicros - snapshotStartMicros));
            } else if (isOnlyTokenRefused && nowMicros - snapshotStartMicros > SCAN_TOLERANCE_MICROS) {
                // The stream's lag is less than the error's age, so it has passed the refused position.
                isSnapshotPending = false;
            }
        }
    }

    private void startSnapshot(long timeMicros, long expectedCount) {
        if (!isSnapshotPending) {
            recordReadAmplification();
            isSnapshotPending = true;
            snapshotStartMicros = timeMicros;
            scannedBytesAtStart = scannedBytes;
            expectedResnapshotCount = expectedCount;
        }
    }

    private void endSnapshot(double seconds) {
        if (isSnapshotPending) {
            isSnapshotPending = false;
            recorder.recordServiceSample(Metric.SNAPSHOT_S, view.getIndex(), snapshotStartMicros, seconds, 1);
        }
    }

    private void recordReadAmplification() {
        if (snapshotStartMicros != 0 && scannedBytes > scannedBytesAtStart) {
            recorder.recordServiceSample(
                    Metric.SNAPSHOT_READ_AMPLIFICATION,
                    view.getIndex(),
                    snapshotStartMicros,
                    (scannedBytes - scannedBytesAtStart) / coveredBytes,
                    coveredBytes);
        }
    }

    private void recordStatusDelays(long nowMicros) {
        for (long faultMicros : unreportedFaultMicros) {
            double seconds = nowMicros == Long.MAX_VALUE
                    ? Double.POSITIVE_INFINITY
                    : EpochClock.toSeconds(nowMicros - faultMicros);
            recorder.recordServiceSample(Metric.STATUS_DELAY_S, view.getIndex(), faultMicros, seconds, 1);
        }
        unreportedFaultMicros.clear();
    }

    private void reportUnexplainedScan() {
        if (unexplainedScanMicros != 0) {
            recorder.measurements()
                    .recordViolation(
                            Invariant.NO_SILENT_RESNAPSHOT,
                            -1,
                            unexplainedScanMicros,
                            "Stream %s scanned the source while its status showed no snapshot."
                                    .formatted(view.getName()));
            unexplainedScanMicros = 0;
        }
    }

    boolean isSnapshotPending() {
        return isSnapshotPending;
    }

    /** Records what is unfinished as infinite, and returns the re-snapshots. */
    List<Resnapshot> finishTracking() {
        endSnapshot(Double.POSITIVE_INFINITY);
        recordReadAmplification();
        recordStatusDelays(Long.MAX_VALUE);
        reportUnexplainedScan();
        return resnapshots;
    }
}
