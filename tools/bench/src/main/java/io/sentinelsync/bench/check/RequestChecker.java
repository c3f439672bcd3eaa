package io.sentinelsync.bench.check;

import io.sentinelsync.bench.check.Observation.RequestAnswered;
import io.sentinelsync.bench.check.Observation.RequestIssued;
import io.sentinelsync.bench.check.Observation.RequestKind;
import io.sentinelsync.bench.check.PendingRequest.Checkpoint;
import io.sentinelsync.bench.workload.Invariant;
import io.sentinelsync.bench.workload.Metric;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that one tablet's checkpoint requests are answered, never early, and measures their confirmation. */
final class RequestChecker {
    private final int tablet;
    private final SourceModel source;
    private final CheckListener findings;
    private final List<PendingRequest> pendingRequests = new ArrayList<>();
    private @Nullable Checkpoint lastCheckpoint;
    private long queuedWritesConfirmedMicros;

    RequestChecker(int tablet, SourceModel source, CheckListener findings) {
        this.tablet = tablet;
        this.source = source;
        this.findings = findings;
    }

    void addRequest(RequestIssued request, boolean isOnline) {
        var pending = new PendingRequest(request, lastCheckpoint);
        pending.isInterruptedBySchedule = !isOnline;
        pendingRequests.add(pending);
    }

    void addAnswer(RequestAnswered answer) {
        for (PendingRequest pending : pendingRequests) {
            if (pending.request.requestId() == answer.requestId()) {
                pending.answer = answer;
            }
        }
        pendingRequests.removeIf(this::tryComplete);
    }

    void addCheckpoint(Checkpoint checkpoint) {
        lastCheckpoint = checkpoint;
        pendingRequests.forEach(pending -> pending.laterCheckpoints.add(checkpoint));
        pendingRequests.removeIf(this::tryComplete);
    }

    void interruptRequests() {
        pendingRequests.forEach(pending -> pending.isInterruptedBySchedule = true);
    }

    private boolean tryComplete(PendingRequest pending) {
        RequestAnswered answer = pending.answer;
        if (answer == null) {
            return false;
        }
        Checkpoint preceding = pending.precedingCheckpoint;
        if (preceding != null
                && preceding.writeCheckpoint() >= answer.writeCheckpoint()
                && !checkCoverage(pending.request, answer, preceding)) {
            return true;
        }
        pending.laterCheckpoints.removeIf(checkpoint -> checkpoint.writeCheckpoint() < answer.writeCheckpoint());
        if (pending.laterCheckpoints.isEmpty()) {
            return false;
        }
        Checkpoint checkpoint = pending.laterCheckpoints.get(0);
        long confirmedMicros = Math.max(answer.timeMicros(), checkpoint.timeMicros());
        if (checkCoverage(pending.request, answer, checkpoint)) {
            double latencyMillis = (confirmedMicros - pending.request.timeMicros()) / 1e3;
            recordConfirmation(pending, checkpoint.state().view().getIndex(), latencyMillis);
        }
        if (pending.request.kind() == RequestKind.QUEUED_WRITES && !pending.isInterruptedBySchedule) {
            queuedWritesConfirmedMicros = confirmedMicros;
        }
        return true;
    }

    private boolean checkCoverage(RequestIssued request, RequestAnswered answer, Checkpoint checkpoint) {
        long requiredIndex = request.writeTags()
                .longStream()
                .map(source::getLastCommitIndex)
                .max()
                .orElse(0);
        SliceMatcher matcher = checkpoint.state().createMatcher(source, tablet);
        if (matcher.findState(Math.max(requiredIndex, checkpoint.state().commitIndex()))
                .isPresent()) {
            return true;
        }
        findings.recordViolation(
                Invariant.NO_EARLY_ANSWER,
                tablet,
                answer.timeMicros(),
                "answer=%d is satisfied by write_checkpoint=%d, which lacks an acknowledged write. %s"
                        .formatted(
                                answer.writeCheckpoint(),
                                checkpoint.writeCheckpoint(),
                                matcher.explainMismatch().getMessage()));
        return false;
    }

    private void recordConfirmation(PendingRequest pending, int stream, double latencyMillis) {
        RequestIssued request = pending.request;
        boolean isMaxOnly = request.kind() == RequestKind.INTERRUPTED_EDIT;
        if (!pending.isInterruptedBySchedule && (isMaxOnly || request.kind() == RequestKind.EDIT)) {
            findings.recordSample(new Sample(
                    Metric.CONFIRMATION_MS,
                    tablet,
                    stream,
                    request.collection(),
                    request.node(),
                    request.timeMicros(),
                    latencyMillis,
                    1,
                    isMaxOnly));
        }
    }

    boolean hasPendingRequests() {
        return !pendingRequests.isEmpty();
    }

    /** Returns whether the batch {@code writeTag} contains a write of an unconfirmed edit of this tablet. */
    boolean isOwnWrite(long writeTag) {
        for (PendingRequest pending : pendingRequests) {
            if (pending.request.writeTags().contains(writeTag)) {
                return true;
            }
        }
        return false;
    }

    long getQueuedWritesConfirmedMicros() {
        return queuedWritesConfirmedMicros;
    }

    void reportPendingRequests(int stream, Invariant invariant) {
        for (PendingRequest pending : pendingRequests) {
            RequestAnswered answer = pending.answer;
            String cause = answer == null
                    ? "was not answered"
                    : "has answer=%d, but no such checkpoint followed (last write_checkpoint=%d)"
                            .formatted(
                                    answer.writeCheckpoint(),
                                    lastCheckpoint == null ? 0 : lastCheckpoint.writeCheckpoint());
            findings.recordViolation(
                    invariant,
                    tablet,
                    pending.request.timeMicros(),
                    "The checkpoint request first sent to node=%s %s.".formatted(pending.request.node(), cause));
            recordConfirmation(pending, stream, Double.POSITIVE_INFINITY);
        }
    }
}
