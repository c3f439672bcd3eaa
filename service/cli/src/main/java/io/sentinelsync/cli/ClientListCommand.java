package io.sentinelsync.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.control.clients.ClientPage;
import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.control.clients.ClientQueries;
import io.sentinelsync.control.status.DurationText;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description = "Lists the connected and offline clients that lack recent data, the stalest first.")
final class ClientListCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin = new AdminOptions();

    @Option(
            names = "--stale-for",
            paramLabel = "DURATION",
            required = true,
            showDefaultValue = Visibility.NEVER,
            description = "The least age of a client's data, such as 2h.")
    private Duration staleFor = Duration.ZERO;

    @Option(
            names = "--limit",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "The most clients to print. Default: all.")
    private int limit = Integer.MAX_VALUE;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean printsJson;

    private final Set<NodeId> missingNodes = new TreeSet<>();
    private int clientCount;

    @Override
    public Integer call() throws IOException {
        checkArgument(limit > 0, "--limit=%s must be positive.", limit);
        if (printsJson) {
            List<ListedClient> clients = new ArrayList<>();
            ClientPage last = readPages(clients::addAll);
            var result = new ClientPage(
                    last.time(), clients, last.nextCursor(), List.copyOf(missingNodes), describeMissingNodes());
            System.out.println(Json.encode(result).toUtf8());
            return 0;
        }
        ClientPage last = readPages(clients -> System.out.print(clients.isEmpty() ? "" : formatTable(clients)));
        System.out.printf(
                "Stale clients: %,d%s%n",
                clientCount, last.nextCursor() == null ? "" : ". A higher --limit can show more.");
        Optional.ofNullable(describeMissingNodes()).ifPresent(warning -> System.out.println("! " + warning));
        return 0;
    }

    static String formatTable(List<ListedClient> clients) {
        var table = new TextTable("USER", "DEVICE", "STALE FOR", "LAST CONTACT", "RULE SET", "NODE", "CAUSE", "APP");
        for (ListedClient client : clients) {
            table.addRow(
                    client.userId(),
                    client.clientId().isEmpty() ? null : client.clientId(),
                    DurationText.formatSeconds(client.staleForSeconds())
                            + (client.syncedAt() == null ? ", never synced" : ""),
                    client.lastContactAt().truncatedTo(ChronoUnit.SECONDS),
                    client.ruleSet(),
                    client.node(),
                    client.state() + ": " + client.cause(),
                    client.appMetadata().isEmpty()
                            ? null
                            : Json.encode(client.appMetadata()).toUtf8());
        }
        return table.toString();
    }

    /** Returns the last page. */
    private ClientPage readPages(Consumer<List<ListedClient>> consumer) throws IOException {
        AdminClient client = admin.createClient();
        String cursor = null;
        ClientPage page;
        do {
            page = client.listStaleClients(
                    staleFor, Math.min(limit - clientCount, ClientQueries.MAX_PAGE_SIZE), cursor);
            consumer.accept(page.clients());
            clientCount += page.clients().size();
            missingNodes.addAll(page.missingNodes());
            cursor = page.nextCursor();
        } while (cursor != null && clientCount < limit);
        return page;
    }

    private @Nullable String describeMissingNodes() {
        return ClientQueries.describeMissingNodes(List.copyOf(missingNodes));
    }
}
