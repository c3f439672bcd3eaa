package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.IndexRecords.RowLocation;
import io.sentinelsync.replicator.index.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the index record of a document with its new rows, separately for the served buckets and the others. */
final class RowDifference {
    private final Map<RowLocation, Long> previousHashes;
    private final List<Row> rows;
    private final Predicate<String> servesBucket;

    RowDifference(@Nullable Bytes previous, List<Row> rows, Predicate<String> servesBucket) {
        previousHashes = previous == null ? Map.of() : IndexRecords.decodeRows(previous);
        this.rows = rows;
        this.servesBucket = servesBucket;
    }

    /** Sorts the result by bucket, because the order of a record depends on whether its rows were staged. */
    List<RowLocation> listLostRows() {
        if (previousHashes.isEmpty()) {
            return List.of();
        }
        Set<RowLocation> lostRows = new LinkedHashSet<>(previousHashes.keySet());
        rows.forEach(row -> lostRows.remove(getLocation(row)));
        return lostRows.stream()
                .sorted(Comparator.comparing(RowLocation::bucket))
                .toList();
    }

    /**
     * Returns the rows that differ. A client shows the version of a row's latest operation, so the result also has all versions
     * of a row that differs between buckets. For a served row, only the served versions count.
     */
    List<Row> listRowsToPut(boolean includesServedRows) {
        if (previousHashes.isEmpty() && includesServedRows) {
            return rows;
        }
        Set<Bytes> servedConflicts = findConflictingRowKeys(listServedRows());
        Set<Bytes> conflicts = findConflictingRowKeys(rows);
        return rows.stream()
                .filter(row -> servesBucket.test(row.bucket())
                        ? includesServedRows && (isChanged(row) || servedConflicts.contains(row.rowKey()))
                        : isChanged(row) || conflicts.contains(row.rowKey()))
                .toList();
    }

    boolean keepsServedRows() {
        List<Row> servedRows = listServedRows();
        return servedRows.stream().noneMatch(this::isChanged)
                && servedRows.size() == listPreviousServedRows().size();
    }

    /** Like {@link #keepsServedRows}, but a row that differs between served buckets must keep the order of its versions too. */
    boolean keepsServedRowsAndPrecedence() {
        if (previousHashes.isEmpty() || !keepsServedRows()) {
            return false;
        }
        List<Row> servedRows = listServedRows();
        return findConflictingRowKeys(servedRows).isEmpty()
                || Lists.transform(servedRows, RowDifference::getLocation).equals(listPreviousServedRows());
    }

    private boolean isChanged(Row row) {
        Long previousHash = previousHashes.get(getLocation(row));
        return previousHash == null || previousHash != row.hash();
    }

    private List<Row> listServedRows() {
        return rows.stream().filter(row -> servesBucket.test(row.bucket())).toList();
    }

    private List<RowLocation> listPreviousServedRows() {
        return previousHashes.keySet().stream()
                .filter(row -> servesBucket.test(row.bucket()))
                .toList();
    }

    private static RowLocation getLocation(Row row) {
        return new RowLocation(row.bucket(), row.rowKey());
    }

    private static Set<Bytes> findConflictingRowKeys(List<Row> rows) {
        Map<Bytes, Long> firstHashes = new HashMap<>();
        Set<Bytes> conflictingKeys = new HashSet<>();
        for (Row row : rows) {
            Long firstHash = firstHashes.putIfAbsent(row.rowKey(), row.hash());
            if (firstHash != null && firstHash != row.hash()) {
                conflictingKeys.add(row.rowKey());
            }
        }
        return conflictingKeys;
    }
}
