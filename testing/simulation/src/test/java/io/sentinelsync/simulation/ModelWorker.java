package io.sentinelsync.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolClient;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import io.sentinelsync.replicator.scan.ScanMethods.ReadRequest;
import io.sentinelsync.replicator.scan.ScanMethods.RowsRequest;
import io.sentinelsync.replicator.scan.ScanWorker;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Runs the production {@link ScanWorker} on the model source and the simulated network. */
final class ModelWorker implements ScanWorker.ChunkSource {
    final NodeId id;

    /** The streams of each read. */
    final List<List<StreamId>> reads = new ArrayList<>();

    /** The channels of all reads, and of those for several streams. */
    final Set<Integer> readChannels = new HashSet<>();

    final Set<Integer> sharedChannels = new HashSet<>();

    private final Simulation simulation;
    private final List<CompletableFuture<?>> openCalls = new ArrayList<>();
    private final Map<PendingRange, Chunk> earlierChunks = new HashMap<>();
    private final Map<Chunk, StreamId> firstStreams = new HashMap<>();
    private ModelProcess process;
    private ScanWorker worker;

    long filteredReadCount;
    long sentDocumentCount;
    boolean isCutOffFromSource;
    boolean timesOutFilteredReads;
    /** The last revision of any stream's rules in this node's metadata. */
    int lastKnownRevision = Integer.MAX_VALUE;

    final Set<String> scannedCollections = new HashSet<>();

    /** The collections whose reads time out. */
    final Set<String> unreadableCollections = new HashSet<>();

    /** Replaces what this worker reads from the source. */
    UnaryOperator<Chunk> chunkTransform = chunk -> chunk;

    /** Runs when a leader asks for rows, before the worker handles the call. */
    Runnable beforeRowsRead = () -> {};

    /** Runs {@link #spoolClient}, which outlasts the crashes of the node's leaders and of this worker. */
    final ModelProcess clientProcess;

    final SpoolClient spoolClient;

    ModelWorker(Simulation simulation, NodeId id) {
        this.simulation = simulation;
        this.id = id;
        clientProcess = new ModelProcess(simulation, id);
        spoolClient = new SpoolClient(id, clientProcess, Simulation.SETTINGS.fetchInterval());
        startWorker();
    }

    /** Starts a process, unless one is running. */
    void startWorker() {
        if (process == null || process.isCrashed()) {
            process = new ModelProcess(simulation, id);
            worker = new ScanWorker(
                    this,
                    process,
                    simulation.workerLimits,
                    simulation.loop.getRandom().nextLong());
        }
    }

    void crashWorker() {
        process.crashProcess();
        List.copyOf(openCalls).forEach(call -> call.completeExceptionally(createConnectionError()));
    }

    void pauseWorker(Duration duration) {
        process.pauseProcess(duration);
    }

    @SuppressWarnings("unchecked") // The type of the request determines the method.
    <Q, R> CompletableFuture<R> handleRequest(RpcMethod<Q, R> method, Q request) {
        if (request instanceof RowsRequest rows && !rows.selection().isEmpty()) {
            beforeRowsRead.run();
        }
        if (process.isCrashed()) {
            return failedFuture(createConnectionError());
        }
        var arrival = new CompletableFuture<Q>();
        process.runTask(() -> arrival.complete(request));
        CompletableFuture<R> call = arrival.thenCompose(unused -> (CompletableFuture<R>)
                (request instanceof ReadRequest read ? worker.readChunk(read) : readRows((RowsRequest) request)));
        openCalls.removeIf(CompletableFuture::isDone);
        openCalls.add(call);
        return call;
    }

    @Override
    public CompletableFuture<Chunk> readChunk(
            List<StreamId> streams, PendingRange range, int maxDocumentCount, ScanWorker.FilterMode filterMode) {
        // The model source has no index.
        boolean allowsFilter = filterMode == ScanWorker.FilterMode.ANY;
        reads.add(streams);
        readChannels.add(range.channel());
        if (streams.size() > 1) {
            sharedChannels.add(range.channel());
        }
        scannedCollections.add(range.collection());
        filteredReadCount += allowsFilter ? 1 : 0;
        ModelProcess reader = process;
        return reader.callSource(() -> {
                    if (isCutOffFromSource) {
                        throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The node cannot reach the source.");
                    }
                    if (unreadableCollections.contains(range.collection())) {
                        throw new SourceException(SourceError.SOURCE_TIMEOUT, "The read has timed out.");
                    }
                    if (allowsFilter && timesOutFilteredReads) {
                        throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The filtered read timed out.");
                    }
                    return introduceDefect(
                            streams, range, chunkTransform.apply(simulation.source.readChunk(range, maxDocumentCount)));
                })
                .thenApplyAsync(chunk -> chunk, task -> reader.scheduleTask(simulation.chunkDelay.toNanos(), task));
    }

    @Override
    public CompletableFuture<Optional<DocumentKey>> findLastKey(PendingRange range) {
        return process.callSource(() -> simulation.source.findLastKey(range));
    }

    @Override
    public CompletableFuture<KeySample> sampleKeys(String collection) {
        return process.callSource(() -> simulation.source.sampleKeys(collection));
    }

    @Override
    public CompletableFuture<List<EncodedChunk>> evaluateChunk(
            List<ShardId> readerIds, String collection, Chunk chunk) {
        StreamId streamId = readerIds.get(0).getStreamId();
        StreamId ownerId = firstStreams.getOrDefault(chunk, streamId);
        return simulation.streams.stream()
                .flatMap(stream -> stream.listRules().stream()
                        .filter(rules -> rules.id().equals(ownerId) && rules.revision() <= lastKnownRevision)
                        .map(rules ->
                                simulation.defect == Defect.WORKER_KEEPS_FIRST_RULES ? rules.withFirstMasks() : rules))
                .findFirst()
                .map(rules -> CompletableFuture.supplyAsync(
                        () -> EncodedChunk.encodeShards(
                                collection, chunk, rules.createEvaluator(simulation.metadata), readerIds),
                        process.getExecutor()))
                .orElseGet(() ->
                        failedFuture(new ServiceException(ReplicatorError.STREAM_UNAVAILABLE, "No such stream.")));
    }

    private CompletableFuture<Bytes> readRows(RowsRequest request) {
        return worker.readRows(request).thenApply(rows -> {
            sentDocumentCount += request.selection().cardinality();
            return rows;
        });
    }

    private Chunk introduceDefect(List<StreamId> streams, PendingRange range, Chunk chunk) {
        if (simulation.defect == Defect.WORKER_HIDES_STALE_READ) {
            return new Chunk(
                    simulation.source.getLastCommit().sentinel,
                    chunk.documents(),
                    chunk.coveredRange(),
                    chunk.remainingRange());
        }
        if (simulation.defect == Defect.WORKER_USES_RULES_OF_FIRST_STREAM) {
            firstStreams.put(chunk, streams.get(0));
        } else if (simulation.defect == Defect.WORKER_REUSES_EARLIER_READ) {
            // This is a cache that trusts the sentinel's counter.
            return earlierChunks.merge(
                    range, chunk, (earlier, later) -> getCounter(earlier) > getCounter(later) ? earlier : later);
        }
        return chunk;
    }

    private static long getCounter(Chunk chunk) {
        return ((SentinelDocument) SentinelDocument.parse(chunk.sentinel())).counter();
    }

    private static ServiceException createConnectionError() {
        return new ServiceException(RpcError.RPC_UNAVAILABLE, "The connection was closed.");
    }
}
