package io.sentinelsync.bench.check;

import io.sentinelsync.bench.check.Observation.BaselineAdopted;
import io.sentinelsync.bench.check.Observation.BucketDelta;
import io.sentinelsync.bench.check.Observation.CheckpointCompleted;
import io.sentinelsync.bench.check.Observation.IdleInterval;
import io.sentinelsync.bench.check.Observation.PartialCheckpointCompleted;
import io.sentinelsync.bench.check.Observation.RequestAnswered;
import io.sentinelsync.bench.check.Observation.RequestIssued;
import io.sentinelsync.bench.check.Observation.SessionEnded;
import io.sentinelsync.bench.check.Observation.SessionStarted;
import io.sentinelsync.bench.check.Observation.StreamRequested;
import io.sentinelsync.bench.check.Observation.ViolationFound;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks the observations of one tablet. After a checkpoint that matches no state of the source, the tablet's rows are
 * unknown, so it is not checked further.
 */
final class TabletChecker {
    private static final double MICROS_PER_HOUR = 3.6e9;

    private final int tablet;
    private final Fleet fleet;
    private final SourceModel source;
    private final CheckListener findings;
    private final RequestChecker requests;
    private final DeliveryMeter deliveries;
    private @Nullable SliceState state;
    private long checkpointId;
    private long checkpointMicros;
    /** The last partial checkpoint since the last whole one. No later checkpoint of either kind may precede it. */
    private @Nullable SliceState partialState;

    private boolean hasUnknownState;

    /** Whether the tablet's last request for a sync stream has yet to complete a checkpoint. */
    private boolean awaitsAdmission;

    TabletChecker(int tablet, Fleet fleet, SourceModel source, CheckListener findings) {
        this.tablet = tablet;
        this.fleet = fleet;
        this.source = source;
        this.findings = findings;
        this.requests = new RequestChecker(tablet, source, findings);
        this.deliveries = new DeliveryMeter(tablet, source, requests, findings);
    }

    void checkObservation(Observation.OfTablet observation) {
        if (hasUnknownState) {
            return;
        }
        if (observation instanceof CheckpointCompleted checkpoint) {
            try {
                checkCheckpoint(checkpoint);
            } catch (ViolationException e) {
                String context = "checkpointId=%d of stream %s after checkpointId=%d: "
                        .formatted(
                                checkpoint.checkpointId(),
                                fleet.getView(checkpoint.stream()).getName(),
                                checkpointId);
                stopChecking(e.getInvariant(), checkpoint.timeMicros(), context + e.getMessage());
            }
        } else if (observation instanceof PartialCheckpointCompleted partial) {
            try {
                checkPartialCheckpoint(partial);
            } catch (ViolationException e) {
                String context = "Partial checkpointId=%d after checkpointId=%d: "
                        .formatted(partial.checkpointId(), checkpointId);
                stopChecking(e.getInvariant(), partial.timeMicros(), context + e.getMessage());
            }
        } else if (observation instanceof RequestIssued request) {
            requests.addRequest(request, deliveries.isOnline());
        } else if (observation instanceof RequestAnswered answer) {
            requests.addAnswer(answer);
            if (state != null) {
                deliveries.measureCatchUp(state, checkpointMicros);
            }
        } else if (observation instanceof SessionStarted session) {
            deliveries.startSession(session);
        } else if (observation instanceof StreamRequested) {
            awaitsAdmission = true;
        } else if (observation instanceof SessionEnded) {
            deliveries.endSession();
            requests.interruptRequests();
        } else if (observation instanceof BaselineAdopted baseline) {
            state = SliceState.createAt(source, tablet, fleet.getView(baseline.stream()), baseline.commitIndex());
            checkpointId = baseline.checkpointId();
        } else if (observation instanceof IdleInterval idle) {
            double hours = (idle.endMicros() - idle.startMicros()) / MICROS_PER_HOUR;
            findings.recordSample(Sample.createRatio(
                    Metric.IDLE_BYTES_PER_TABLET_HOUR,
                    tablet,
                    getStream(),
                    idle.startMicros(),
                    (double) idle.transferredBytes(),
                    hours));
        } else if (observation instanceof ViolationFound violation) {
            stopChecking(violation.invariant(), violation.timeMicros(), violation.message());
        }
    }

    private void stopChecking(Invariant invariant, long timeMicros, String message) {
        hasUnknownState = true;
        findings.recordViolation(invariant, tablet, timeMicros, message);
    }

    /** Returns the content of {@code stream}, unless the tablet must not get that checkpoint from it. */
    private StreamContent checkOrigin(int stream, long newCheckpointId) throws ViolationException {
        if (newCheckpointId < checkpointId) {
            throw new ViolationException(Invariant.MONOTONIC_CHECKPOINTS, "The checkpoint ID decreased.");
        }
        StreamContent view = fleet.getView(stream);
        if (!view.getRuleSet()
                .equals(fleet.getView(fleet.getInitialStream(tablet)).getRuleSet())) {
            throw new ViolationException(Invariant.SLICE_ISOLATION, "The stream belongs to another rule set.");
        }
        return view;
    }

    /** The completed buckets and the set of all buckets must be those of one state of the source. */
    private void checkPartialCheckpoint(PartialCheckpointCompleted partial) throws ViolationException {
        StreamContent view = checkOrigin(partial.stream(), partial.checkpointId());
        SliceState shown = getShownState();
        if (shown != null && shown.view().getIndex() != partial.stream()) {
            throw new ViolationException(
                    Invariant.WHOLE_CHECKPOINTS,
                    "It mixes rows of stream %s with those of stream %s."
                            .formatted(view.getName(), shown.view().getName()));
        }
        var matcher = new SliceMatcher(
                source.getMembership(tablet),
                view,
                createBucketMatchers(partial.buckets(), view),
                new LongOpenHashSet(partial.ownerKeys()));
        partialState = matcher.findState(getMinimumCommitIndex()).orElseThrow(matcher::explainMismatch);
        checkpointId = partial.checkpointId();
    }

    private @Nullable SliceState getShownState() {
        return partialState != null ? partialState : state;
    }

    private long getMinimumCommitIndex() {
        SliceState shown = getShownState();
        return shown == null ? 0 : shown.commitIndex();
    }

    private void checkCheckpoint(CheckpointCompleted checkpoint) throws ViolationException {
        StreamContent view = checkOrigin(checkpoint.stream(), checkpoint.checkpointId());
        SliceState previous = state;
        List<BucketMatcher> buckets = createBucketMatchers(checkpoint.buckets(), view);
        var matcher = new SliceMatcher(source.getMembership(tablet), view, buckets);
        long minimumIndex = getMinimumCommitIndex();
        SliceState matched = matcher.findState(minimumIndex).orElse(null);
        if (matched == null) {
            checkNoRegression(checkpoint, view, minimumIndex);
            throw matcher.explainMismatch();
        }
        state = matched;
        partialState = null;
        awaitsAdmission = false;
        checkpointId = checkpoint.checkpointId();
        checkpointMicros = checkpoint.timeMicros();
        deliveries.measureCheckpoint(checkpoint, buckets, previous, matched);
        requests.addCheckpoint(new PendingRequest.Checkpoint(checkpoint.writeCheckpoint(), matched, checkpointMicros));
        deliveries.measureCatchUp(matched, checkpointMicros);
    }

    private void checkNoRegression(CheckpointCompleted checkpoint, StreamContent view, long minimumIndex)
            throws ViolationException {
        var matcher =
                new SliceMatcher(source.getMembership(tablet), view, createBucketMatchers(checkpoint.buckets(), view));
        Optional<SliceState> olderState = matcher.findState(0);
        boolean isAllReset = checkpoint.buckets().stream().allMatch(BucketDelta::isReset);
        if (isAllReset && olderState.isPresent()) {
            throw new ViolationException(
                    Invariant.MONOTONIC_CHECKPOINTS,
                    "The state regressed from commitIndex=%d to commitIndex=%d."
                            .formatted(minimumIndex, olderState.get().commitIndex()));
        }
    }

    private List<BucketMatcher> createBucketMatchers(List<BucketDelta> deltas, StreamContent view)
            throws ViolationException {
        List<BucketMatcher> buckets = new ArrayList<>(deltas.size());
        for (BucketDelta delta : deltas) {
            if (delta.isReset() && !source.getMembership(tablet).wasEverSubscribed(delta.ownerKey())) {
                throw new ViolationException(
                        Invariant.SLICE_ISOLATION,
                        "The tablet was never entitled to bucket %s.".formatted(Keys.formatOwnerKey(delta.ownerKey())));
            }
            OwnerHistory history = source.getHistory(delta.ownerKey());
            int position = state == null || delta.isReset()
                    ? history.getStartPosition()
                    : state.positions().get(delta.ownerKey());
            buckets.add(new BucketMatcher(history, view, position, delta));
        }
        return buckets;
    }

    /** Returns whether waiting longer cannot change the tablet's result. */
    boolean isSettled(BitSet finalStreams) {
        return hasUnknownState
                || (!requests.hasPendingRequests()
                        && findDivergence(finalStreams).isEmpty());
    }

    private Optional<String> findDivergence(BitSet finalStreams) {
        if (state == null || checkpointMicros == 0) {
            return Optional.of("The tablet completed no checkpoint.");
        }
        if (!finalStreams.get(getStream())) {
            return Optional.of("The tablet still reads stream %s after its cutover."
                    .formatted(state.view().getName()));
        }
        SliceMatcher matcher = state.createMatcher(source, tablet);
        return matcher.findState(source.getLastCommitIndex()).isPresent()
                ? Optional.empty()
                : Optional.of("checkpointId=%d: %s"
                        .formatted(checkpointId, matcher.explainMismatch().getMessage()));
    }

    void checkFinalState(BitSet finalStreams, long nowMicros) {
        if (hasUnknownState) {
            return;
        }
        requests.reportPendingRequests(
                getStream(), awaitsAdmission ? Invariant.FINAL_ADMISSION : Invariant.NO_LOST_ANSWER);
        deliveries.recordUnfinishedCatchUp(getStream());
        findDivergence(finalStreams).ifPresent(message -> {
            findings.recordViolation(
                    awaitsAdmission ? Invariant.FINAL_ADMISSION : Invariant.FINAL_CONVERGENCE,
                    tablet,
                    nowMicros,
                    message);
            if (state != null) {
                deliveries.recordUndeliveredChanges(state);
            }
        });
    }

    private int getStream() {
        return state == null ? fleet.getInitialStream(tablet) : state.view().getIndex();
    }
}
