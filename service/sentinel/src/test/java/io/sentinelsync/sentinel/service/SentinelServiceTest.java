package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReports;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.identity.RebuildDetector;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three services with real RPC, on a sentinel and metadata in memory. */
class SentinelServiceTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final SourceAddress ADDRESS = new SourceAddress(List.of("source"), "app");

    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private final FakeMetadata metadata = new FakeMetadata();
    private final CompletableFuture<Boolean> faultEnd = new CompletableFuture<>();
    private volatile boolean usesLiveness;
    private SentinelSettings settings = SentinelSettings.createDefault();
    private List<Node> nodes;
    private Node preferredWriter;
    private Node requester;

    @BeforeEach
    void startNodes() {
        nodes = Stream.of("a", "b", "c").map(Node::new).toList();
        preferredWriter = nodes.get(0);
        requester = nodes.get(2);
    }

    @AfterEach
    void closeNodes() {
        faultEnd.complete(true);
        nodes.forEach(Node::stopNode);
    }

    @Test
    void mergesRequestsOfAllNodesIntoFewBumps() {
        int requestCount = 6000;
        for (int nonce = 0; nonce < requestCount; nonce++) {
            nodes.get(nonce % nodes.size()).service.requestCheckpoint("default", 1, nonce);
        }

        await().atMost(TIMEOUT).until(() -> getWrittenNonces().size() == requestCount);
        assertThat(database.getEvents())
                .hasSizeLessThan(requestCount / 2)
                .allMatch(event -> event.requests().size() <= 1024);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stopped", "paused", "sourceUnreachable", "writesRejected"})
    void resendsStampToAnotherNodeWhenWriterFails(String fault) {
        // This rate limit leaves no bumps for a standby, so only the change of the writer can deliver the stamps.
        settings = new SentinelSettings(
                14, settings.maxStampsPerBump(), settings.heartbeatInterval(), settings.heartbeatTimeout());
        assertThat(settings.getMaxStandbyBumps()).isZero();
        nodes.forEach(Node::stopNode);
        startNodes();
        injectFault(fault);

        confirmRequest(2);
        confirmRequest(3);

        assertThat(requester.service.getWriter()).isNotEqualTo(preferredWriter.id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"paused", "sourceUnreachable", "writesRejected"})
    void replacesFailedWriterAlthoughStandbyWritesItsStamps(String fault) {
        injectFault(fault);

        confirmRequest(2);

        await().atMost(TIMEOUT).until(() -> !requester.service.getWriter().equals(preferredWriter.id));
    }

    private void injectFault(String fault) {
        confirmRequest(1);
        switch (fault) {
            case "stopped" -> preferredWriter.stopNode();
            case "paused" -> preferredWriter.rpc.getEventLoops().forEach(loop -> loop.execute(faultEnd::join));
            case "sourceUnreachable" -> {
                preferredWriter.store.beforeWrite = faultEnd::join;
                preferredWriter.store.reachable = false;
            }
            default -> preferredWriter.store.beforeWrite = SentinelServiceTest::failWrite;
        }
    }

    @Test
    void standbyListsExpectationWhileWriterAwaitsItsRoundAndWritesBarriers() {
        confirmRequest(1);
        var shardId = new ShardId(5);
        var expectation = new CatalogExpectation(CollectionFilter.of(List.of("absent"), List.of()), Map.of(), Map.of());
        preferredWriter.store.roundEnd = faultEnd;
        requester.service.registerExpectation(new Registration(requester.id, shardId, "default", expectation));
        RoundReports reports = requester.service.getRoundReports();

        confirmRequest(2);
        await().atMost(TIMEOUT)
                .until(() ->
                        database.getLastEvent().requests().stream().allMatch(Stamp.CheckpointRequest::isRoundRequest));
        long standbyNonce = database.getLastEvent().nonce();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                reports.findReport(standbyNonce).result().heldHashes())
                        .containsExactly(expectation.getHash()));
        assertThat(reports.findReport(standbyNonce).order().followedBump()).isNotNull();
        requester.service.requestBarrier(shardId, 3);
        await().atMost(TIMEOUT).until(() -> database.getLastEvent().barriers().contains(new Stamp.Barrier(shardId, 3)));
        assertThat(database.getLastEvent().requests()).isEmpty();
        assertThat(reports.findReport(database.getLastEvent().nonce()).result()).isEqualTo(RoundResult.EMPTY);

        faultEnd.complete(true);
        await().atMost(TIMEOUT)
                .until(() -> !reports.findReport(database.getLastEvent().nonce())
                        .result()
                        .heldHashes()
                        .isEmpty());
    }

    @Test
    void standbyWritesStampWhileHealthyWriterAwaitsItsBump() {
        confirmRequest(1);
        preferredWriter.store.beforeWrite = faultEnd::join;

        confirmRequest(2);

        assertThat(requester.service.getWriter()).isEqualTo(preferredWriter.id);
    }

    @Test
    void acceptsDeploymentOnFounderWhoseAddressWasReplacedAfterItsStart() {
        usesLiveness = true;
        var alias = new SourceAddress(List.of("alias"), "app");
        SourceRecord elected = SourceRecord.readFrom(metadata.getView());
        metadata.update((metadataView, changes) ->
                changes.put(SourceRecord.KEY, SourceRecord.createFor(new NodeId("d"), alias)));
        Node founder = new Node("d", alias);
        try {
            metadata.update((metadataView, changes) -> changes.put(SourceRecord.KEY, elected));

            assertThatCode(founder.service::checkOwnership).doesNotThrowAnyException();
        } finally {
            founder.stopNode();
        }
    }

    @Test
    void prefersWriterWithoutSpool() {
        var spool = new Member(preferredWriter.id, preferredWriter.rpc.getAddress());
        metadata.update((metadataView, changes) ->
                changes.put(SpoolPlacement.KEY, new SpoolPlacement(List.of(spool), List.of())));

        await().atMost(TIMEOUT).until(() -> requester.service.getWriter().equals(nodes.get(1).id));
    }

    @Test
    void avoidsWriterOnlyWhileItIsSlow() {
        metadata.update((metadataView, changes) -> SlowNodes.setSlow(metadataView, changes, preferredWriter.id, true));
        await().atMost(TIMEOUT).until(() -> requester.service.getWriter().equals(nodes.get(1).id));

        metadata.update((metadataView, changes) -> SlowNodes.setSlow(metadataView, changes, preferredWriter.id, false));
        await().atMost(TIMEOUT).until(() -> requester.service.getWriter().equals(preferredWriter.id));
    }

    @Test
    void prefersWriterThatHasNotRestarted() {
        var key = NodeRecord.TABLE.getKey(preferredWriter.id);
        metadata.update((metadataView, changes) ->
                changes.put(key, metadataView.get(key).orElseThrow().withRestartSequence(1)));

        await().atMost(TIMEOUT).until(() -> requester.service.getWriter().equals(nodes.get(1).id));
    }

    @Test
    void returnsToPreferredWriterAfterSourceOutage() {
        nodes.forEach(node -> node.store.beforeWrite = SentinelServiceTest::failWrite);
        requester.service.requestCheckpoint("default", 1, 1);
        await().atMost(TIMEOUT).until(() -> requester.service.getWriter().equals(requester.id));

        nodes.forEach(node -> node.store.beforeWrite = () -> {});

        await().atMost(TIMEOUT)
                .until(() -> getWrittenNonces().contains(1L)
                        && requester.service.getWriter().equals(preferredWriter.id));
    }

    @Test
    void keepsEpochWhenBumpsApplyWithoutAcknowledgement() {
        nodes.forEach(node -> node.store.afterBump = SentinelServiceTest::failWrite);
        confirmRequest(1);
        nodes.forEach(node -> node.store.afterBump = () -> {});

        confirmRequest(2);

        assertThat(database.getLastEvent().epoch()).isEqualTo(1);
    }

    @Test
    void refusesNodeThatMissesSentinelWhichItsPeersRead() {
        confirmRequest(1);
        usesLiveness = true;
        // The node's host name now resolves to an empty server.
        var emptyDatabase = new FakeSentinelStore.Database();
        preferredWriter.store.database = emptyDatabase;

        confirmRequest(2);
        await().atMost(TIMEOUT)
                .until(() -> preferredWriter.service.findSourceProblem().isPresent());

        assertThat(preferredWriter.service.findSourceProblem().orElseThrow())
                .hasMessageContaining("nodes=[b, c] read it");
        confirmRequest(3);
        assertThat(database.getLastEvent().epoch()).isEqualTo(1);
        assertThat(emptyDatabase.getSentinel()).isNull();

        preferredWriter.store.database = database;
        await().atMost(TIMEOUT)
                .until(() -> preferredWriter.service.findRefusal().isEmpty());
    }

    @Test
    void writesNoStampToCopyAfterReconnection() {
        confirmRequest(1);
        FakeSentinelStore.Database copy = reconnectToCopy(List.of(preferredWriter));

        requester.service.requestCheckpoint("default", 1, 2);
        await().atMost(TIMEOUT)
                .until(() -> getWrittenNonces(copy).contains(2L)
                        || preferredWriter.service.findSourceProblem().isPresent());

        assertThat(getWrittenNonces(copy)).doesNotContain(2L);
        assertThat(preferredWriter.service.findSourceProblem().orElseThrow()).hasMessageContaining("do not find");
        assertThat(preferredWriter.service.isReady()).isFalse();
        confirmRequest(2);

        preferredWriter.store.database = database;
        await().atMost(TIMEOUT).until(preferredWriter.service::isReady);
    }

    /** Assumption A6 excludes this case. */
    @Test
    @ExpectedToFail(
            value =
                    "The nodes observe what they would after a failover of the source; see journal/bugs/source/bug-node-routed-to-copy.md",
            withExceptions = AssertionError.class)
    void writesNoStampToExactCopyThatAllNodesReach() {
        confirmRequest(1);
        FakeSentinelStore.Database copy = reconnectToCopy(nodes);

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
            requester.service.requestCheckpoint("default", 1, 2);
            return getWrittenNonces(copy).contains(2L)
                    || nodes.stream()
                            .allMatch(node -> node.service.findRefusal().isPresent());
        });

        checkState(!getWrittenNonces(database).contains(2L), "A node still reaches the original.");
        assertThat(getWrittenNonces(copy)).doesNotContain(2L);
    }

    @Test
    void writesNoStampToCopyThatAppearsWhileBumpAwaitsServer() {
        confirmRequest(1);
        var copy = new CompletableFuture<FakeSentinelStore.Database>();
        // Any node can be the writer on a loaded machine.
        var hasReconnected = new AtomicBoolean();
        nodes.forEach(node -> node.store.beforeWrite = () -> {
            if (!hasReconnected.getAndSet(true)) {
                copy.complete(reconnectToCopy(List.of(node)));
            }
        });

        await().atMost(TIMEOUT).until(() -> {
            requester.service.requestCheckpoint("default", 1, 2);
            return copy.isDone() && getWrittenNonces().contains(2L);
        });

        assertThat(getWrittenNonces(copy.join())).isEmpty();
    }

    @Test
    void startsNoEpochForOlderCopyThatOnlyNewSocketsReach() {
        confirmRequest(1);
        await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(node -> node.service.isConnectionVerified()));
        long epoch = database.getLastEvent().epoch();
        var copy = new FakeSentinelStore.Database();
        copy.restoreSentinel(new SentinelDocument(epoch, 1, 0, List.of(), List.of()).toBytes());

        preferredWriter.store.database = copy;
        await().atMost(TIMEOUT).until(() -> {
            preferredWriter.service.requestCheckpoint("default", 1, 2);
            return !copy.getEvents().isEmpty()
                    || preferredWriter.service.findRefusal().isPresent();
        });

        assertThat(SentinelEpoch.readFrom(metadata.getView()).epoch()).isEqualTo(epoch);
    }

    @Test
    void installsNoReportedEpochInCopyThatOnlyNewSocketsReach() {
        confirmRequest(1);
        await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(node -> node.service.isConnectionVerified()));
        long epoch = database.getLastEvent().epoch();
        var copy = new FakeSentinelStore.Database();
        copy.restoreSentinel(database.getSentinel());
        preferredWriter.store.database = copy;

        requester.service.reportDamage(epoch, "A stream has read a damaged sentinel.");
        await().atMost(TIMEOUT)
                .until(() -> SentinelEpoch.readFrom(metadata.getView()).epoch() > epoch);
        await().atMost(TIMEOUT).until(() -> {
            preferredWriter.service.requestCheckpoint("default", 1, 2);
            return !copy.getEvents().isEmpty()
                    || preferredWriter.service.findRefusal().isPresent();
        });

        assertThat(copy.getEvents()).noneMatch(event -> event.epoch() > epoch);
    }

    @Test
    void startsEpochAfterRebuildWithExactCopyOfSentinel() {
        confirmRequest(1);
        long epoch = database.getLastEvent().epoch();
        await().atMost(TIMEOUT)
                .until(() -> metadata.getView()
                        .get(RebuildDetector.CollectionRecord.KEY)
                        .isPresent());

        database.collectionUuid = "rebuilt";
        nodes.forEach(node -> node.store.connectionGeneration = 1);

        await().atMost(TIMEOUT)
                .until(() -> SentinelEpoch.readFrom(metadata.getView()).epoch() > epoch);
        confirmRequest(2);
        var expectedRecord =
                new RebuildDetector.CollectionRecord(database.getLastEvent().epoch(), "rebuilt");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(metadata.getView().get(RebuildDetector.CollectionRecord.KEY))
                        .contains(expectedRecord));
    }

    @Test
    void keepsRefusalWhenContradictingNodesFail() {
        confirmRequest(1);
        reconnectToCopy(List.of(requester));
        await().atMost(TIMEOUT).until(() -> requester.service.findRefusal().isPresent());

        for (Node node : nodes.subList(0, 2)) {
            node.stopNode();
            var key = NodeRecord.TABLE.getKey(node.id);
            metadata.update((view, changes) ->
                    changes.put(key, view.get(key).orElseThrow().withFailed(true)));
        }
        var attemptCount = new AtomicInteger();
        requester.store.beforeMarkerWrite = attemptCount::incrementAndGet;

        await().atMost(TIMEOUT)
                .until(() -> attemptCount.get() >= 3
                        || requester.service.findRefusal().isEmpty());
        assertThat(requester.service.findRefusal()).isPresent();
    }

    @Test
    void verifiesConnectionWithoutNodesThatAreConfiguredForAnotherDatabase() {
        confirmRequest(1);
        Source source =
                requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> 7L));
        List<Node> mistypedNodes = Stream.of("d", "e", "f")
                .map(name -> new Node(name, new SourceAddress(List.of("source"), "mistyped")))
                .toList();
        try {
            mistypedNodes.forEach(node -> node.store.database = new FakeSentinelStore.Database());

            // No node may verify its connection while another still counts as verified.
            var reconnection = new CompletableFuture<Boolean>();
            nodes.forEach(node -> node.store.beforeMarkerWrite = reconnection::join);
            nodes.forEach(node -> node.store.connectionGeneration = 1);
            reconnection.complete(true);

            await().atMost(TIMEOUT).ignoreExceptions().until(() -> source.estimateDocumentCount("orders") == 7);
        } finally {
            mistypedNodes.forEach(Node::stopNode);
        }
    }

    @Test
    void discardsReadDuringWhichNodeReconnectedToCopy() {
        confirmRequest(1);
        Source source = requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            reconnectToCopy(List.of(requester));
            return 0L;
        }));

        assertThatThrownBy(() -> source.estimateDocumentCount("orders")).isInstanceOf(ServiceException.class);
    }

    @Test
    void usesNoNewConnectionWhilePeersAreSilent() {
        confirmRequest(1);
        Source source =
                requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> 0L));
        nodes.subList(0, 2).forEach(Node::stopNode);

        requester.store.connectionGeneration = 1;

        assertThatThrownBy(() -> source.estimateDocumentCount("orders")).hasMessageContaining("too few replicators");
        assertThat(requester.service.isReady()).isTrue();
    }

    /** Their caller is an I/O thread, which a verification would block while it waits for replies on such threads. */
    @Test
    void verifiesNoConnectionInCursorMethodsThatMustNotBlock() {
        confirmRequest(1);
        ChangeCursor unguarded = Reflection.newProxy(ChangeCursor.class, (proxy, method, arguments) -> false);
        ChangeCursor cursor = requester
                .service
                .guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> unguarded))
                .openCursor(null, CollectionFilter.NONE, null);
        nodes.subList(0, 2).forEach(Node::stopNode);

        requester.store.connectionGeneration = 1;

        cursor.setReadAhead(true);
        assertThat(cursor.hasRequestedEvents()).isFalse();
        assertThatThrownBy(cursor::fetchBatch).hasMessageContaining("too few replicators");
    }

    @Test
    void verifiesConnectionWithoutFailedNodes() {
        confirmRequest(1);
        Source source =
                requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> 7L));
        for (Node node : nodes.subList(0, 2)) {
            node.stopNode();
            var key = NodeRecord.TABLE.getKey(node.id);
            metadata.update((view, changes) ->
                    changes.put(key, view.get(key).orElseThrow().withFailed(true)));
        }

        requester.store.connectionGeneration = 1;

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> source.estimateDocumentCount("orders") == 7);
    }

    @Test
    void recordsButServesNoEventsAndWritesOnlyReaderBarriersWhilePeersAreSilent() {
        confirmRequest(1);
        ChangeCursor cursor = Reflection.newProxy(ChangeCursor.class, (proxy, method, arguments) -> List.of());
        Source source =
                requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> cursor));
        nodes.subList(0, 2).forEach(Node::stopNode);
        FakeSentinelStore.Database copy = reconnectToCopy(List.of(requester));

        assertThat(source.openSharedCursor(Stamp.READER_ID, 0, CollectionFilter.NONE, null)
                        .fetchBatch())
                .isEmpty();
        await().atMost(TIMEOUT).until(() -> {
            requester.service.requestCheckpoint("default", 1, 2);
            requester.service.requestBarrier(Stamp.READER_ID, 0);
            return copy.getEvents().size() >= 2;
        });

        assertThat(requester.service.isConnectionVerified()).isFalse();
        assertThat(getWrittenNonces(copy)).isEmpty();
    }

    @Test
    void verifiesConnectionWhoseMarkerIsAcknowledgedTooLate() {
        confirmRequest(1);
        Source source =
                requester.service.guardSource(Reflection.newProxy(Source.class, (proxy, method, arguments) -> 7L));
        requester.store.delaysMarkers = true;

        requester.store.connectionGeneration = 1;

        await().atMost(TIMEOUT).ignoreExceptions().until(() -> source.estimateDocumentCount("orders") == 7);
    }

    @Test
    void refusesNodeThatKeepsOldConnectionWhileMajorityReconnectsElsewhere() {
        confirmRequest(1);
        FakeSentinelStore.Database copy = reconnectToCopy(nodes.subList(1, 3));

        await().atMost(TIMEOUT).until(() -> !preferredWriter.service.isReady());
        requester.service.requestCheckpoint("default", 1, 2);

        await().atMost(TIMEOUT).until(() -> getWrittenNonces(copy).contains(2L));
        assertThat(getWrittenNonces()).doesNotContain(2L);
    }

    @Test
    void reportsPasswordThatOnlyWriterIsRefusedFor() {
        confirmRequest(1);
        var refusalCount = new AtomicInteger();
        nodes.forEach(node -> node.store.beforeWrite = () -> {
            refusalCount.incrementAndGet();
            throw new SourceException(SourceError.SOURCE_ACCESS_DENIED, "Authentication failed.");
        });

        // With more refusals than nodes, one node has handled its first.
        await().atMost(TIMEOUT).until(() -> {
            requester.service.requestCheckpoint("default", 1, 2);
            return refusalCount.get() > nodes.size();
        });

        assertThat(nodes).anyMatch(node -> node.service.findSourceProblem().isPresent());
    }

    private FakeSentinelStore.Database reconnectToCopy(List<Node> reconnectedNodes) {
        var copy = new FakeSentinelStore.Database();
        copy.restoreSentinel(database.getSentinel());
        reconnectedNodes.forEach(node -> node.store.database = copy);
        reconnectedNodes.forEach(node -> node.store.connectionGeneration = 1);
        return copy;
    }

    private void confirmRequest(long nonce) {
        requester.service.requestCheckpoint("default", 1, nonce);
        await().atMost(TIMEOUT).until(() -> getWrittenNonces().contains(nonce));
    }

    private Set<Long> getWrittenNonces() {
        return getWrittenNonces(database);
    }

    private static Set<Long> getWrittenNonces(FakeSentinelStore.Database database) {
        return database.getEvents().stream()
                .flatMap(event -> event.requests().stream())
                .map(Stamp.CheckpointRequest::nonce)
                .collect(Collectors.toSet());
    }

    private static void failWrite() {
        throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "Injected failure.");
    }

    private final class Node {
        private final NodeId id;
        private final Rpc rpc;
        private final FakeSentinelStore store = new FakeSentinelStore(database);
        private final SentinelService service;

        Node(String name) {
            this(name, ADDRESS);
        }

        Node(String name, SourceAddress address) {
            id = new NodeId(name);
            rpc = Rpc.start(RpcSettings.forLoopback(0));
            var cluster = new ClusterClient(
                    id,
                    rpc,
                    metadata,
                    nodeId -> usesLiveness
                            || Assertions.<Boolean>fail("The sentinel service must use its own heartbeats"));
            NodeRecord record = NodeRecord.createActive(id, rpc.getAddress(), "zone", Set.of(Role.values()));
            metadata.update((metadataView, changes) -> changes.put(NodeRecord.TABLE.getKey(id), record));
            service = SentinelService.start(
                    cluster,
                    (code, shardId, message) -> {},
                    new SimpleMeterRegistry(),
                    new TraceLog(),
                    store,
                    address,
                    (shardId, maxCount) -> maxCount,
                    settings);
        }

        void stopNode() {
            service.close();
            rpc.close();
        }
    }
}
