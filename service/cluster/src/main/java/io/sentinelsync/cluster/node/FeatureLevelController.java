package io.sentinelsync.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Raises the cluster's level, on the coordinator, once every node has registered with a release that supports a higher one. */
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

    /** Adds a higher level to {@code changes} if one is due, and returns whether it did. */
    static boolean planStep(boolean isCoordinator, MetadataView metadata, MetadataChanges changes) {
        // Only a registration raises metadata to the minimum; see MinimumLevelGuard.
        if (!isCoordinator || !metadata.isEnabled(FeatureLevel.MINIMUM)) {
            return false;
        }
        // Unreachable nodes count too, because they can return with the release that they last ran.
        var commonLevel = new FeatureLevel(metadata.list(NodeRecord.TABLE).stream()
                .mapToInt(node -> node.supportedFeatureLevel().value())
                .min()
                .orElse(0));
        if (metadata.isEnabled(commonLevel)) {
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
        planStep(cluster.metadata().isCoordinator(), cluster.metadata().getView(), preview);
        if (!preview.isEmpty() && runningUpdate.isDone()) {
            var raisesLevel = new AtomicBoolean();
            runningUpdate = cluster.metadata()
                    .update((metadata, changes) ->
                            raisesLevel.set(planStep(cluster.metadata().isCoordinator(), metadata, changes)))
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
