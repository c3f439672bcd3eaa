package io.sentinelsync.control.clients;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.sentinelsync.gateway.ClientObservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Writes a gateway's observations to its store. A client whose state has not changed costs no write. Not thread-safe. */
final class ClientRecorder {
    static final Duration INTERVAL = Duration.ofSeconds(10);

    /** A token holder can choose any number of client IDs. This limit keeps one user from evicting the entries of others. */
    static final int MAX_OFFLINE_ENTRIES_PER_USER = 1000;

    /** An observation of a busy socket proves only the delivery of what the previous observation saw. */
    private static final long MAX_CURRENT_AGE_MILLIS = INTERVAL.toMillis() * 5 / 2;

    /** The stored times of a client that is behind are rewritten once they have advanced by this much. */
    private static final long MAX_TIME_ERROR_MILLIS = 35_000;

    private static final int BATCH_SIZE = 1000;

    /** A connected client's last written entry, and the number of the last observation that confirmed it. */
    private static final class ConnectedClient {
        final ClientEntry entry;
        long observationNumber;

        ConnectedClient(ClientEntry entry) {
            this.entry = entry;
        }
    }

    private final ClientStore store;
    private final LaggingStreams laggingStreams;
    private final Map<ClientKey, ConnectedClient> connectedClients = new HashMap<>();
    private long observationNumber;

    ClientRecorder(ClientStore store, LaggingStreams laggingStreams) {
        this.store = store;
        this.laggingStreams = laggingStreams;
    }

    /** {@code observer} reports every open connection, and those that have closed since the last call. */
    void recordClients(Consumer<Consumer<ClientObservation>> observer, long nowMillis) {
        observationNumber++;
        Map<ClientKey, ClientEntry> changes = new HashMap<>();
        Map<ClientKey, ClientEntry> refusals = new HashMap<>();
        observer.accept(observation -> {
            ClientEntry entry = createEntry(observation, nowMillis);
            if (observation.isRefusal()) {
                refusals.put(entry.key(), entry);
                return;
            }
            ConnectedClient known = connectedClients.get(entry.key());
            if (known != null && !hasChanged(known.entry, entry)) {
                known.observationNumber = observationNumber;
            } else {
                changes.merge(entry.key(), entry, ClientRecorder::mergeConnections);
            }
        });
        connectedClients.forEach((key, known) -> {
            if (known.observationNumber != observationNumber) {
                // The gateway drops the reports of closed connections beyond its memory limit.
                changes.computeIfAbsent(
                        key,
                        unused -> known.entry
                                .resolveTimes(store.getObservedAtMillis())
                                .toOffline(""));
            } else {
                // The client has a second connection, which can be one that has just closed.
                changes.computeIfPresent(key, (unused, other) -> {
                    ClientEntry merged = mergeConnections(known.entry, other);
                    return hasChanged(known.entry, merged) ? merged : null;
                });
            }
        });
        Iterables.partition(changes.values(), BATCH_SIZE).forEach(this::writeEntries);
        writeRefusals(refusals);
        if (!connectedClients.isEmpty()) {
            store.writeObservationTime(nowMillis);
        }
    }

    private ClientEntry createEntry(ClientObservation observation, long nowMillis) {
        String state = observation.state();
        String detail = observation.closeCause();
        if (!state.equals(ClientObservation.OFFLINE)) {
            if (nowMillis - observation.syncedAtMillis() <= MAX_CURRENT_AGE_MILLIS) {
                state = ClientObservation.CURRENT;
            } else {
                detail = laggingStreams.describeLag(observation.stream());
                if (state.equals(ClientObservation.CURRENT) || state.equals(ClientObservation.POSSIBLY_IN_TRANSIT)) {
                    state = detail.isEmpty() ? ClientObservation.IN_TRANSIT : ClientObservation.WAITING_FOR_STREAM;
                }
            }
        }
        return new ClientEntry(
                ClientKey.fromIds(observation.userId(), observation.clientId()),
                ClientKey.truncateUserId(observation.userId()),
                observation.clientId(),
                observation.appMetadata(),
                observation.ruleSet(),
                observation.connectedAtMillis(),
                observation.contactAtMillis(),
                observation.syncedAtMillis(),
                state,
                detail);
    }

    /** A connection that has been replaced can close after the last contact on its successor. */
    private static ClientEntry mergeConnections(ClientEntry first, ClientEntry second) {
        if (first.isOffline() == second.isOffline()) {
            return first.mergeWith(second);
        }
        return first.isOffline() ? second.addHistory(first) : first.addHistory(second);
    }

    private static boolean hasChanged(ClientEntry written, ClientEntry observed) {
        if (!written.state().equals(observed.state())
                || !written.detail().equals(observed.detail())
                || !written.ruleSet().equals(observed.ruleSet())
                || !written.appMetadata().equals(observed.appMetadata())) {
            return true;
        }
        return !observed.isCurrent()
                && (observed.syncedAtMillis() - written.syncedAtMillis() > MAX_TIME_ERROR_MILLIS
                        || observed.contactAtMillis() - written.contactAtMillis() > MAX_TIME_ERROR_MILLIS);
    }

    /** A refusal creates no entry, because its token can belong to another application and passes no rate limit. */
    private void writeRefusals(Map<ClientKey, ClientEntry> refusals) {
        List<ClientEntry> outdated = new ArrayList<>();
        List<ClientEntry> refused = new ArrayList<>();
        for (ClientEntry stored : store.readEntries(List.copyOf(refusals.keySet()))) {
            ClientEntry refusal = Objects.requireNonNull(refusals.get(stored.key()));
            ClientEntry updated = stored.toOffline(refusal.detail()).addHistory(refusal);
            if (stored.isOffline() && refusal.isNewerThan(stored) && hasChanged(stored, updated)) {
                outdated.add(stored);
                refused.add(updated);
            }
        }
        store.replaceEntries(outdated, refused);
    }

    private void writeEntries(List<ClientEntry> entries) {
        List<ClientEntry> stored = store.readEntries(Lists.transform(entries, ClientEntry::key));
        Map<ClientKey, ClientEntry> storedByKey = Maps.uniqueIndex(stored, ClientEntry::key);
        List<ClientEntry> merged = new ArrayList<>();
        Set<Long> usersWithNewDevice = new HashSet<>();
        for (ClientEntry entry : entries) {
            ClientEntry previous = storedByKey.get(entry.key());
            if (previous == null) {
                usersWithNewDevice.add(entry.key().userKey());
                merged.add(entry);
            } else if (previous.isCurrent() && entry.syncedAtMillis() == 0) {
                // The stored times are those at which the client became current, and this connection has no later one.
                merged.add(entry.addHistory(previous.resolveTimes(store.getObservedAtMillis())));
            } else {
                merged.add(entry.addHistory(previous));
            }
            if (entry.isOffline()) {
                connectedClients.remove(entry.key());
            } else {
                connectedClients.put(entry.key(), new ConnectedClient(entry));
            }
        }
        store.replaceEntries(stored, merged);
        store.replaceEntries(
                usersWithNewDevice.stream()
                        .filter(userKey -> store.getMaxEntryCount(userKey) > MAX_OFFLINE_ENTRIES_PER_USER)
                        .flatMap(userKey -> store.readUserEntries(userKey).stream()
                                .filter(ClientEntry::isOffline)
                                .sorted(Comparator.comparingLong(ClientEntry::contactAtMillis)
                                        .reversed())
                                .skip(MAX_OFFLINE_ENTRIES_PER_USER))
                        .toList(),
                List.of());
    }
}
