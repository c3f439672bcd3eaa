package io.sentinelsync.control.backup;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.backup.BackupRequest.Step;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.storage.placement.PartitionMap;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs the steps of a backup on every node that holds data, and commits it only if it can be restored. Thread-safe. */
public final class ClusterBackup {
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(5);
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Each of {@code nodeIds} has the directory {@code name} in its data directory. */
    public record Result(String name, List<NodeId> nodeIds) {}

    private final ClusterClient cluster;

    public ClusterBackup(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Blocks. Throws BACKUP_FAILED. */
    public Result createBackup() {
        long deadlineNanos = System.nanoTime() + BackupRequest.BACKUP_TIMEOUT.toNanos();
        MetadataView metadata = cluster.metadata().readLatest().join();
        if (!metadata.isEnabled(FeatureLevel.LEVEL_7)) {
            throw new ServiceException(
                    ServerError.BACKUP_FAILED, "A backup needs feature level 7. Remedy: upgrade the remaining nodes.");
        }
        List<NodeRecord> nodes = listDataNodes(metadata);
        String name = NodeBackup.NAME_PREFIX + TIME_FORMAT.format(Instant.now());
        try {
            BackupContents contents = BackupContents.mergeContents(
                    List.of(Step.BEGIN, Step.WRITE_REPLICAS, Step.WRITE_STREAM_LOGS, Step.WRITE_METADATA_LOG).stream()
                            .map(step -> runStep(nodes, new BackupRequest(name, step), deadlineNanos))
                            .toList());
            checkRestorable(metadata, contents);
            runStep(nodes, new BackupRequest(name, Step.COMMIT), deadlineNanos);
            return new Result(name, nodes.stream().map(NodeRecord::id).toList());
        } catch (RuntimeException e) {
            cluster.callLiveNodes(nodes, BackupRequest.METHOD, new BackupRequest(name, Step.ABORT), ABORT_TIMEOUT)
                    .join();
            throw new ServiceException(
                    ServerError.BACKUP_FAILED,
                    "No backup was made. %s Remedy: repeat the command when `status` reports no problem."
                            .formatted(ServiceException.from(e).getMessage()),
                    e);
        }
    }

    private BackupContents runStep(List<NodeRecord> nodes, BackupRequest request, long deadlineNanos) {
        Duration timeout = Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
        return BackupContents.mergeContents(Futures.collectAll(nodes.stream()
                        .map(node -> cluster.rpc()
                                .call(node.address(), BackupRequest.METHOD, request, timeout)
                                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new ServiceException(
                                        ServerError.BACKUP_FAILED,
                                        "nodeId=%s failed at step=%s: %s"
                                                .formatted(
                                                        node.id(),
                                                        request.step(),
                                                        ServiceException.from(failure)
                                                                .getMessage()))))))
                .join());
    }

    private void checkRestorable(MetadataView metadataAtStart, BackupContents contents) {
        if (!describeLayout(metadataAtStart)
                .equals(describeLayout(cluster.metadata().readLatest().join()))) {
            throw new ServiceException(
                    ServerError.BACKUP_FAILED, "The nodes, the streams or their placement changed meanwhile.");
        }
        for (ShardId shardId : StreamRecord.listAllShards(metadataAtStart)) {
            List<Integer> partitions = contents.findUnusablePartitions(shardId);
            if (!partitions.isEmpty()) {
                throw new ServiceException(
                        ServerError.BACKUP_FAILED,
                        "partitionCount=%d of streamId=%s have no copy that follows its log."
                                .formatted(partitions.size(), shardId));
            }
        }
    }

    /** Returns the metadata that decides which files a node keeps at its start. */
    private static List<Object> describeLayout(MetadataView metadata) {
        Optional<MetadataPlacement> voters = metadata.get(MetadataPlacement.KEY);
        return List.of(
                listDataNodes(metadata).stream().map(NodeRecord::id).toList(),
                voters,
                metadata.list(StreamPlacement.TABLE).stream()
                        .map(placement -> List.of(placement.shardId(), placement.members()))
                        .toList(),
                PartitionMap.readFrom(metadata).version());
    }

    private static List<NodeRecord> listDataNodes(MetadataView metadata) {
        return metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR) || node.hasRole(Role.STORAGE))
                .toList();
    }
}
