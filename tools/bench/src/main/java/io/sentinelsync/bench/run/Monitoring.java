package io.sentinelsync.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.monitor.MongoCpuMonitor;
import io.sentinelsync.bench.monitor.Resnapshot;
import io.sentinelsync.bench.monitor.ResourceMonitor;
import io.sentinelsync.bench.monitor.SentinelWriteMonitor;
import io.sentinelsync.bench.monitor.StreamMonitor;
import io.sentinelsync.bench.monitor.TraceMonitor;
import io.sentinelsync.bench.trace.TraceCollector;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the service, the source and the processes while the load runs. */
final class Monitoring implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Monitoring.class);
    private static final long STATUS_INTERVAL_MILLIS = 500;
    private static final long SAMPLE_INTERVAL_MILLIS = 1000;
    private static final long SCRAPE_INTERVAL_MILLIS = 2000;
    private static final long TRACE_INTERVAL_MILLIS = 250;

    final Optional<StreamMonitor> streams;
    final ResourceMonitor resources;
    final TraceCollector traces = new TraceCollector();
    private final BenchSettings settings;
    private final Environment environment;
    private final SampleRecorder recorder;
    private final Optional<MongoClient> mongoClient;
    private final List<ScheduledExecutorService> pollers = new ArrayList<>();

    Monitoring(BenchSettings settings, Environment environment, SampleRecorder recorder) {
        this.settings = settings;
        this.environment = environment;
        this.recorder = recorder;
        this.mongoClient = environment.simulator.isPresent()
                ? Optional.empty()
                : Optional.of(Target.connectToSource(environment.target.sourceUri()));
        this.streams = environment.service.map(service -> new StreamMonitor(service, environment.simulator, recorder));
        this.resources =
                new ResourceMonitor(recorder, environment.descriptor.map(ClusterDescriptor::createAdminTlsContext));
    }

    /** A meter's first reading loads its classes and connects. On a busy machine, that can outlast a short measured period. */
    void warmUpMeters() {
        new MongoCpuMonitor(settings.mongoCpuMeters, new Measurements()).pollMeters();
    }

    void startPolling(List<Long> generatorPids) {
        streams.ifPresent(monitor -> {
            startPoller(STATUS_INTERVAL_MILLIS, monitor::pollStreams);
            startPoller(
                    SAMPLE_INTERVAL_MILLIS, new SentinelWriteMonitor(this::countSentinelWrites, recorder)::pollWrites);
        });
        if (!settings.mongoCpuMeters.isEmpty()) {
            startPoller(
                    SCRAPE_INTERVAL_MILLIS,
                    new MongoCpuMonitor(settings.mongoCpuMeters, recorder.measurements())::pollMeters);
        }
        startPoller(SAMPLE_INTERVAL_MILLIS, () -> {
            Map<String, Long> servicePids = environment.listLocalPids(false);
            servicePids.putAll(indexByName(settings.servicePids));
            resources.sampleUsage(servicePids, environment.listLocalPids(true), indexByName(generatorPids));
        });
        boolean scrapesUsage = !settings.startsCluster() && settings.servicePids.isEmpty();
        environment.descriptor.ifPresent(cluster -> cluster.nodes()
                .forEach(node -> startPoller(
                        SCRAPE_INTERVAL_MILLIS, () -> resources.scrapeNode(node, cluster.adminToken(), scrapesUsage))));
        environment.descriptor.ifPresent(cluster -> cluster.nodes()
                .forEach(node ->
                        startPoller(TRACE_INTERVAL_MILLIS, new TraceMonitor(cluster, node, traces)::pollTrace)));
        environment.nodeFaults.ifPresent(faults -> startPoller(
                SAMPLE_INTERVAL_MILLIS,
                () -> faults.restartExitedNodes().forEach(node -> {
                    settings.listener.onProgress("Restarting %s, which exited without a fault".formatted(node));
                    resources.recordRestart(node);
                })));
    }

    private long countSentinelWrites() {
        return environment
                .simulator
                .map(simulator -> simulator.getCounters().serviceWriteCount())
                .orElseGet(() -> SentinelWriteMonitor.countMongoWrites(
                        mongoClient.orElseThrow().getDatabase(environment.target.database())));
    }

    private static Map<String, Long> indexByName(List<Long> pids) {
        return pids.stream().distinct().collect(Collectors.toMap(pid -> "pid-" + pid, pid -> pid));
    }

    /** Each task has its own thread, so that a node that does not answer delays no other reading. */
    private void startPoller(long intervalMillis, Runnable task) {
        ScheduledExecutorService poller =
                Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("bench-monitor"));
        pollers.add(poller);
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.warn("A poll failed", e);
            }
        };
        PeriodicTasks.scheduleTask(poller, guardedTask, 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    boolean hasPendingSnapshot() {
        return streams.filter(StreamMonitor::hasPendingSnapshot).isPresent();
    }

    /** Stops polling and returns the re-snapshots that status showed. */
    List<Resnapshot> finishMonitoring() {
        close();
        streams.ifPresent(StreamMonitor::pollStreams);
        return streams.map(StreamMonitor::finishTracking).orElse(List.of());
    }

    @Override
    public void close() {
        pollers.forEach(ExecutorService::shutdown);
        pollers.forEach(Uninterruptibles::awaitTerminationUninterruptibly);
        mongoClient.ifPresent(MongoClient::close);
    }
}
