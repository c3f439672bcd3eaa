package io.sentinelsync.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.control.status.StatusCollector.UserStatus;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.UserInspection;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "client", description = "Diagnoses clients.", subcommands = ClientListCommand.class)
final class ClientCommand {

    @Command(
            name = "inspect",
            description =
                    "Shows a user's current and recent connections, refusals and pending checkpoint requests on all nodes.")
    void inspectUser(
            @Mixin AdminOptions admin,
            @Option(names = "--user", paramLabel = "ID", required = true, description = "The token's subject.")
                    String userId,
            @Option(names = "--json", description = "Prints JSON.") boolean printsJson)
            throws IOException {
        if (printsJson) {
            System.out.println(
                    admin.createClient().inspectUser(userId, JsonNode.class).toPrettyString());
            return;
        }
        UserStatus status = admin.createClient().inspectUser(userId, UserStatus.class);
        status.nodes().forEach(ClientCommand::printNode);
        if (!status.clients().isEmpty()) {
            System.out.print(ClientListCommand.formatTable(status.clients()));
        }
        status.diagnosis().forEach(line -> printLine("%s", line));
    }

    private static void printNode(UserInspection user) {
        for (UserInspection.Refusal refusal : user.refusals()) {
            printLine(
                    "%s: refused %s times%s, last at %s. %s: %s",
                    user.node(),
                    refusal.count(),
                    refusal.verified() ? "" : " (unverified token)",
                    refusal.time(),
                    refusal.code(),
                    refusal.message());
        }
        for (UserInspection.ClosedConnection closed : user.closedConnections()) {
            printConnection(user.node(), closed.connection());
            printLine("  closed at %s. %s", closed.time(), closed.cause());
        }
        for (UserInspection.Connection connection : user.connections()) {
            printConnection(user.node(), connection);
            printLine("  state: %s", connection.state());
            printLine("  buckets: %s", Json.encode(connection.buckets()).toUtf8());
        }
        for (UserInspection.PendingRequest request : user.pendingRequests()) {
            printLine(
                    "%s: checkpoint request pending for %s ms, awaiting streams %s",
                    user.node(),
                    request.ageMillis(),
                    Json.encode(request.awaitedStreams()).toUtf8());
        }
    }

    private static void printConnection(NodeId nodeId, UserInspection.Connection connection) {
        printLine(
                "%s: client %s over %s, rule set %s, stream %s",
                nodeId,
                Json.encode(connection.clientId()).toUtf8(),
                connection.transport(),
                connection.ruleSet(),
                Objects.toString(connection.stream(), "none"));
        printLine(
                "  checkpoint %s, sent %s ms earlier; the stream is at %s",
                connection.checkpointId(), connection.checkpointAgeMillis(), connection.streamCheckpointId());
        UserInspection.Request request = connection.request();
        if (request != null) {
            printField("token claims", request.tokenClaims());
            printField("parameters", request.parameters());
            printField("subscriptions", request.subscriptions());
            printField("unknown subscriptions", request.unknownSubscriptions());
        }
    }

    private static void printField(String label, String text) {
        if (!text.isEmpty()) {
            printLine("  %s: %s", label, text);
        }
    }

    @FormatMethod
    private static void printLine(String format, Object... arguments) {
        System.out.println(TextTable.escapeControls(format.formatted(arguments)));
    }
}
