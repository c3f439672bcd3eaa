package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.control.migration.Migration;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.CompactionBounds;
import io.sentinelsync.storage.engine.Compactor;
import io.sentinelsync.storage.engine.EngineLimits;
import io.sentinelsync.storage.engine.PackCollector;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.engine.StoreView;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens directories that earlier releases wrote, which also covers the file formats of Ratis and RocksDB. */
@Timeout(120)
class StoredDirectoryTest {
    private static final Member NODE = new Member(new NodeId("node-1"), new Address("node.invalid", 1));
    private static final StreamId STREAM_ID = new StreamId(0xabc);
    private static final int ENTRY_COUNT = 40;
    private static final EngineLimits LIMITS = new EngineLimits(4, 4, 2048, 1000, 256, 1024);

    @TempDir
    Path directory;

    @Test
    void readsMetadataFromReleasedRaftLog() throws IOException {
        // The rules span several Raft records of the maximum size.
        var stream = new StreamRecord(STREAM_ID, "default", 2, "#".repeat(1_200_000), true);
        var pace = new Migration.Pace(1, 2);
        List<StoredRecord<?>> records = List.of(
                createRecord(stream, StreamRecord.class),
                createRecord(
                        new RuleSetRecord(
                                "default", TokenPolicy.ofAudience("audience"), STREAM_ID, new StreamId(1), 2, 3, 4),
                        RuleSetRecord.class),
                createRecord(
                        StreamPlacement.createFounding(STREAM_ID.getOnlyShard(), List.of(NODE))
                                .withLogLost(),
                        StreamPlacement.class),
                createRecord(new SentinelEpoch(1, 2, 3, true), SentinelEpoch.class),
                createRecord(
                        new PartitionMap(
                                1, List.of(new PartitionMap.Assignment(List.of(NODE.id()), List.of(new NodeId("b"))))),
                        PartitionMap.class),
                createRecord(new ResumeFloor(STREAM_ID, 5, 0), ResumeFloor.class),
                createRecord(
                        new Migration(6, true, true, pace, new Migration.Deployment(stream, true, pace)),
                        Migration.class));
        Path current = directory.resolve("metadata");
        runNode(
                current,
                metadata -> metadata.update((view, changes) -> records.forEach(stored -> stored.writeTo(changes)))
                        .join());

        for (Path released : StoredSamples.extractReleasedDirectories(current)) {
            runNode(released, metadata -> {
                MetadataView view = metadata.readLatest().join();
                records.forEach(stored -> assertThat(view.get(stored.key())).isEqualTo(Optional.of(stored.value())));
            });
        }
    }

    @Test
    void continuesReleasedBucketStore() throws IOException {
        Path current = directory.resolve("buckets");
        try (var resources = new RocksResources(16 << 20)) {
            try (BucketStore store = BucketStore.open(resources, current, LIMITS)) {
                store.initializePartitions(PartitionSets.toBitSet(Set.of(Buckets.getPartition("a"))));
                applyEntries(store, 1, ENTRY_COUNT, ENTRY_COUNT / 2);
                store.flush();
            }
            List<Path> releasedDirectories = StoredSamples.extractReleasedDirectories(current);
            List<Optional<BucketPage>> expected = continueStore(resources, current);
            assertThat(expected)
                    .allMatch(page -> !page.orElseThrow().operations().isEmpty());

            releasedDirectories.forEach(
                    released -> assertThat(continueStore(resources, released)).isEqualTo(expected));
        }
    }

    /** Supersedes some stored rows, and returns the page for each stored position. */
    private static List<Optional<BucketPage>> continueStore(RocksResources resources, Path storeDirectory) {
        try (BucketStore store = BucketStore.open(resources, storeDirectory, LIMITS)) {
            int lastId = ENTRY_COUNT + 3;
            applyEntries(store, ENTRY_COUNT + 1, lastId, lastId);
            try (StoreView view = store.openView()) {
                return view.readPages(
                        IntStream.range(0, ENTRY_COUNT)
                                .mapToObj(opId -> new BucketRange("a", opId))
                                .toList(),
                        lastId,
                        1 << 20,
                        CompactionBounds.NONE);
            }
        }
    }

    private static void applyEntries(BucketStore store, int firstId, int lastId, int horizonOpId) {
        for (int id = firstId; id <= lastId; id++) {
            Bytes rowKey = new RowKey("jobs", id == 1 ? "snapshot" : "row" + id % 11, "").encode();
            Operation operation = id % 5 == 0
                    ? new Operation("a", id, Operation.Kind.REMOVE, id, rowKey, Bytes.EMPTY)
                    : new Operation(
                            "a", id, Operation.Kind.PUT, id, rowKey, Bytes.fromUtf8("{\"version\":%d}".formatted(id)));
            store.applyEntry(new FeedEntry(
                    new StreamHead(new LogPosition(id, id), id, id, id, StreamState.STREAMING),
                    List.of(operation),
                    List.of()));
        }
        new Compactor(store).compactBuckets(new CompactionBounds(horizonOpId, 0), 1);
        new PackCollector(store).collectGarbage();
    }

    private static void runNode(Path dataDirectory, Consumer<Metadata> action) {
        try (Rpc rpc = Rpc.start(new RpcSettings(new Address("127.0.0.1", 0), NODE.address(), null, 1));
                ClusterNode node = ClusterNode.start(
                        ClusterSettings.createDefault(NODE.id(), dataDirectory, List.of(NODE)),
                        rpc,
                        new SimpleMeterRegistry(),
                        failure -> {})) {
            action.accept(node.getClient().metadata());
        }
    }

    /** The key is outside the service's tables, so that no controller changes the record. */
    private static <T> StoredRecord<T> createRecord(T value, Class<T> type) {
        return new StoredRecord<>(new MetadataKey<>("samples/" + type.getSimpleName(), type), value);
    }

    private record StoredRecord<T>(MetadataKey<T> key, T value) {
        void writeTo(MetadataChanges changes) {
            changes.put(key, value);
        }
    }
}
