package io.sentinelsync.bench.check;

import io.sentinelsync.bench.check.Observation.RequestAnswered;
import io.sentinelsync.bench.check.Observation.RequestIssued;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A checkpoint request that lacks its answer or the answered checkpoint. They can arrive in either order. */
final class PendingRequest {
    record Checkpoint(long writeCheckpoint, SliceState state, long timeMicros) {}

    final RequestIssued request;
    /** The tablet's checkpoint when it made the request. It cannot confirm, but an answer may wrongly name it. */
    final @Nullable Checkpoint precedingCheckpoint;

    final List<Checkpoint> laterCheckpoints = new ArrayList<>();

    @Nullable
    RequestAnswered answer;

    boolean isInterruptedBySchedule;

    PendingRequest(RequestIssued request, @Nullable Checkpoint precedingCheckpoint) {
        this.request = request;
        this.precedingCheckpoint = precedingCheckpoint;
    }
}
