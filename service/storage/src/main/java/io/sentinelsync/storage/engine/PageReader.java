package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.DownloadState;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Builds one page of one bucket, in memory that does not depend on the size of the bucket.
 *
 * <p>A page never has a REMOVE at or below the resume floor, or a PUT that an operation up to the read point supersedes. The
 * client chooses its position, and may have been granted the bucket after such a row was replaced or removed (I11).
 */
final class PageReader {
    /** The rows up to which point reads cost less than one seek. Most lookups have one row. */
    private static final int MAX_POINT_READ_COUNT = 4;

    private final BucketView view;
    private final BucketHead head;
    private final EngineLimits limits;
    private final CompactionBounds bounds;
    private final SupersededWindowCache windows;

    /** The bucket's last operation at the read point. */
    private final BucketPosition last;

    /** Every entry that the client needs up to {@link #end}, in ID order. */
    private final List<IndexEntry> entries = new ArrayList<>();

    private BucketPosition end;

    PageReader(BucketView view, EngineLimits limits, CompactionBounds bounds, SupersededWindowCache windows) {
        this.view = view;
        this.limits = limits;
        this.bounds = bounds;
        head = view.head();
        this.windows = windows;
        last = view.findPosition(view.throughOpId());
        end = last;
    }

    BucketPage readPage(BucketRange range, long maxBytes, PayloadReader payloads) {
        long lastOpId = last.opId();
        Optional<DownloadState> continuation = decodeContinuation(range);
        boolean isDiverged = continuation.filter(this::hasDivergedHistory).isPresent();
        // A client above lastOpId holds an undone operation, so its checksum fails.
        boolean needsOperations = range.afterOpId() < lastOpId || (isDiverged && range.afterOpId() == lastOpId);
        if (!needsOperations || maxBytes <= 0) {
            return new BucketPage(range.bucket(), List.of(), range.afterOpId(), range.continuation(), needsOperations);
        }
        Optional<DownloadState> resumed =
                isDiverged ? Optional.empty() : resumeDownload(range.afterOpId(), continuation);
        DownloadState state = resumed.orElse(DownloadState.EMPTY);
        BucketPosition start = new BucketPosition(state.opId(), state.checksum());
        // This replica can be swept less far than the one that served the previous page.
        long removesAfterOpId = Math.max(start.opId(), Math.min(state.removesAfterOpId(), head.sweptOpId));

        collectEntries(start.opId());
        collectSweptRemoves(removesAfterOpId);
        skipSupersededEntries(start.opId() == 0);

        List<Operation> operations = readOperations(maxBytes, payloads);
        int omittedChecksum = end.checksum()
                - start.checksum()
                - entries.stream().mapToInt(IndexEntry::checksum).sum();
        if (resumed.isEmpty()) {
            insertClear(operations, omittedChecksum);
        } else {
            insertMoves(operations, start, omittedChecksum);
        }
        var next = new DownloadState(
                end.opId(),
                end.checksum(),
                Longs.max(end.opId(), removesAfterOpId, getFloorOpId()),
                end.opId() < Math.max(head.floorOpId, getFloorOpId()),
                lastOpId,
                last.checksum(),
                state.hasOmittedOperations() || omittedChecksum != 0);
        return new BucketPage(range.bucket(), operations, end.opId(), next.encode(), end.opId() < lastOpId);
    }

    private static Optional<DownloadState> decodeContinuation(BucketRange range) {
        return range.afterOpId() <= 0 || range.continuation().length() == 0
                ? Optional.empty()
                : Optional.of(DownloadState.decode(range.continuation()))
                        .filter(state -> state.opId() == range.afterOpId());
    }

    /** Returns whether the pages before {@code state} can rely on an operation that this read point lacks. */
    private boolean hasDivergedHistory(DownloadState state) {
        if (state.historyOpId() == 0) {
            // Only a flagged state is stored by a client, and can therefore be older than a restore.
            return state.isBelowResumeFloor();
        }
        return state.historyOpId() < head.floorOpId
                || state.historyOpId() > view.throughOpId()
                || !view.findPosition(state.historyOpId())
                        .equals(new BucketPosition(state.historyOpId(), state.historyChecksum()));
    }

    /** Returns empty if the client may hold a row whose REMOVE has expired. */
    private Optional<DownloadState> resumeDownload(long afterOpId, Optional<DownloadState> continuation) {
        if (afterOpId <= 0) {
            return Optional.of(DownloadState.EMPTY);
        }
        if (continuation.isPresent()) {
            return continuation.filter(state -> !hasExpiredOperations(state.removesAfterOpId()));
        }
        if (hasExpiredOperations(afterOpId)) {
            return Optional.empty();
        }
        return Optional.of(
                new DownloadState(afterOpId, view.findPosition(afterOpId).checksum(), afterOpId, false, 0, 0, false));
    }

    private boolean hasExpiredOperations(long afterOpId) {
        long floorOpId = getFloorOpId();
        return afterOpId < head.floorOpId
                || (afterOpId < floorOpId && view.findPosition(floorOpId).opId() > afterOpId);
    }

    /** The floor applies as soon as it is raised, although the bucket's chunks are deleted later. */
    private long getFloorOpId() {
        return Math.min(bounds.floorOpId(), view.throughOpId());
    }

    private void collectEntries(long afterOpId) {
        view.visitEntries(afterOpId, entry -> {
            entries.add(entry);
            return entries.size() < limits.pageEntryCount();
        });
        if (entries.size() == limits.pageEntryCount()) {
            end = entries.get(entries.size() - 1).getPosition();
        }
        // An unfinished sweep has deleted only some of these, so all of them are taken from the history.
        entries.removeIf(entry -> entry.isRemove() && entry.opId() <= head.compactedOpId);
    }

    private void collectSweptRemoves(long afterOpId) {
        long throughOpId = Math.min(head.compactedOpId, end.opId());
        if (afterOpId >= throughOpId) {
            return;
        }
        try (RocksCursor cursor = view.keys().openChunkCursor(view.reader(), Families.HISTORY, afterOpId)) {
            for (int chunkCount = 1; cursor.isValid(); cursor.next(), chunkCount++) {
                HistoryChunk chunk = HistoryChunk.decode(cursor.getValue());
                chunk.removes().stream()
                        .filter(entry -> entry.opId() > afterOpId && entry.opId() <= throughOpId)
                        .forEach(entries::add);
                BucketPosition chunkEnd = chunk.findPosition(Long.MAX_VALUE);
                if (chunkEnd.opId() >= throughOpId) {
                    break;
                }
                if (chunkCount >= limits.pageEntryCount() || entries.size() >= 2 * limits.pageEntryCount()) {
                    end = chunkEnd;
                    entries.removeIf(entry -> entry.opId() > chunkEnd.opId());
                    break;
                }
            }
        }
        entries.sort(Comparator.comparingLong(IndexEntry::opId));
    }

    /** Omits what operations up to the read point supersede, and the REMOVEs that the client does not need. */
    private void skipSupersededEntries(boolean clientIsEmpty) {
        var superseders = new Superseders();
        for (IndexEntry entry : entries) {
            if (entry.opId() > head.sweptOpId) {
                superseders.addEntry(entry);
            }
        }
        Optional<SupersededWindow> window = addLaterSuperseders(superseders);
        long omittedRemovesOpId = clientIsEmpty ? view.throughOpId() : getFloorOpId();
        entries.removeIf(entry -> superseders.isSuperseded(entry)
                || (entry.isRemove()
                        ? entry.opId() <= omittedRemovesOpId
                        : window.isPresent() && window.get().isSuperseded(entry.opId(), view.throughOpId())));
    }

    /** Searches the unswept entries after the page. If they exceed the lookahead, returns a window that has the other results. */
    private Optional<SupersededWindow> addLaterSuperseders(Superseders superseders) {
        long afterOpId = Math.max(end.opId(), head.sweptOpId);
        if (entries.isEmpty() || afterOpId >= last.opId()) {
            return Optional.empty();
        }
        long firstOpId = entries.get(0).opId();
        long lastOpId = entries.get(entries.size() - 1).opId();
        Optional<SupersededWindow> cached = windows.findWindow(view, firstOpId, lastOpId);
        Set<RowHash> rowHashes = entries.stream().map(IndexEntry::rowHash).collect(Collectors.toSet());
        int[] remainingCount = {limits.getLookaheadEntryCount()};
        view.visitEntries(
                Math.max(afterOpId, cached.map(SupersededWindow::getScannedOpId).orElse(0L)), entry -> {
                    if (rowHashes.contains(entry.rowHash())) {
                        superseders.addEntry(entry);
                    }
                    return --remainingCount[0] > 0;
                });
        return remainingCount[0] > 0 ? cached : Optional.of(windows.loadWindow(view, firstOpId, lastOpId, limits));
    }

    /** Ends the page at {@code maxBytes} of plain rows, because that is what the gateway holds and sends. */
    private List<Operation> readOperations(long maxBytes, PayloadReader payloads) {
        List<Operation> operations = new ArrayList<>(entries.size() + 2);
        long bytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            IndexEntry entry = entries.get(index);
            Operation operation = payloads.readOperation(view.keys(), entry, entries.size() > MAX_POINT_READ_COUNT);
            operations.add(operation);
            bytes += IndexEntry.ENCODED_BYTES + operation.rowKey().length() + operation.getPlainDataLength();
            if (bytes >= maxBytes && index < entries.size() - 1) {
                end = entry.getPosition();
                entries.subList(index + 1, entries.size()).clear();
            }
        }
        return operations;
    }

    private void insertClear(List<Operation> operations, int checksum) {
        long opId = operations.isEmpty()
                ? end.opId()
                : Math.max(1, operations.get(0).opId() - 1);
        operations.add(0, createMarker(Operation.Kind.CLEAR, opId, checksum));
        appendMove(operations, 0);
    }

    /** Adds a MOVE for the omitted operations before the last entry, which precedes every row that has one, and one for the later ones. */
    private void insertMoves(List<Operation> operations, BucketPosition start, int omittedChecksum) {
        int trailingChecksum = entries.isEmpty()
                ? omittedChecksum
                : end.checksum() - entries.get(entries.size() - 1).bucketChecksum();
        if (omittedChecksum != trailingChecksum) {
            // An operation was omitted, so the IDs have a gap.
            int index = 0;
            while (operations.get(index).opId() == start.opId() + index + 1) {
                index++;
            }
            operations.add(
                    index,
                    createMarker(
                            Operation.Kind.MOVE, operations.get(index).opId() - 1, omittedChecksum - trailingChecksum));
        }
        appendMove(operations, trailingChecksum);
    }

    /** The client resumes from the ID of the last operation, so a page must end at {@link #end}. */
    private void appendMove(List<Operation> operations, int checksum) {
        if (operations.isEmpty() || operations.get(operations.size() - 1).opId() < end.opId()) {
            operations.add(createMarker(Operation.Kind.MOVE, end.opId(), checksum));
        }
    }

    private Operation createMarker(Operation.Kind kind, long opId, int checksum) {
        return new Operation(view.keys().getBucket(), opId, kind, checksum, Bytes.EMPTY, Bytes.EMPTY);
    }
}
