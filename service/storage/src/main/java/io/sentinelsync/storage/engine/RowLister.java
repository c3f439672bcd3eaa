package io.sentinelsync.storage.engine;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksReader;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Builds one {@link RowPage}. Its limits count only live rows, so the result does not depend on compaction progress. */
final class RowLister {
    private static final long MAX_PAYLOAD_BYTES = 8 << 20;
    private static final int WINDOWS_PER_PAGE = 4;

    private final RocksReader reader;
    private final PayloadReader payloads;
    private final Function<Operation, Bytes> plainRowReader;
    private final int maxRowCount;
    private final long throughOpId;
    private final List<RowPage.Row> rows = new ArrayList<>();
    private final Map<String, Integer> bucketChecksums = new LinkedHashMap<>();
    private long payloadBytes;

    RowLister(
            RocksReader reader,
            PayloadReader payloads,
            EngineLimits limits,
            long throughOpId,
            Function<Operation, Bytes> plainRowReader) {
        this.plainRowReader = plainRowReader;
        this.payloads = payloads;
        this.reader = reader;
        this.throughOpId = throughOpId;
        maxRowCount = limits.pageEntryCount();
    }

    RowPage listRows(RowCursor start) {
        int partition = start.partition();
        String startBucket = start.bucket();
        byte[] startKey =
                startBucket == null ? BucketKeys.getPartitionKey(partition) : new BucketKeys(startBucket).getHeadKey();
        try (RocksCursor heads =
                reader.openCursor(Families.HEADS, startKey, BucketKeys.getPartitionKey(partition + 1))) {
            for (; heads.isValid(); heads.next()) {
                var view = new BucketView(
                        reader, BucketKeys.fromKey(heads.getKey()), BucketHead.decode(heads.getValue()), throughOpId);
                BucketPosition last = view.findPosition(throughOpId);
                if (last.opId() == 0) {
                    continue;
                }
                String bucket = view.keys().getBucket();
                bucketChecksums.put(bucket, last.checksum());
                long position = bucket.equals(startBucket) ? start.afterOpId() : 0;
                while (position < last.opId() && hasCapacity(0)) {
                    position = Math.min(last.opId(), addRows(view, position));
                }
                if (!hasCapacity(0) || bucketChecksums.size() > maxRowCount) {
                    return new RowPage(rows, bucketChecksums, new RowCursor(partition, bucket, position));
                }
            }
        }
        return new RowPage(rows, bucketChecksums, null);
    }

    /** Adds the live rows of a window of entries above {@code afterOpId}, and returns the ID through which it did. */
    private long addRows(BucketView view, long afterOpId) {
        List<IndexEntry> window = new ArrayList<>();
        view.visitEntries(afterOpId, entry -> {
            window.add(entry);
            return window.size() < WINDOWS_PER_PAGE * maxRowCount;
        });
        long endOpId =
                window.isEmpty() ? throughOpId : window.get(window.size() - 1).opId();
        List<IndexEntry> selected = new ArrayList<>();
        for (IndexEntry entry : findLiveEntries(view, window, afterOpId)) {
            selected.add(entry);
            payloadBytes += entry.payloadBytes();
            if (!hasCapacity(selected.size())) {
                endOpId = entry.opId();
                break;
            }
        }
        for (IndexEntry entry : selected) {
            Operation put = payloads.readOperation(view.keys(), entry);
            rows.add(new RowPage.Row(
                    put.bucket(),
                    put.opId(),
                    RowKey.decode(put.rowKey()),
                    plainRowReader.apply(put).computeHash()));
        }
        return endOpId;
    }

    private static List<IndexEntry> findLiveEntries(BucketView view, List<IndexEntry> window, long afterOpId) {
        Set<RowHash> rowHashes = window.stream().map(IndexEntry::rowHash).collect(Collectors.toSet());
        var superseders = new Superseders();
        view.visitEntries(Math.max(afterOpId, view.head().sweptOpId), entry -> {
            if (rowHashes.contains(entry.rowHash())) {
                superseders.addEntry(entry);
            }
            return true;
        });
        return window.stream()
                .filter(entry -> !entry.isRemove() && !superseders.isSuperseded(entry))
                .toList();
    }

    private boolean hasCapacity(int pendingRowCount) {
        return rows.size() + pendingRowCount < maxRowCount && payloadBytes < MAX_PAYLOAD_BYTES;
    }
}
