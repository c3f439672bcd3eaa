package io.sentinelsync.storage;

import static io.sentinelsync.storage.StorageTestCluster.STREAM_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.ReadRequest;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.stream.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Storage hides the history of a bucket that an earlier release kept through a change of rules, which removed rows from it. */
class UncheckedHistoryTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final MetadataKey<StreamRecord> STREAM_KEY = StreamRecord.TABLE.getKey(STREAM_ID);
    private static final String BUCKET = "staff[]";

    private StorageTestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new StorageTestCluster(directory);
        IntStream.range(0, 100).forEach(rowId -> cluster.model.putRow(BUCKET, rowId, 10));
        cluster.model.commitEntry(true);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void raisesFloorOnceForAllReplicasRestartsAndLaterCopies() {
        deployRevision(1, false);
        long checkpointId = publishRemoval(1);

        cluster.startNodes("n1");
        assertThat(readFromPositionOne("n1")).doesNotContain(Operation.Kind.REMOVE);
        await().atMost(TIMEOUT).until(() -> readFloor().checkpointId() == checkpointId);

        deployRevision(2, true);
        publishRemoval(2);
        cluster.stopNode("n1");
        cluster.startNodes("n1");
        await().atMost(TIMEOUT).until(() -> {
            cluster.purgeFlushedEntries();
            return cluster.purgedIndex.get() > 0;
        });
        cluster.startNodes("n2");

        var client = new ModelClient(BUCKET);
        client.applyPage(readPage("n2", new BucketRange(BUCKET, 0)), Long.MAX_VALUE);
        client.completeCheckpoint(cluster.model, cluster.model.getHead().checkpointId());
        for (String node : List.of("n1", "n2")) {
            assertThat(readFromPositionOne(node)).doesNotContain(Operation.Kind.REMOVE);
            assertThat(readPage(node, new BucketRange(BUCKET, checkpointId)).operations())
                    .map(Operation::kind)
                    .containsExactly(Operation.Kind.REMOVE);
        }
        assertThat(readFloor()).isEqualTo(new ResumeFloor(STREAM_ID.getStreamId(), checkpointId, 1));
    }

    @Test
    void hidesHistoryWhileLocalMetadataLacksTheRevisionAndTheFloor() {
        cluster.metadata.update((metadata, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_5));
        cluster.startNodes("n1");
        readFromPositionOne("n1");
        cluster.metadata.staleCopy = cluster.metadata.getView();

        deployRevision(1, false);
        publishRemoval(1);

        assertThat(readFromPositionOne("n1")).startsWith(Operation.Kind.CLEAR).doesNotContain(Operation.Kind.REMOVE);
    }

    @Test
    void raisesFloorAgainForLaterRevisionOfEarlierRelease() {
        cluster.startNodes("n1");
        for (int revision : List.of(1, 2)) {
            deployRevision(revision, false);
            var expected = new ResumeFloor(STREAM_ID.getStreamId(), publishRemoval(revision), revision);

            assertThat(readFromPositionOne("n1")).doesNotContain(Operation.Kind.REMOVE);
            await().atMost(TIMEOUT).until(this::readFloor, expected::equals);
        }
    }

    @Test
    void keepsHistoryOfStreamThatOnlyThisReleaseHasChanged() {
        deployRevision(1, true);
        publishRemoval(1);
        cluster.startNodes("n1");

        assertThat(readFromPositionOne("n1")).contains(Operation.Kind.REMOVE).doesNotContain(Operation.Kind.CLEAR);
        assertThat(readFloor().checkpointId()).isZero();
    }

    /** An earlier release adds the revision, and keeps {@link RulesHistory#checked} as an unknown field. */
    private void deployRevision(int revision, boolean isChecked) {
        var rules = new StreamRules(new StreamId(revision), revision, revision + 1, "", Map.of());
        cluster.metadata.update((metadata, changes) -> {
            StreamRecord stream = metadata.get(STREAM_KEY).orElseThrow();
            RulesHistory previous = stream.getHistoryOrInitial();
            RulesHistory next = previous.withRevision(rules, false);
            changes.put(
                    STREAM_KEY,
                    stream.withHistory(
                            isChecked ? next : new RulesHistory(next.revisions(), null, null, previous.checked())));
        });
    }

    private long publishRemoval(int revision) {
        cluster.model.removeRow(BUCKET, revision);
        cluster.model.setRevision(revision);
        return cluster.model.commitEntry(true).head().checkpointId();
    }

    private ResumeFloor readFloor() {
        return ResumeFloor.readFrom(cluster.metadata.getView(), STREAM_ID.getStreamId());
    }

    private List<Operation.Kind> readFromPositionOne(String node) {
        return readPage(node, new BucketRange(BUCKET, 1)).operations().stream()
                .map(Operation::kind)
                .toList();
    }

    /** Returns the first answer of {@code node}, which refuses reads until it has the partition. */
    private BucketPage readPage(String node, BucketRange range) {
        var request = new ReadRequest<>(
                ShardReadPoint.atCheckpoint(STREAM_ID, cluster.model.getHead()), List.of(range), 1 << 20);
        return await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(1))
                .ignoreException(CompletionException.class)
                .until(
                        () -> NodeCalls.callNode(
                                        cluster.coordinator.rpc(),
                                        cluster.metadata.getView(),
                                        new NodeId(node),
                                        StorageMethods.READ_PAGES,
                                        request,
                                        TIMEOUT)
                                .join()
                                .get(0)
                                .orElse(null),
                        Objects::nonNull);
    }
}
