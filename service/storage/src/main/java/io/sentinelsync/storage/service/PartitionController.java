package io.sentinelsync.storage.service;

import com.google.common.collect.Streams;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.LostStream;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.StorageSettings;
import io.sentinelsync.storage.placement.CopyInventory;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.placement.PartitionPlanner;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.stream.feed.Feeds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the partition map while this node is the coordinator: assigns owners, releases former owners once their
 * successors have copies, and reports streams with lost partitions. Storage nodes make the copies themselves.
 */
public final class PartitionController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionController.class);
    private static final Duration INSPECTION_INTERVAL = Duration.ofSeconds(1);

    /** Statistics are not collected atomically, and a node that is being removed can miss a few heartbeats. */
    private static final int INSPECTIONS_BEFORE_LOSS = 5;

    private final ClusterClient cluster;
    private final EventLog events;
    private final Feeds feeds;
    private final int copyCount;
    private final ScheduledExecutorService executor =
            Executors.newScheduledThreadPool(2, DaemonThreads.createFactory("storage-controller-%d"));
    private final Map<StreamId, Integer> lossCounts = new HashMap<>();
    private final Map<ShardId, Long> headIndexes = new ConcurrentHashMap<>();
    private final AtomicInteger underReplicatedCount = new AtomicInteger();
    private long plannedMetadataVersion = -1;

    public PartitionController(
            ClusterClient cluster, EventLog events, MeterRegistry meters, Feeds feeds, StorageSettings settings) {
        this.cluster = cluster;
        this.events = events;
        this.feeds = feeds;
        copyCount = settings.copyCount();
        meters.gauge("sentinelsync.storage.underreplicated.partitions", underReplicatedCount);
        scheduleStep(this::planOwners, Duration.ofMillis(100));
        scheduleStep(this::inspectCopies, INSPECTION_INTERVAL);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void scheduleStep(Runnable step, Duration interval) {
        PeriodicTasks.scheduleTask(
                executor,
                () -> {
                    try {
                        if (cluster.metadata().isCoordinator()) {
                            step.run();
                        } else {
                            underReplicatedCount.set(0);
                        }
                    } catch (RuntimeException e) {
                        LOG.warn("Partition placement failed and will be retried", ServiceException.unwrapFailure(e));
                    }
                },
                0,
                interval.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    private void planOwners() {
        MetadataView metadata = cluster.metadata().getView();
        if (metadata.getVersion() == plannedMetadataVersion) {
            return;
        }
        replaceMap(
                metadata,
                PartitionPlanner.planOwners(
                        PartitionMap.readFrom(metadata), metadata.list(NodeRecord.TABLE), copyCount));
        updateIfNeeded(PartitionController::removeUnusedRecords);
        plannedMetadataVersion = metadata.getVersion();
    }

    private static void removeUnusedRecords(MetadataView metadata, MetadataChanges changes) {
        PartitionMap map = PartitionMap.readFrom(metadata);
        for (NodeRecord node : metadata.list(NodeRecord.TABLE)) {
            if (node.lifecycle() == NodeLifecycle.REMOVING
                    && node.hasRole(Role.STORAGE)
                    && map.findAssignedPartitions(node.id()).isEmpty()) {
                changes.put(NodeRecord.TABLE.getKey(node.id()), node.withoutRole(Role.STORAGE));
            }
        }
        Streams.concat(
                        metadata.list(LostStream.TABLE).stream().map(LostStream::streamId),
                        metadata.list(ResumeFloor.TABLE).stream().map(ResumeFloor::streamId),
                        metadata.list(RetainedCheckpoint.TABLE).stream().map(RetainedCheckpoint::streamId))
                .filter(streamId ->
                        metadata.get(StreamRecord.TABLE.getKey(streamId)).isEmpty())
                .forEach(streamId -> {
                    changes.remove(LostStream.TABLE.getKey(streamId));
                    changes.remove(ResumeFloor.TABLE.getKey(streamId));
                    changes.remove(RetainedCheckpoint.TABLE.getKey(streamId));
                });
    }

    private void inspectCopies() {
        MetadataView metadata = cluster.metadata().getView();
        Map<ShardId, Long> recentIndexes = Map.copyOf(headIndexes);
        headIndexes.clear();
        if (PartitionMap.readFrom(metadata).countMovingPartitions() > 0) {
            // The next inspection uses these, when a healthy replica has had time to reach them.
            for (ShardId shardId : StreamRecord.listAllShards(metadata)) {
                Futures.onSuccess(
                        feeds.readLatestHead(shardId),
                        head -> headIndexes.put(shardId, head.position().index()));
            }
        }
        CopyInventory inventory = NodeCalls.collectInventory(cluster, metadata).join();
        underReplicatedCount.set(inventory.countUnderReplicatedPartitions(copyCount));
        lossCounts
                .keySet()
                .removeIf(streamId ->
                        metadata.get(StreamRecord.TABLE.getKey(streamId)).isEmpty());
        metadata.list(StreamRecord.TABLE)
                .forEach(stream -> updateLoss(stream.id(), inventory.findLostPartitions(stream)));
        replaceMap(metadata, inventory.releaseLeavingNodes(recentIndexes));
    }

    private void updateLoss(StreamId streamId, List<Integer> lostPartitions) {
        MetadataKey<LostStream> key = LostStream.TABLE.getKey(streamId);
        if (lostPartitions.isEmpty()) {
            lossCounts.remove(streamId);
            return;
        }
        var loss = new LostStream(streamId, lostPartitions);
        if (lossCounts.merge(streamId, 1, Integer::sum) >= INSPECTIONS_BEFORE_LOSS
                && !cluster.metadata().getView().get(key).equals(Optional.of(loss))) {
            cluster.metadata()
                    .update((metadata, changes) -> changes.put(key, loss))
                    .join();
            events.recordEvent(
                    StorageError.PARTITION_LOST,
                    streamId,
                    "No copy of partitionCount=%d remains. The stream is rebuilt from the source under a new ID; clients keep their data and then download it again."
                            .formatted(lostPartitions.size()));
        }
    }

    /** Commits {@code newMap} unless the map or the set of streams has changed since {@code basis}. */
    private void replaceMap(MetadataView basis, PartitionMap newMap) {
        PartitionMap oldMap = PartitionMap.readFrom(basis);
        if (newMap.version() == oldMap.version()) {
            return;
        }
        MetadataView result = cluster.metadata()
                .update((metadata, changes) -> {
                    if (PartitionMap.readFrom(metadata).version() == oldMap.version()
                            && metadata.list(StreamRecord.TABLE).equals(basis.list(StreamRecord.TABLE))) {
                        changes.put(PartitionMap.KEY, newMap);
                    }
                })
                .join();
        if (PartitionMap.readFrom(result).equals(newMap)
                && newMap.countMovingPartitions() > oldMap.countMovingPartitions()) {
            events.recordEvent(
                    StorageError.PARTITIONS_REASSIGNED,
                    null,
                    "partitionCount=%d move to other storage nodes in map version=%d."
                            .formatted(newMap.countMovingPartitions(), newMap.version()));
        }
    }

    /** Skips the round trip to the metadata group if {@code updater} changes nothing in the local view. */
    private void updateIfNeeded(BiConsumer<MetadataView, MetadataChanges> updater) {
        var changes = new MetadataChanges();
        updater.accept(cluster.metadata().getView(), changes);
        if (!changes.isEmpty()) {
            cluster.metadata().update(updater).join();
        }
    }
}
