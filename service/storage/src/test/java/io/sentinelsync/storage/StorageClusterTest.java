package io.sentinelsync.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.engine.RowPage;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.ReadRequest;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.storage.service.ReplicaVerifier;
import io.sentinelsync.stream.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and damages a cluster while a writer appends, the log is purged, and clients check every checkpoint. */
class StorageClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final int BUCKET_COUNT = 400;

    private final ScheduledExecutorService loadExecutor = Executors.newScheduledThreadPool(2);
    private final List<ModelClient> clients = IntStream.range(0, 20)
            .mapToObj(index -> new ModelClient("b" + index))
            .toList();
    private StorageTestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new StorageTestCluster(directory);
        cluster.model.writeRandomRows(3000, BUCKET_COUNT, 200);
        cluster.model.commitEntry(true);
        scheduleLoad(() -> {
            cluster.model.writeRandomRows(20, BUCKET_COUNT, 200);
            cluster.model.commitEntry(true);
            cluster.purgeFlushedEntries();
        });
    }

    @AfterEach
    void closeCluster() {
        MoreExecutors.shutdownAndAwaitTermination(loadExecutor, TIMEOUT);
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void growsFromOneNodeReplacesADeadOneAndShrinksWhileServing() {
        startNodes("n1");
        scheduleLoad(this::syncClientsIncrementally);
        startNodes("n2", "n3");
        startNodes("n4", "n5", "n6");
        assertThat(readStatus().nodes())
                .extracting(StorageStatus.Node::partitionCount)
                .containsOnly(128);

        cluster.stopNode("n1");
        assertThat(readStatus().underReplicatedPartitionCount()).isEqualTo(128);
        cluster.updateNode("n1", node -> node.withFailed(true));
        cluster.updateNode("n2", node -> node.withLifecycle(NodeLifecycle.REMOVING));
        waitUntil(() -> !cluster.metadata
                .getView()
                .get(NodeRecord.TABLE.getKey("n2"))
                .orElseThrow()
                .hasRole(Role.STORAGE));
        waitUntil(() -> cluster.findReplica("n2").orElseThrow().partitions().isEmpty());
        cluster.stopNode("n2");

        assertAllCopiesMatchModel();
        assertThat(cluster.eventCodes).doesNotContain("PARTITION_LOST");
    }

    @Test
    void keepsLeasedBucketReadableOnEveryReplica() {
        startNodes("n1", "n2", "n3");

        // A lease can arrive after the compaction that it was meant to prevent. Like a gateway, the test then takes
        // another.
        waitUntil(() -> {
            ReadPoint point = getLatestPoint();
            // The second wait ends only after a whole pass that has started after the first.
            for (int count = 0; count < 2; count++) {
                ReadPoint unleasedPoint = getLatestPoint();
                waitUntil(() -> {
                    cluster.client.leaseBuckets(point, List.of("leased"));
                    cluster.model.putRow("leased", 0, 10);
                    cluster.model.putRow("unleased", 0, 10);
                    return Stream.of("n1", "n2", "n3").noneMatch(name -> isReadable(name, unleasedPoint, "unleased"));
                });
            }
            return Stream.of("n1", "n2", "n3").allMatch(name -> isReadable(name, point, "leased"));
        });
    }

    private boolean isReadable(String nodeName, ReadPoint point, String bucket) {
        var request = new ReadRequest<>(point.getShardPoint(Buckets.getPartition(bucket)), List.of(bucket), 0);
        return cluster.coordinator
                .rpc()
                .call(cluster.getRpc(nodeName).getAddress(), StorageMethods.READ_SUMMARIES, request, TIMEOUT)
                .handle((summaries, failure) ->
                        failure == null || !ServiceException.hasCode(failure, StorageError.READ_POINT_COMPACTED))
                .join();
    }

    @Test
    void rebuildsTwoReplicasBehindThePurgedLogFromTheThirdWhileTheLogIsPurgedFurther() {
        cluster.copyBytesPerSecond = 100_000;
        startNodes("n1", "n2", "n3");
        scheduleLoad(this::syncClientsIncrementally);
        cluster.stopNode("n2");
        cluster.stopNode("n3");
        waitForPurge();
        cluster.startNodes("n2", "n3");
        waitUntil(() -> Collections.frequency(cluster.eventCodes, "REPLICA_DISCARDED") >= 2);

        assertAllCopiesMatchModel();
    }

    @Test
    void restartsFromItsFlushedPositionWithoutACopy() {
        startNodes("n1");
        cluster.stopNode("n1");
        startNodes("n1");

        assertAllCopiesMatchModel();
        assertThat(cluster.eventCodes).isEmpty();
    }

    @Test
    void keepsTheOnlyCopyWhileItsNextEntriesAreUnavailable() {
        startNodes("n1");
        cluster.purgedIndex.set(Long.MAX_VALUE);
        waitUntil(() -> cluster.findReplica("n1").orElseThrow().behindLog());
        cluster.purgedIndex.set(1);

        assertAllCopiesMatchModel();
        assertThat(cluster.eventCodes).doesNotContain("REPLICA_DISCARDED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "overwrite .sst",
                "overwrite .blob",
                "delete .sst",
                "delete .blob",
                "delete MANIFEST",
                "overwrite MANIFEST",
                "delete CURRENT"
            })
    void repairsDamagedFilesFromAPeer(String damage) throws IOException {
        startNodes("n1", "n2");
        cluster.stopNode("n2");
        try (Stream<Path> paths = Files.walk(cluster.getDirectory("n2"))) {
            String namePart = damage.substring(damage.indexOf(' ') + 1);
            for (Path path : paths.filter(file -> file.getFileName().toString().contains(namePart))
                    .toList()) {
                byte[] content = Files.readAllBytes(path);
                Files.delete(path);
                if (damage.startsWith("overwrite")) {
                    content[70] ^= 1;
                    Files.write(path, content);
                }
            }
        }
        cluster.startNodes("n2");
        scheduleLoad(this::syncClientsIncrementally);
        waitUntil(() -> cluster.eventCodes.contains("REPLICA_DISCARDED"));

        assertAllCopiesMatchModel();
    }

    @Test
    void reportsLostStreamAndRefusesReadsWhenEveryDiskIsEmpty() {
        startNodes("n1");
        cluster.stopNode("n1");
        RocksStore.deleteDirectory(cluster.getDirectory("n1"));
        cluster.startNodes("n1");

        assertThatThrownBy(() -> cluster.client
                        .readSummaries(getLatestPoint(), List.of("b0"))
                        .join())
                .matches(failure -> ServiceException.hasCode(failure, StorageError.STORAGE_UNAVAILABLE));
        waitUntil(() -> !cluster.metadata.getView().list(LostStream.TABLE).isEmpty());
        deleteStream();
        waitUntil(() -> cluster.metadata.getView().list(LostStream.TABLE).isEmpty());
    }

    @Test
    void freesDeletedStreamOnRunningAndStoppedNodes() {
        startNodes("n1", "n2");
        cluster.stopNode("n2");
        deleteStream();
        cluster.startNodes("n2");

        waitUntil(() -> MoreFiles.listFiles(cluster.getDirectory("n1")).isEmpty());
        assertThat(cluster.getDirectory("n2")).isEmptyDirectory();
    }

    @Test
    void readsFromAnotherReplicaWhenTwoNeverAnswer() {
        startNodes("n1", "n2", "n3");
        cluster.getRpc("n1").register(StorageMethods.READ_SUMMARIES, request -> new CompletableFuture<>());
        cluster.getRpc("n2").register(StorageMethods.READ_SUMMARIES, request -> new CompletableFuture<>());
        List<String> buckets = cluster.model.listBuckets();
        MoreExecutors.shutdownAndAwaitTermination(loadExecutor, TIMEOUT);
        ReadPoint finalPoint = getLatestPoint();

        assertThat(cluster.client.readSummaries(finalPoint, buckets).join())
                .extracting(BucketSummary::checksum)
                .isEqualTo(buckets.stream()
                        .map(bucket -> cluster.model.computeChecksum(bucket, finalPoint.throughOpId()))
                        .toList());
    }

    @Test
    void expireHistoryMakesOfflineClientDownloadTheBucketAgain() {
        startNodes("n1");
        ModelClient client = clients.get(0);
        syncClient(client, this::readPage);
        cluster.model.removeRow("b0", 0);
        cluster.model.commitEntry(true);
        long floorOpId = cluster.admin
                .expireHistory(StorageTestCluster.STREAM_ID.getStreamId())
                .join();
        waitUntil(() -> cluster.findReplica("n1").orElseThrow().floorOpId() == floorOpId);

        assertThat(syncClient(client, this::readPage).get(0).kind()).isEqualTo(Operation.Kind.CLEAR);
    }

    @Test
    void verifierFindsNoDifferenceUnderWritesAndNamesARowThatOneCopyLacks() throws InterruptedException {
        startNodes("n1", "n2", "n3");
        assertThat(verifyReplicas()).isEmpty();

        cluster.getFeeds("n2").omitBucket("damaged");
        cluster.model.putRow("damaged", 7, 10);
        cluster.model.commitEntry(true);
        assertThat(verifyReplicas())
                .hasSize(2)
                .contains("table=jobs id=r7 in bucket=damaged is on node=n1 but not on node=n2");

        cluster.stopNode("n2");
        assertThat(verifyReplicas()).hasSize(Buckets.PARTITION_COUNT).containsOnly("unverified n2");
    }

    private List<String> verifyReplicas() throws InterruptedException {
        List<String> findings = new ArrayList<>();
        var verifier = new ReplicaVerifier(
                cluster.coordinator, cluster.feeds, StorageTestCluster.STREAM_ID, new ReplicaVerifier.Listener() {
                    @Override
                    public void onRows(List<RowPage.Row> rows) {}

                    @Override
                    public void onDifference(String description) {
                        findings.add(description);
                    }

                    @Override
                    public void onUnverifiedCopy(NodeId nodeId, int partition) {
                        findings.add("unverified " + nodeId);
                    }
                });
        for (int partition = 0; partition < Buckets.PARTITION_COUNT; partition++) {
            verifier.verifyPartition(partition);
        }
        return findings;
    }

    @Test
    void replicaRefusesReadPointThatItHasNotReached() {
        startNodes("n1");
        for (ReadPoint point : List.of(
                ReadPoint.forShard(StorageTestCluster.STREAM_ID, 1L << 40, 1),
                ReadPoint.forShard(StorageTestCluster.STREAM_ID, 1, 1L << 60))) {
            assertThatThrownBy(() -> cluster.coordinator
                            .rpc()
                            .call(
                                    cluster.getRpc("n1").getAddress(),
                                    StorageMethods.READ_SUMMARIES,
                                    new ReadRequest<>(point.getShardPoint(0), List.of("b0"), 0),
                                    TIMEOUT)
                            .join())
                    .matches(failure -> ServiceException.hasCode(failure, StorageError.REPLICA_UNAVAILABLE));
        }
    }

    private void startNodes(String... names) {
        cluster.startNodes(names);
        waitForCopies();
        waitForPurge();
    }

    private void waitForCopies() {
        waitUntil(() -> {
            StorageStatus status = readStatus();
            return status.underReplicatedPartitionCount() == 0
                    && status.movingPartitionCount() == 0
                    && status.nodes().stream()
                            .allMatch(node -> node.partitionCount() > 0
                                    && cluster.findReplica(node.id().value())
                                            .filter(replica -> replica.appliedIndex() > 0
                                                    && replica.partitions().size() == node.partitionCount())
                                            .isPresent());
        });
    }

    private void waitForPurge() {
        long index = cluster.model.getHead().position().index();
        waitUntil(() -> cluster.purgedIndex.get() > index);
    }

    private void deleteStream() {
        cluster.metadata.update(
                (metadataView, changes) -> changes.remove(StreamRecord.TABLE.getKey(StorageTestCluster.STREAM_ID)));
    }

    private void assertAllCopiesMatchModel() {
        waitForCopies();
        MetadataView metadata = cluster.metadata.getView();
        for (String bucket : cluster.model.listBuckets()) {
            for (NodeId owner : PartitionMap.readFrom(metadata)
                    .assignments()
                    .get(Buckets.getPartition(bucket))
                    .owners()) {
                syncClient(
                        new ModelClient(bucket),
                        (point, range) -> NodeCalls.callNode(
                                        cluster.coordinator.rpc(),
                                        metadata,
                                        owner,
                                        StorageMethods.READ_PAGES,
                                        new ReadRequest<>(point.getShardPoint(0), List.of(range), 1 << 20),
                                        TIMEOUT)
                                .join()
                                .get(0)
                                .orElseThrow());
            }
        }
    }

    private void syncClientsIncrementally() {
        for (ModelClient client : clients) {
            assertThat(syncClient(client, this::readPage))
                    .noneMatch(operation -> operation.kind() == Operation.Kind.CLEAR);
        }
    }

    /** Continues at a newer checkpoint when compaction overtakes the download, as a gateway does. */
    private List<Operation> syncClient(ModelClient client, BiFunction<ReadPoint, BucketRange, BucketPage> pageSource) {
        ReadPoint point = getLatestPoint();
        try {
            return client.syncToCheckpoint(cluster.model, point.throughOpId(), range -> pageSource.apply(point, range));
        } catch (RuntimeException e) {
            if (ServiceException.hasCode(e, StorageError.READ_POINT_COMPACTED)) {
                return syncClient(client, pageSource);
            }
            throw e;
        }
    }

    private BucketPage readPage(ReadPoint point, BucketRange range) {
        return cluster.client.readPages(point, List.of(range), 2000).join().get(0);
    }

    private ReadPoint getLatestPoint() {
        return ReadPoint.atCheckpoint(StorageTestCluster.STREAM_ID, cluster.model.getHead());
    }

    private StorageStatus readStatus() {
        return cluster.admin.readStatus().join();
    }

    private void scheduleLoad(Runnable step) {
        loadExecutor.scheduleWithFixedDelay(
                () -> {
                    try {
                        step.run();
                    } catch (RuntimeException | AssertionError e) {
                        cluster.fatalErrors.add(e);
                        throw e;
                    }
                },
                0,
                20,
                TimeUnit.MILLISECONDS);
    }

    private void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(30))
                .failFast(() -> assertThat(cluster.fatalErrors).isEmpty())
                .until(condition);
    }
}
