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
 * Builds one page of one bucket, in memory and time that do not depend on the size of the bucket.
 *
 * <p>A page never has a REMOVE at or below the resume floor, or a PUT that an operation at or below the floor supersedes,
 * whatever position the client reports. Between a rise of the floor and the bucket's next sweep, a page therefore searches all
 * unswept entries up to the floor.
 */
final class PageReader {
    private final BucketView view;
    private final BucketHead head;
    private final EngineLimits limits;
    private final CompactionBounds bounds;

    /** Every entry that the client needs up to {@link #end}, in ID order. */
    private final List<IndexEntry> entries = new ArrayList<>();

    private BucketPosition end;

    PageReader(BucketView view, EngineLimits limits, CompactionBounds bounds) {
        this.view = view;
        this.limits = limits;
        this.bounds = bounds;
        head = view.head();
        end = view.findPosition(view.throughOpId());
    }

    BucketPage readPage(BucketRange range, long maxBytes, PayloadReader payloads) {
        BucketPosition last = end;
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
        // A client that reconnects still receives each recent write, as it would have on the connection that it lost.
        boolean isBulkDownload = start.opId() == 0 || range.continuation().length() > 0;
        skipSupersededEntries(isBulkDownload ? lastOpId : Math.min(lastOpId, bounds.horizonOpId()), start.opId() == 0);

        List<Operation> operations = readOperations(maxBytes, payloads);
        int omittedChecksum = end.checksum()
                - start.checksum()
                - entries.stream().mapToInt(IndexEntry::checksum).sum();
        if (resumed.isEmpty()) {
            insertClear(operations, omittedChecksum);
        } else {
            insertMove(operations, start.opId(), omittedChecksum);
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

    /** Omits what operations up to {@code throughOpId} supersede, so that downloads do not grow between sweeps. */
    private void skipSupersededEntries(long throughOpId, boolean clientIsEmpty) {
        var superseders = new Superseders();
        for (IndexEntry entry : entries) {
            if (entry.opId() > head.sweptOpId && entry.opId() <= throughOpId) {
                superseders.addEntry(entry);
            }
        }
        addLaterSuperseders(superseders, throughOpId);
        long omittedRemovesOpId = clientIsEmpty ? throughOpId : getFloorOpId();
        entries.removeIf(
                entry -> superseders.isSuperseded(entry) || (entry.isRemove() && entry.opId() <= omittedRemovesOpId));
    }

    /** {@link CompactionPolicy} sweeps a bucket that has more unswept entries below the horizon than this examines. */
    private void addLaterSuperseders(Superseders superseders, long throughOpId) {
        long afterOpId = Math.max(end.opId(), head.sweptOpId);
        if (afterOpId >= throughOpId) {
            return;
        }
        Set<RowHash> rowHashes = entries.stream().map(IndexEntry::rowHash).collect(Collectors.toSet());
        long floorOpId = getFloorOpId();
        int[] remainingCount = {limits.getLookaheadEntryCount()};
        view.visitEntries(afterOpId, entry -> {
            if (entry.opId() > throughOpId) {
                return false;
            }
            if (rowHashes.contains(entry.rowHash())) {
                superseders.addEntry(entry);
            }
            return entry.opId() <= floorOpId || --remainingCount[0] > 0;
        });
    }

    /** Ends the page at {@code maxBytes} of plain rows, because that is what the gateway holds and sends. */
    private List<Operation> readOperations(long maxBytes, PayloadReader payloads) {
        List<Operation> operations = new ArrayList<>(entries.size() + 2);
        long bytes = 0;
        for (int index = 0; index < entries.size(); index++) {
            IndexEntry entry = entries.get(index);
            Operation operation = payloads.readOperation(view.keys(), entry);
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
        insertMove(operations, 0, 0);
    }

    /** The client resumes from the ID of the last operation, so a page must end at {@link #end}. */
    private void insertMove(List<Operation> operations, long afterOpId, int checksum) {
        if (operations.isEmpty() || operations.get(operations.size() - 1).opId() < end.opId()) {
            operations.add(createMarker(Operation.Kind.MOVE, end.opId(), checksum));
        } else if (checksum != 0) {
            // An operation was omitted, so the IDs have a gap.
            int index = 0;
            while (operations.get(index).opId() == afterOpId + index + 1) {
                index++;
            }
            operations.add(
                    index,
                    createMarker(Operation.Kind.MOVE, operations.get(index).opId() - 1, checksum));
        }
    }

    private Operation createMarker(Operation.Kind kind, long opId, int checksum) {
        return new Operation(view.keys().getBucket(), opId, kind, checksum, Bytes.EMPTY, Bytes.EMPTY);
    }
}
