package io.sentinelsync.storage.replica;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.storage.ShardReadPoint;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.CompactionBounds;
import io.sentinelsync.storage.engine.StoreView;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Serves reads and copies. Summaries, first pages and later pages have separate threads, so that a large download does
 * not delay a small read. Requests beyond a fixed number are refused, and the client asks another replica.
 */
public final class RequestHandlers implements AutoCloseable {
    private static final int MAX_PENDING_REQUESTS = 4096;
    private static final int THREAD_COUNT =
            Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

    /** Longer than the client waits for an answer. */
    private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(3);

    private record Pool(Executor executor, Semaphore permits, Timer timer) {}

    private final Function<ShardId, Optional<StreamReplica>> replicas;
    private final MeterRegistry meters;
    private final List<ExecutorService> executors = new ArrayList<>();

    public RequestHandlers(ReplicaEnvironment environment, Function<ShardId, Optional<StreamReplica>> replicas) {
        this.replicas = replicas;
        meters = environment.meters;
        Pool summaries = createPool("summary");
        Pool firstPages = createPool("first_page");
        Pool laterPages = createPool("later_page");
        Pool verification = createPool("verify");
        Rpc rpc = environment.cluster.rpc();
        rpc.register(
                StorageMethods.READ_SUMMARIES,
                request -> serveRead(
                        summaries,
                        request.point(),
                        (view, bounds) -> view.readSummaries(
                                request.items(), request.point().throughOpId())));
        rpc.register(
                StorageMethods.READ_PAGES,
                request -> serveRead(
                        request.items().stream()
                                        .anyMatch(range -> range.continuation().length() > 0)
                                ? laterPages
                                : firstPages,
                        request.point(),
                        (view, bounds) -> view.readPages(
                                request.items(), request.point().throughOpId(), request.maxBytes(), bounds)));
        rpc.register(
                StorageMethods.LIST_ROWS,
                request -> serveRead(
                        verification,
                        request.point(),
                        (view, bounds) -> request.items().stream()
                                .map(cursor -> view.listRows(
                                        cursor,
                                        request.point().throughOpId(),
                                        createRowReader(
                                                environment, request.point().shardId())))
                                .toList()));
        rpc.register(
                StorageMethods.LEASE_BUCKETS,
                request -> serveRead(summaries, request.point(), (view, bounds) -> {
                    getStore(request.point().shardId())
                            .leaseBuckets(request.items(), request.point().throughOpId());
                    return true;
                }));
        rpc.register(
                StorageMethods.OPEN_COPY, request -> getStore(request.shardId()).openCopySession(request));
        rpc.register(
                StorageMethods.READ_CHUNK,
                request -> getStore(request.shardId())
                        .runAtIndex(
                                0, environment.backgroundExecutor, () -> environment.copySource.readChunk(request)));
    }

    @Override
    public void close() {
        executors.forEach(ExecutorService::shutdown);
    }

    private <R> CompletableFuture<R> serveRead(
            Pool pool, ShardReadPoint point, BiFunction<StoreView, CompactionBounds, R> query) {
        ActiveStore store = getStore(point.shardId());
        if (!pool.permits().tryAcquire()) {
            throw createOverloadError();
        }
        long startNanos = System.nanoTime();
        return store.runAtIndex(point.logIndex(), pool.executor(), () -> {
                    if (System.nanoTime() - startNanos > MAX_QUEUE_TIME.toNanos()) {
                        throw createOverloadError();
                    }
                    return store.readView(point.throughOpId(), query);
                })
                .whenComplete((result, failure) -> {
                    pool.permits().release();
                    pool.timer().record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
                });
    }

    /** The result blocks while it reads a dictionary that this node's copy of the metadata lacks. */
    private static Function<Operation, Bytes> createRowReader(ReplicaEnvironment environment, ShardId shardId) {
        var decompressor = new RowDecompressor(shardId.getStreamId(), environment.cluster.metadata());
        return put -> {
            decompressor.loadDictionaries(List.of(put)).join();
            return decompressor.decompressRow(put.data());
        };
    }

    private ActiveStore getStore(ShardId shardId) {
        return replicas.apply(shardId)
                .flatMap(StreamReplica::getActiveStore)
                .orElseThrow(() -> new ServiceException(
                        StorageError.REPLICA_UNAVAILABLE,
                        "The node has no open replica of streamId=%s.".formatted(shardId)));
    }

    private Pool createPool(String kind) {
        ExecutorService executor =
                Executors.newFixedThreadPool(THREAD_COUNT, DaemonThreads.createFactory("storage-" + kind + "-%d"));
        executors.add(executor);
        return new Pool(
                new NewestFirstExecutor(executor, MAX_QUEUE_TIME, System::nanoTime),
                new Semaphore(MAX_PENDING_REQUESTS),
                meters.timer("sentinelsync.storage.read", "kind", kind));
    }

    private static ServiceException createOverloadError() {
        return new ServiceException(
                StorageError.REPLICA_UNAVAILABLE,
                "The node's read queue exceeds %d requests or %d s."
                        .formatted(MAX_PENDING_REQUESTS, MAX_QUEUE_TIME.toSeconds()));
    }
}
