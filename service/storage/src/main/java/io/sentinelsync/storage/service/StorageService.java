package io.sentinelsync.storage.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.ReplicaBackup;
import io.sentinelsync.storage.ReplicaStatistics;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.storage.replica.ReplicaEnvironment;
import io.sentinelsync.storage.replica.RequestHandlers;
import io.sentinelsync.storage.replica.StreamReplica;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.StorageProgress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The storage role of a node: one replica per stream shard in the metadata, and the procedures that read them. */
public final class StorageService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StorageService.class);
    private static final String DIRECTORY_PREFIX = "buckets-";

    private final ClusterClient cluster;
    private final MeterRegistry meters;
    private final Feeds feeds;
    private final Path directory;
    private final ReplicaEnvironment environment;
    private final RequestHandlers handlers;
    private final Map<ShardId, StreamReplica> replicas = new ConcurrentHashMap<>();
    private final Map<ShardId, CompletableFuture<?>> stoppingReplicas = new ConcurrentHashMap<>();
    private final ExecutorService statisticsExecutor =
            Executors.newSingleThreadExecutor(DaemonThreads.createFactory("storage-statistics-%d"));
    private final Metadata.Subscription subscription;

    @GuardedBy("this")
    private boolean closed;

    public StorageService(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            DiskBudget diskBudget,
            BackgroundBudget backgroundBudget,
            Consumer<Throwable> onFatalError,
            Feeds feeds,
            RocksResources resources,
            StorageSettings settings) {
        this.cluster = cluster;
        this.meters = meters;
        this.feeds = feeds;
        directory = settings.directory();
        environment = new ReplicaEnvironment(
                cluster, events, meters, diskBudget, backgroundBudget, onFatalError, feeds, resources, settings);
        handlers = new RequestHandlers(environment, shardId -> Optional.ofNullable(replicas.get(shardId)));
        deleteOrphanedStores(cluster.metadata().getView());
        cluster.rpc()
                .register(
                        StorageMethods.GET_STATISTICS,
                        request -> CompletableFuture.supplyAsync(this::getStatistics, statisticsExecutor));
        registerGauge("disk.bytes", ReplicaStatistics::diskBytes);
        registerGauge("resume.bytes", ReplicaStatistics::resumeDataBytes);
        registerGauge("missing.partitions", ReplicaStatistics::missingPartitionCount);
        subscription = cluster.metadata().subscribe(this::updateReplicas);
    }

    /** Returns this node's statistics; {@link StorageAdmin#readStatus} gives those of the cluster. */
    public NodeStatistics getStatistics() {
        long mapVersion = PartitionMap.readFrom(cluster.metadata().getView()).version();
        return new NodeStatistics(
                cluster.nodeId(),
                mapVersion,
                replicas.values().stream()
                        .flatMap(replica -> replica.getStatistics().stream())
                        .toList());
    }

    public Path getDirectory() {
        return directory;
    }

    /** Writes a backup of each store into {@code targetDirectory}, from which a storage service can start. Blocks. */
    public List<ReplicaBackup> writeBackup(Path targetDirectory) throws IOException {
        Files.createDirectories(targetDirectory);
        return replicas.entrySet().stream()
                .flatMap(replica ->
                        replica
                                .getValue()
                                .writeBackup(targetDirectory.resolve(DIRECTORY_PREFIX + replica.getKey()))
                                .stream())
                .toList();
    }

    /** Flushes and closes every store. */
    @Override
    public void close() {
        subscription.close();
        synchronized (this) {
            closed = true;
            List.copyOf(replicas.keySet()).forEach(shardId -> stopReplica(shardId, false));
        }
        stoppingReplicas.values().forEach(CompletableFuture::join);
        statisticsExecutor.shutdown();
        handlers.close();
        environment.close();
    }

    private synchronized void updateReplicas(MetadataView metadata) {
        if (closed) {
            return;
        }
        Set<ShardId> shardIds = listStoredShards(metadata);
        Sets.difference(replicas.keySet(), shardIds).immutableCopy().forEach(shardId -> stopReplica(shardId, true));
        for (ShardId shardId : StreamRecord.listAllShards(metadata)) {
            if (stoppingReplicas.containsKey(shardId)) {
                // The previous replica still deletes the directory. Its end repeats this update.
                continue;
            }
            if (shardIds.contains(shardId)) {
                replicas.computeIfAbsent(shardId, id -> new StreamReplica(environment, id, getStoreDirectory(id)))
                        .requestReconciliation();
            } else if (PartitionMap.readFrom(metadata).version() > 0) {
                // The shard's log keeps its entries for every storage node that has not reported.
                feeds.reportProgress(shardId, new StorageProgress(Long.MAX_VALUE, 0, new BitSet()));
            }
        }
    }

    /** Returns every stream's only shard, and each other shard in which this node is assigned a partition. */
    private Set<ShardId> listStoredShards(MetadataView metadata) {
        BitSet partitions = PartitionMap.readFrom(metadata).findAssignedPartitions(cluster.nodeId());
        return StreamRecord.listAllShards(metadata).stream()
                .filter(shardId ->
                        shardId.getCount() == 1 || partitions.stream().anyMatch(shardId::ownsPartition))
                .collect(Collectors.toSet());
    }

    private void stopReplica(ShardId shardId, boolean deleteData) {
        CompletableFuture<?> stopped = requireNonNull(replicas.remove(shardId))
                .stop(deleteData)
                .handle((ignored, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "The replica of streamId={} did not stop cleanly; the next start recovers or deletes it",
                                shardId,
                                failure);
                    }
                    return true;
                });
        stoppingReplicas.put(shardId, stopped);
        Futures.logFailure(stopped.thenRunAsync(() -> {
            stoppingReplicas.remove(shardId);
            updateReplicas(cluster.metadata().getView());
        }));
    }

    /** Frees the streams that were deleted, and the shards that were reassigned, while this node was down. */
    private void deleteOrphanedStores(MetadataView metadata) {
        if (!Files.isDirectory(directory) || PartitionMap.readFrom(metadata).version() == 0) {
            return;
        }
        List<Path> expected =
                listStoredShards(metadata).stream().map(this::getStoreDirectory).toList();
        try {
            MoreFiles.listFiles(directory).stream()
                    .filter(path ->
                            path.getFileName().toString().startsWith(DIRECTORY_PREFIX) && !expected.contains(path))
                    .forEach(RocksStore::deleteDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list the storage directory=" + directory, e);
        }
    }

    private Path getStoreDirectory(ShardId shardId) {
        return directory.resolve(DIRECTORY_PREFIX + shardId);
    }

    private void registerGauge(String name, ToLongFunction<ReplicaStatistics> value) {
        Gauge.builder(
                        "sentinelsync.storage." + name,
                        () -> getStatistics().replicas().stream()
                                .mapToLong(value)
                                .sum())
                .register(meters);
    }
}
