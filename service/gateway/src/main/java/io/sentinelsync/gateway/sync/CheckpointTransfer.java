package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes one client to one checkpoint. It resolves the client's buckets at that checkpoint, announces them, sends their
 * data and then completes the checkpoint (I6).
 *
 * <p>Each step uses the gateway's memory if that has the data, and otherwise reads storage at the same checkpoint. Live
 * updates need no separate code: for them, the first {@link #advanceState} finds everything in memory.
 */
final class CheckpointTransfer {
    /** Lines are collected up to this size, so that a small catch-up is still one socket write. */
    private static final int MAX_UNSENT_BYTES = 64 * 1024;

    /** Every transfer compares each bucket with its last announcement. Fewer buckets than this cost less than the write. */
    private static final int MIN_CHARGED_BUCKET_COUNT = 64;

    private static final int COMPARED_BUCKETS_PER_WORK_UNIT = 4;

    enum Result {
        /** The checkpoint is complete. */
        COMPLETED,
        /** The checkpoint does not affect the client, and nothing was sent. */
        UNCHANGED,
        /** A bucket's subscription is not loaded, and nothing was sent. Advance again when it is. */
        NEEDS_BUCKETS,
        /** The client may have seen a later checkpoint (I7), or the feed has had a gap, and nothing was sent. */
        NEEDS_LATER_CHECKPOINT,
        /** The resolution is large and waits for its turn, and nothing was sent. */
        THROTTLED,
        /** The session has a storage read or a large resolution in progress. Advance again after it. */
        READING,
        /** The next lines do not fit into the send budget. Advance again later. */
        NEEDS_MEMORY,
        /** Lines were sent and more remain. Advance again when the output is writable. */
        SENDING
    }

    private final Session session;
    private final BucketSelection selection;
    private final StreamView view;
    private final ReadPoint point;
    private final long gapCount;

    /** The rules of the checkpoint at {@code point}. The view can move to later ones during a read. */
    private final BucketResolver resolver;

    private final StreamId rulesId;

    private final Map<String, LookupRows> rowsByLookup = new HashMap<>();
    /** Set once storage has supplied the summaries that memory could not. */
    private @Nullable List<BucketSummary> summaries;
    /** Null until the checkpoint is announced. */
    private @Nullable Deque<BucketCursor> pendingCursors;
    /** Null unless the announced checkpoint may be completed in parts. */
    private @Nullable PartialCheckpoints partials;

    private List<SyncLine> unsentLines = new ArrayList<>(4);
    /** The elements of {@link #unsentLines} that only partial checkpoints need, compared by identity. */
    private Set<SyncLine> unsentPartialLines = Set.of();

    private int unsentBytes;
    /** The size of all lines so far, sent or not. */
    private long totalBytes;
    /** The size of the pages that were discarded for lack of memory, and must be read again; otherwise 0. */
    private int discardedBytes;

    private boolean hasWriteCheckpoint;
    /** Whether no bucket of the announced checkpoint has an operation. */
    private boolean isEmpty;

    /** Whether the lines are a download, which is worth compressing. */
    private boolean isBulk;

    private boolean isStarted;
    private boolean hasReadLookups;
    private boolean hasReadPages;
    /** Set when a worker has evaluated the rules, until the lookups that it lacked are read. */
    private boolean isEvaluated;

    CheckpointTransfer(Session session, BucketSelection selection, StreamView view) {
        this.session = session;
        this.selection = selection;
        this.view = view;
        this.point = view.getCheckpointPoint();
        this.gapCount = view.getGapCount();
        this.resolver = view.getResolver();
        this.rulesId = view.getRulesId();
    }

    long getCheckpointId() {
        return point.throughOpId();
    }

    /** Returns false before the first step, and while the transfer waits for buckets or for its turn to resolve them. */
    boolean isStarted() {
        return isStarted;
    }

    Result advanceState() {
        Result result = runStep();
        isStarted = result != Result.NEEDS_BUCKETS && result != Result.THROTTLED;
        return result;
    }

    /**
     * Returns whether the session should abandon this transfer, because the view's checkpoint has rows that would overtake the
     * remaining ones. The next transfer continues each bucket where this one stopped. Requires a servable view.
     */
    boolean tryInterrupt() {
        BucketCursor next = pendingCursors == null ? null : pendingCursors.peek();
        long headId = view.getHead().checkpointId();
        if (partials == null
                || next == null
                || headId <= getCheckpointId()
                || !partials.hasMadeProgress(next, session.getCheckpoints().wasInterrupted(), readClock())
                || !view.allowsPartialCheckpoints()
                || !view.getRulesId().equals(rulesId)) {
            return false;
        }
        boolean mayAddUrgentBucket = next.getAnnouncedPriority() > CheckpointLine.HIGHEST_PRIORITY
                && !selection.isResolvedAt(view, resolver, headId);
        return (mayAddUrgentBucket || partials.hasUrgentChange(next, headId))
                && session.getCheckpoints()
                        .tryInterrupt(partials.hasReducedBacklog(), readClock() - partials.getAnnouncedAtNanos());
    }

    /** Asks storage to keep the unsent data readable. Returns false before the checkpoint is announced. */
    boolean leasePendingBuckets() {
        if (pendingCursors == null) {
            return false;
        }
        List<String> names = pendingCursors.stream()
                .map(cursor -> cursor.getBucket().getName())
                .toList();
        session.getActor().getEnvironment().storage().leaseBuckets(point, names);
        return true;
    }

    private Result runStep() {
        if (pendingCursors != null) {
            return sendData(pendingCursors);
        }
        if (view.getGapCount() != gapCount) {
            // The view has reloaded buckets, possibly from a log that has lost this checkpoint and reused its operation
            // IDs.
            return Result.NEEDS_LATER_CHECKPOINT;
        }
        if (!isStarted && selection.isLoadingManyLookups(view)) {
            return Result.NEEDS_BUCKETS;
        }
        if (selection.isResolvedAt(view, resolver, getCheckpointId())) {
            return collectSummaries();
        }
        if (isEvaluated) {
            isEvaluated = false;
            return readLookups();
        }
        return resolveBuckets();
    }

    /** Sends the collected lines. Must also be called when the transfer is abandoned, because cursors count them as sent. */
    void flushLines() {
        if (!unsentLines.isEmpty()) {
            session.sendLines(unsentLines, isBulk);
            unsentLines = new ArrayList<>();
            unsentPartialLines = Set.of();
            unsentBytes = 0;
        }
    }

    private Result resolveBuckets() {
        if (!selection.isLarge()) {
            BucketEvaluation evaluation = selection.evaluateRules(resolver, this::findRows, false);
            session.chargeWork(evaluation.workUnits());
            selection.applyEvaluation(session, view, resolver, getCheckpointId(), evaluation);
            if (!evaluation.isAborted()) {
                return selection.isResolved() ? collectSummaries() : readLookups();
            }
        }
        LargeResolutions largeResolutions = session.getActor().getLargeResolutions();
        // A transfer that has read from storage is not throttled, because the next one would have to read again.
        if (!hasReadLookups && !largeResolutions.requestTurn(session)) {
            return Result.THROTTLED;
        }
        selection.getLookups().forEach(lookup -> findRows(lookup.getName()));
        // Nothing changes rowsByLookup while the session is suspended.
        session.awaitResolution(
                largeResolutions.startEvaluation(
                        session, () -> selection.evaluateRules(resolver, rowsByLookup::get, true)),
                evaluation -> {
                    selection.applyEvaluation(session, view, resolver, getCheckpointId(), evaluation);
                    isEvaluated = !selection.isResolved();
                });
        return Result.READING;
    }

    /** Keeps each result, because memory can move past the checkpoint while another lookup is read from storage. */
    private @Nullable LookupRows findRows(String lookupName) {
        return rowsByLookup.computeIfAbsent(lookupName, name -> {
            BucketState lookup = view.findBucket(name);
            return lookup == null ? null : lookup.findRows(getCheckpointId());
        });
    }

    private Result readLookups() {
        List<BucketState> missing = selection.getLookups().stream()
                .filter(lookup -> !rowsByLookup.containsKey(lookup.getName()))
                .toList();
        checkState(!missing.isEmpty(), "The resolution at %s is incomplete although every lookup was supplied", point);
        if (!missing.stream().allMatch(BucketState::isLoaded)) {
            return Result.NEEDS_BUCKETS;
        }
        // A worker lacks even lookups that are in memory, if the session had not subscribed to them.
        List<String> names = missing.stream()
                .map(BucketState::getName)
                .filter(name -> findRows(name) == null)
                .toList();
        if (names.isEmpty()) {
            return resolveBuckets();
        }
        hasReadLookups = true;
        var read = LookupRows.readBuckets(
                session.getActor().getEnvironment().storage(), point, names, view.getBucketBudget());
        // The resolution follows at once. Unlike its handler, this runs even if the session has closed.
        Futures.onCompletion(
                read,
                (rows, failure) -> {
                    if (failure == null) {
                        rows.values().forEach(LookupRows::releaseMemory);
                    }
                },
                session.getActor().getScheduler());
        session.awaitRead(read, rowsByLookup::putAll);
        return Result.READING;
    }

    private Result collectSummaries() {
        rowsByLookup.clear();
        List<BucketCursor> cursors = selection.getCursors();
        if (summaries != null) {
            return announceCheckpoint(summaries);
        }
        var found = new BucketSummary[cursors.size()];
        long minimumCheckpointId = Math.max(
                session.getCheckpoints().getMinimumCheckpointId(),
                session.getMarkers().getReportedCheckpointId(point.streamId()));
        List<Integer> missingIndexes = new ArrayList<>();
        for (int index = 0; index < found.length; index++) {
            BucketCursor cursor = cursors.get(index);
            if (!cursor.getBucket().isLoaded()) {
                return Result.NEEDS_BUCKETS;
            }
            minimumCheckpointId = Math.max(minimumCheckpointId, cursor.getAfterOpId());
            found[index] = cursor.getBucket().findSummary(getCheckpointId());
            if (found[index] == null && selection.hasSummariesAt(getCheckpointId())) {
                // Another transfer follows each one that has read from storage, so it must not read the same again.
                found[index] = cursor.getAnnouncedSummary();
            } else if (found[index] == null) {
                missingIndexes.add(index);
            }
        }
        int comparedCount = found.length + selection.getLookups().size();
        if (comparedCount >= MIN_CHARGED_BUCKET_COUNT) {
            session.chargeWork(comparedCount / COMPARED_BUCKETS_PER_WORK_UNIT);
        }
        if (getCheckpointId() < minimumCheckpointId) {
            return Result.NEEDS_LATER_CHECKPOINT;
        }
        if (missingIndexes.isEmpty()) {
            return announceCheckpoint(Arrays.asList(found));
        }
        List<String> names = missingIndexes.stream()
                .map(index -> cursors.get(index).getBucket().getName())
                .toList();
        session.awaitRead(session.getActor().getEnvironment().storage().readSummaries(point, names), stored -> {
            for (int index = 0; index < stored.size(); index++) {
                found[missingIndexes.get(index)] = stored.get(index);
            }
            summaries = Arrays.asList(found);
        });
        return Result.READING;
    }

    private Result announceCheckpoint(List<BucketSummary> bucketSummaries) {
        CheckpointProgress checkpoints = session.getCheckpoints();
        OriginMarkers markers = session.getMarkers();
        if (view.allowsPartialCheckpoints() && markers.showsOnlyRules(rulesId)) {
            partials = new PartialCheckpoints(
                    selection.getCursors(), bucketSummaries, resolver, checkpoints.isLive(), readClock());
        }
        boolean isRequired = checkpoints.isCheckpointRequired(getCheckpointId()) || markers.needsCheckpoint();
        CheckpointLine line =
                selection.announceCheckpoint(point.streamId(), getCheckpointId(), bucketSummaries, isRequired);
        if (line == null) {
            markers.recordAppliedRules(rulesId, view);
            return Result.UNCHANGED;
        }
        checkpoints.recordAnnouncement(getCheckpointId());
        hasWriteCheckpoint = checkpoints.isWriteCheckpoint(getCheckpointId());
        isEmpty = Iterables.all(bucketSummaries, summary -> summary.lastOpId() == 0);
        markers.announceCheckpoint(
                hasWriteCheckpoint ? line : line.withoutWriteCheckpoint(), view, rulesId, isEmpty, this::addLine);
        pendingCursors = new ArrayDeque<>(line.buckets().size());
        for (BucketCursor cursor : selection.getCursors()) {
            if (cursor.hasUnsentOperations()) {
                pendingCursors.add(cursor);
            } else {
                cursor.completeThrough(getCheckpointId());
            }
        }
        return sendData(pendingCursors);
    }

    private Result sendData(Deque<BucketCursor> cursors) {
        while (!cursors.isEmpty()) {
            DataLine line = cursors.element().findUnsentLine();
            if (partials != null) {
                addPartialCheckpoint(cursors.element(), line == null ? 0 : line.estimateSize());
                // Urgent rows must not wait for a storage read, and the session can interrupt only between two steps.
                if (unsentBytes >= PartialCheckpoints.MAX_LINE_BYTES || (line == null && unsentBytes > 0)) {
                    isBulk |= unsentBytes >= PartialCheckpoints.MAX_LINE_BYTES;
                    session.limitBuffering();
                    flushLines();
                    return Result.SENDING;
                }
            } else if (unsentBytes >= MAX_UNSENT_BYTES) {
                isBulk = true;
                flushLines();
                return Result.SENDING;
            }
            if (!allowsLines(line == null ? discardedBytes : line.estimateSize())) {
                flushLines();
                return Result.NEEDS_MEMORY;
            }
            if (line == null) {
                session.awaitRead(
                        session.getActor()
                                .getPageReader()
                                .readPages(
                                        point,
                                        cursors,
                                        partials == null ? Integer.MAX_VALUE : PartialCheckpoints.MAX_LINE_BYTES,
                                        partials == null && !hasReadPages,
                                        session,
                                        () -> session.isClosed() || !allowsLines(discardedBytes)),
                        pages -> addPages(pages, cursors));
                hasReadPages = true;
                return Result.READING;
            }
            addData(line, cursors.element());
            cursors.element().advancePast(line);
            if (!cursors.element().hasUnsentOperations()) {
                cursors.remove().completeThrough(getCheckpointId());
            }
        }
        List<String> obsoleteMarkers = session.getMarkers().removeObsoleteMarkers(view, isEmpty);
        if (!obsoleteMarkers.isEmpty()) {
            addDifference(List.of(), obsoleteMarkers);
        }
        if (!unsentPartialLines.isEmpty()) {
            // The whole checkpoint is in the same write, so the client gains nothing from applying a part of it first.
            unsentLines.removeAll(unsentPartialLines);
        }
        addLine(new SyncLine.Complete(getCheckpointId()));
        flushLines();
        session.getMarkers().recordAppliedRules(rulesId, view);
        return Result.COMPLETED;
    }

    /** Adds the partial checkpoint, if any, that precedes {@code nextBytes} of the data of {@code next}. Returns whether it has. */
    private boolean addPartialCheckpoint(BucketCursor next, int nextBytes) {
        OptionalInt priority =
                partials == null ? OptionalInt.empty() : partials.takeCompletedPriority(next, totalBytes + nextBytes);
        if (priority.isEmpty()) {
            return false;
        }
        List<SyncLine> lines = session.getMarkers()
                .createPartialLines(
                        new SyncLine.PartialComplete(getCheckpointId(), priority.getAsInt()), hasWriteCheckpoint, view);
        if (unsentPartialLines.isEmpty()) {
            unsentPartialLines = Sets.newIdentityHashSet();
        }
        unsentPartialLines.addAll(lines);
        lines.forEach(this::addLine);
        return true;
    }

    private void addPages(List<Page> pages, Deque<BucketCursor> cursors) {
        // Any number of sessions can have found room in the budget before their reads.
        int pageBytes = pages.stream()
                .mapToInt(page -> page.line() == null ? 0 : page.line().estimateSize())
                .sum();
        if (pages.isEmpty() || !allowsLines(pageBytes)) {
            discardedBytes = Math.max(discardedBytes, pageBytes);
            return;
        }
        discardedBytes = 0;
        isBulk = true;
        if (addPartialCheckpoint(cursors.element(), pageBytes)) {
            flushLines();
        }
        List<BucketCursor> unfinished = new ArrayList<>();
        for (Page page : pages) {
            BucketCursor cursor = cursors.remove();
            addPageLines(page, cursor);
            if (page.nextRange() == null) {
                cursor.completeThrough(getCheckpointId());
            } else {
                cursor.continueAt(page.nextRange());
                unfinished.add(cursor);
            }
        }
        Lists.reverse(unfinished).forEach(cursors::addFirst);
    }

    /**
     * Adds the page and replaces its bucket's marker. The new marker precedes the page and the old one is removed after
     * it, so that the client has the marker of its position wherever the connection ends. A page with CLEAR can end at
     * the position that the client already has, so a separate CLEAR first deletes the old rows, which the marker does not describe.
     */
    private void addPageLines(Page page, BucketCursor cursor) {
        ResumeMarker previous = cursor.getMarker();
        ResumeMarker next = ResumeMarker.createIfNeeded(cursor.getClientName(), page.nextRange());
        if (next != null && page.startsWithClear()) {
            addClear(cursor);
            if (previous != null) {
                addDifference(List.of(), List.of(previous.getName()));
                previous = null;
            }
        }
        boolean isReplaced = !Objects.equals(previous, next);
        if (isReplaced && next != null) {
            addMarker(next, cursor);
        }
        if (page.line() != null) {
            addData(page.line(), cursor);
        }
        if (isReplaced && previous != null) {
            addDifference(List.of(), List.of(previous.getName()));
        }
        cursor.setMarker(next);
    }

    /** Empties the client's bucket and sets its position below every operation. */
    private void addClear(BucketCursor cursor) {
        String name = cursor.getClientName();
        var clear = new Operation(name, 1, Operation.Kind.CLEAR, 0, Bytes.EMPTY, Bytes.EMPTY);
        addLine(new DataLine(name, 0, true, List.of(clear), view.getDecompressor(), false));
    }

    private void addMarker(ResumeMarker marker, BucketCursor cursor) {
        addDifference(List.of(marker.createAnnouncement(cursor.getPriority())), List.of());
        addLine(marker.createDataLine(view.getDecompressor()));
    }

    /** Announces the transfer's checkpoint again, with other markers. */
    private void addDifference(List<CheckpointLine.Bucket> addedBuckets, List<String> removedBuckets) {
        addLine(new CheckpointLine(getCheckpointId(), hasWriteCheckpoint, addedBuckets, removedBuckets, null));
    }

    private boolean allowsLines(int byteCount) {
        return session.getSendShare().allowsLines(byteCount, totalBytes, session.isConfirmationDue());
    }

    private void addData(DataLine line, BucketCursor cursor) {
        if (partials != null && partials.mayReplaceLaterVersion(cursor, line)) {
            partials = null;
            session.getMarkers()
                    .withholdPartialCheckpoints(getCheckpointId(), hasWriteCheckpoint, view)
                    .forEach(this::addLine);
        }
        addLine(line);
        if (partials != null) {
            partials.recordSentOperations(cursor, line.getOperationCount(), readClock());
        }
    }

    private long readClock() {
        return session.getActor().getEnvironment().nanoClock().getAsLong();
    }

    private void addLine(SyncLine line) {
        unsentLines.add(line);
        int lineBytes = line.estimateSize();
        unsentBytes += lineBytes;
        totalBytes += lineBytes;
    }
}
