package io.sentinelsync.control.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.service.HeadTimeline;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway's {@link ClientStore} up to date, and serves it to all nodes. It runs on threads of its own, and its failures
 * only make the list incomplete. Thread-safe.
 */
public final class ClientDirectory implements AutoCloseable {
    private static final RateLimitedLogger LOG = new RateLimitedLogger(ClientDirectory.class);
    private static final long MAX_ENTRY_BYTES = 512L << 20;
    private static final long MAX_UPDATE_AGE_NANOS = SECONDS.toNanos(60);
    private static final int MAX_QUEUED_READS = 256;
    private static final Map<String, Duration> METRIC_AGES =
            Map.of("5m", Duration.ofMinutes(5), "1h", Duration.ofHours(1), "1d", Duration.ofDays(1));

    private record OpenStore(ClientStore store, ClientRecorder recorder, ClientPruner pruner, ClientCopier copier) {}

    private final ClusterClient cluster;
    private final BiConsumer<Map<StreamId, Long>, Consumer<ClientObservation>> observer;
    private final RocksResources rocks;
    private final DiskBudget diskBudget;
    private final Path directory;
    private final LaggingStreams laggingStreams = new LaggingStreams();
    private final ScheduledExecutorService writer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("clients-writer"));
    private final ExecutorService reader = new ThreadPoolExecutor(
            1,
            1,
            0,
            SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_READS),
            DaemonThreads.createFactory("clients-reader"));
    private Map<StreamId, Long> streamTimes = Map.of();
    private volatile @Nullable OpenStore openStore;
    private volatile long updatedAtNanos = System.nanoTime();

    /** {@code observer} is {@code GatewayService.observeClients}. */
    public ClientDirectory(
            ClusterClient cluster,
            MeterRegistry meters,
            BiConsumer<Map<StreamId, Long>, Consumer<ClientObservation>> observer,
            RocksResources rocks,
            DiskBudget diskBudget,
            Path directory) {
        this.cluster = cluster;
        this.observer = observer;
        this.rocks = rocks;
        this.diskBudget = diskBudget;
        this.directory = directory;
        ClientMethods.registerMethods(cluster.rpc(), this::getStore, reader, this::submitWrite);
        METRIC_AGES.forEach((label, age) -> {
            registerGauge(meters, label, age, true);
            registerGauge(meters, label, age, false);
        });
        PeriodicTasks.scheduleTask(writer, this::runUpdate, 0, ClientRecorder.INTERVAL.toMillis(), MILLISECONDS);
    }

    /** Stores the connections that have closed since the last update. */
    @Override
    public void close() {
        reader.shutdownNow();
        writer.execute(() -> {
            if (openStore != null) {
                updateStore(false);
            }
            closeStore();
        });
        MoreExecutors.shutdownAndAwaitTermination(writer, Duration.ofSeconds(20));
    }

    private void runUpdate() {
        var replicator = new ReplicatorClient(cluster);
        List<StreamStatus> statuses = Futures.collectAll(cluster.metadata().getView().list(StreamRecord.TABLE).stream()
                        .map(stream -> replicator.getStatuses(stream).thenApply(ShardStatuses::mergeStatuses)))
                .join();
        streamTimes = laggingStreams.applyStatuses(
                statuses, HeadTimeline.readFrom(cluster.metadata().getView()), System.currentTimeMillis());
        updateStore(true);
    }

    private void updateStore(boolean prunesEntries) {
        if (!cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_6)) {
            observer.accept(streamTimes, unused -> {});
            return;
        }
        if (!diskBudget.admitsWrites()) {
            return;
        }
        try {
            OpenStore open = ensureOpen();
            long nowMillis = System.currentTimeMillis();
            open.recorder().recordClients(consumer -> observer.accept(streamTimes, consumer), nowMillis);
            open.store().flushWrites();
            updatedAtNanos = System.nanoTime();
            if (prunesEntries) {
                open.pruner()
                        .pruneEntries(new ClientQueries(cluster).createPeerReader(), !streamTimes.isEmpty(), nowMillis);
                if (streamTimes.isEmpty()) {
                    open.copier().copyEntries();
                }
            }
        } catch (ServiceException e) {
            closeStore();
            boolean isDamaged = ServiceException.hasCode(e, RocksError.DATABASE_CORRUPTED)
                    || ServiceException.hasCode(e, CoreError.MALFORMED_DATA);
            LOG.atWarn()
                    .log(
                            "The list of clients in directory={} failed, and {}. {}: {}",
                            directory,
                            isDamaged ? "starts again without its offline clients" : "will be reopened",
                            e.getCode(),
                            e.getMessage());
            if (isDamaged) {
                RocksStore.deleteDirectory(directory);
            }
        }
    }

    /** Each other gateway sends one batch in an interval, which bounds the queue while the store accepts calls. */
    private void submitWrite(Runnable write) {
        getStore();
        writer.execute(write);
    }

    private OpenStore ensureOpen() {
        OpenStore open = openStore;
        if (open == null) {
            ClientStore store = ClientStore.open(rocks, directory);
            open = new OpenStore(
                    store,
                    new ClientRecorder(store, laggingStreams),
                    new ClientPruner(store, MAX_ENTRY_BYTES),
                    new ClientCopier(cluster, store));
            openStore = open;
        }
        return open;
    }

    private void closeStore() {
        OpenStore open = openStore;
        openStore = null;
        if (open != null) {
            open.store().close();
        }
    }

    /** Refuses a store that is out of date, because it would call clients current that can have disconnected. */
    private ClientStore getStore() {
        OpenStore open = openStore;
        if (open == null || System.nanoTime() - updatedAtNanos > MAX_UPDATE_AGE_NANOS) {
            throw new ServiceException(
                    ServerError.NODE_STARTING, "This node has not updated its list of clients in the last minute.");
        }
        return open.store();
    }

    private void registerGauge(MeterRegistry meters, String label, Duration age, boolean isConnected) {
        Gauge.builder("sentinelsync.gateway.stale.clients", () -> {
                    OpenStore open = openStore;
                    return open == null
                            ? 0
                            : open.store().countStaleEntries(isConnected, System.currentTimeMillis() - age.toMillis());
                })
                .description(
                        "Clients whose data is older than the label. A client that has moved to another gateway counts as offline for some minutes")
                .tags("older_than", label, "connected", Boolean.toString(isConnected))
                .register(meters);
    }
}
