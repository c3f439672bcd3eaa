package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.node.TestCluster;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.source.MongoServer;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.PartitionListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs three replicators on real Raft groups, RocksDB and MongoDB, and reads the stream as a storage node does. */
class ReplicatorServiceIT {
    private static final ShardId STREAM_ID = new ShardId(0x123456789abcL);
    private static final StreamRecord STREAM = new StreamRecord(STREAM_ID.getStreamId(), "default", 1, """
            config:
              edition: 3
            streams:
              orders:
                auto_subscribe: true
                query: SELECT _id AS id, notes FROM orders WHERE owner = auth.user_id()
            """, false);

    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
    private static MongoServer mongo;

    private final String database = "database" + DATABASE_COUNT.incrementAndGet();
    private final Map<Integer, ReplicatorNode> nodes = new TreeMap<>();
    private boolean isStorageCurrent = true;
    private TestCluster cluster;
    private MongoCollection<BsonDocument> orders;

    @BeforeAll
    static void startSource(@TempDir Path directory) throws IOException {
        mongo = MongoServer.startReplicaSet(directory);
    }

    @AfterAll
    static void stopSource() {
        mongo.close();
    }

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        orders = mongo.createCollection(database, "orders");
        cluster = TestCluster.start(directory, 3);
    }

    @AfterEach
    void stopCluster() {
        nodes.values().forEach(ReplicatorNode::close);
        cluster.close();
    }

    @Test
    void logsEachWriteOnceAcrossLeaderCrashAndHandover() {
        writeOrder(1, "ana", "0");
        startStream(Long.MAX_VALUE);
        int firstLeader = findLeader(waitForState(StreamState.STREAMING));

        updateNotes(1, 100);
        cluster.getNode(firstLeader).getClient().rpc().close();
        nodes.remove(firstLeader).close();
        cluster.stopNodes(firstLeader);
        updateNotes(101, 200);
        int secondLeader = findLeader(waitForState(StreamState.STREAMING));
        nodes.get(secondLeader).isSourceReachable = false;
        waitForStatus(status -> status.leader() != null && findLeader(status) != secondLeader);
        updateNotes(201, 300);

        assertThat(readOperations(301).stream()
                        .map(operation -> operation.data().toUtf8()))
                .containsExactlyElementsOf(IntStream.rangeClosed(0, 300)
                        .mapToObj("{\"id\":1,\"notes\":\"%d\"}"::formatted)
                        .toList());
        assertThat(waitForState(StreamState.STREAMING).resnapshotCount()).isZero();
        waitForEvent(ReplicatorError.LEADERSHIP_TRANSFERRED);
    }

    @Test
    void resnapshotsOnRequestThenSealsAndFreesDisk() {
        int documentCount = 30_000;
        orders.insertMany(IntStream.range(0, documentCount)
                .mapToObj(id -> createOrder(id, "user" + id % 100, "notes"))
                .toList());
        startStream(Long.MAX_VALUE);
        assertThat(readOperations(documentCount)).hasSize(documentCount);

        createClient().requestResnapshot(STREAM_ID.getStreamId()).join();
        StreamStatus resnapshotted = waitForState(StreamState.STREAMING);
        assertThat(resnapshotted.resnapshotCount()).isEqualTo(1);
        assertThat(resnapshotted.lastSnapshotReason()).startsWith("RESNAPSHOT_REQUESTED");
        assertThat(resnapshotted.counters().operationCount()).isEqualTo(documentCount);
        waitForEvent(ReplicatorError.RESNAPSHOT_REQUESTED);

        requestSeal();
        waitForState(StreamState.RETIRED);
        assertThatThrownBy(createClient().requestResnapshot(STREAM_ID.getStreamId())::join)
                .matches(failure -> ServiceException.hasCode(failure, ReplicatorError.STREAM_RETIRED));

        getMetadata()
                .update((metadata, changes) -> changes.remove(StreamRecord.TABLE.getKey(STREAM_ID)))
                .join();
        for (ReplicatorNode node : nodes.values()) {
            waitUntil(() -> !Files.exists(node.settings.directory().resolve(STREAM_ID.toString())));
            assertThat(node.member.getRaftHost().listStoredGroups()).doesNotContain(STREAM_ID.value());
        }
    }

    @Test
    void replicatesLargeDocumentAndListsOversizedOneUntilFixed() {
        writeOrder(1, "ana", "a".repeat(15_000_000));
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);

        // Each quote takes two bytes in the row, which then exceeds the row limit.
        writeOrder(1, "ana", "\"".repeat(9_000_000));
        StreamStatus status = waitForStatus(current -> current.rejectedDocumentCount() == 1);
        assertThat(status.rejectedDocuments()).singleElement().satisfies(rejected -> {
            assertThat(rejected.collection()).isEqualTo("orders");
            assertThat(rejected.key()).isEqualTo("{\"_id\": 1}");
            assertThat(rejected.cause()).isNotBlank();
        });

        writeOrder(1, "ana", "b".repeat(15_000_000));
        assertThat(readOperations(3).stream().map(operation -> operation.getPlainDataLength() / 1_000_000))
                .containsExactly(15, 0, 15);
        assertThat(waitForState(StreamState.STREAMING).rejectedDocuments()).isEmpty();
    }

    @Test
    void keepsCursorWhileSourceSkipsWritesToAnotherDatabase() {
        // The third spool and the stream open a cursor only while they find no live reader, which depends on timing.
        int readerCount = 2;
        int maxCursorCount = 4;
        startStream(Long.MAX_VALUE);
        waitForStatus(status -> status.state() == StreamState.STREAMING && status.readsSpools());
        nodes.values().forEach(node -> node.isSourceReachable = false);
        waitForState(StreamState.STALLED);
        mongo.writeSlowBacklog(database + "_other");
        writeOrder(1, "ana", "notes");
        mongo.setOplogScanSlow(true);
        try {
            nodes.values().forEach(node -> node.isSourceReachable = true);

            // The scan that outlasts the read timeout (2 s) must also outlast the timeouts of a silent cursor (8 s).
            String readerId = SourceReader.READER_ID.toString();
            waitUntil(() -> mongo.countRunningScans(database, readerId, 100)
                    >= Math.max(readerCount, mongo.countRunningScans(database, readerId, 0)));
            IntSupplier countOpens = () -> nodes.values().stream()
                    .mapToInt(node -> node.readerOpenCount.get())
                    .sum();
            int openCount = countOpens.getAsInt();
            await().atMost(TestCluster.TIMEOUT)
                    .failFast(
                            "A reader has reopened a cursor that was advancing.",
                            () -> countOpens.getAsInt() > openCount)
                    .until(() -> mongo.countRunningScans(database, readerId, 400) >= readerCount);
            assertThat(mongo.countRunningScans(database, 0)).isBetween(readerCount, maxCursorCount);
        } finally {
            mongo.setOplogScanSlow(false);
        }

        assertThat(readOperations(1)).hasSize(1);
        assertThat(waitForState(StreamState.STREAMING).resnapshotCount()).isZero();
    }

    @Test
    void stallsAtDiskQuota() {
        writeOrder(1, "ana", "notes");
        startStream(2);

        StreamStatus status = waitForStatus(current -> current.reasonCode().equals("DISK_QUOTA_EXCEEDED"));

        assertThat(status.state()).isEqualTo(StreamState.STALLED);
        waitForEvent(ReplicatorError.STREAM_STALLED);
    }

    @Test
    void sealsAfterFullOutageDuringResnapshotAlthoughStorageNeverCatchesUp() {
        long maxLogBytes = 100_000;
        startStream(maxLogBytes, Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        writeOrder(1, "ana", Arrays.toString(new Random(1).longs(20_000).toArray()));
        readOperations(1);
        nodes.values().forEach(node -> node.isSourceReachable = false);
        createClient().requestResnapshot(STREAM_ID.getStreamId()).join();
        nodes.values().forEach(ReplicatorNode::close);
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);
        startStream(maxLogBytes, Long.MAX_VALUE);
        waitForState(StreamState.RESNAPSHOTTING);

        requestSeal();

        assertThat(waitForState(StreamState.RETIRED).checkpointId()).isPositive();
    }

    @Test
    void acceptsResnapshotRequestThatPrecedesElection() {
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        nodes.values().forEach(ReplicatorNode::close);
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);

        CompletableFuture<Void> request = createClient().requestResnapshot(STREAM_ID.getStreamId());
        startStream(Long.MAX_VALUE);

        request.join();
        assertThat(waitForState(StreamState.STREAMING).resnapshotCount()).isEqualTo(1);
    }

    @Test
    void sealsStreamWhoseLoggedRulesTheMetadataHasLost() {
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        var revision = new StreamRules(
                new StreamId(0x123456789abdL), 7, 2, STREAM.rulesText().replace(", notes", ""), Map.of());
        getMetadata()
                .update((metadata, changes) -> changes.put(
                        StreamRecord.TABLE.getKey(STREAM_ID),
                        STREAM.withHistory(STREAM.getHistoryOrInitial().withRevision(revision, false))))
                .join();
        await().atMost(TestCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> nodes.get(0)
                                .feeds
                                .readLatestHead(STREAM_ID)
                                .join()
                                .rules()
                                .published()
                        == revision.revision());
        nodes.values().forEach(ReplicatorNode::close);
        getMetadata()
                .update((metadata, changes) -> changes.put(StreamRecord.TABLE.getKey(STREAM_ID), STREAM))
                .join();
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);
        startStream(Long.MAX_VALUE);
        waitForStatus(status -> status.reason().contains("The metadata lacks the rules"));
        assertThat(getMetadata().readLatest().join().list(StreamPlacement.TABLE))
                .map(StreamPlacement::logLost)
                .containsExactly(true);

        requestSeal();

        assertThat(waitForState(StreamState.RETIRED).checkpointId()).isPositive();
    }

    @Test
    void waitsForStorageOnlyWhileEveryCopyLags() {
        isStorageCurrent = false;
        writeOrder(1, "ana", "0");
        startStream(Long.MAX_VALUE);
        assertThat(waitForStatus(status -> status.checkpointId() > 0).state()).isNotEqualTo(StreamState.STREAMING);
        nodes.get(0).reportAppliedIndex(STREAM_ID, Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);

        nodes.get(0).reportAppliedIndex(STREAM_ID, 0);
        // Barriers stay outstanding only once the fetch thread has stopped.
        StreamStatus paused =
                waitForStatus(status -> status.reasonCode().equals("STORAGE_LAGGING") && status.lagMillis() > 1000);
        assertThat(paused.state()).isEqualTo(StreamState.STALLED);
        updateNotes(1, 10);
        assertThat(waitForStatus(status -> status.storageLagMillis() > paused.storageLagMillis() + 1000)
                        .counters()
                        .operationCount())
                .isEqualTo(1);

        nodes.get(1).reportAppliedIndex(STREAM_ID, Long.MAX_VALUE);
        assertThat(readOperations(11)).hasSize(11);
        assertThat(waitForState(StreamState.STREAMING).resnapshotCount()).isZero();
    }

    @Test
    void recordsResnapshotWhoseLeaderDidNotRecordIt() {
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        nodes.values().forEach(node -> {
            node.isSourceReachable = false;
            node.discardsEvents = true;
        });
        createClient().requestResnapshot(STREAM_ID.getStreamId()).join();
        nodes.values().forEach(ReplicatorNode::close);
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        waitForEvent(ReplicatorError.RESNAPSHOT_REQUESTED);
    }

    @Test
    void recordsResnapshotsThatEndedBeforeTheirLeaderStoredAnyEvent() {
        startStream(Long.MAX_VALUE);
        waitForState(StreamState.STREAMING);
        createClient().requestResnapshot(STREAM_ID.getStreamId()).join();
        waitUntil(() -> getMetadata()
                .getView()
                .list(SnapshotEventAuditor.Coverage.TABLE)
                .contains(new SnapshotEventAuditor.Coverage(STREAM_ID, 1, true)));
        nodes.values().forEach(node -> node.discardsEvents = true);
        for (int count = 0; count < 2; count++) {
            createClient().requestResnapshot(STREAM_ID.getStreamId()).join();
            waitForState(StreamState.STREAMING);
        }
        nodes.values().forEach(ReplicatorNode::close);
        cluster.stopNodes(0, 1, 2);

        cluster.startNodes(0, 1, 2);
        startStream(Long.MAX_VALUE);

        waitForEvent(ReplicatorError.RESNAPSHOT_CAUSE_LOST);
        assertThat(waitForState(StreamState.STREAMING).resnapshotCount()).isEqualTo(3);
        waitUntil(() -> Collections.indexOfSubList(
                        getMetadata().getView().list(ClusterEvent.TABLE).stream()
                                .map(ClusterEvent::code)
                                .filter(code -> code.contains("SNAPSHOT"))
                                .toList(),
                        List.of("RESNAPSHOT_CAUSE_LOST", "RESNAPSHOT_REQUESTED", "SNAPSHOT_COMPLETED"))
                >= 0);
    }

    @Test
    void reportsHeadOfPausedRecoveringLogOnceAllMembersHaveComparedLogs() {
        startStream(Long.MAX_VALUE);
        long checkpointId = waitForState(StreamState.STREAMING).checkpointId();
        getMetadata()
                .update((metadata, changes) ->
                        PausedStreams.setPaused(metadata, changes, STREAM_ID.getStreamId(), true))
                .join();
        nodes.values().forEach(ReplicatorNode::close);
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);
        startStream(Long.MAX_VALUE);
        nodes.values().forEach(node -> node.isSourceReachable = false);
        waitForStatus(status -> status.checkpointId() >= checkpointId);

        StreamHead head = await().atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsMatching(failure -> ServiceException.hasCode(failure, FeedError.FEED_UNAVAILABLE))
                .until(() -> nodes.get(0).feeds.readLatestHead(STREAM_ID).join(), Objects::nonNull);
        assertThat(head.checkpointId()).isGreaterThanOrEqualTo(checkpointId);
    }

    private void requestSeal() {
        getMetadata()
                .update((metadata, changes) ->
                        changes.put(StreamRecord.TABLE.getKey(STREAM_ID), STREAM.withSealRequested()))
                .join();
    }

    private void startStream(long diskQuotaBytes) {
        startStream(1L << 32, diskQuotaBytes);
    }

    private void startStream(long maxLogBytes, long diskQuotaBytes) {
        for (int index = 0; index < 3; index++) {
            var defaults = ReplicatorSettings.createDefault(
                    cluster.getDataDirectory(index).resolve("streams"), database);
            var settings = new ReplicatorSettings(
                    defaults.directory(),
                    database,
                    defaults.fetchInterval(),
                    defaults.checkpointInterval(),
                    defaults.keepaliveInterval(),
                    defaults.stallTimeout(),
                    defaults.collectionPollInterval(),
                    defaults.maxReloadWait(),
                    defaults.reloadExemptCollections(),
                    defaults.memoryBytes(),
                    defaults.threadCount(),
                    defaults.scanBytesPerSecond(),
                    maxLogBytes,
                    diskQuotaBytes);
            nodes.put(index, new ReplicatorNode(cluster.getNode(index), mongo.getUri(), settings));
            if (isStorageCurrent) {
                nodes.get(index).reportAppliedIndex(STREAM_ID, Long.MAX_VALUE);
            }
        }
        getMetadata()
                .update((metadata, changes) -> changes.put(StreamRecord.TABLE.getKey(STREAM_ID), STREAM))
                .join();
    }

    /** Waits until the stream has published at least {@code minCount} operations, and returns all of them. */
    private List<Operation> readOperations(int minCount) {
        List<Operation> operations = new ArrayList<>();
        var result = new CompletableFuture<List<Operation>>();
        var partitions = new BitSet();
        partitions.set(0, Buckets.PARTITION_COUNT);
        nodes.values()
                .iterator()
                .next()
                .feeds
                .subscribePartitions(STREAM_ID, partitions, LogPosition.START, new PartitionListener() {
                    @Override
                    public CompletableFuture<?> onBatch(FeedEntry entry) {
                        operations.addAll(entry.operations());
                        if (operations.size() >= minCount
                                && entry.head().checkpointId() >= entry.head().lastOpId()) {
                            result.complete(List.copyOf(operations));
                        }
                        return CompletableFuture.allOf();
                    }

                    @Override
                    public void onFailure(ServiceException failure) {
                        result.completeExceptionally(failure);
                    }
                });
        return result.orTimeout(TestCluster.TIMEOUT.toSeconds(), SECONDS).join();
    }

    private void updateNotes(int firstValue, int lastValue) {
        for (int value = firstValue; value <= lastValue; value++) {
            orders.updateOne(Filters.eq(1), Updates.set("notes", Integer.toString(value)));
        }
    }

    private void writeOrder(int id, String owner, String notes) {
        orders.replaceOne(Filters.eq(id), createOrder(id, owner, notes), new ReplaceOptions().upsert(true));
    }

    private static BsonDocument createOrder(int id, String owner, String notes) {
        return new BsonDocument("_id", new BsonInt32(id))
                .append("owner", new BsonString(owner))
                .append("notes", new BsonString(notes));
    }

    private StreamStatus waitForState(StreamState state) {
        return waitForStatus(status -> status.state() == state && status.leader() != null);
    }

    private StreamStatus waitForStatus(Predicate<StreamStatus> condition) {
        return await().atMost(TestCluster.TIMEOUT)
                .until(() -> createClient().getStatus(STREAM_ID).join(), condition);
    }

    private void waitForEvent(ErrorCode code) {
        waitUntil(() -> getMetadata().getView().list(ClusterEvent.TABLE).stream()
                .anyMatch(event -> event.code().equals(code.name())));
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TestCluster.TIMEOUT).until(condition);
    }

    private int findLeader(StreamStatus status) {
        return Iterables.getOnlyElement(Maps.filterValues(
                        nodes, node -> node.member.getClient().nodeId().equals(status.leader()))
                .keySet());
    }

    private ReplicatorClient createClient() {
        return new ReplicatorClient(getClusterClient());
    }

    private Metadata getMetadata() {
        return getClusterClient().metadata();
    }

    private ClusterClient getClusterClient() {
        return cluster.listNodes().get(0).getClient();
    }
}
