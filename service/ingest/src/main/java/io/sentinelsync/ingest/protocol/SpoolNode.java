package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.CounterRange;
import io.sentinelsync.ingest.protocol.SpoolMethods.PeerState;
import io.sentinelsync.ingest.protocol.SpoolMethods.SilenceReport;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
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
    private static final long REPLY_TIMER_NANOS = MILLISECONDS.toNanos(20);
    private static final long FLUSH_NANOS = MILLISECONDS.toNanos(50);
    private static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(100);
    private static final long COPY_NANOS = MILLISECONDS.toNanos(200);
    private static final long PURGE_NANOS = SECONDS.toNanos(1);

    /** The events of the last seconds are still being copied, so a single copy of them is normal. */
    private static final int SETTLING_PURGE_COUNT = 5;

    /** A node that is stopping waits no longer for peers that have stopped copying. */
    private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** A spool that has stood in for a reader closes its cursor only when both have been live for this long. */
    private static final long STAND_IN_NANOS = SECONDS.toNanos(3);

    /** The weight of the latest second in the write rate. */
    private static final double RATE_WEIGHT = 0.1;

    private final NodeId nodeId;
    private final Spool spool;
    private final SourceReader.SharedSource source;
    private final IngestEnvironment environment;
    private final SpoolSettings settings;
    private final LongSupplier maxBytes;
    private final SplittableRandom random;
    private final SpoolPeers peers;
    private final SpoolServer server;
    private final SegmentCopier copier;
    private final long startedAtNanos;
    private final Map<StreamId, Long> streamCounters = new ConcurrentHashMap<>();
    private volatile Map<StreamId, StreamFilter> streamFilters;
    private volatile @Nullable SourceReader reader;
    private volatile @Nullable String diskProblem;
    private volatile SpoolStatus status;
    private volatile List<CounterRange> heldCounters;
    private volatile long sourceCounter;
    private volatile boolean isClosed;

    @GuardedBy("this")
    private long readerNeededAtNanos;

    // Confined to the purge task.
    private final Queue<Long> recentCounters = EvictingQueue.create(SETTLING_PURGE_COUNT);
    private long lastWrittenBytes;
    private long lastPurgeNanos;
    private double bytesPerSecond;

    /** Starts the node's tasks. {@code maxBytes} returns the present limit of the spool's size. */
    public SpoolNode(
            NodeId nodeId,
            Spool spool,
            Map<StreamId, StreamFilter> streamFilters,
            SourceReader.SharedSource source,
            IngestEnvironment environment,
            SpoolSettings settings,
            LongSupplier maxBytes,
            SplittableRandom random) {
        this.nodeId = nodeId;
        this.spool = spool;
        this.streamFilters = streamFilters;
        this.source = source;
        this.environment = environment;
        this.settings = settings;
        this.maxBytes = maxBytes;
        this.random = random;
        peers = new SpoolPeers(nodeId, environment);
        server = new SpoolServer(
                spool, environment, streamId -> this.streamFilters.get(streamId), settings.fetchInterval());
        copier = new SegmentCopier(spool, peers, environment);
        heldCounters = CounterRange.listRanges(spool.getHeldCounters());
        recentCounters.add(0L);
        startedAtNanos = environment.getNanos();
        lastPurgeNanos = startedAtNanos;
        status = new SpoolStatus(false, false, null, 0, 0, 0, 0, 0, 0, 0, heldCounters, List.of());
        superviseReader();
        repeatTask(REPLY_TIMER_NANOS, server::answerRequests);
        repeatTask(HEARTBEAT_NANOS, this::superviseReader);
        repeatTask(FLUSH_NANOS, () -> spool.flushSegments(environment.getNanos()));
        repeatTask(PURGE_NANOS, spool::syncSegments);
        repeatTask(PURGE_NANOS, this::purgeSegments);
        repeatTask(COPY_NANOS, () -> heldCounters = CounterRange.listRanges(spool.getHeldCounters()));
        repeatAsyncTask(PURGE_NANOS, this::readSourceCounter);
        repeatAsyncTask(
                COPY_NANOS,
                () -> copier.copySegments(
                        getNeededCounter(), isOvertaken() ? Long.MAX_VALUE : spool.getRecordingCounter()));
    }

    /** Sets the streams for which the spool reads and keeps events. The keys are the IDs of their rules, which requests carry. */
    public void setStreamFilters(Map<StreamId, StreamFilter> newStreamFilters) {
        streamFilters = newStreamFilters;
        streamCounters.keySet().retainAll(listStreamIds());
        superviseReader();
    }

    /** Returns the status as of at most a second ago. */
    public SpoolStatus getStatus() {
        return status;
    }

    /** Returns whether every one of {@code successors} has been heard to hold what the streams need. */
    public boolean isReplacedBy(List<NodeId> successors) {
        return successors.stream()
                .allMatch(peer ->
                        peers.findPeer(peer).filter(PeerState::hasCopiedAll).isPresent());
    }

    /**
     * Returns a condition for a node that is stopping to poll. It is true once another spool holds each event that a stream
     * needs and that this spool holds now, or if no peer answers or copies them.
     */
    public BooleanSupplier startHandover() {
        long endCounter = spool.getLastCounter();
        var remainingCount = new AtomicLong(Long.MAX_VALUE);
        var progressAtNanos = new AtomicLong();
        return () -> {
            long count = countSoleCounters(endCounter);
            if (count < remainingCount.getAndSet(count)) {
                progressAtNanos.set(environment.getNanos());
            }
            return count == 0
                    || peers.listPeers().isEmpty()
                    || environment.getNanos() - progressAtNanos.get() >= HANDOVER_TIMEOUT_NANOS;
        };
    }

    /** Keeps the files. Events of the last moments may not have reached them. */
    @Override
    public synchronized void close() {
        isClosed = true;
        stopReader();
        server.answerRequests();
    }

    SpoolServer getServer() {
        return server;
    }

    SegmentCopier getCopier() {
        return copier;
    }

    PeerState getState() {
        SourceReader current = reader;
        // A reader that cannot write has nothing for its peers to copy, so another one must read as well.
        return new PeerState(
                current != null && current.isLive() && diskProblem == null,
                current == null ? null : current.getResumePoint(),
                copier.hasCopiedAll() && environment.getNanos() - startedAtNanos > 2 * SpoolPeers.TIMEOUT_NANOS,
                heldCounters);
    }

    /** Returns whether this node has a live reader that will deliver the events after the stream's position. */
    boolean handleSilence(SilenceReport report) {
        SourceReader current = reader;
        if (current == null) {
            return false;
        }
        current.reportSilence();
        return current.isLive() && server.canContinueFrom(report.streamId(), report.sentinel());
    }

    boolean recordPosition(StreamPosition position) {
        streamCounters.put(position.streamId(), position.counter());
        return true;
    }

    private synchronized void superviseReader() {
        if (isClosed) {
            return;
        }
        List<NodeId> spools = environment.listSpools();
        spools.forEach(peers::sendHeartbeat);
        peers.recordHead(Math.max(sourceCounter, getReaderCounter()));
        long nowNanos = environment.getNanos();
        boolean isNeeded = isReaderNeeded(spools, nowNanos);
        if (isNeeded) {
            readerNeededAtNanos = nowNanos;
        }
        SourceReader current = reader;
        if (streamFilters.isEmpty()
                || (!isNeeded && (current == null || nowNanos - readerNeededAtNanos >= STAND_IN_NANOS))) {
            stopReader();
            return;
        }
        CollectionFilter coverage = CollectionFilter.unite(
                streamFilters.values().stream().map(StreamFilter::collections).toList());
        if (current == null) {
            long startCounter = Math.min(getNeededCounter(), spool.getLastCounter()) - 1;
            current = new SourceReader(
                    spool,
                    coverage,
                    startCounter,
                    source,
                    environment,
                    settings,
                    random.split(),
                    server::answerRequests);
            reader = current;
        }
        // A reader leaves a valid cursor only if its own spool holds every event from there to the head.
        long counter = current.getCounter();
        current.superviseCursor(
                coverage,
                isOvertaken()
                        && spool.getHeldCounters().contains(counter)
                        && !peers.isLagging(spool.findRangeEnd(counter)));
    }

    /** A lagging reader is live, so it gets no stand-in. But a stand-in that is current continues until it has caught up. */
    private boolean isReaderNeeded(List<NodeId> spools, long nowNanos) {
        List<NodeId> preceding = spools.subList(0, Math.max(0, spools.indexOf(nodeId)));
        // Until the first heartbeats can have returned, a peer that has not answered counts as live.
        boolean isStarting = nowNanos - startedAtNanos < SpoolPeers.TIMEOUT_NANOS;
        boolean isCurrent = getReaderCounter() > 0 && !peers.isLagging(getReaderCounter());
        return preceding.stream()
                        .filter(peer -> peers.findPeer(peer)
                                .map(state -> isCurrent ? peers.isCurrent(state) : state.isLive())
                                .orElse(isStarting))
                        .count()
                < SpoolPlacement.READER_COUNT;
    }

    /** Returns whether this node's reader lags while another does not. The spool then also copies events ahead of it. */
    private boolean isOvertaken() {
        return getReaderCounter() > 0 && peers.isLagging(getReaderCounter()) && peers.hasCurrentReader();
    }

    private long getReaderCounter() {
        SourceReader current = reader;
        return current == null ? 0 : current.getCounter();
    }

    /** Readers that lag equally learn of it only from the source. After a failure, the lag counts from the peers' counters. */
    private CompletableFuture<?> readSourceCounter() {
        return (reader == null ? CompletableFuture.<ParsedSentinel>completedFuture(null) : source.readSentinel())
                .handle((parsed, failure) ->
                        sourceCounter = parsed instanceof SentinelDocument sentinel ? sentinel.counter() : 0);
    }

    private long countSoleCounters(long endCounter) {
        RangeSet<Long> needed = spool.getHeldCounters()
                .subRangeSet(Range.closedOpen(Math.min(getNeededCounter(), endCounter), endCounter));
        return CounterRange.listRanges(peers.subtractHeldCounters(needed, nodeId)).stream()
                .mapToLong(range -> range.end() - range.first())
                .sum();
    }

    private void stopReader() {
        SourceReader current = reader;
        if (current != null) {
            current.stopReader();
            reader = null;
        }
        spool.setHead(null);
    }

    private List<StreamId> listStreamIds() {
        return streamFilters.values().stream()
                .map(StreamFilter::streamId)
                .distinct()
                .toList();
    }

    /** A stream that has not reported since this node started may need everything. */
    private long getNeededCounter() {
        return listStreamIds().stream()
                .mapToLong(streamId -> streamCounters.getOrDefault(streamId, 0L))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void purgeSegments() {
        long nowNanos = environment.getNanos();
        long limit = maxBytes.getAsLong();
        spool.purgeSegments(getNeededCounter(), limit, nowNanos);

        long writtenBytes = spool.getWrittenBytes();
        if (writtenBytes > lastWrittenBytes) {
            diskProblem = null;
        }
        double rate = (writtenBytes - lastWrittenBytes) * 1e9 / (nowNanos - lastPurgeNanos);
        bytesPerSecond = bytesPerSecond == 0 ? rate : bytesPerSecond + RATE_WEIGHT * (rate - bytesPerSecond);
        lastWrittenBytes = writtenBytes;
        lastPurgeNanos = nowNanos;
        status = buildStatus(limit);
        recentCounters.add(spool.getLastCounter());
    }

    private SpoolStatus buildStatus(long limit) {
        long lastCounter = spool.getLastCounter();
        List<SpoolStatus.Backlog> backlogs = new ArrayList<>();
        for (StreamId streamId : listStreamIds()) {
            long counter = streamCounters.getOrDefault(streamId, 0L);
            long bytes = spool.getBytesAfter(counter);
            long remainingBytes = counter < spool.getEvictedCounter() ? 0 : Math.max(0, limit - bytes);
            backlogs.add(new SpoolStatus.Backlog(
                    streamId,
                    counter,
                    counter == Long.MAX_VALUE || spool.continuesFrom(counter),
                    bytes,
                    bytesPerSecond < 1 ? null : (long) (remainingBytes / bytesPerSecond)));
        }
        SourceReader current = reader;
        return new SpoolStatus(
                current != null,
                current != null && current.isHealthy(),
                diskProblem != null || current == null ? diskProblem : current.getProblem(),
                lastCounter,
                spool.getBytesAfter(0),
                limit,
                (long) bytesPerSecond,
                spool.getEvictedCounter(),
                getReaderCounter() == 0 ? 0 : NANOSECONDS.toMillis(peers.getLagNanos(getReaderCounter())),
                countSoleCounters(recentCounters.element()),
                CounterRange.listRanges(spool.getHeldCounters()),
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
        environment.scheduleTask(delayNanos, () -> {
            if (!isClosed) {
                Futures.onCompletion(
                        Futures.composeAsync(() -> task.get().thenApply(unused -> true), environment.getExecutor()),
                        (unused, failure) -> {
                            if (failure != null) {
                                reportFailure(ServiceException.unwrapFailure(failure));
                            }
                            repeatAsyncTask(delayNanos, task);
                        });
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
