package io.sentinelsync.control.status;

import static io.sentinelsync.gateway.ClientObservation.CURRENT;

import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.control.clients.ConnectionStates;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.UserInspection.ClosedConnection;
import io.sentinelsync.gateway.UserInspection.Connection;
import io.sentinelsync.gateway.UserInspection.Refusal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Explains in sentences why a user's clients are not current, from the user's history and the cluster's conditions. */
final class UserDiagnosis {
    /** While the user has a connection, an older refusal is history and not a cause. */
    private static final Duration RECENT_REFUSAL_AGE = Duration.ofMinutes(1);

    /** The conditions of a stream that keep its clients from receiving the source's changes. */
    private static final Set<Code> BLOCKING_CODES = Set.of(
            Code.STREAM_WITHOUT_LEADER,
            Code.STREAM_STALLED,
            Code.STREAM_SNAPSHOTTING,
            Code.STREAM_RESNAPSHOTTING,
            Code.STREAM_LAGGING);

    private UserDiagnosis() {}

    /** A gateway calls a connection current once it has its stream's last checkpoint, however old that checkpoint is. */
    static UserInspection markStaleConnections(UserInspection node, ClusterStatus status) {
        Set<StreamId> blockedStreams = status.conditions().stream()
                .filter(condition -> BLOCKING_CODES.contains(condition.code()))
                .flatMap(condition -> Stream.ofNullable(condition.stream()))
                .collect(Collectors.toSet());
        return node.withConnections(node.connections().stream()
                .map(connection -> connection.state().equals(CURRENT) && blockedStreams.contains(connection.stream())
                        ? connection.withState(ClientObservation.WAITING_FOR_STREAM)
                        : connection)
                .toList());
    }

    /** The list of clients is some seconds old and tolerates a short delay, so the inspection decides which client is current. */
    static List<ListedClient> applyConnectionStates(List<ListedClient> clients, List<UserInspection> nodes) {
        return clients.stream()
                .map(client -> {
                    String state = nodes.stream()
                            .flatMap(node -> node.connections().stream())
                            .filter(connection -> connection.clientId().equals(client.clientId()))
                            .map(Connection::state)
                            .min(Comparator.comparing(CURRENT::equals))
                            .orElse(ClientObservation.OFFLINE);
                    return state.equals(client.state()) ? client : client.withState(state);
                })
                .toList();
    }

    static List<String> explainUser(List<UserInspection> nodes, List<ListedClient> clients, ClusterStatus status) {
        List<Connection> connections =
                nodes.stream().flatMap(node -> node.connections().stream()).toList();
        Optional<ClosedConnection> lastClosed = nodes.stream()
                .flatMap(node -> node.closedConnections().stream())
                .max(Comparator.comparing(ClosedConnection::time));
        List<String> findings = new ArrayList<>();
        nodes.stream()
                .flatMap(node -> node.refusals().stream())
                .max(Comparator.comparing(Refusal::time))
                .filter(refusal -> refusal.time().isAfter(status.time().minus(RECENT_REFUSAL_AGE))
                        || (connections.isEmpty()
                                && lastClosed
                                        .filter(closed -> closed.connection().checkpointId() > 0
                                                && closed.time().isAfter(refusal.time()))
                                        .isEmpty()))
                .ifPresent(refusal -> findings.add(describeRefusal(refusal)));
        Set<String> ruleSets = (connections.isEmpty()
                        ? Stream.concat(
                                lastClosed.map(closed -> closed.connection().ruleSet()).stream(),
                                clients.stream().limit(1).map(ListedClient::ruleSet))
                        : connections.stream().map(Connection::ruleSet))
                .collect(Collectors.toSet());
        List<Condition> conditions = selectConditions(status, ruleSets);
        conditions.stream()
                .filter(condition -> isCause(condition, !connections.isEmpty()))
                .forEach(condition ->
                        findings.add(ruleSets.isEmpty() ? qualifyByRuleSet(condition, status) : condition.message()));
        if (connections.isEmpty()) {
            findings.add("The user has no connection to a reachable node."
                    + lastClosed
                            // A gateway that has restarted has lost its history, but not its list of clients.
                            .filter(closed -> clients.stream()
                                    .noneMatch(client -> client.lastContactAt().isAfter(closed.time())))
                            .map(closed -> " The last one ended at %s. %s"
                                    .formatted(truncateTime(closed.time()), closed.cause()))
                            .or(() -> clients.stream()
                                    .findFirst()
                                    .map(client -> " The last contact was at %s."
                                            .formatted(truncateTime(client.lastContactAt()))))
                            .orElse(
                                    findings.isEmpty()
                                            ? " No node remembers a request of this user. Check the user ID, and the client's network and endpoint."
                                            : ""));
        }
        connections.forEach(connection -> findings.addAll(explainConnection(connection)));
        if (findings.isEmpty()) {
            findings.add(
                    "Every connection is current. If a document is missing, `rules explain` shows why. An SDK applies no checkpoint while it has an edit to upload, so also check that its uploads succeed.");
        }
        // A rejected document explains a missing row, but never a missing or refused connection.
        conditions.stream()
                .filter(condition -> condition.code() == Code.DOCUMENTS_REJECTED && !connections.isEmpty())
                .forEach(condition -> findings.add(condition.message()));
        return findings;
    }

    /** Without a connection, the user's rule set is unknown, so a stream of one of several is only a possible cause. */
    private static String qualifyByRuleSet(Condition condition, ClusterStatus status) {
        boolean hasSeveralRuleSets =
                status.streams().stream().map(StreamView::ruleSet).distinct().count() > 1;
        return status.streams().stream()
                .filter(stream -> hasSeveralRuleSets && stream.status().id().equals(condition.stream()))
                .map(stream ->
                        "Only if the user belongs to rule set %s: %s".formatted(stream.ruleSet(), condition.message()))
                .findFirst()
                .orElse(condition.message());
    }

    private static String describeRefusal(Refusal refusal) {
        return "The last refusal%s was at %s. %s: %s"
                .formatted(
                        refusal.verified() ? "" : ", of an unverified token that names this user,",
                        truncateTime(refusal.time()),
                        refusal.code(),
                        refusal.message());
    }

    /** Returns the conditions except those of streams that serve none of {@code ruleSets}, if there are any. */
    private static List<Condition> selectConditions(ClusterStatus status, Set<String> ruleSets) {
        Set<StreamId> streams = status.streams().stream()
                .filter(stream -> stream.percent() > 0 && (ruleSets.isEmpty() || ruleSets.contains(stream.ruleSet())))
                .map(stream -> stream.status().id())
                .collect(Collectors.toSet());
        return status.conditions().stream()
                .filter(condition -> condition.stream() == null || streams.contains(condition.stream()))
                .toList();
    }

    private static boolean isCause(Condition condition, boolean isConnected) {
        // These conditions describe other users; this user's own failures are in the history.
        if (condition.code() == Code.USERS_CANNOT_SYNC || condition.code() == Code.REQUESTS_FAILING) {
            return false;
        }
        return condition.severity() == Severity.CRITICAL
                || BLOCKING_CODES.contains(condition.code())
                || (!isConnected && condition.code() == Code.NODE_UNREACHABLE);
    }

    private static List<String> explainConnection(Connection connection) {
        List<String> findings = new ArrayList<>();
        if (!connection.state().equals(CURRENT)) {
            findings.add("A connection %s behind: %s. %s"
                    .formatted(
                            connection.state().equals(ClientObservation.POSSIBLY_IN_TRANSIT) ? "can be" : "is",
                            connection.state(),
                            ConnectionStates.explainState(connection.state())));
        }
        Stream.ofNullable(connection.request())
                .map(UserInspection.Request::unknownSubscriptions)
                .filter(names -> !names.isEmpty())
                .forEach(names -> findings.add("A connection subscribes to streams that the rules do not define: %s."
                        .formatted(Json.encode(names).toUtf8())));
        return findings;
    }

    private static Instant truncateTime(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS);
    }
}
