package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.SilenceReport;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens the cursors of one stream's leader, one at a time. A cursor reads the spools if it can. Otherwise it reads the
 * source, until a spool has reached it. Either kind fails with CURSOR_REROUTED when the next one should be of the other
 * kind. The stream verifies every cursor against its position in the same way. Thread-safe.
 */
public final class CursorRouter {
    /** If the stream reopens a cursor on the spools that has not advanced for this long, it asks about their readers. */
    private static final long SILENCE_NANOS = FailureTimeouts.scaleMillis(1000).toNanos();

    private final ShardId shardId;
    private final StreamId rulesId;
    private final CollectionFilter filter;
    private final AsyncSource source;
    private final IngestEnvironment environment;

    @GuardedBy("this")
    private long openCount;

    /** The last cursor, if it reads the spools. */
    @GuardedBy("this")
    private @Nullable SpoolCursor spoolCursor;

    @GuardedBy("this")
    private @Nullable SentinelId lastStart;

    /** The spools whose events after {@link #lastStart} differ from those that the stream has applied. */
    @GuardedBy("this")
    private final Set<NodeId> rejectedSpools = new HashSet<>();

    /** The spools that told the previous cursor that they hold nothing beyond {@link #lastStart}, or are lost. */
    @GuardedBy("this")
    private List<NodeId> lackingSpools = List.of();

    /** {@code rulesId} selects the spools' filter. A spool that does not know it yet refuses the cursor's requests. */
    public CursorRouter(
            ShardId shardId,
            StreamId rulesId,
            CollectionFilter filter,
            AsyncSource source,
            IngestEnvironment environment) {
        this.shardId = shardId;
        this.rulesId = rulesId;
        this.filter = filter;
        this.source = source;
        this.environment = environment;
    }

    /** Opens a cursor that delivers the sentinel event of {@code start} again, or that starts at about the present. */
    public synchronized CompletableFuture<AsyncCursor> openCursor(@Nullable ResumePoint start) {
        SentinelId position = start == null ? null : start.sentinel();
        if (!Objects.equals(position, lastStart)) {
            lastStart = position;
            rejectedSpools.clear();
        }
        SpoolCursor previous = spoolCursor;
        spoolCursor = null;
        lackingSpools = previous == null ? List.of() : previous.listSpoolsLacking(position);
        long openIndex = ++openCount;
        if (listUnrejectedSpools().isEmpty() || (previous != null && previous.isExhausted())) {
            return openDirectCursor(start);
        }
        boolean isSilent = previous != null && previous.getSilenceNanos() >= SILENCE_NANOS;
        boolean followsDirectCursor = previous == null && openIndex > 1;
        return source.checkCollections(filter)
                .thenCompose(unused -> findSpoolStart(position, isSilent))
                .thenCompose(first -> first.isEmpty()
                        ? openDirectCursor(start)
                        : completedFuture(createSpoolCursor(first.get(), openIndex, isSilent || followsDirectCursor)));
    }

    /**
     * Returns where a cursor on the spools starts, or nothing if no live reader will deliver the stream's events. After a
     * restore from backup, a live reader is also behind {@code position}, but so is the source's sentinel. If the source is
     * too slow to return that, the stream keeps waiting.
     */
    private CompletableFuture<Optional<SentinelId>> findSpoolStart(@Nullable SentinelId position, boolean isSilent) {
        if (position == null) {
            return findHead(0, 0);
        }
        if (!isSilent) {
            return completedFuture(Optional.of(position));
        }
        return askSpools(SpoolMethods.REPORT_SILENCE, new SilenceReport(rulesId, position), isLive -> isLive, false)
                .thenCompose(isLive -> !isLive
                        ? completedFuture(false)
                        : source.readSentinel()
                                .thenApply(parsed -> parsed instanceof SentinelDocument current
                                        && current.epoch() == position.epoch()
                                        && current.counter() >= position.counter())
                                .exceptionally(failure -> true))
                .thenApply(isExpected -> isExpected ? Optional.of(position) : Optional.empty());
    }

    private CompletableFuture<Optional<SentinelId>> findHead(long positionCounter, long knownCounter) {
        var request = new HeadRequest(rulesId, positionCounter, knownCounter);
        return askSpools(SpoolMethods.AWAIT_HEAD, request, Optional::isPresent, Optional.empty());
    }

    /** Completes with the first answer that {@code isAccepted}, or with {@code fallback} once all have answered or failed. */
    private <Q, R> CompletableFuture<R> askSpools(
            RpcMethod<Q, R> method, Q request, Predicate<R> isAccepted, R fallback) {
        var result = new CompletableFuture<R>();
        CompletableFuture<?>[] answers = environment.listSpools().stream()
                .map(node -> environment
                        .callNode(node, method, request, SpoolMethods.SHORT_TIMEOUT)
                        .thenApply(answer -> isAccepted.test(answer) && result.complete(answer)))
                .toArray(CompletableFuture<?>[]::new);
        Futures.onCompletion(CompletableFuture.allOf(answers), (unused, failure) -> result.complete(fallback));
        return result;
    }

    private CompletableFuture<AsyncCursor> openDirectCursor(@Nullable ResumePoint start) {
        return source.openCursor(shardId, filter, start == null ? null : start.token())
                .thenApply(cursor -> new DirectCursor(cursor, start == null ? null : start.sentinel()));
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
                answer. Clients stay at the last checkpoint. Remedy: start those nodes or repair their disks. The stream \
                re-snapshots once they have been unreachable for cluster.replacement_timeout, or at `stream resnapshot` for \
                streamId=%s.\
                """.formatted(position.counter(), cause.getCode(), awaited, shardId),
                        cause);
    }

    /** Completes with whether a reader records the events that the rules with {@code laterRulesId} select. */
    public CompletableFuture<Boolean> checkCoverage(StreamId laterRulesId) {
        var request = new HeadRequest(laterRulesId, 0, 0);
        return askSpools(SpoolMethods.AWAIT_HEAD, request, Optional::isPresent, Optional.empty())
                .thenApply(Optional::isPresent);
    }

    /** Returns whether the stream's last cursor reads the spools, not the source. */
    public synchronized boolean usesSpools() {
        return spoolCursor != null;
    }

    /** Lets the spools purge the events before {@code committed}, which is null if the stream needs no past events. */
    public void reportPosition(@Nullable SentinelId committed) {
        var position = new StreamPosition(shardId, committed == null ? Long.MAX_VALUE : committed.counter());
        environment.getSpoolClient().reportPosition(position);
    }

    @GuardedBy("this")
    private List<NodeId> listUnrejectedSpools() {
        List<NodeId> spools = new ArrayList<>(environment.listSpools());
        spools.removeAll(rejectedSpools);
        return spools;
    }

    private synchronized AsyncCursor createSpoolCursor(SentinelId start, long openIndex, boolean failsIfSilent) {
        List<NodeId> spools = listUnrejectedSpools();
        if (spools.isEmpty() || openIndex != openCount) {
            throw new ServiceException(SpoolError.CURSOR_REROUTED, "The placement or the stream's cursor has changed.");
        }
        NodeId firstChoice = environment
                .getSpoolClient()
                .selectSpool(spools, SpoolPlacement.READER_COUNT, shardId.value() + shardId.getIndex());
        var cursor = new SpoolCursor(rulesId, shardId, start, firstChoice, rejectedSpools, environment);
        if (failsIfSilent) {
            // The stream's own timeout doubles, so it can expire long after the last reader has become stuck.
            environment.scheduleTask(SILENCE_NANOS * 5 / 4, () -> cursor.failIfSilent(SILENCE_NANOS));
        }
        spoolCursor = cursor;
        return cursor;
    }

    /** The stream's own cursor on the source. It fails with CURSOR_REROUTED once a reader can take over. */
    private final class DirectCursor extends ImageVerifyingCursor {
        private final @Nullable SentinelId start;
        private CompletableFuture<Optional<SentinelId>> probe = completedFuture(Optional.empty());
        private boolean hasDeliveredStart;

        DirectCursor(AsyncCursor cursor, @Nullable SentinelId start) {
            super(cursor, start, source, environment);
            this.start = start;
            hasDeliveredStart = start == null;
        }

        @Override
        public CompletableFuture<Batch> fetchBatch(long targetBytes) {
            if (probe.getNow(Optional.empty()).isPresent()) {
                return failedFuture(
                        new ServiceException(SpoolError.CURSOR_REROUTED, "A spool has reached the stream."));
            }
            return super.fetchBatch(targetBytes).thenApply(this::probeSpools);
        }

        /**
         * Only a sentinel event that follows the start counts, because the spools have just failed to continue from the start.
         * A cursor that skips the start must stay open until the stream's barrier arrives, at which the stream rejects it.
         * One probe is in flight at a time, which a spool that cannot take over holds for {@link SpoolMethods#MAX_WAIT}.
         */
        private Batch probeSpools(Batch batch) {
            long lastCounter = 0;
            for (ChangeEvent event : batch.events()) {
                if (event instanceof SentinelChange change
                        && SentinelDocument.parse(change.document()) instanceof SentinelDocument sentinel) {
                    hasDeliveredStart |= sentinel.getId().equals(start);
                    lastCounter = sentinel.counter();
                }
            }
            boolean isProbeDue =
                    hasDeliveredStart && probe.isDone() && probe.join().isEmpty();
            if (isProbeDue && lastCounter > (start == null ? 0 : start.counter())) {
                probe = findHead(lastCounter, lastCounter - 1);
            }
            return batch;
        }
    }
}
