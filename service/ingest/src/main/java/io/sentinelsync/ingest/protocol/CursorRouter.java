package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.SilenceReport;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ResumeToken;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Opens the cursors of one stream's leader, one at a time. A cursor reads the spools if it can. Otherwise it reads the
 * source, until a spool has reached it. Either kind fails with CURSOR_REROUTED when the next one should be of the other
 * kind. The stream verifies every cursor against its position in the same way. Thread-safe.
 */
public final class CursorRouter {
    /** If the stream reopens a cursor on the spools that has not advanced for this long, it asks about their readers. */
    private static final long SILENCE_NANOS = FailureTimeouts.scaleMillis(1000).toNanos();

    private enum Route {
        SPOOLS,
        SOURCE,
        SPOOLS_IF_READER_IS_LIVE
    }

    /** The source as one stream uses it. The calls may block their caller. */
    public interface DirectSource extends SentinelAccess {
        /** Fails if the source, or one of the stream's collections, cannot be replicated. */
        CompletableFuture<?> prepareCollections();

        CompletableFuture<AsyncCursor> openCursor(@Nullable ResumeToken token);
    }

    private final StreamId streamId;
    private final StreamId rulesId;
    private final DirectSource source;
    private final IngestEnvironment environment;

    @GuardedBy("this")
    private long openCount;

    /** The last cursor, if it reads the spools. */
    @GuardedBy("this")
    private @Nullable SpoolCursor spoolCursor;

    /** Whether the last cursor was for a stream with no position, and found no reader to start from. */
    @GuardedBy("this")
    private boolean foundNoReader;

    @GuardedBy("this")
    private @Nullable SentinelId lastStart;

    /** The spools whose events after {@link #lastStart} differ from those that the stream has applied. */
    @GuardedBy("this")
    private final Set<NodeId> rejectedSpools = new HashSet<>();

    /** The spools that told the previous cursor that they hold nothing beyond {@link #lastStart}. */
    @GuardedBy("this")
    private List<NodeId> lackingSpools = List.of();

    /** {@code rulesId} selects the spools' filter. A spool that does not know it yet refuses the cursor's requests. */
    public CursorRouter(StreamId streamId, StreamId rulesId, DirectSource source, IngestEnvironment environment) {
        this.streamId = streamId;
        this.rulesId = rulesId;
        this.source = source;
        this.environment = environment;
    }

    /** Opens a cursor that delivers the sentinel event of {@code start} again, or that starts at about the present. */
    public CompletableFuture<AsyncCursor> openCursor(@Nullable ResumePoint start) {
        SentinelId sentinel = start == null ? null : start.sentinel();
        Route route;
        long openIndex;
        synchronized (this) {
            route = chooseRoute(sentinel);
            openIndex = ++openCount;
        }
        if (route == Route.SPOOLS_IF_READER_IS_LIVE && sentinel != null) {
            return isReaderExpected(sentinel)
                    .thenCompose(isExpected ->
                            isExpected ? openSpoolCursor(sentinel, openIndex, true) : openDirectCursor(start));
        }
        return route == Route.SPOOLS ? openSpoolCursor(sentinel, openIndex, false) : openDirectCursor(start);
    }

    /**
     * Returns whether a live reader will deliver the events after {@code position}. After a restore from backup, a live
     * reader is also behind the position, but so is the source's sentinel. If the source is too slow to return that, the
     * stream keeps waiting.
     */
    private CompletableFuture<Boolean> isReaderExpected(SentinelId position) {
        var report = new SilenceReport(rulesId, position);
        CompletableFuture<Boolean> hasLiveReader = completedFuture(false);
        for (NodeId node : environment.listSpools()) {
            hasLiveReader = environment
                    .callNode(node, SpoolMethods.REPORT_SILENCE, report, SpoolMethods.SHORT_TIMEOUT)
                    .exceptionally(failure -> false)
                    .thenCombine(hasLiveReader, Boolean::logicalOr);
        }
        // The calls of the source may block, which the thread of an RPC reply must not.
        return hasLiveReader.thenComposeAsync(
                isLive -> !isLive
                        ? completedFuture(false)
                        : source.readSentinel()
                                .thenApply(parsed -> parsed instanceof SentinelDocument current
                                        && current.epoch() == position.epoch()
                                        && current.counter() >= position.counter())
                                .exceptionally(failure -> true),
                environment.getExecutor());
    }

    private CompletableFuture<AsyncCursor> openDirectCursor(@Nullable ResumePoint start) {
        SentinelId sentinel = start == null ? null : start.sentinel();
        return source.openCursor(start == null ? null : start.token())
                .thenApply(cursor -> new DirectCursor(
                        rulesId,
                        new ImageVerifyingCursor(cursor, sentinel, source, environment),
                        sentinel,
                        environment));
    }

    private CompletableFuture<AsyncCursor> openSpoolCursor(
            @Nullable SentinelId sentinel, long openIndex, boolean isSilent) {
        return source.prepareCollections()
                .thenCompose(unused -> sentinel == null
                        ? HeadFinder.findHead(environment, new HeadRequest(rulesId, 0, 0))
                        : completedFuture(Optional.of(sentinel)))
                .thenApply(first -> createSpoolCursor(first.orElse(null), openIndex, isSilent));
    }

    /**
     * Reports that the last cursor could not continue from {@code position} because of {@code cause}. Returns the failure to
     * report while the stream tries again, or null if the source and every spool have refused the position.
     */
    public synchronized @Nullable ServiceException rejectCursor(@Nullable SentinelId position, ServiceException cause) {
        if (spoolCursor != null) {
            rejectedSpools.add(spoolCursor.getStartSupplier());
            return cause;
        }
        if (position == null || !position.equals(lastStart)) {
            // The stream has advanced on this cursor, so no spool has been asked about its present position.
            return cause;
        }
        List<NodeId> awaited = listUnrejectedSpools();
        awaited.removeAll(lackingSpools);
        return awaited.isEmpty()
                ? null
                : new ServiceException(
                        SpoolError.SPOOL_AWAITED,
                        """
                The source cannot continue from counter=%d (%s), but the spools of nodes=%s may hold the events and do not \
                answer. Tablets stay at the last checkpoint. Remedy: start those nodes or repair their disks. If they are \
                lost, remove them or run `stream resnapshot` for streamId=%s.\
                """.formatted(position.counter(), cause.getCode(), awaited, streamId),
                        cause);
    }

    /** Returns whether the stream's last cursor reads the spools, not the source. */
    public synchronized boolean usesSpools() {
        return spoolCursor != null;
    }

    /** Lets the spools purge the events before {@code committed}, which is null if the stream needs no past events. */
    public void reportPosition(@Nullable SentinelId committed) {
        var position = new StreamPosition(streamId, committed == null ? Long.MAX_VALUE : committed.counter());
        for (NodeId node : environment.listSpools()) {
            Futures.ignoreResult(
                    environment.callNode(node, SpoolMethods.REPORT_POSITION, position, SpoolMethods.TIMEOUT));
        }
    }

    @GuardedBy("this")
    private Route chooseRoute(@Nullable SentinelId start) {
        if (!Objects.equals(start, lastStart)) {
            lastStart = start;
            rejectedSpools.clear();
        }
        SpoolCursor previous = spoolCursor;
        Route route = Route.SPOOLS;
        if (foundNoReader || listUnrejectedSpools().isEmpty() || (previous != null && previous.isExhausted())) {
            route = Route.SOURCE;
        } else if (previous != null && previous.getSilenceNanos() >= SILENCE_NANOS) {
            route = Route.SPOOLS_IF_READER_IS_LIVE;
        }
        lackingSpools = previous == null ? List.of() : previous.listSpoolsLacking(start);
        spoolCursor = null;
        foundNoReader = false;
        return route;
    }

    @GuardedBy("this")
    private List<NodeId> listUnrejectedSpools() {
        List<NodeId> spools = new ArrayList<>(environment.listSpools());
        spools.removeAll(rejectedSpools);
        return spools;
    }

    private synchronized AsyncCursor createSpoolCursor(@Nullable SentinelId start, long openIndex, boolean isSilent) {
        List<NodeId> spools = listUnrejectedSpools();
        if (start == null || spools.isEmpty() || openIndex != openCount) {
            foundNoReader |= openIndex == openCount;
            throw new ServiceException(SpoolError.CURSOR_REROUTED, "No spool reads the stream's collections yet.");
        }
        // The streams divide themselves between the readers.
        NodeId firstChoice =
                spools.get(Math.floorMod(streamId.value(), Math.min(SpoolPlacement.READER_COUNT, spools.size())));
        var cursor = new SpoolCursor(rulesId, start, firstChoice, rejectedSpools, environment);
        if (isSilent) {
            // The stream's own timeout doubles, which would leave it waiting long after the last reader has become
            // stuck.
            environment.scheduleTask(SILENCE_NANOS * 5 / 4, () -> cursor.failIfSilent(SILENCE_NANOS));
        }
        spoolCursor = cursor;
        return cursor;
    }
}
