package io.sentinelsync.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.AsyncCursor.Batch;
import io.sentinelsync.ingest.protocol.AsyncSource;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.protocol.IngestEnvironment;
import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.ingest.protocol.SpoolClient;
import io.sentinelsync.ingest.protocol.SpoolMethods;
import io.sentinelsync.ingest.protocol.SpoolNode;
import io.sentinelsync.ingest.protocol.SpoolSettings;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.Source;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs this node's spool while the metadata places one on it, and connects the node's streams to all spools. */
public final class IngestService implements AutoCloseable {
    public static final String SOURCE_LATENCY_METER = "sentinelsync.spool.source.latency.seconds";

    private final ClusterClient cluster;
    private final EventLog events;
    private final MeterRegistry meters;
    private final TraceLog trace;
    private final Consumer<Throwable> onFatalError;
    private final Source source;
    private final SentinelClient sentinel;
    private final IngestSettings settings;
    private final SpoolSettings spoolSettings;
    private final NodeEnvironment environment = new NodeEnvironment();
    private final SourceLatencyProbe latencyProbe = new SourceLatencyProbe(new SecureRandom().nextLong());
    private final SpoolClient spoolClient;
    private final SpoolDirectory directory;
    private final @Nullable MetadataView unconfirmedMetadata;
    private final ProvisionalSegments provisionalSegments;

    /** It is never shut down, because calls in progress complete on it. Its threads end when they are idle. */
    private final Executor pool = Executors.newCachedThreadPool(DaemonThreads.createFactory("ingest-%d"));

    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("ingest-placement"), new ThreadPoolExecutor.DiscardPolicy());
    private final Metadata.Subscription subscription;
    private volatile @Nullable SpoolNode running;

    /** A refused node still serves its copy of the spool, but its rules can be compiled for the wrong database name. */
    private volatile boolean isSourceRefused;

    // Confined to the executor.
    private Map<StreamId, StreamFilter> streamFilters = Map.of();
    private CompletableFuture<?> metadataCall = completedFuture(null);
    private List<Gauge> spoolMeters = List.of();
    private long reportedEvictedCounter;

    /** The caller closes the arguments after this service. */
    public IngestService(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            TraceLog trace,
            Consumer<Throwable> onFatalError,
            Source source,
            SentinelClient sentinel,
            IngestSettings settings,
            SpoolSettings spoolSettings) {
        this(cluster, events, meters, trace, onFatalError, source, sentinel, settings, spoolSettings, null);
    }

    /**
     * With {@code unconfirmedMetadata}, which can be stale, the spool is provisional: it only records events. It answers no
     * other node, changes no metadata, and deletes events only for lack of space.
     */
    public IngestService(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            TraceLog trace,
            Consumer<Throwable> onFatalError,
            Source source,
            SentinelClient sentinel,
            IngestSettings settings,
            SpoolSettings spoolSettings,
            @Nullable MetadataView unconfirmedMetadata) {
        this.unconfirmedMetadata = unconfirmedMetadata;
        this.cluster = cluster;
        this.events = events;
        this.meters = meters;
        this.trace = trace;
        this.onFatalError = onFatalError;
        this.source = source;
        this.sentinel = sentinel;
        this.settings = settings;
        this.spoolSettings = spoolSettings;
        spoolClient = new SpoolClient(cluster.nodeId(), environment, spoolSettings.fetchInterval());
        directory = new SpoolDirectory(settings.directory());
        provisionalSegments = new ProvisionalSegments(directory, settings.directory(), source);
        if (unconfirmedMetadata == null) {
            SpoolMethods.Registry registry = cluster.rpc()::register;
            // A read can wait in the spool while the reader reconnects.
            SpoolNode.registerHandlers(registry.withReplyCheck(this::checkEventsVerified), this::getSpoolNode);
            Gauge.builder(SOURCE_LATENCY_METER, () -> latencyProbe.computeLatencyNanos(System.nanoTime()) / 1e9)
                    .description("The time from a barrier's request until this node's reader has it; 0 if unmeasured")
                    .register(meters);
        }
        subscription = cluster.metadata().subscribe(metadataView -> executor.execute(this::reconcileSpool));
        PeriodicTasks.scheduleTask(executor, this::reconcileSpool, 1, 1, SECONDS);
    }

    /** Returns what opens the cursors of one leader of {@code shardId}. */
    public CursorRouter createRouter(ShardId shardId, StreamId rulesId, CollectionFilter filter) {
        return new CursorRouter(shardId, rulesId, filter, environment, environment);
    }

    /** Lets the peers copy the events that only this spool holds, and writes the recorded ones to its files. */
    @Override
    public void close() {
        subscription.close();
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
        SpoolNode current = running;
        // The handover's timer runs on the event loops, so it would never end without them.
        if (current != null
                && unconfirmedMetadata == null
                && !cluster.rpc().getEventLoops().isShuttingDown()) {
            current.handOverEvents().join();
        }
        stopSpool();
    }

    /** Deletes what a provisional spool has added. Call it after {@link #close}. */
    public void deleteProvisionalSegments() {
        provisionalSegments.deleteSegments();
    }

    private void checkEventsVerified() {
        OptionalLong generation = provisionalSegments.getRecordingGeneration();
        if (generation.isPresent() && !isGenerationVerified(generation.getAsLong())) {
            throw new ServiceException(
                    SpoolError.SPOOL_UNAVAILABLE,
                    "The node %s has not verified its connection to the source.".formatted(cluster.nodeId()));
        }
    }

    /** Generations never repeat, so the later read shows which connection the first result is about. */
    private boolean isGenerationVerified(long generation) {
        return sentinel.isConnectionVerified() && source.getConnectionGeneration() == generation;
    }

    private SpoolNode getSpoolNode() {
        checkEventsVerified();
        return Optional.ofNullable(running).orElseThrow(() -> createNoSpoolError(cluster.nodeId()));
    }

    /** Only a spool of an unknown format stops the node. After a failure of the disk, the next period tries again. */
    private void reconcileSpool() {
        try {
            if (unconfirmedMetadata != null) {
                startProvisionalSpool(unconfirmedMetadata);
                transferProvisionalMark();
                return;
            }
            if (!resolveProvisionalSegments()
                    && running == null
                    && provisionalSegments.getRecordingGeneration().isEmpty()) {
                return;
            }
            MetadataView metadata = cluster.metadata().getView();
            isSourceRefused = sentinel.findRefusal().isPresent();
            if (metadata.get(SpoolPlacement.KEY).isEmpty()) {
                updatePlacement(UnaryOperator.identity());
            }
            SpoolPlacement placement = SpoolPlacement.readFrom(metadata);
            if (placement.hasMember(cluster.nodeId())) {
                SpoolNode node = updateSpool(metadata);
                reportEviction(node.getStatus());
                if (placement.leavingMembers().contains(cluster.nodeId())
                        && node.isReplacedBy(Lists.transform(placement.listTargetVoters(), Member::id))) {
                    updatePlacement(latest -> latest.dropLeavingMembers(cluster.nodeId()::equals));
                }
            } else {
                stopSpool();
                directory.listSegments().forEach(directory::deleteSegment);
            }
        } catch (RuntimeException e) {
            if (ServiceException.hasCode(e, CoreError.UNKNOWN_FORMAT_VERSION)) {
                onFatalError.accept(e);
            } else {
                environment.reportDefect(e);
            }
        }
    }

    /** Returns false while it is unknown whether the marked segments come from the cluster's database. */
    private boolean resolveProvisionalSegments() {
        if (!provisionalSegments.isMarked()) {
            return true;
        }
        boolean isKept = sentinel.findRefusal().isEmpty() && canKeepProvisionalSegments();
        long markedGeneration = provisionalSegments.readMarkedGeneration();
        if (!isKept) {
            // The events in memory and the reader's position come from the same connection.
            stopSpool();
            provisionalSegments.deleteSegments();
        } else if (isGenerationVerified(markedGeneration)) {
            provisionalSegments.removeMark();
        } else {
            return false;
        }
        pool.execute(() -> provisionalSegments.deleteMarker(markedGeneration));
        return true;
    }

    /** While the source does not answer, the segments stay only if that delays neither the spool's start nor its replies. */
    private boolean canKeepProvisionalSegments() {
        try {
            return provisionalSegments.tryTransferMark(source.getConnectionGeneration());
        } catch (ServiceException e) {
            return running != null && !sentinel.isConnectionVerified();
        }
    }

    /** A spool without streams would purge every segment, so it does not start. */
    private void startProvisionalSpool(MetadataView metadata) {
        if (running == null
                && sentinel.findRefusal().isEmpty()
                && SpoolPlacement.readFrom(metadata).hasMember(cluster.nodeId())
                && !compileFilters(metadata).isEmpty()) {
            provisionalSegments.startRecording(source.getConnectionGeneration());
            updateSpool(metadata);
        }
    }

    /** Lets a provisional spool's reader continue after a reconnection. In a database without the marker, it records nothing. */
    private void transferProvisionalMark() {
        if (running == null) {
            return;
        }
        try {
            provisionalSegments.tryTransferMark(source.getConnectionGeneration());
        } catch (ServiceException e) {
            // The reader reports the source's failure, and the next period tries again.
        }
    }

    /** Creates the placement empty if there is none. Does nothing while an earlier update is in progress. */
    private void updatePlacement(UnaryOperator<SpoolPlacement> change) {
        if (metadataCall.isDone()) {
            metadataCall = cluster.metadata()
                    .update((latest, changes) ->
                            changes.put(SpoolPlacement.KEY, change.apply(SpoolPlacement.readFrom(latest))));
        }
    }

    private Map<StreamId, StreamFilter> compileFilters(MetadataView metadata) {
        Map<StreamId, StreamFilter> compiled = new TreeMap<>();
        for (StreamRecord stream : metadata.list(StreamRecord.TABLE)) {
            for (StreamRules rules : stream.listRules()) {
                Optional.ofNullable(streamFilters.get(rules.id()))
                        .or(() -> compileFilter(stream, rules))
                        .ifPresent(filter -> compiled.put(rules.id(), filter));
            }
        }
        return compiled;
    }

    private SpoolNode updateSpool(MetadataView metadata) {
        streamFilters = compileFilters(metadata);
        SpoolNode current = running;
        if (current == null) {
            var spool = new Spool(directory);
            current = new SpoolNode(
                    cluster.nodeId(),
                    spool,
                    streamFilters,
                    environment,
                    environment,
                    spoolSettings,
                    () -> computeMaxBytes(spool),
                    new SplittableRandom(new SecureRandom().nextLong()));
            spoolMeters = new SpoolMeters(meters, current::getStatus).registerGauges();
            running = current;
        } else {
            current.setStreamFilters(streamFilters);
        }
        return current;
    }

    /** Rules that do not compile stop only their own stream, whose leader reports the error. */
    private Optional<StreamFilter> compileFilter(StreamRecord stream, StreamRules streamRules) {
        try {
            CompiledRules rules = stream.compileSelection(streamRules, settings.database());
            return Optional.of(new StreamFilter(
                    stream.id(),
                    stream.ruleSet(),
                    stream.shardCount(),
                    CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes()),
                    (collection, document) -> isSourceRefused
                            ? CompiledRules.ALL_SHARDS
                            : rules.computeShardMask(collection, document, stream.shardCount())));
        } catch (ServiceException e) {
            return Optional.empty();
        }
    }

    private long computeMaxBytes(Spool spool) {
        long totalBytes = directory.getTotalBytes();
        return settings.computeMaxBytes(
                totalBytes,
                DiskBudget.computeSpoolSpaceBytes(totalBytes, directory.getFreeBytes(), spool.getBytesAfter(0)));
    }

    private void reportEviction(SpoolStatus status) {
        for (SpoolStatus.Backlog backlog : status.backlogs()) {
            if (backlog.counter() >= reportedEvictedCounter && backlog.counter() < status.evictedCounter()) {
                String message = """
                        The spool of node %s has reached maxBytes=%d and has discarded events that the stream has yet to \
                        read. Unless another spool or the source still has them, the stream re-snapshots. Remedy: fix \
                        what holds the stream back, or raise ingest.disk_percent.\
                        """.formatted(cluster.nodeId(), status.maxBytes());
                events.recordEvent(SpoolError.SPOOL_FULL, backlog.shardId().getStreamId(), message);
            }
        }
        reportedEvictedCounter = status.evictedCounter();
    }

    private void stopSpool() {
        SpoolNode current = running;
        if (current != null) {
            running = null;
            spoolMeters.forEach(meters::remove);
            current.close();
        }
    }

    private static ServiceException createNoSpoolError(NodeId node) {
        return new ServiceException(
                SpoolError.SPOOL_UNAVAILABLE, "The node %s has no spool, or is still loading it.".formatted(node));
    }

    /** Connects the protocol to this node's clock, threads, network and source. */
    private final class NodeEnvironment implements IngestEnvironment, AsyncSource {
        private final RateLimitedLogger logger = new RateLimitedLogger(IngestService.class);
        private final AtomicLong nextReadId = new AtomicLong(new SecureRandom().nextLong(1, Long.MAX_VALUE / 2));

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public void scheduleTask(long delayNanos, Runnable task) {
            try {
                PeriodicTasks.scheduleOnce(cluster.rpc().getEventLoops(), task, delayNanos, NANOSECONDS);
            } catch (RejectedExecutionException e) {
                // The node is stopping.
            }
        }

        @Override
        public Executor getExecutor() {
            return pool;
        }

        @Override
        public List<NodeId> listSpools() {
            SpoolPlacement placement =
                    SpoolPlacement.readFrom(cluster.metadata().getView());
            Stream<NodeId> staying = placement.listTargetVoters().stream().map(Member::id);
            return Stream.concat(staying, placement.leavingMembers().stream()).toList();
        }

        @Override
        public <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout) {
            return cluster.metadata()
                    .getView()
                    .get(NodeRecord.TABLE.getKey(node))
                    .map(record -> cluster.rpc().call(record.address(), method, request, timeout))
                    .orElseGet(() -> failedFuture(createNoSpoolError(node)));
        }

        @Override
        public boolean hasFailed(NodeId node) {
            return cluster.metadata()
                    .getView()
                    .get(NodeRecord.TABLE.getKey(node))
                    .filter(NodeRecord::failed)
                    .isPresent();
        }

        @Override
        public SentinelEpoch getEpoch() {
            return SentinelEpoch.readFrom(cluster.metadata().getView());
        }

        @Override
        public boolean hasFeatureLevel6() {
            return cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_6);
        }

        @Override
        public boolean hasFeatureLevel7() {
            return cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_7);
        }

        @Override
        public SpoolClient getSpoolClient() {
            return spoolClient;
        }

        @Override
        public long createReadId() {
            return nextReadId.getAndIncrement();
        }

        @Override
        public void reportDefect(Throwable failure) {
            if (failure instanceof Error) {
                onFatalError.accept(failure);
            } else {
                logger.atError()
                        .setCause(failure)
                        .log("{}: A task of a spool or its cursor failed and is repeated.", CoreError.INTERNAL_ERROR);
            }
        }

        @Override
        public CompletableFuture<?> checkCollections(CollectionFilter filter) {
            return CompletableFuture.runAsync(() -> source.checkCollections(filter), pool);
        }

        @Override
        public CompletableFuture<AsyncCursor> openCursor(
                ShardId owner, CollectionFilter filter, @Nullable ResumeToken token) {
            if (!owner.equals(SourceReader.READER_ID)) {
                return supplyAsync(() -> new PooledCursor(source.openCursor(owner, filter, token)), pool);
            }
            Optional<ServiceException> refusal = sentinel.findRefusal();
            int readerIndex = listSpools().indexOf(cluster.nodeId());
            return refusal.isPresent()
                    ? failedFuture(refusal.get())
                    : supplyAsync(() -> new PooledCursor(openReaderCursor(readerIndex, filter, token)), pool);
        }

        private ChangeCursor openReaderCursor(int readerIndex, CollectionFilter filter, @Nullable ResumeToken token) {
            while (true) {
                long generation = source.getConnectionGeneration();
                ChangeCursor cursor = source.openSharedCursor(SourceReader.READER_ID, readerIndex, filter, token);
                boolean isVerified = sentinel.isConnectionVerified();
                if (source.getConnectionGeneration() == generation) {
                    return new ReaderCursor(cursor, generation, isVerified);
                }
                // The cursor can belong to either connection.
                cursor.close();
            }
        }

        @Override
        public CompletableFuture<ParsedSentinel> readSentinel() {
            return supplyAsync(() -> SentinelDocument.parse(source.readSentinel()), pool);
        }

        @Override
        public void requestBump() {
            sentinel.requestBarrier(SourceReader.READER_ID, 0);
        }
    }

    /**
     * Delivers events of an unverified connection only into segments that are marked with its generation. A failed fetch
     * makes the reader open another cursor, which starts a new segment.
     */
    private final class ReaderCursor implements ChangeCursor {
        private final ChangeCursor cursor;
        private final long generation;
        private volatile boolean wasVerified;

        ReaderCursor(ChangeCursor cursor, long generation, boolean isVerified) {
            this.cursor = cursor;
            this.generation = generation;
            wasVerified = isVerified;
        }

        @Override
        public List<ChangeEvent> fetchBatch(long targetBytes) {
            List<ChangeEvent> batch = cursor.fetchBatch(targetBytes);
            if (!wasVerified && isGenerationVerified(generation)) {
                wasVerified = true;
            }
            // A verified cursor on a secondary survives an election, after which its fetch verifies the new connection.
            boolean isRecordable = wasVerified
                    ? sentinel.isConnectionVerified()
                    : source.getConnectionGeneration() == generation && provisionalSegments.tryMarkSegments(generation);
            if (!isRecordable) {
                throw new ServiceException(
                        SpoolError.SPOOL_UNAVAILABLE,
                        "The node %s has reconnected to the source, and one of the two connections is not verified."
                                .formatted(cluster.nodeId()));
            }
            return batch;
        }

        @Override
        public boolean hasAdvanced() {
            return cursor.hasAdvanced();
        }

        @Override
        public void setReadAhead(boolean isAllowed) {
            cursor.setReadAhead(isAllowed);
        }

        @Override
        public boolean hasRequestedEvents() {
            return cursor.hasRequestedEvents();
        }

        @Override
        public void close() {
            cursor.close();
        }
    }

    /** Runs the fetches of a cursor on the pool, and traces and times the bumps that they return. */
    private final class PooledCursor implements AsyncCursor {
        private final ChangeCursor cursor;

        PooledCursor(ChangeCursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public CompletableFuture<Batch> fetchBatch(long targetBytes) {
            return supplyAsync(() -> new Batch(traceBumps(cursor.fetchBatch(targetBytes)), cursor.hasAdvanced()), pool);
        }

        @Override
        public void setReadAhead(boolean isAllowed) {
            cursor.setReadAhead(isAllowed);
        }

        @Override
        public boolean hasRequestedEvents() {
            return cursor.hasRequestedEvents();
        }

        @Override
        public void close() {
            cursor.close();
        }

        private List<ChangeEvent> traceBumps(List<ChangeEvent> batch) {
            long nowNanos = System.nanoTime();
            for (ChangeEvent event : batch) {
                if (event instanceof ChangeEvent.SentinelChange change
                        && SentinelDocument.parse(change.document()) instanceof SentinelDocument bump
                        && bump.counter() <= CheckpointIds.MAX_COUNTER) {
                    trace.recordEvent(TracePoint.BUMP_READ, bump.getCheckpointId(), 0, nowNanos);
                    if (cursor instanceof ReaderCursor) {
                        latencyProbe
                                .observeBump(bump, nowNanos)
                                .ifPresent(barrier -> sentinel.requestBarrier(barrier.shardId(), barrier.nonce()));
                    }
                }
            }
            return batch;
        }
    }
}
