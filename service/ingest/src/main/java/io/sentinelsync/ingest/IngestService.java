package io.sentinelsync.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.ingest.protocol.SpoolMethods;
import io.sentinelsync.ingest.protocol.SpoolNode;
import io.sentinelsync.ingest.protocol.SpoolSettings;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.Source;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's spool while the metadata places one on it, and connects the node's streams to all spools. */
public final class IngestService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IngestService.class);

    private record RunningSpool(SpoolNode node, SpoolMeters meters) {}

    private final ClusterClient cluster;
    private final EventLog events;
    private final MeterRegistry meters;
    private final TraceLog trace;
    private final Consumer<Throwable> onFatalError;
    private final Source source;
    private final SentinelClient sentinel;
    private final IngestSettings settings;
    private final SpoolSettings spoolSettings;
    private final ClusterEnvironment environment;
    private final SpoolDirectory directory;
    private final ExecutorService pool = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            MINUTES,
            new SynchronousQueue<>(),
            DaemonThreads.createFactory("ingest-%d"),
            new ThreadPoolExecutor.DiscardPolicy());
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1, DaemonThreads.createFactory("ingest-placement"), new ThreadPoolExecutor.DiscardPolicy());
    private final Metadata.Subscription subscription;
    private volatile @Nullable RunningSpool running;

    /** A refused node still serves its copy of the spool, but its rules can be compiled for the wrong database name. */
    private volatile boolean isSourceRefused;

    // Confined to the executor.
    private Map<StreamId, StreamFilter> streamFilters = Map.of();
    private CompletableFuture<?> metadataCall = completedFuture(null);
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
        this.cluster = cluster;
        this.events = events;
        this.meters = meters;
        this.trace = trace;
        this.onFatalError = onFatalError;
        this.source = source;
        this.sentinel = sentinel;
        this.settings = settings;
        this.spoolSettings = spoolSettings;
        environment = new ClusterEnvironment(cluster, onFatalError, pool);
        directory = new SpoolDirectory(settings.directory());
        SpoolMethods.registerHandlers(cluster.rpc()::register, this::getSpoolNode);
        subscription = cluster.metadata().subscribe(snapshot -> executor.execute(this::reconcileSpool));
        PeriodicTasks.scheduleTask(executor, this::reconcileSpool, 1, 1, SECONDS);
    }

    /** Returns what opens the cursors of one leader of {@code streamId}. */
    public CursorRouter createRouter(StreamId streamId, StreamId rulesId, CollectionFilter filter) {
        var direct = new CursorRouter.DirectSource() {
            @Override
            public CompletableFuture<?> prepareCollections() {
                return CompletableFuture.runAsync(() -> source.checkCollections(filter), pool);
            }

            @Override
            public CompletableFuture<AsyncCursor> openCursor(@Nullable ResumeToken token) {
                return CompletableFuture.supplyAsync(
                        () -> AsyncCursor.wrapCursor(source.openCursor(streamId, filter, token), pool, events -> {}),
                        pool);
            }

            @Override
            public void requestBarrier(long nonce) {
                sentinel.requestBarrier(SourceReader.READER_ID, nonce);
            }

            @Override
            public CompletableFuture<ParsedSentinel> readSentinel() {
                return CompletableFuture.supplyAsync(() -> SentinelDocument.parse(source.readSentinel()), pool);
            }
        };
        return new CursorRouter(streamId, rulesId, direct, environment);
    }

    /** Lets the peers copy the events that only this spool holds, and writes the recorded ones to its files. */
    @Override
    public void close() {
        subscription.close();
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
        RunningSpool current = running;
        if (current != null) {
            current.node().handOverEvents().join();
        }
        stopSpool();
        pool.shutdown();
    }

    private SpoolNode getSpoolNode() {
        RunningSpool current = running;
        if (current == null) {
            throw ClusterEnvironment.createNoSpoolError(cluster.nodeId());
        }
        return current.node();
    }

    /** Only a spool of an unknown format stops the node. After a failure of the disk, the next period tries again. */
    private void reconcileSpool() {
        try {
            MetadataSnapshot metadata = cluster.metadata().getSnapshot();
            isSourceRefused = sentinel.findRefusal().isPresent();
            requestPlacement(metadata);
            SpoolPlacement placement = SpoolPlacement.readFrom(metadata);
            if (placement.hasMember(cluster.nodeId())) {
                SpoolNode node = updateSpool(metadata);
                reportEviction(node.getStatus());
                leaveIfReplaced(node, placement);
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

    private void requestPlacement(MetadataSnapshot metadata) {
        if (metadata.isEnabled(FeatureLevel.LEVEL_2)
                && metadata.get(SpoolPlacement.KEY).isEmpty()
                && metadataCall.isDone()) {
            metadataCall = cluster.metadata().update((latest, changes) -> {
                if (latest.get(SpoolPlacement.KEY).isEmpty()) {
                    changes.put(SpoolPlacement.KEY, SpoolPlacement.EMPTY);
                }
            });
        }
    }

    private SpoolNode updateSpool(MetadataSnapshot metadata) {
        Map<StreamId, StreamFilter> previous = streamFilters;
        Map<StreamId, StreamFilter> compiled = new TreeMap<>();
        for (StreamRecord stream : metadata.list(StreamRecord.TABLE)) {
            for (StreamRules rules : stream.listRules()) {
                Optional.ofNullable(previous.get(rules.id()))
                        .or(() -> compileFilter(stream, rules))
                        .ifPresent(filter -> compiled.put(rules.id(), filter));
            }
        }
        streamFilters = ImmutableMap.copyOf(compiled);
        RunningSpool current = running;
        if (current == null) {
            var spool = new Spool(directory);
            var node = new SpoolNode(
                    cluster.nodeId(),
                    spool,
                    streamFilters,
                    new ReaderSource(),
                    environment,
                    spoolSettings,
                    () -> computeMaxBytes(spool),
                    new SplittableRandom(new SecureRandom().nextLong()));
            current = new RunningSpool(node, new SpoolMeters(meters, node::getStatus));
            running = current;
        } else if (!streamFilters.equals(previous)) {
            current.node().setStreamFilters(streamFilters);
        }
        return current.node();
    }

    /** Rules that do not compile stop only their own stream, whose leader reports the error. */
    private Optional<StreamFilter> compileFilter(StreamRecord stream, StreamRules streamRules) {
        try {
            SyncRules rules = stream.compileRules(streamRules, settings.database());
            return Optional.of(new StreamFilter(
                    stream.id(),
                    CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes()),
                    (collection, document) -> isSourceRefused || rules.mayYieldRows(collection, document)));
        } catch (ServiceException e) {
            LOG.debug("The spool does not serve streamId={}.", stream.id(), e);
            return Optional.empty();
        }
    }

    private long computeMaxBytes(Spool spool) {
        return settings.computeMaxBytes(
                directory.getTotalBytes(),
                DiskBudget.computeSpoolSpaceBytes(
                        directory.getTotalBytes(), directory.getFreeBytes(), spool.getBytesAfter(0)));
    }

    private void reportEviction(SpoolStatus status) {
        for (SpoolStatus.Backlog backlog : status.backlogs()) {
            if (backlog.counter() >= reportedEvictedCounter && backlog.counter() < status.evictedCounter()) {
                String message = """
                        The spool of node %s has reached maxBytes=%d and has discarded events that the stream has yet to \
                        read. Unless another spool or the source still has them, the stream re-snapshots. Remedy: fix \
                        what holds the stream back, or raise ingest.disk_percent.\
                        """.formatted(cluster.nodeId(), status.maxBytes());
                events.recordEvent(SpoolError.SPOOL_FULL, backlog.streamId(), message);
            }
        }
        reportedEvictedCounter = status.evictedCounter();
    }

    private void leaveIfReplaced(SpoolNode node, SpoolPlacement placement) {
        NodeId self = cluster.nodeId();
        if (placement.leavingMembers().contains(self)
                && metadataCall.isDone()
                && node.isReplacedBy(Lists.transform(placement.listTargetVoters(), Member::id))) {
            metadataCall = cluster.metadata()
                    .update((snapshot, changes) -> changes.put(
                            SpoolPlacement.KEY,
                            SpoolPlacement.readFrom(snapshot).dropLeavingMembers(self::equals)));
        }
    }

    private void stopSpool() {
        RunningSpool current = running;
        if (current != null) {
            running = null;
            current.meters().close();
            current.node().close();
        }
    }

    private final class ReaderSource implements SourceReader.SharedSource {
        @Override
        public CompletableFuture<AsyncCursor> openCursor(CollectionFilter coverage, @Nullable ResumeToken token) {
            Optional<ServiceException> refusal = sentinel.findRefusal();
            if (refusal.isPresent()) {
                return failedFuture(refusal.get());
            }
            int readerIndex = environment.listSpools().indexOf(cluster.nodeId());
            return CompletableFuture.supplyAsync(
                    () -> AsyncCursor.wrapCursor(
                            source.openSharedCursor(SourceReader.READER_ID, readerIndex, coverage, token),
                            pool,
                            this::traceBumps),
                    pool);
        }

        private void traceBumps(List<ChangeEvent> events) {
            long nowNanos = System.nanoTime();
            for (ChangeEvent event : events) {
                if (event instanceof ChangeEvent.SentinelChange change
                        && SentinelDocument.parse(change.document()) instanceof SentinelDocument bump
                        && bump.counter() <= CheckpointIds.MAX_COUNTER) {
                    trace.recordEvent(TracePoint.BUMP_READ, bump.getCheckpointId(), 0, nowNanos);
                }
            }
        }

        @Override
        public CompletableFuture<ParsedSentinel> readSentinel() {
            return CompletableFuture.supplyAsync(() -> SentinelDocument.parse(source.readSentinel()), pool);
        }

        @Override
        public void requestBarrier(long nonce) {
            sentinel.requestBarrier(SourceReader.READER_ID, nonce);
        }
    }
}
