package io.sentinelsync.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamHead;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every shard's feed delivers its partitions of the one model log. A stream with one shard stores the same log. */
class ShardedStorageTest {
    private static final int SHARD_COUNT = 4;
    private static final int BUCKET_COUNT = 40;
    private static final StreamRecord STREAM =
            new StreamRecord(new StreamId(0xdef), "sharded", 1, "", false).withShardCount(SHARD_COUNT);

    private StorageTestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new StorageTestCluster(directory);
        cluster.metadata.update((metadata, changes) -> changes.put(StreamRecord.TABLE.getKey(STREAM.id()), STREAM));
        commitRows();
        cluster.startNodes("n1");
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void movesEachShardsPartitionsAndDeletesStoresWithoutAny() {
        waitForShards("n1", replica -> replica.appliedIndex() > 0);
        cluster.purgedIndex.set(cluster.model.getHead().position().index());
        cluster.startNodes("n2");
        cluster.updateNode("n1", node -> node.withLifecycle(NodeLifecycle.REMOVING));

        waitUntil(() -> STREAM.listShards().stream()
                .noneMatch(shardId -> Files.exists(cluster.getDirectory("n1").resolve("buckets-" + shardId))));
        cluster.stopNode("n1");

        waitForShards(
                "n2",
                replica -> replica.partitions().size() == Buckets.PARTITION_COUNT / SHARD_COUNT
                        && replica.partitions().stream().allMatch(replica.shardId()::ownsPartition));
        waitUntil(() -> cluster.admin.readStatus().join().underReplicatedPartitionCount() == 0);
        StreamHead head = commitRows();
        List<String> buckets = List.copyOf(cluster.model.listBuckets());
        assertThat(cluster.client.readSummaries(getCommonPoint(head), buckets).join())
                .allMatch(summary -> summary.count() > 0)
                .extracting(BucketSummary::checksum)
                .isEqualTo(cluster
                        .client
                        .readSummaries(ReadPoint.atCheckpoint(StorageTestCluster.STREAM_ID, head), buckets)
                        .join()
                        .stream()
                        .map(BucketSummary::checksum)
                        .toList());
        assertThat(cluster.eventCodes).doesNotContain("PARTITION_LOST");
    }

    @Test
    void compactsOnlyThroughRetainedCheckpoint() {
        StreamHead retained = commitRows();
        raiseRetainedCheckpoint(retained);
        StreamHead latest = commitRows();

        waitForShards(
                "n1", replica -> replica.appliedIndex() == latest.position().index());
        // The stream with one shard shows that the compaction delay has passed for a later checkpoint.
        StreamHead last = commitRows();
        waitUntil(() -> cluster.findReplica("n1")
                .filter(replica -> replica.horizonOpId() == last.checkpointId())
                .isPresent());
        waitForShards("n1", replica -> replica.horizonOpId() == retained.checkpointId());
        ReadPoint point = getCommonPoint(retained);
        for (String bucket : cluster.model.listBuckets()) {
            new ModelClient(bucket)
                    .syncToCheckpoint(
                            cluster.model,
                            point.throughOpId(),
                            range -> cluster.client
                                    .readPages(point, List.of(range), 1 << 20)
                                    .join()
                                    .get(0));
        }

        raiseRetainedCheckpoint(last);
        waitForShards("n1", replica -> replica.horizonOpId() == last.checkpointId());
    }

    private StreamHead commitRows() {
        cluster.model.writeRandomRows(1000, BUCKET_COUNT, 100);
        return cluster.model.commitEntry(true).head();
    }

    private void raiseRetainedCheckpoint(StreamHead head) {
        cluster.metadata.update((metadata, changes) ->
                RetainedCheckpoint.readFrom(metadata, STREAM.id()).raiseTo(head.checkpointId(), changes));
    }

    private static ReadPoint getCommonPoint(StreamHead head) {
        return ReadPoint.atCheckpoint(
                CommonHead.fromShards(STREAM.id(), head.checkpointId(), 0, Collections.nCopies(SHARD_COUNT, head)));
    }

    private void waitForShards(String nodeName, Predicate<ReplicaStatistics> condition) {
        waitUntil(() -> STREAM.listShards().stream()
                .allMatch(shardId ->
                        cluster.findReplica(nodeName, shardId).filter(condition).isPresent()));
    }

    private void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(90))
                .pollInterval(Duration.ofMillis(30))
                .failFast(() -> assertThat(cluster.fatalErrors).isEmpty())
                .until(condition);
    }
}
