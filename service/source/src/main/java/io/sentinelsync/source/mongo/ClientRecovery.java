package io.sentinelsync.source.mongo;

import com.mongodb.client.MongoClient;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Finds the driver clients whose state describes an earlier source. The driver never accepts a primary with a lower election
 * ID, never adds a removed seed again, and never authenticates a pooled connection again. A replacement ends the client's cursors,
 * so it requires that a new client reaches the source. One thread calls {@link #findOutdatedClients}.
 */
final class ClientRecovery {
    /** Exceeds every client's heartbeat interval, so an intact client finds a primary between two checks. */
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

    private final BooleanSupplier trial;
    private final Set<MongoClient> loggedOutClients = ConcurrentHashMap.newKeySet();
    private final Set<MongoClient> reroutedClients = ConcurrentHashMap.newKeySet();

    /** The clients that had no writable server at the previous check, although the trial client had one. */
    private List<MongoClient> suspectedClients = List.of();

    /** {@code trial} returns whether a new client can authenticate on a writable server. */
    ClientRecovery(BooleanSupplier trial) {
        this.trial = trial;
    }

    /** Reports that the server has logged out a connection of {@code client}. Thread-safe. */
    void recordLogout(MongoClient client) {
        loggedOutClients.add(client);
    }

    /** Reports that a socket of {@code client} leads to another process than the monitors know. Thread-safe. */
    void recordChangedRoute(MongoClient client) {
        reroutedClients.add(client);
    }

    /** Returns those of {@code clients} that the caller must replace. It can block for the trial's timeouts. */
    List<MongoClient> findOutdatedClients(Collection<MongoClient> clients) {
        List<MongoClient> previousSuspects = suspectedClients;
        suspectedClients = List.of();
        loggedOutClients.retainAll(clients);
        reroutedClients.retainAll(clients);
        boolean replacesAllClients = !loggedOutClients.isEmpty() || !reroutedClients.isEmpty();
        if ((!replacesAllClients && clients.stream().allMatch(ClientRecovery::hasWritableServer))
                || !trial.getAsBoolean()) {
            return List.of();
        }
        if (replacesAllClients) {
            // All clients have the same user and route, and an idle one notices a change only at its next command.
            return List.copyOf(clients);
        }
        suspectedClients =
                clients.stream().filter(client -> !hasWritableServer(client)).toList();
        return suspectedClients.stream().filter(previousSuspects::contains).toList();
    }

    static boolean hasWritableServer(MongoClient client) {
        return client.getClusterDescription().hasWritableServer();
    }
}
