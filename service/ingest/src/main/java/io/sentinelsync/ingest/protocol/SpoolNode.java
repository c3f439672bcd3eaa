package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.CounterRange;
import io.sentinelsync.ingest.protocol.SpoolMethods.PeerState;
import io.sentinelsync.ingest.protocol.SpoolMethods.SilenceReport;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
import io.sentinelsync.ingest.spool.HeldEvents;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.CollectionFilter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one spool: decides whether it reads the source or only copies, and flushes and purges it. It needs no metadata
 * quorum, no stream leader and no consumer. Thread-safe.
 *
 * <p>A spool reads the source unless it hears two live readers among the spools that precede it in the placement.
 */
public final class SpoolNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolNode.class);

    /** The last events before a pause of the source wait for a timer, which runs for this many fetch intervals after them. */
    private static final int REPLY_TIMER_COUNT = 3;

    /** The period of flushes, copies and the supervision of the reader. */
    private static final long SHORT_PERIOD_NANOS = MILLISECONDS.toNanos(100);

    /** The period of syncs, purges and reads of the sentinel. */
    private static final long LONG_PERIOD_NANOS = SECONDS.toNanos(1);

    /** The events of the last seconds are still being copied, so a single copy of them is normal. */
    private static final int SETTLING_PURGE_COUNT = 5;

    /** A node that is stopping waits no longer for peers that have stopped copying. */
    private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** A spool that has stood in for a reader closes its cursor only when both have been live for this long. */
    private static final long STAND_IN_NANOS = SECONDS.toNanos(3);

    /**
     * A stream can commit a position after it has reported that it needs no events, so that report expires. The timeout is
     * shorter than the 30 s for which the spool keeps every segment.
     */
    private static final long EMPTY_REPORT_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** {@code counter} is {@link Long#MAX_VALUE} if the stream needs no events. */
    private record PositionReport(long counter, long receivedAtNanos) {}

    private final NodeId nodeId;
    private final Spool spool;
    private final IngestEnvironment environment;
    private final LongSupplier maxBytes;
    private final SpoolPeers peers;
    private final SpoolServer server;
    private final SharedReadServer sharedServer;
    private final long fetchIntervalNanos;
    private final AtomicBoolean isReplyTimerRunning = new AtomicBoolean();
    private final SegmentCopier copier;
    private final SourceReader reader;
    private final WriteRate writeRate;
    private final Map<ShardId, PositionReport> positionReports = new ConcurrentHashMap<>();
    private volatile Map<StreamId, StreamFilter> streamFilters;
    private volatile @Nullable String diskProblem;
    private volatile SpoolStatus status;
    private volatile HeldEvents heldEvents;
    private volatile long sourceCounter;
    private volatile long recordedAtNanos;
    private volatile boolean isClosed;

    @GuardedBy("this")
    private long readerNeededAtNanos;

    // Confined to the purge task.
    private final Queue<Long> recentCounters = EvictingQueue.create(SETTLING_PURGE_COUNT);

    /** Starts the node's tasks. {@code maxBytes} returns the present limit of the spool's size. */
    public SpoolNode(
            NodeId nodeId,
            Spool spool,
            Map<StreamId, StreamFilter> streamFilters,
            AsyncSource source,
            IngestEnvironment environment,
            SpoolSettings settings,
            LongSupplier maxBytes,
            SplittableRandom random) {
        this.nodeId = nodeId;
        this.spool = spool;
        this.streamFilters = streamFilters;
        this.environment = environment;
        this.maxBytes = maxBytes;
        peers = new SpoolPeers(nodeId, environment);
        var stamps = new StampIndex();
        fetchIntervalNanos = Math.max(settings.fetchInterval().toNanos(), MILLISECONDS.toNanos(1));
        server = new SpoolServer(
                spool, stamps, environment, streamId -> this.streamFilters.get(streamId), settings.fetchInterval());
        sharedServer = new SharedReadServer(server, environment, settings.fetchInterval());
        copier = new SegmentCopier(spool, peers, environment);
        reader = new SourceReader(
                spool,
                source,
                environment,
                settings,
                random,
                bump -> stamps.recordBump(bump, this.streamFilters),
                this::announceEvents);
        heldEvents = spool.getHeldEvents();
        recentCounters.add(0L);
        writeRate = new WriteRate(environment.getNanos());
        status = buildStatus(maxBytes.getAsLong());
        superviseReader();
        repeatTask(SHORT_PERIOD_NANOS, () -> {
            superviseReader();
            answerRequests();
        });
        repeatTask(SHORT_PERIOD_NANOS, spool::flushSegments);
        repeatTask(LONG_PERIOD_NANOS, this::syncSegments);
        repeatTask(LONG_PERIOD_NANOS, this::purgeSegments);
        repeatAsyncTask(LONG_PERIOD_NANOS, () -> readSourceCounter(source));
        repeatAsyncTask(
                SHORT_PERIOD_NANOS,
                () -> copier.copySegments(
                        getNeededCounter(), isOvertaken() ? Long.MAX_VALUE : spool.getRecordingCounter()));
    }

    /** Registers every method of {@link SpoolMethods} and {@link SharedReadMethods}. {@code node} returns the node's spool, or throws if there is none. */
    public static void registerHandlers(SpoolMethods.Registry registry, Supplier<SpoolNode> node) {
        for (var method : List.of(
                SpoolMethods.READ_EVENTS,
                SpoolMethods.READ_BACKLOG,
                SpoolMethods.READ_SHARD_BACKLOG,
                SpoolMethods.READ_BOUNDED_BACKLOG)) {
            registry.register(method, request -> node.get().server.readEvents(request));
        }
        for (var method : List.of(SharedReadMethods.POLL_READS, SharedReadMethods.POLL_BOUNDED_READS)) {
            registry.register(method, poll -> node.get().sharedServer.pollReads(poll));
        }
        registry.register(
                SharedReadMethods.AWAIT_HEADS, requests -> node.get().server.awaitHeads(requests));
        registry.register(SpoolMethods.AWAIT_HEAD, request -> node.get().server.awaitHead(request));
        registry.register(
                SpoolMethods.OFFER_SEGMENTS, request -> node.get().copier.offerSegments(request));
        registry.register(SpoolMethods.READ_BLOCKS, request -> node.get().copier.readBlocks(request));
        registry.register(SpoolMethods.REPORT_POSITION, position -> {
            node.get().recordPosition(position);
            return completedFuture(true);
        });
        registry.register(SharedReadMethods.REPORT_POSITIONS, report -> {
            report.positions().forEach(node.get()::recordPosition);
            return completedFuture(true);
        });
        registry.register(SpoolMethods.REPORT_SILENCE, report -> node.get().handleSilence(report));
        registry.register(
                SpoolMethods.GET_STATE, unused -> completedFuture(node.get().getState()));
        registry.register(SpoolMethods.GET_STATUS, unused -> completedFuture(node.get().status));
    }

    /** Sets the streams for which the spool reads and keeps events. The keys are the IDs of their rules, which requests carry. */
    public void setStreamFilters(Map<StreamId, StreamFilter> newStreamFilters) {
        streamFilters = newStreamFilters;
        positionReports.keySet().retainAll(listShardIds());
        superviseReader();
    }

    /** Returns the status as of at most a second ago. */
    public SpoolStatus getStatus() {
        return status;
    }

    /** Returns whether every one of {@code successors} has been heard to hold what the streams need. */
    public boolean isReplacedBy(List<NodeId> successors) {
        return peers.countPeers(successors, PeerState::hasCopiedAll) == successors.size();
    }

    /**
     * Completes once another spool holds each event that a stream needs and that this spool holds now, or if no peer answers
     * or copies them. A node that is stopping waits for it.
     */
    public CompletableFuture<?> handOverEvents() {
        return awaitCopies(spool.getLastCounter(), Long.MAX_VALUE, 0);
    }

    /** Writes the recorded events to the files, and keeps those. */
    @Override
    public synchronized void close() {
        isClosed = true;
        reader.stopReader();
        environment.getExecutor().execute(this::answerRequests);
        spool.flushSegments();
    }

    private void announceEvents() {
        recordedAtNanos = environment.getNanos();
        answerRequests();
        if (isReplyTimerRunning.compareAndSet(false, true)) {
            scheduleReplyTimer();
        }
    }

    /** While batches keep arriving, each answers the requests, so the timer only postpones itself. */
    private void scheduleReplyTimer() {
        environment.scheduleTask(fetchIntervalNanos, () -> {
            isReplyTimerRunning.set(false);
            long idleNanos = environment.getNanos() - recordedAtNanos;
            if (idleNanos >= fetchIntervalNanos / 4) {
                environment.getExecutor().execute(this::answerRequests);
            }
            if (idleNanos < REPLY_TIMER_COUNT * fetchIntervalNanos && isReplyTimerRunning.compareAndSet(false, true)) {
                scheduleReplyTimer();
            }
        });
    }

    private void answerRequests() {
        sharedServer.answerReads();
        server.answerRequests();
    }

    private CompletableFuture<?> awaitCopies(long endCounter, long previousCount, long idleNanos) {
        long count = countSoleCounters(endCounter);
        return count == 0 || peers.listPeers().isEmpty() || idleNanos >= HANDOVER_TIMEOUT_NANOS
                ? completedFuture(null)
                : environment
                        .createDelay(SHORT_PERIOD_NANOS)
                        .thenCompose(unused -> awaitCopies(
                                endCounter, count, count < previousCount ? 0 : idleNanos + SHORT_PERIOD_NANOS));
    }

    private PeerState getState() {
        HeldEvents held = heldEvents;
        // A reader that cannot write has nothing for its peers to copy, so another one must read as well.
        return new PeerState(
                reader.isLive() && diskProblem == null,
                reader.getResumePoint(),
                copier.hasCopiedAll(),
                CounterRange.listRanges(held.selectCounters(CollectionFilter.NONE)),
                held);
    }

    /** Returns whether this node has a live reader that will deliver the events after the stream's position. */
    private CompletableFuture<Boolean> handleSilence(SilenceReport report) {
        reader.reportSilence();
        return completedFuture(reader.isLive() && server.canContinueFrom(report.streamId(), report.sentinel()));
    }

    private void recordPosition(StreamPosition position) {
        positionReports.put(position.shardId(), new PositionReport(position.counter(), environment.getNanos()));
    }

    private synchronized void superviseReader() {
        if (isClosed) {
            return;
        }
        heldEvents = spool.getHeldEvents();
        RangeSet<Long> held = heldEvents.selectCounters(CollectionFilter.NONE);
        peers.sendHeartbeats();
        long counter = reader.getCounter();
        peers.recordHead(Math.max(sourceCounter, counter));
        long nowNanos = environment.getNanos();
        boolean isNeeded = isReaderNeeded(counter);
        if (isNeeded) {
            readerNeededAtNanos = nowNanos;
        }
        if (streamFilters.isEmpty()
                || (!isNeeded && (!reader.isRunning() || nowNanos - readerNeededAtNanos >= STAND_IN_NANOS))) {
            reader.stopReader();
            return;
        }
        CollectionFilter coverage = CollectionFilter.unite(streamFilters.values().stream()
                .map(StreamFilter::getCollections)
                .toList());
        long neededCounter = getNeededCounter();
        // A reader leaves a valid cursor only if its own spool holds every needed event from there to the head. The
        // spool copies no earlier ones.
        long firstKeptCounter = neededCounter <= peers.getHighestCounter() ? Math.max(counter, neededCounter) : counter;
        boolean skipsEvents = isOvertaken()
                && held.contains(firstKeptCounter)
                && !peers.isLagging(spool.findRangeEnd(firstKeptCounter));
        reader.superviseCursor(coverage, neededCounter, skipsEvents ? firstKeptCounter : 0);
    }

    /**
     * A lagging reader is live, so it gets no stand-in. But a stand-in that is current continues until both have caught up, and one that lags
     * continues while it is far ahead of both.
     */
    private boolean isReaderNeeded(long readerCounter) {
        List<NodeId> spools = environment.listSpools();
        List<NodeId> preceding = spools.subList(0, Math.max(0, spools.indexOf(nodeId)));
        boolean isCurrent = readerCounter > 0 && !peers.isLagging(readerCounter);
        return peers.countPeers(preceding, isCurrent ? peers::isCurrent : PeerState::isLive)
                        < SpoolPlacement.READER_COUNT
                || (readerCounter > 0
                        && peers.countPeers(
                                        preceding,
                                        state ->
                                                state.isLive() && !peers.isFarBehind(state.getCounter(), readerCounter))
                                == 0);
    }

    /** Returns whether this node's reader lags while another does not. The spool then also copies events ahead of it. */
    private boolean isOvertaken() {
        long counter = reader.getCounter();
        return counter > 0
                && peers.isLagging(counter)
                && peers.countPeers(environment.listSpools(), peers::isCurrent) > 0;
    }

    /** Readers that lag equally learn of it only from the source. A failed read keeps the counter, because a lower one means a restore. */
    private CompletableFuture<?> readSourceCounter(AsyncSource source) {
        return (reader.isRunning() ? source.readSentinel() : CompletableFuture.<ParsedSentinel>completedFuture(null))
                .thenApply(
                        parsed -> sourceCounter = parsed instanceof SentinelDocument sentinel ? sentinel.counter() : 0)
                .exceptionally(failure -> sourceCounter);
    }

    private long countSoleCounters(long endCounter) {
        HeldEvents held = spool.getHeldEvents();
        RangeSet<Long> sole = TreeRangeSet.create();
        for (StreamFilter filter : streamFilters.values()) {
            long firstCounter = filter.listShards().stream()
                    .mapToLong(this::getStreamCounter)
                    .reduce(endCounter, Math::min);
            RangeSet<Long> needed = held.selectCounters(filter.getCollections())
                    .subRangeSet(Range.closedOpen(firstCounter, endCounter));
            sole.addAll(peers.subtractHeldCounters(needed, filter.getCollections(), nodeId));
        }
        return sole.asRanges().stream()
                .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
                .sum();
    }

    private List<ShardId> listShardIds() {
        return streamFilters.values().stream()
                .flatMap(filter -> filter.listShards().stream())
                .distinct()
                .toList();
    }

    /** A stream that has not reported since this node started, or whose report has expired, may need everything. */
    private long getStreamCounter(ShardId shardId) {
        PositionReport report = positionReports.get(shardId);
        if (report == null) {
            return 0;
        }
        boolean isExpired = report.counter() == Long.MAX_VALUE
                && environment.getNanos() - report.receivedAtNanos() > EMPTY_REPORT_TIMEOUT_NANOS;
        return isExpired ? 0 : report.counter();
    }

    private long getNeededCounter() {
        return listShardIds().stream().mapToLong(this::getStreamCounter).min().orElse(Long.MAX_VALUE);
    }

    private void syncSegments() {
        Spool.SyncedBytes synced = spool.syncSegments(writeRate.getMinCounter());
        if (synced.total() > 0) {
            diskProblem = null;
        }
        writeRate.addSample(synced.recent(), peers.getHighestCounter(), sourceCounter, environment.getNanos());
    }

    private void purgeSegments() {
        long limit = maxBytes.getAsLong();
        spool.purgeSegments(getNeededCounter(), limit);
        status = buildStatus(limit);
        recentCounters.add(spool.getLastCounter());
    }

    private SpoolStatus buildStatus(long limit) {
        long lastCounter = spool.getLastCounter();
        RangeSet<Long> held = spool.getHeldCounters();
        double bytesPerSecond = writeRate.getBytesPerSecond();
        List<SpoolStatus.Backlog> backlogs = new ArrayList<>();
        for (ShardId shardId : listShardIds()) {
            long counter = getStreamCounter(shardId);
            boolean holdsPosition = counter < lastCounter
                    ? held.encloses(Range.closedOpen(counter, lastCounter))
                    : counter == Long.MAX_VALUE || (counter == lastCounter && counter > 0);
            long bytes = spool.getBytesAfter(counter);
            long remainingBytes = counter < spool.getEvictedCounter() ? 0 : Math.max(0, limit - bytes);
            Long remainingSeconds = bytesPerSecond < 1 ? null : (long) (remainingBytes / bytesPerSecond);
            backlogs.add(new SpoolStatus.Backlog(shardId, counter, holdsPosition, bytes, remainingSeconds));
        }
        long readerCounter = reader.getCounter();
        return new SpoolStatus(
                reader.isRunning(),
                reader.isHealthy(),
                diskProblem != null ? diskProblem : reader.getProblem(),
                lastCounter,
                spool.getBytesAfter(0),
                limit,
                (long) bytesPerSecond,
                spool.getEvictedCounter(),
                readerCounter == 0 ? 0 : NANOSECONDS.toMillis(peers.getLagNanos(readerCounter)),
                countSoleCounters(recentCounters.element()),
                CounterRange.listRanges(held),
                backlogs);
    }

    private void repeatTask(long delayNanos, Runnable task) {
        repeatAsyncTask(delayNanos, () -> {
            task.run();
            return completedFuture(null);
        });
    }

    /** A failure of the disk is reported and survived, because the other spools have the same events. */
    private void repeatAsyncTask(long delayNanos, Supplier<CompletableFuture<?>> task) {
        CompletableFuture<?> run = environment
                .createDelay(delayNanos)
                .thenComposeAsync(unused -> isClosed ? completedFuture(null) : task.get(), environment.getExecutor());
        Futures.onCompletion(run, (unused, failure) -> {
            if (failure != null) {
                reportFailure(ServiceException.unwrapFailure(failure));
            }
            if (!isClosed) {
                repeatAsyncTask(delayNanos, task);
            }
        });
    }

    private void reportFailure(Throwable failure) {
        if (!(failure instanceof UncheckedIOException)) {
            environment.reportDefect(failure);
            return;
        }
        if (diskProblem == null) {
            LOG.warn("{}: {}", SpoolError.SPOOL_WRITE_FAILED, failure.getMessage());
        }
        diskProblem = "%s: %s".formatted(SpoolError.SPOOL_WRITE_FAILED, failure.getMessage());
    }
}
