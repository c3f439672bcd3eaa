package io.sentinelsync.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps this node's supported level in its record and, on the coordinator, raises the cluster's level. */
final class FeatureLevelController implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final ClusterClient cluster;
    private final EventLog events;
    private final ScheduledFuture<?> timer;
    private CompletableFuture<?> runningUpdate = completedFuture(null);

    FeatureLevelController(ClusterClient cluster, EventLog events) {
        this.cluster = cluster;
        this.events = events;
        timer = PeriodicTasks.scheduleAligned(cluster.rpc().getControlLoop(), this::runStep, INTERVAL);
    }

    /** Adds the due change, if there is one, to {@code changes}. Returns whether it raises the cluster's level. */
    static boolean planStep(NodeId nodeId, boolean isCoordinator, MetadataView metadata, MetadataChanges changes) {
        NodeRecord self = metadata.get(NodeRecord.TABLE.getKey(nodeId)).orElse(null);
        if (self == null) {
            return false;
        }
        if (!self.supportedFeatureLevel().equals(FeatureLevel.LATEST)) {
            // A node of level 1 erases this field whenever it updates the record, for example to drain this node.
            changes.put(NodeRecord.TABLE.getKey(nodeId), self.withSupportedFeatureLevel(FeatureLevel.LATEST));
            return false;
        }
        // Unreachable nodes count too, because they can return with the release that they last ran.
        var commonLevel = new FeatureLevel(metadata.list(NodeRecord.TABLE).stream()
                .mapToInt(node -> node.supportedFeatureLevel().value())
                .min()
                .orElseThrow());
        if (!isCoordinator || metadata.isEnabled(commonLevel)) {
            return false;
        }
        changes.put(FeatureLevel.KEY, commonLevel);
        return true;
    }

    @Override
    public void close() {
        timer.cancel(false);
    }

    private void runStep() {
        var preview = new MetadataChanges();
        planStep(
                cluster.nodeId(),
                cluster.metadata().isCoordinator(),
                cluster.metadata().getView(),
                preview);
        if (!preview.isEmpty() && runningUpdate.isDone()) {
            var raisesLevel = new AtomicBoolean();
            runningUpdate = cluster.metadata()
                    .update((metadata, changes) -> raisesLevel.set(
                            planStep(cluster.nodeId(), cluster.metadata().isCoordinator(), metadata, changes)))
                    .thenAccept(metadata -> {
                        if (raisesLevel.get()) {
                            recordRaise(metadata.getFeatureLevel());
                        }
                    });
        }
    }

    private void recordRaise(FeatureLevel level) {
        events.recordEvent(
                ClusterError.FEATURE_LEVEL_RAISED,
                null,
                "Every node supports featureLevel=%s, which is now in use. Earlier releases can no longer join."
                        .formatted(level));
    }
}
