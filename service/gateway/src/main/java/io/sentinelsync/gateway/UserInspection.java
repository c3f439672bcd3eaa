package io.sentinelsync.gateway;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.Texts;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A user's connections and pending checkpoint requests on one node, and their recent history, oldest first. */
public record UserInspection(
        NodeId node,
        List<Connection> connections,
        List<PendingRequest> pendingRequests,
        List<ClosedConnection> closedConnections,
        List<Refusal> refusals) {
    private static final int MAX_TEXT_LENGTH = 1000;

    public UserInspection {
        // A node of feature level 1 sends no history.
        closedConnections = requireNonNullElse(closedConnections, List.of());
        refusals = requireNonNullElse(refusals, List.of());
    }

    public static UserInspection withoutHistory(
            NodeId node, List<Connection> connections, List<PendingRequest> pendingRequests) {
        return new UserInspection(node, connections, pendingRequests, List.of(), List.of());
    }

    /** Limits a client's text to the length that an inspection keeps. */
    public static String truncateText(String text) {
        return Texts.truncateText(text, MAX_TEXT_LENGTH);
    }

    public UserInspection withConnections(List<Connection> newConnections) {
        return new UserInspection(node, newConnections, pendingRequests, closedConnections, refusals);
    }

    public UserInspection addConnections(UserInspection other) {
        return new UserInspection(
                node,
                Stream.concat(connections.stream(), other.connections.stream()).toList(),
                Stream.concat(pendingRequests.stream(), other.pendingRequests.stream())
                        .toList(),
                closedConnections,
                refusals);
    }

    /**
     * One sync stream.
     *
     * @param state {@code current}, or what the connection is waiting for
     * @param checkpointId the last completed checkpoint, or 0
     * @param checkpointAgeMillis the time since that checkpoint, or since the connect. An unaffected client is sent no
     *     checkpoints, so a high age in the state {@code current} is normal
     * @param streamCheckpointId the stream's last checkpoint that this node has received
     * @param buckets empty for a closed connection
     * @param request null from a node of feature level 1
     */
    public record Connection(
            String ruleSet,
            @Nullable StreamId stream,
            String clientId,
            String transport,
            String state,
            long checkpointId,
            long checkpointAgeMillis,
            long streamCheckpointId,
            List<String> buckets,
            @Nullable Request request) {
        public Connection withState(String newState) {
            return new Connection(
                    ruleSet,
                    stream,
                    clientId,
                    transport,
                    newState,
                    checkpointId,
                    checkpointAgeMillis,
                    streamCheckpointId,
                    buckets,
                    request);
        }
    }

    /**
     * The inputs of a connection's bucket resolution. Each text is truncated.
     *
     * @param unknownSubscriptions the subscribed streams that the rules do not define; empty before the first resolution
     */
    public record Request(String tokenClaims, String parameters, String subscriptions, String unknownSubscriptions) {}

    /** A sync stream as it was when it ended. */
    public record ClosedConnection(Instant time, String cause, Connection connection) {}

    /**
     * The requests that failed with one code.
     *
     * @param time when the last one failed
     * @param verified false if the token was not verified, so that anyone can have named this user
     */
    public record Refusal(Instant time, long count, String code, String message, boolean verified) {}

    /** An unanswered checkpoint request, and the streams that have not committed it yet. */
    public record PendingRequest(String ruleSet, long ageMillis, List<StreamId> awaitedStreams) {}
}
