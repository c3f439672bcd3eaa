package io.sentinelsync.control.clients;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three gateways' stores, recorders and pruners behind real RPC. The test supplies the observations and their times. */
class ClientListTest {
    private final RocksResources rocks = new RocksResources(32 << 20);
    private final FakeMetadata metadata = new FakeMetadata();
    private final Set<NodeId> unreachableNodes = ConcurrentHashMap.newKeySet();
    private final long nowMillis = System.currentTimeMillis();
    private List<Gateway> gateways;

    @TempDir
    private Path directory;

    private final class Gateway {
        final NodeId id;
        final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
        final ClusterClient cluster;
        final ClientQueries queries;
        volatile ClientStore store;
        ClientRecorder recorder;

        Gateway(int index) {
            id = new NodeId("gateway-" + index);
            metadata.update((view, changes) -> changes.put(
                            NodeRecord.TABLE.getKey(id),
                            NodeRecord.createActive(id, rpc.getAddress(), "", Set.of(Role.GATEWAY))))
                    .join();
            cluster = new ClusterClient(id, rpc, metadata, node -> !unreachableNodes.contains(node));
            queries = new ClientQueries(cluster);
            ClientMethods.registerMethods(rpc, () -> store, Runnable::run, Runnable::run);
            openStore();
        }

        void openStore() {
            store = ClientStore.open(rocks, directory.resolve(id.toString()));
            recorder = new ClientRecorder(store, new LaggingStreams());
        }

        void restartAfterCrash() {
            store.close();
            openStore();
        }

        void recordClients(long timeMillis, ClientObservation... observations) {
            recorder.recordClients(List.of(observations)::forEach, timeMillis);
            store.flushWrites();
        }

        void pruneEntries(long maxEntryBytes) {
            new ClientPruner(store, maxEntryBytes).pruneEntries(queries.createPeerReader(), false, nowMillis);
        }

        void copyEntries() {
            new ClientCopier(cluster, store).copyEntries();
        }

        int countEntries() {
            return store.readEntriesAfter(null, Integer.MAX_VALUE).size();
        }
    }

    @BeforeEach
    void startGateways() {
        gateways = IntStream.range(0, 3).mapToObj(Gateway::new).toList();
    }

    @AfterEach
    void stopGateways() {
        for (Gateway gateway : gateways) {
            gateway.rpc.close();
            gateway.store.close();
        }
        rocks.close();
    }

    @Test
    void doesNotListOrRewriteCurrentClient() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(getHoursAgo(5), createCurrent("ana", getHoursAgo(5)));
        List<ClientEntry> written = gateway.store.readEntriesAfter(null, 10);

        gateway.recordClients(nowMillis, createCurrent("ana", nowMillis));

        assertThat(listClients(0, 10)).isEmpty();
        assertThat(gateway.store.readEntriesAfter(null, 10)).isEqualTo(written);
    }

    @Test
    void keepsTimeOfLastObservationThroughCrash() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(
                getHoursAgo(5), createCurrent("ana", getHoursAgo(5)), createOffline("ben", getHoursAgo(6)));
        gateway.recordClients(getHoursAgo(3), createCurrent("ana", getHoursAgo(3)));

        gateway.restartAfterCrash();
        gateway.recordClients(nowMillis, createCurrent("cleo", nowMillis));

        assertThat(listClients(2, 10))
                .extracting(ListedClient::userId, client -> client.syncedAt().toEpochMilli(), ListedClient::state)
                .containsExactly(tuple("ben", getHoursAgo(6), "offline"), tuple("ana", getHoursAgo(3), "offline"));
        assertThat(listClients(4, 10)).extracting(ListedClient::userId).containsExactly("ben");
        assertThat(gateway.store.countStaleEntries(false, getHoursAgo(2))).isEqualTo(2);
        assertThat(gateway.store.countStaleEntries(true, nowMillis)).isZero();
    }

    @Test
    void listsClientThatReconnectsWithoutCompletingCheckpointWithItsNewestState() {
        gateways.get(0).recordClients(getHoursAgo(5), createOffline("ana", getHoursAgo(5)));
        gateways.get(1)
                .recordClients(nowMillis, createObservation("ana", "ana-device", nowMillis, 0, "waiting_for_client"));
        gateways.forEach(gateway -> gateway.pruneEntries(Long.MAX_VALUE));

        assertThat(listClients(0, 10)).singleElement().satisfies(client -> {
            assertThat(client.node()).isEqualTo(gateways.get(1).id);
            assertThat(client.cause()).contains("more data than the client has read");
            assertThat(client.syncedAt().toEpochMilli()).isEqualTo(getHoursAgo(5));
            assertThat(client.lastContactAt().toEpochMilli()).isEqualTo(nowMillis);
            assertThat(client.appMetadata()).containsEntry("model", "<b>");
        });
    }

    @Test
    void keepsClientCurrentWhenItsReplacedConnectionCloses() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(getHoursAgo(1), createCurrent("ana", getHoursAgo(1)));

        gateway.recordClients(nowMillis, createOffline("ana", nowMillis), createCurrent("ana", nowMillis - 1));
        assertThat(listClients(0, 10)).isEmpty();

        gateway.recordClients(nowMillis);
        assertThat(listClients(0, 10)).extracting(ListedClient::state).containsExactly("offline");
    }

    @Test
    void namesGatewayThatDoesNotAnswer() {
        gateways.get(1).recordClients(nowMillis, createOffline("ana", getHoursAgo(5)));
        gateways.get(2).recordClients(nowMillis, createOffline("ben", getHoursAgo(5)));
        assertThat(gateways.get(0).queries.listStaleClients(0, 10, null).warning())
                .isNull();

        gateways.get(1).store.close();
        ClientPage page = gateways.get(0).queries.listStaleClients(0, 10, null);

        assertThat(page.clients()).extracting(ListedClient::userId).containsExactly("ben");
        assertThat(page.missingNodes()).containsExactly(gateways.get(1).id);
        assertThat(page.warning()).contains("incomplete", "gateway-1");
    }

    @Test
    void listsOfflineClientOfRemovedGateway() {
        gateways.get(1).recordClients(nowMillis, createOffline("ana", getHoursAgo(5)));
        gateways.get(1).copyEntries();

        metadata.update((view, changes) -> changes.remove(NodeRecord.TABLE.getKey(gateways.get(1).id)))
                .join();

        assertThat(listClients(0, 10))
                .extracting(ListedClient::userId, ListedClient::node)
                .containsExactly(tuple("ana", gateways.get(1).id));
    }

    @Test
    void keepsTwoCopiesOfOfflineClientAndCountsOne() {
        gateways.get(0).recordClients(nowMillis, createOfflineClients(300, 5));

        for (Gateway restarting : gateways) {
            gateways.forEach(Gateway::copyEntries);
            gateways.forEach(gateway -> gateway.pruneEntries(Long.MAX_VALUE));
            unreachableNodes.add(restarting.id);
            gateways.forEach(Gateway::copyEntries);
            unreachableNodes.clear();
        }

        assertThat(gateways.stream().mapToInt(Gateway::countEntries).sum()).isEqualTo(600);
        assertThat(gateways)
                .extracting(gateway -> gateway.store.countStaleEntries(false, nowMillis))
                .containsExactly(300L, 0L, 0L);
        assertThat(listClients(0, 70)).hasSize(300);
    }

    @Test
    void deletesSupersededAndExpiredEntries() {
        ClientObservation[] earlier = IntStream.range(0, 5000)
                .mapToObj(index -> createOffline("user" + index, getHoursAgo(2)))
                .toArray(ClientObservation[]::new);
        gateways.get(0).recordClients(nowMillis, earlier);
        gateways.get(0).recordClients(nowMillis, createOffline("expired", nowMillis - DAYS.toMillis(31)));
        gateways.get(1)
                .recordClients(
                        nowMillis,
                        IntStream.range(1, 5000)
                                .mapToObj(index -> createCurrent("user" + index, nowMillis))
                                .toArray(ClientObservation[]::new));
        assertThat(listClients(1, 10)).extracting(ListedClient::userId).containsExactly("user0");

        gateways.forEach(gateway -> gateway.pruneEntries(Long.MAX_VALUE));

        assertThat(gateways).extracting(Gateway::countEntries).containsExactly(1, 4999, 0);
        assertThat(listClients(1, 10)).extracting(ListedClient::userId).containsExactly("user0");
    }

    @Test
    void answersForAbsentAndDeletedClientsWithoutDatabase() {
        gateways.get(0).recordClients(nowMillis, createOfflineClients(1000, 5));
        gateways.get(1).recordClients(nowMillis, createOfflineClients(1000, 4));

        gateways.forEach(gateway -> gateway.pruneEntries(Long.MAX_VALUE));

        assertThat(gateways).extracting(Gateway::countEntries).containsExactly(0, 1000, 0);
        assertThat(gateways)
                .extracting(gateway -> gateway.store.getReadKeyCount())
                .containsExactly(0L, 1000L, 0L);
    }

    @Test
    void prunesOneBatchWhileStreamLags() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(nowMillis, createOfflineClients(10_000, 5));
        gateways.get(1).recordClients(nowMillis, createOfflineClients(10_000, 4));
        long previousCount = gateways.get(1).store.getReadKeyCount();

        new ClientPruner(gateway.store, Long.MAX_VALUE)
                .pruneEntries(gateway.queries.createPeerReader(), true, nowMillis);

        assertThat(gateways.get(1).store.getReadKeyCount() - previousCount).isEqualTo(2000);
        assertThat(gateway.countEntries()).isEqualTo(8000);
    }

    private ClientObservation[] createOfflineClients(int clientCount, int ageHours) {
        return IntStream.range(0, clientCount)
                .mapToObj(index -> createOffline("user" + index, getHoursAgo(ageHours)))
                .toArray(ClientObservation[]::new);
    }

    @Test
    void limitsEntriesOfOneUserAndSizeOfStore() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(nowMillis, createOffline("ana", getHoursAgo(5)));
        gateway.recordClients(
                nowMillis,
                IntStream.range(0, 3000)
                        .mapToObj(index -> createObservation("eve", "device" + index, nowMillis - index, 0, "offline"))
                        .toArray(ClientObservation[]::new));

        assertThat(gateway.countEntries()).isEqualTo(1 + ClientRecorder.MAX_OFFLINE_ENTRIES_PER_USER);
        assertThat(listClients(1, 10)).extracting(ListedClient::userId).containsExactly("ana");

        long maxEntryBytes = gateway.store.getEntryBytes() / 2;
        gateway.pruneEntries(maxEntryBytes);
        gateway.store.flushWrites();
        gateway.restartAfterCrash();
        assertThat(gateway.store.getEntryBytes()).isBetween(maxEntryBytes / 2, maxEntryBytes);
    }

    @Test
    void refusesMalformedCursor() {
        for (String cursor : List.of("", "00", "z".repeat(48))) {
            assertThatThrownBy(() -> gateways.get(0).queries.listStaleClients(0, 10, cursor))
                    .hasMessageContaining("nextCursor");
        }
    }

    /** Clients move at random, while gateways crash and prune with unreachable peers. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void listsEachStaleClientOnceInOrderWithItsNewestTimes(int seed) {
        var random = new Random(seed);
        Map<String, Long> firstSeenTimes = new HashMap<>();
        Map<String, Long> syncTimes = new HashMap<>();
        Map<String, Long> contactTimes = new HashMap<>();
        for (long timeMillis = getHoursAgo(10); timeMillis < nowMillis; timeMillis += MINUTES.toMillis(20)) {
            Gateway gateway = gateways.get(random.nextInt(gateways.size()));
            List<ClientObservation> observations = new ArrayList<>();
            for (int userIndex : random.ints(40, 0, 300).distinct().toArray()) {
                String userId = "user" + userIndex;
                boolean isSynced = random.nextBoolean();
                observations.add(createObservation(
                        userId, userId + "-device", timeMillis, isSynced ? timeMillis : 0, "offline"));
                firstSeenTimes.putIfAbsent(userId, timeMillis);
                contactTimes.put(userId, timeMillis);
                if (isSynced) {
                    syncTimes.put(userId, timeMillis);
                }
            }
            gateway.recordClients(timeMillis, observations.toArray(ClientObservation[]::new));
            unreachableNodes.add(gateways.get(random.nextInt(gateways.size())).id);
            gateways.get(random.nextInt(gateways.size())).pruneEntries(Long.MAX_VALUE);
            unreachableNodes.clear();
            gateway.copyEntries();
            gateways.get(random.nextInt(gateways.size())).restartAfterCrash();
        }
        Map<String, Long> staleTimes = new HashMap<>(firstSeenTimes);
        staleTimes.putAll(syncTimes);
        staleTimes.values().removeIf(timeMillis -> timeMillis > getHoursAgo(3));

        List<ListedClient> clients = listClients(3, 1 + random.nextInt(20));

        assertThat(clients).extracting(ListedClient::userId).containsExactlyInAnyOrderElementsOf(staleTimes.keySet());
        assertThat(clients)
                .extracting(client -> staleTimes.get(client.userId()))
                .isSorted();
        assertThat(clients)
                .hasSizeGreaterThan(50)
                .allMatch(client -> client.lastContactAt().toEpochMilli() == contactTimes.get(client.userId()));
    }

    @Test
    void doesNotListCurrentDeviceUnderItsPreviousUser() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(
                getHoursAgo(5), createObservation("ana", "shared", getHoursAgo(5), getHoursAgo(5), "offline"));

        gateway.recordClients(nowMillis, createObservation("ben", "shared", nowMillis, nowMillis, "current"));

        assertThat(listClients(3, 10)).isEmpty();
    }

    @Test
    void listsOfflineDeviceOnceUnderItsLastUser() {
        gateways.get(0)
                .recordClients(
                        nowMillis, createObservation("ana", "shared", getHoursAgo(5), getHoursAgo(5), "offline"));
        gateways.get(1)
                .recordClients(
                        nowMillis, createObservation("ben", "shared", getHoursAgo(4), getHoursAgo(4), "offline"));
        gateways.get(1).restartAfterCrash();

        assertThat(listClients(3, 10)).extracting(ListedClient::userId).containsExactly("ben");
        assertThat(gateways.get(2).queries.listUserClients("ana")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"'', 1, current", "constant, 2, current", "constant, 200, offline"})
    void listsEachUserOfClientIdThatIsNotOneDevice(String clientId, int laterUserCount, String state) {
        gateways.get(0)
                .recordClients(
                        nowMillis, createObservation("ana", clientId, getHoursAgo(5), getHoursAgo(5), "offline"));
        gateways.get(1)
                .recordClients(
                        nowMillis,
                        IntStream.range(0, laterUserCount)
                                .mapToObj(index ->
                                        createObservation("user" + index, clientId, nowMillis, nowMillis, state))
                                .toArray(ClientObservation[]::new));

        assertThat(listClients(3, 10)).extracting(ListedClient::userId).containsExactly("ana");
    }

    @Test
    void findsClientByItsListedUserId() {
        Gateway gateway = gateways.get(0);
        gateway.recordClients(nowMillis, createOffline("u".repeat(300), getHoursAgo(5)));

        String listedUserId = listClients(3, 10).get(0).userId();

        assertThat(gateway.queries.listUserClients(listedUserId)).hasSize(1);
    }

    @Test
    void showsRefusalOnlyForKnownOfflineDevice() {
        Gateway gateway = gateways.get(0);
        ClientObservation offline = createOffline("ana", getHoursAgo(5));
        gateway.recordClients(getHoursAgo(5), offline);

        gateway.recordClients(
                nowMillis,
                ClientObservation.ofRefusal("ana", offline.clientId(), nowMillis, "TOKEN_AUDIENCE_MISMATCH"),
                ClientObservation.ofRefusal("ben", "device", nowMillis, "TOKEN_AUDIENCE_MISMATCH"));

        assertThat(gateway.countEntries()).isEqualTo(1);
        assertThat(listClients(3, 10)).singleElement().satisfies(client -> {
            assertThat(client.cause()).contains("TOKEN_AUDIENCE_MISMATCH");
            assertThat(client.ruleSet()).isEqualTo("default");
            assertThat(client.lastContactAt().toEpochMilli()).isEqualTo(nowMillis);
        });
    }

    private List<ListedClient> listClients(int staleForHours, int pageSize) {
        List<ListedClient> clients = new ArrayList<>();
        String cursor = null;
        do {
            ClientPage page = gateways.get(clients.size() % gateways.size())
                    .queries
                    .listStaleClients(HOURS.toSeconds(staleForHours), pageSize, cursor);
            assertThat(page.clients()).hasSizeLessThanOrEqualTo(pageSize);
            assertThat(page.missingNodes()).isEmpty();
            clients.addAll(page.clients());
            cursor = page.nextCursor();
        } while (cursor != null);
        return clients;
    }

    private long getHoursAgo(int hourCount) {
        return nowMillis - HOURS.toMillis(hourCount);
    }

    private static ClientObservation createCurrent(String userId, long timeMillis) {
        return createObservation(userId, userId + "-device", timeMillis, timeMillis, "current");
    }

    private static ClientObservation createOffline(String userId, long timeMillis) {
        return createObservation(userId, userId + "-device", timeMillis, timeMillis, "offline");
    }

    private static ClientObservation createObservation(
            String userId, String clientId, long contactAtMillis, long syncedAtMillis, String state) {
        return new ClientObservation(
                userId,
                clientId,
                "{\"model\":\"<b>\"}",
                "default",
                null,
                contactAtMillis,
                contactAtMillis,
                syncedAtMillis,
                state,
                "");
    }
}
