package io.sentinelsync.control.status;

import static io.sentinelsync.control.status.Condition.Severity.CRITICAL;
import static io.sentinelsync.control.status.Condition.Severity.INFO;
import static io.sentinelsync.control.status.Condition.Severity.WARNING;

import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Derives the conditions of one stream. A stream to which no user is routed cannot be critical. */
final class StreamConditions {
    private static final long MIN_RESUMABLE_SECONDS = 15 * 60;

    /** A stream uses its own cursor for a moment after an upgrade, or after a deployment that adds a collection. */
    private static final long MAX_OWN_CURSOR_MILLIS = 30_000;

    private final StreamView stream;
    private final StreamStatus status;
    private final boolean hasUsers;
    private final List<Condition> conditions = new ArrayList<>();

    private StreamConditions(StreamView stream) {
        this.stream = stream;
        status = stream.status();
        hasUsers = stream.percent() > 0;
    }

    /** {@code waitingNodes} are running, but open no stream until they find a metadata quorum. */
    static List<Condition> listConditions(
            StreamView stream, Set<NodeId> reachableNodes, Set<NodeId> waitingNodes, boolean hasSpools) {
        var builder = new StreamConditions(stream);
        if (stream.status().state() != StreamState.RETIRED) {
            builder.checkState(reachableNodes, waitingNodes);
            builder.checkPosition(hasSpools);
        }
        builder.checkContent();
        return builder.conditions;
    }

    private void checkState(Set<NodeId> reachableNodes, Set<NodeId> waitingNodes) {
        String state = "is %s. %s: %s".formatted(status.state(), status.reasonCode(), status.reason());
        if (status.leader() == null) {
            checkQuorum(reachableNodes, waitingNodes);
        } else if (status.state() == StreamState.STALLED) {
            addCondition(hasUsers ? CRITICAL : WARNING, Code.STREAM_STALLED, state);
        } else if (status.state() == StreamState.RESNAPSHOTTING) {
            boolean isRulesChange = status.lastSnapshotReason().startsWith(ReplicatorError.RULES_CHANGED + ":");
            addCondition(isRulesChange ? INFO : hasUsers ? CRITICAL : WARNING, Code.STREAM_RESNAPSHOTTING, state);
        } else if (status.state() == StreamState.SNAPSHOTTING) {
            addCondition(hasUsers ? WARNING : INFO, Code.STREAM_SNAPSHOTTING, state);
        } else if (isLagging()) {
            addCondition(
                    hasUsers ? CRITICAL : INFO,
                    Code.STREAM_LAGGING,
                    "is %s behind the source.".formatted(DurationText.formatMillis(status.lagMillis())));
        }
    }

    private void checkQuorum(Set<NodeId> reachableNodes, Set<NodeId> waitingNodes) {
        List<NodeId> missing = stream.members().stream()
                .filter(member -> !reachableNodes.contains(member))
                .toList();
        String state = "is %s. %s: ".formatted(status.state(), status.reasonCode());
        if (!missing.isEmpty() && 2 * missing.size() >= stream.members().size()) {
            List<NodeId> stopped = missing.stream()
                    .filter(member -> !waitingNodes.contains(member))
                    .toList();
            String remedy = stopped.isEmpty()
                    ? "Its members %s wait for a metadata quorum.".formatted(missing)
                    : "Remedy: start its members %s.".formatted(stopped);
            addCondition(
                    hasUsers ? CRITICAL : WARNING,
                    Code.STREAM_WITHOUT_LEADER,
                    state + "It has lost its quorum and confirms no edit. " + remedy);
        } else if (status.checkpointId() == 0) {
            addCondition(
                    hasUsers ? WARNING : INFO,
                    Code.STREAM_WITHOUT_LEADER,
                    state + "It has not elected its first leader yet.");
        } else {
            addCondition(hasUsers ? CRITICAL : WARNING, Code.STREAM_WITHOUT_LEADER, state + status.reason());
        }
    }

    private void checkPosition(boolean hasSpools) {
        Long resumableSeconds = stream.resumableForSeconds();
        boolean isBehind = status.state() == StreamState.STALLED || isLagging();
        if (isBehind && resumableSeconds != null && resumableSeconds < MIN_RESUMABLE_SECONDS) {
            addCondition(
                    WARNING,
                    Code.STREAM_POSITION_EXPIRING,
                    "must re-snapshot unless it advances within about %s."
                            .formatted(DurationText.formatSeconds(resumableSeconds)));
        }
        // A paused stream reads nothing, and the spools keep its position.
        boolean isPaused = ReplicatorError.STREAM_PAUSED.name().equals(status.reasonCode());
        if (hasSpools && !isPaused && status.ownCursorMillis() > MAX_OWN_CURSOR_MILLIS) {
            addCondition(
                    WARNING,
                    Code.STREAM_BYPASSES_SPOOLS,
                    "has not read the spools for %d s, so only the source's log keeps its position."
                            .formatted(status.ownCursorMillis() / 1000));
        }
    }

    private void checkContent() {
        if (stream.migration() != null && stream.migration().holdReason() != null) {
            // On an active stream, the hold concerns a later deployment and not the stream's own version.
            String state = stream.role().equals("active")
                    ? "keeps serving. " + stream.migration().description()
                    : "is held";
            addCondition(
                    WARNING,
                    Code.DEPLOYMENT_HELD,
                    "%s. %s: %s"
                            .formatted(
                                    state,
                                    Code.DEPLOYMENT_HELD,
                                    stream.migration().holdReason()));
        }
        status.rejectedDocuments().stream()
                .findFirst()
                .ifPresent(document -> addCondition(
                        WARNING,
                        Code.DOCUMENTS_REJECTED,
                        "rejects %d documents, such as %s in %s: %s"
                                .formatted(
                                        status.rejectedDocumentCount(),
                                        document.key(),
                                        document.collection(),
                                        document.cause())));
    }

    private boolean isLagging() {
        return status.lagMillis() > StreamStatus.MAX_HEALTHY_LAG_MILLIS;
    }

    private void addCondition(Severity severity, Code code, String predicate) {
        conditions.add(new Condition(
                severity,
                code,
                null,
                status.id(),
                "Stream %s (%s, version %d) %s".formatted(status.id(), stream.ruleSet(), stream.version(), predicate)));
    }
}
