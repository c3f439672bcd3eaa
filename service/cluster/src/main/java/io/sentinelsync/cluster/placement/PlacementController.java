package io.sentinelsync.cluster.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.raft.RaftHost;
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

    private final ClusterClient cluster;
    private final EventLog events;
    private final Function<NodeId, NodeHealth> health;
    private final GroupReconciler reconciler;
    private final MajorityLossDetector lossDetector;
    private final LeaderMover leaderMover;
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("placement"), new ThreadPoolExecutor.DiscardPolicy());
    private final Metadata.Subscription subscription;
    private CompletableFuture<?> runningUpdate = completedFuture(null);

    public PlacementController(
            ClusterClient cluster,
            RaftHost raftHost,
            EventLog events,
            Function<NodeId, NodeHealth> health,
            Duration settleTime) {
        this.cluster = cluster;
        this.events = events;
        this.health = health;
        reconciler = new GroupReconciler(cluster, raftHost, events, health, settleTime);
        lossDetector = new MajorityLossDetector(cluster, raftHost, events);
        leaderMover = new LeaderMover(cluster, raftHost);
        subscription = cluster.metadata().subscribe(metadata -> executor.execute(this::runStep));
        PeriodicTasks.scheduleTask(executor, this::runStep, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        subscription.close();
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(10));
    }

    private void runStep() {
        try {
            MetadataView metadata = cluster.metadata().getView();
            reconciler.reconcileGroups(metadata);
            if (cluster.metadata().isCoordinator() && runningUpdate.isDone()) {
                lossDetector.checkStreams(metadata);
                leaderMover.startStep(metadata);
                var preview = new MetadataChanges();
                PlacementPlanner.planStep(metadata, health, preview);
                if (!preview.isEmpty()) {
                    runningUpdate = commitPlan();
                }
            }
        } catch (RuntimeException e) {
            LOG.error("A placement step failed and will be retried", e);
        }
    }

    private CompletableFuture<?> commitPlan() {
        List<PlacementPlanner.Event> planned = new ArrayList<>();
        return cluster.metadata()
                .update((metadata, changes) -> {
                    planned.clear();
                    // A deposed coordinator's view of the nodes' health may come from its own isolation.
                    if (cluster.metadata().isCoordinator()) {
                        planned.addAll(PlacementPlanner.planStep(metadata, health, changes));
                    }
                })
                .thenRun(() ->
                        planned.forEach(event -> events.recordEvent(event.code(), event.streamId(), event.message())));
    }
}
