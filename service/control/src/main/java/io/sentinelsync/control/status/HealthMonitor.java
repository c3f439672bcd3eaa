package io.sentinelsync.control.status;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.core.PeriodicTasks;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Evaluates the status periodically, and publishes its conditions as events and as a metric. The live node with the
 * lowest ID does this and not the coordinator, so that the loss of the quorum is reported too. The next two live
 * nodes also publish the metric, so that it survives a failed scrape.
 */
public final class HealthMonitor implements AutoCloseable {
    private static final int METRIC_PUBLISHER_COUNT = 3;

    private final ClusterClient cluster;
    private final StatusCollector collector;
    private final ConditionTracker tracker;
    private final MultiGauge gauge;
    private final MultiGauge routingGauge;
    private final ScheduledExecutorService executor =
            Executors.newScheduledThreadPool(2, new DefaultThreadFactory("health", true));

    public HealthMonitor(ClusterClient cluster, EventLog events, MeterRegistry meters, StatusCollector collector) {
        this.cluster = cluster;
        this.collector = collector;
        tracker = new ConditionTracker(events, cluster.liveness());
        gauge = MultiGauge.builder("sentinelsync.server.condition")
                .description(
                        "1 for each current condition of the status. Three nodes each report those of the whole cluster")
                .register(meters);
        routingGauge = MultiGauge.builder("sentinelsync.server.routed.percent")
                .description("The share of its rule set's users that is routed to a stream, from the same three nodes")
                .register(meters);
        for (Runnable task : List.<Runnable>of(this::evaluateConditions, collector::refreshLoadArchive)) {
            PeriodicTasks.scheduleTask(
                    executor, task, LoadSample.INTERVAL_SECONDS, LoadSample.INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void evaluateConditions() {
        long rank = countLowerLiveNodes();
        boolean publishesMetric = rank < METRIC_PUBLISHER_COUNT;
        ClusterStatus status = publishesMetric || tracker.hasOpenConditions() ? collector.collectStatus(null) : null;
        List<Condition> conditions = status == null ? List.of() : status.conditions();
        List<StreamView> streams = status == null || !publishesMetric ? List.of() : status.streams();
        routingGauge.register(
                streams.stream()
                        .<MultiGauge.Row<?>>map(stream -> MultiGauge.Row.of(
                                Tags.of("stream", stream.status().id().toString()), stream.percent()))
                        .toList(),
                /* overwrite= */ true);
        tracker.observeConditions(conditions, rank == 0);
        gauge.register(conditions.stream()
                .filter(condition -> publishesMetric)
                .map(condition -> Tags.of(
                        "code", condition.code().name(),
                        "level", condition.severity().name().toLowerCase(Locale.ROOT),
                        "node", Objects.toString(condition.node(), ""),
                        "stream", Objects.toString(condition.stream(), "")))
                .distinct()
                .<MultiGauge.Row<?>>map(tags -> MultiGauge.Row.of(tags, 1))
                .toList());
    }

    private long countLowerLiveNodes() {
        return cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .map(NodeRecord::id)
                .filter(nodeId -> nodeId.compareTo(cluster.nodeId()) < 0
                        && cluster.liveness().isAlive(nodeId))
                .count();
    }
}
