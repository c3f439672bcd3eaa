package io.sentinelsync.replicator.scan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import io.sentinelsync.replicator.scan.ScanWorker.FilterMode;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.runtime.ScanFilters;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.compression.RowCompressor;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.bson.BsonDocument;

/** Runs this node's {@link ScanWorker} on the real source and network, and connects the node's leaders to all workers. */
public final class ScanService implements ScanEnvironment, ScanWorker.ChunkSource, AutoCloseable {
    private record StreamEvaluator(StreamId streamId, SyncRules rules, DocumentEvaluator evaluator) {}

    private static final Duration METADATA_TIMEOUT = FailureTimeouts.scaleMillis(500);

    private final ClusterClient cluster;
    private final BackgroundBudget backgroundBudget;
    private final Source source;
    private final String database;
    private final Executor blockingPool;
    private final CollectionSplitter splitter;
    private final Counter sourceBytes;
    private final Counter rowBytes;

    /** Separate from the pool for change events, so that those never queue behind a chunk. */
    private final ExecutorService scanPool;

    /** By {@link StreamRules#id}, which is the ID in a leader's requests and names rules that never change. */
    private final Cache<StreamId, StreamEvaluator> evaluators =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();

    private ScanService(
            ClusterClient cluster,
            MeterRegistry meters,
            BackgroundBudget backgroundBudget,
            Source source,
            ReplicatorSettings settings,
            Executor blockingPool) {
        this.cluster = cluster;
        this.backgroundBudget = backgroundBudget;
        this.source = source;
        this.blockingPool = blockingPool;
        database = settings.database();
        splitter = new CollectionSplitter(source);
        sourceBytes = meters.counter("sentinelsync.replicator.scan.source.bytes");
        rowBytes = meters.counter("sentinelsync.replicator.scan.row.bytes");
        scanPool =
                Executors.newFixedThreadPool(settings.threadCount(), DaemonThreads.createFactory("replicator-scan-%d"));
    }

    public static ScanService start(
            ClusterClient cluster,
            MeterRegistry meters,
            BackgroundBudget backgroundBudget,
            Source source,
            ReplicatorSettings settings,
            Executor blockingPool) {
        var service = new ScanService(cluster, meters, backgroundBudget, source, settings, blockingPool);
        var limits = new WorkerLimits(
                Math.max(1, settings.memoryBytes() / 4), settings.threadCount(), settings.scanBytesPerSecond());
        service.registerHandlers(new ScanWorker(service, service, limits, new SecureRandom().nextLong()));
        return service;
    }

    public CollectionSplitter getSplitter() {
        return splitter;
    }

    @Override
    public CompletableFuture<Chunk> readChunk(
            List<StreamId> streams, PendingRange range, int maxDocumentCount, FilterMode filterMode) {
        return CompletableFuture.supplyAsync(
                () -> {
                    BsonDocument filter = filterMode == FilterMode.NONE
                            ? new BsonDocument()
                            : uniteFilters(streams, range.collection());
                    if (filterMode == FilterMode.INDEXED
                            && !filter.isEmpty()
                            && !source.isFilterIndexed(range.collection(), filter)) {
                        filter = new BsonDocument();
                    }
                    Chunk chunk = source.readChunk(
                            findStreamId(streams.get(0)), range.collection(), range.keys(), filter, maxDocumentCount);
                    sourceBytes.increment((double) chunk.countBytes());
                    return chunk;
                },
                blockingPool);
    }

    @Override
    public CompletableFuture<Optional<DocumentKey>> findLastKey(PendingRange range) {
        return CompletableFuture.supplyAsync(() -> source.findLastKey(range.collection(), range.keys()), blockingPool);
    }

    @Override
    public CompletableFuture<KeySample> sampleKeys(String collection) {
        return CompletableFuture.supplyAsync(() -> source.sampleKeys(collection), blockingPool);
    }

    @Override
    public CompletableFuture<List<EncodedChunk>> evaluateChunk(
            List<ShardId> readerIds, String collection, Chunk chunk) {
        return CompletableFuture.supplyAsync(
                () -> EncodedChunk.encodeShards(
                        collection,
                        chunk,
                        getRules(readerIds.get(0).getStreamId()).evaluator(),
                        readerIds),
                scanPool);
    }

    @Override
    public NodeId getNodeId() {
        return cluster.nodeId();
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        return backgroundBudget;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        CompletableFuture.delayedExecutor(delayNanos, NANOSECONDS, blockingPool).execute(task);
    }

    @Override
    public Executor getExecutor() {
        return scanPool;
    }

    @Override
    public List<NodeId> listWorkers() {
        return cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR) && node.acceptsPlacement())
                .map(NodeRecord::id)
                .toList();
    }

    @Override
    public boolean isAlive(NodeId node) {
        return cluster.liveness().isAlive(node);
    }

    @Override
    public <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        // If the node was removed meanwhile, this node answers that it holds no such rows.
        return cluster.callNodeOrSelf(node, method, request, timeout);
    }

    @Override
    public void close() {
        scanPool.shutdown();
    }

    private void registerHandlers(ScanWorker worker) {
        Rpc rpc = cluster.rpc();
        for (var method : List.of(ScanMethods.READ_CHUNK, ScanMethods.READ_CHUNK_WITH_MOVES, ScanMethods.READ_TAIL)) {
            rpc.register(
                    method,
                    request -> awaitRules(request.readerId().getStreamId())
                            .thenCompose(unused -> worker.readChunk(request)));
        }
        rpc.register(
                ScanMethods.READ_ROWS,
                request -> worker.readRows(request).thenApply(rows -> {
                    rowBytes.increment(rows.length());
                    return rows;
                }));
        rpc.register(
                ScanMethods.SPLIT_COLLECTION,
                request -> CompletableFuture.supplyAsync(() -> splitter.findOrCreateSplit(request), blockingPool));
    }

    /** Refreshes the metadata if it lacks {@code rulesId}. Fails soon if it cannot, so that the leader asks another worker. */
    private CompletableFuture<?> awaitRules(StreamId rulesId) {
        Metadata metadata = cluster.metadata();
        if (evaluators.getIfPresent(rulesId) != null
                || StreamRecord.findByRulesId(metadata.getView(), rulesId).isPresent()) {
            return CompletableFuture.completedFuture(true);
        }
        return metadata.readLatest()
                .orTimeout(METADATA_TIMEOUT.toNanos(), NANOSECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new ServiceException(
                        ClusterError.METADATA_UNAVAILABLE,
                        "The worker %s lacks the rules with rulesId=%s and cannot read the metadata."
                                .formatted(cluster.nodeId(), rulesId),
                        failure)));
    }

    private BsonDocument uniteFilters(List<StreamId> streams, String collection) {
        List<BsonDocument> filters = new ArrayList<>();
        for (StreamId streamId : streams) {
            try {
                filters.add(getRules(streamId).rules().getScanFilter(collection));
            } catch (ServiceException e) {
                // The stream's evaluation fails in the same way and reports it. The other streams get their chunk.
                return new BsonDocument();
            }
        }
        return ScanFilters.uniteFilters(filters);
    }

    private StreamEvaluator getRules(StreamId rulesId) {
        StreamEvaluator known = evaluators.getIfPresent(rulesId);
        return known != null ? known : evaluators.asMap().computeIfAbsent(rulesId, this::createEvaluator);
    }

    private StreamEvaluator createEvaluator(StreamId rulesId) {
        Metadata metadata = cluster.metadata();
        StreamRecord stream = StreamRecord.findByRulesId(metadata.getView(), rulesId)
                .orElseThrow(() -> new ServiceException(
                        ReplicatorError.STREAM_UNAVAILABLE,
                        "No stream has rules with rulesId=%s any more.".formatted(rulesId)));
        StreamRules rules = stream.findRules(rulesId).orElseThrow();
        return new StreamEvaluator(
                stream.id(),
                stream.compileSelection(rules, database),
                DocumentEvaluator.createForRevision(
                                stream, rules, database, () -> SentinelEpoch.NONE, () -> SentinelEpoch.NONE)
                        .withCompression(new RowCompressor(stream.id(), metadata, blockingPool)::compressRow));
    }

    /** Returns the ID for the comment of a query. Rules that cannot be found must not fail the read of other streams. */
    private StreamId findStreamId(StreamId rulesId) {
        try {
            return getRules(rulesId).streamId();
        } catch (ServiceException e) {
            return rulesId;
        }
    }
}
