package io.sentinelsync.control.status;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Records an event when a node becomes unreachable or a critical condition begins, and when that ends. Not thread-safe. */
final class ConditionTracker {
    /** A stream's leader records these itself. */
    private static final Set<Code> RECORDED_BY_LEADER = Set.of(Code.STREAM_STALLED, Code.STREAM_RESNAPSHOTTING);

    private final EventLog eventLog;
    private final Liveness liveness;
    private final List<Condition> recorded = new ArrayList<>();
    private List<Condition> previous = List.of();

    ConditionTracker(EventLog eventLog, Liveness liveness) {
        this.liveness = liveness;
        this.eventLog = eventLog;
    }

    /** Returns whether a recorded condition has not ended yet. */
    boolean hasOpenConditions() {
        return !recorded.isEmpty();
    }

    /**
     * Compares {@code current} with the earlier observations. A critical condition must be observed twice in a row, so
     * that an election does not fill the history.
     *
     * @param recordsNewConditions false if another node records them now
     */
    void observeConditions(List<Condition> current, boolean recordsNewConditions) {
        for (Condition condition : List.copyOf(recorded)) {
            if (!containsSubject(current, condition)) {
                recorded.remove(condition);
                eventLog.recordEvent(
                        ServerError.CONDITION_CLEARED,
                        condition.stream(),
                        "%s has ended%s."
                                .formatted(
                                        condition.code(),
                                        condition.node() == null ? "" : " for node " + condition.node()));
            }
        }
        for (Condition condition : current) {
            if (recordsNewConditions && needsEvent(condition) && !containsSubject(recorded, condition)) {
                recorded.add(condition);
                eventLog.recordEvent(condition.code(), condition.stream(), condition.message());
            }
        }
        previous = recordsNewConditions ? current : List.of();
    }

    private boolean needsEvent(Condition condition) {
        boolean isRepeated = containsSubject(previous, condition);
        if (condition.code() == Code.NODE_UNREACHABLE) {
            // A status request also times out if this node was paused, so the failure detector must agree.
            return isRepeated || !liveness.isAlive(requireNonNull(condition.node()));
        }
        return isRepeated
                && condition.severity() == Severity.CRITICAL
                && !RECORDED_BY_LEADER.contains(condition.code());
    }

    private static boolean containsSubject(List<Condition> conditions, Condition condition) {
        return conditions.stream().anyMatch(condition::hasSameSubject);
    }
}
