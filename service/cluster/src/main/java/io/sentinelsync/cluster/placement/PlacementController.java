package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on every node: plans placement while the node is the coordinator, and reconciles the groups that it leads. */
public final class PlacementController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);
    private static final long INTERVAL_MILLIS = 250;

    private final ClusterContext context;
    private final Function<NodeId, NodeHealth> health;
    private final GroupReconciler reconciler;
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("placement"), new ThreadPoolExecutor.DiscardPolicy());
    private final Metadata.Subscription subscription;
    private CompletableFuture<?> runningUpdate = completedFuture(null);

    public PlacementController(ClusterContext context, Function<NodeId, NodeHealth> health, Duration settleTime) {
        this.context = context;
        this.health = health;
        reconciler = new GroupReconciler(context, health, settleTime);
        subscription = context.getMetadata().subscribe(snapshot -> executor.execute(this::runStep));
        PeriodicTasks.scheduleTask(executor, this::runStep, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        subscription.close();
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(10));
    }

    private void runStep() {
        try {
            MetadataSnapshot snapshot = context.getMetadata().getSnapshot();
            reconciler.reconcileGroups(snapshot);
            if (context.isCoordinator() && runningUpdate.isDone()) {
                var preview = new MetadataChanges();
                PlacementPlanner.planStep(snapshot, health, preview);
                if (!preview.isEmpty()) {
                    runningUpdate = commitPlan();
                }
            }
        } catch (RuntimeException e) {
            LOG.error("A placement step failed and will be retried", e);
        }
    }

    private CompletableFuture<?> commitPlan() {
        List<PlacementPlanner.Event> events = new ArrayList<>();
        return context.getMetadata()
                .update((snapshot, changes) -> {
                    events.clear();
                    // A deposed coordinator's view of the nodes' health may come from its own isolation.
                    if (context.isCoordinator()) {
                        events.addAll(PlacementPlanner.planStep(snapshot, health, changes));
                    }
                })
                .thenRun(() -> events.forEach(
                        event -> context.getEventLog().recordEvent(event.code(), event.streamId(), event.message())));
    }
}
