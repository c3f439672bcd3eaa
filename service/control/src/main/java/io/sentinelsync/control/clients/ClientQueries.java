package io.sentinelsync.control.clients;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.clients.ClientMethods.PositionRange;
import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the stores of all gateways. A client is listed only at the position of its merged entry. Some gateway's index has
 * exactly that position, so every stale client is listed once, whichever gateways have older entries of it. Methods block.
 */
public final class ClientQueries {
    public static final int DEFAULT_PAGE_SIZE = 100;
    public static final int MAX_PAGE_SIZE = 1000;

    /** After a gateway's restart, a page can have to skip the old entries of all its clients. It then ends early. */
    private static final long MAX_SKIP_NANOS = MILLISECONDS.toNanos(500);

    private static final int SKIP_BATCH_SIZE = 4000;
    private static final TypeReference<Map<String, String>> STRING_MAP = new TypeReference<>() {};

    private record LocatedEntry(NodeId node, ClientEntry entry) {
        LocatedEntry mergeWith(LocatedEntry other) {
            return new LocatedEntry(other.entry.isNewerThan(entry) ? other.node : node, entry.mergeWith(other.entry));
        }
    }

    /** The gateways of one query. One that fails to answer is not called again. */
    private final class Gateways {
        final List<NodeRecord> remaining = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.GATEWAY))
                .collect(Collectors.toCollection(ArrayList::new));
        final List<NodeId> missing = new ArrayList<>();

        <Q, R> Map<NodeId, R> callAll(RpcMethod<Q, R> method, Q request) {
            Map<NodeId, R> responses = cluster.callLiveNodes(
                            List.copyOf(remaining), method, request, ClientMethods.CALL_TIMEOUT)
                    .join();
            remaining.stream()
                    .map(NodeRecord::id)
                    .filter(nodeId -> !responses.containsKey(nodeId))
                    .forEach(missing::add);
            remaining.removeIf(node -> !responses.containsKey(node.id()));
            return responses;
        }
    }

    private final ClusterClient cluster;

    public ClientQueries(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Returns up to {@code limit} clients that have been stale for {@code staleForSeconds}, from the start if {@code cursor} is null. */
    public ClientPage listStaleClients(long staleForSeconds, int limit, @Nullable String cursor) {
        if (!isEnabled()) {
            throw new ServiceException(
                    RpcError.FEATURE_LEVEL_UNSUPPORTED,
                    "The list of clients needs featureLevel=6. Remedy: complete the upgrade of all nodes.");
        }
        long startNanos = System.nanoTime();
        long nowMillis = System.currentTimeMillis();
        long maxMillis = nowMillis - SECONDS.toMillis(staleForSeconds);
        StalePosition previous = cursor == null ? StalePosition.START : StalePosition.parseCursor(cursor);
        var gateways = new Gateways();
        List<ListedClient> clients = new ArrayList<>();
        // The additional position tells whether another page follows.
        for (int batchSize = limit + 1; ; batchSize = SKIP_BATCH_SIZE) {
            List<StalePosition> positions = gateways
                    .callAll(ClientMethods.READ_POSITIONS, new PositionRange(previous, maxMillis, batchSize))
                    .values()
                    .stream()
                    .flatMap(List::stream)
                    .sorted()
                    .distinct()
                    .limit(batchSize)
                    .toList();
            Map<ClientKey, LocatedEntry> entries = mergeEntries(gateways.callAll(
                    ClientMethods.READ_ENTRIES, List.copyOf(Lists.transform(positions, StalePosition::key))));
            ListMultimap<Long, DeviceUse> deviceUses = readDeviceUses(
                    gateways,
                    positions.stream()
                            .filter(position -> isListedAt(entries.get(position.key()), position, nowMillis))
                            .map(position -> position.key().deviceKey())
                            .distinct()
                            .toList());
            for (StalePosition position : positions) {
                LocatedEntry merged = entries.get(position.key());
                if (merged != null
                        && isListedAt(merged, position, nowMillis)
                        && !DeviceUse.hasLaterUser(
                                merged.entry(), deviceUses.get(position.key().deviceKey()))) {
                    if (clients.size() == limit) {
                        return createPage(nowMillis, clients, previous, gateways.missing);
                    }
                    clients.add(describeClient(merged, nowMillis));
                }
                previous = position;
            }
            if (positions.size() < batchSize) {
                return createPage(nowMillis, clients, null, gateways.missing);
            }
            if (System.nanoTime() - startNanos > MAX_SKIP_NANOS) {
                return createPage(nowMillis, clients, previous, gateways.missing);
            }
        }
    }

    /** Returns the user's devices that the reachable gateways know, the one with the last contact first. */
    public List<ListedClient> listUserClients(String userId) {
        if (!isEnabled()) {
            return List.of();
        }
        long nowMillis = System.currentTimeMillis();
        return mergeEntries(new Gateways().callAll(ClientMethods.READ_USER_ENTRIES, ClientKey.parseUserKey(userId)))
                .values()
                .stream()
                .filter(merged -> !ClientPruner.isExpired(merged.entry(), nowMillis))
                .map(merged -> describeClient(merged, nowMillis))
                .sorted(Comparator.comparing(ListedClient::lastContactAt).reversed())
                .limit(DEFAULT_PAGE_SIZE)
                .toList();
    }

    /** Returns a function that reads the entries of the other gateways. It waits for an unresponsive one only once. */
    Function<List<ClientKey>, List<ClientEntry>> createPeerReader() {
        var gateways = new Gateways();
        gateways.remaining.removeIf(node -> node.id().equals(cluster.nodeId()));
        return keys -> gateways.callAll(ClientMethods.READ_ENTRIES, List.copyOf(keys)).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    private boolean isEnabled() {
        return cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_6);
    }

    private ListMultimap<Long, DeviceUse> readDeviceUses(Gateways gateways, List<Long> deviceKeys) {
        if (deviceKeys.isEmpty() || !cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_7)) {
            return ImmutableListMultimap.of();
        }
        return Multimaps.index(
                Iterables.concat(gateways.callAll(ClientMethods.READ_DEVICE_USES, deviceKeys)
                        .values()),
                use -> use.key().deviceKey());
    }

    private static boolean isListedAt(@Nullable LocatedEntry merged, StalePosition position, long nowMillis) {
        return merged != null
                && !merged.entry().isCurrent()
                && merged.entry().getPosition().equals(position)
                && !ClientPruner.isExpired(merged.entry(), nowMillis);
    }

    private static Map<ClientKey, LocatedEntry> mergeEntries(Map<NodeId, List<ClientEntry>> entriesByNode) {
        Map<ClientKey, LocatedEntry> merged = new HashMap<>();
        entriesByNode.forEach((node, entries) -> entries.forEach(entry -> merged.merge(
                entry.key(),
                new LocatedEntry(requireNonNullElse(entry.origin(), node), entry),
                LocatedEntry::mergeWith)));
        return merged;
    }

    private static ClientPage createPage(
            long nowMillis, List<ListedClient> clients, @Nullable StalePosition last, List<NodeId> missingNodes) {
        return new ClientPage(
                Instant.ofEpochMilli(nowMillis),
                clients,
                last == null ? null : last.formatCursor(),
                missingNodes,
                describeMissingNodes(missingNodes));
    }

    /** Returns null if {@code missingNodes} is empty. */
    public static @Nullable String describeMissingNodes(List<NodeId> missingNodes) {
        return missingNodes.isEmpty()
                ? null
                : "The list is incomplete, because the gateways %s did not answer. Their clients are missing, or shown in an earlier state."
                        .formatted(missingNodes);
    }

    private static ListedClient describeClient(LocatedEntry located, long nowMillis) {
        ClientEntry entry = located.entry();
        String cause = ConnectionStates.explainState(entry.state()) + " " + entry.detail();
        return new ListedClient(
                entry.userId(),
                entry.clientId(),
                entry.appMetadata().isEmpty()
                        ? Map.of()
                        : Json.MAPPER.convertValue(
                                Json.decode(Bytes.fromUtf8(entry.appMetadata()), JsonNode.class), STRING_MAP),
                entry.ruleSet(),
                located.node(),
                entry.isCurrent()
                        ? 0
                        : MILLISECONDS.toSeconds(
                                Math.max(0, nowMillis - entry.getPosition().staleSinceMillis())),
                entry.syncedAtMillis() == 0 ? null : Instant.ofEpochMilli(entry.syncedAtMillis()),
                Instant.ofEpochMilli(entry.contactAtMillis()),
                entry.state(),
                cause.strip());
    }
}
