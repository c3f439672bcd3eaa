package io.sentinelsync.control.migration;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.sentinelsync.control.migration.BucketContents.RowSample;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The rows that the scanned collections of a change in place have under both versions of the rules. With the stream's
 * stored rows of all other collections, it gives the holds what a second stream would. No I/O; not thread-safe.
 */
final class ChangePreview {
    /** The rows of the scanned collections under one version. */
    private static final class Rows {
        final Multiset<OutputTable> documentCounts = HashMultiset.create();
        final Map<String, Multiset<String>> tablesByBucket = new HashMap<>();

        void addDocument(List<BucketRow> rows) {
            rows.stream()
                    .flatMap(row -> OutputTable.streamCounted(row.bucket(), row.table()))
                    .distinct()
                    .forEach(documentCounts::add);
            rows.stream()
                    .filter(row -> !Buckets.isLookup(row.bucket()))
                    .forEach(row -> tablesByBucket
                            .computeIfAbsent(row.bucket(), bucket -> HashMultiset.create(1))
                            .add(row.table()));
        }

        Multiset<String> getTables(String bucket) {
            return tablesByBucket.getOrDefault(bucket, ImmutableMultiset.of());
        }
    }

    private final ChangeScope scope;
    private final Set<String> changedPrefixes;
    private final Set<OutputTable> tablesOutsideScan;
    private final Rows before = new Rows();
    private final Rows after = new Rows();
    private final ListMultimap<String, Bytes> changedLookups = ArrayListMultimap.create(16, 1);
    private long rowCount;
    private long sendBytes;

    ChangePreview(ChangeScope scope) {
        this.scope = scope;
        changedPrefixes = scope.getDifference().listChangedPrefixes();
        tablesOutsideScan = scope.listTablesOutsideScan();
    }

    /** A rejected document has no rows. */
    static List<BucketRow> evaluateDocument(SyncRules rules, String collection, Bytes document) {
        try {
            return rules.evaluateDocument(collection, document);
        } catch (DocumentRejectedException e) {
            return List.of();
        }
    }

    static long countClientBytes(Collection<BucketRow> rows) {
        return rows.stream()
                .filter(row -> !Buckets.isLookup(row.bucket()))
                .mapToLong(row -> row.data().length())
                .sum();
    }

    void addDocument(String collection, Bytes document) {
        List<BucketRow> previous = evaluateDocument(scope.before(), collection, document);
        List<BucketRow> next = evaluateDocument(scope.after(), collection, document);
        before.addDocument(previous);
        after.addDocument(next);
        next.stream()
                .filter(row -> isChangedLookup(row.bucket()))
                .forEach(row -> changedLookups.put(row.bucket(), row.data()));
        // A row that moves to a bucket with a new name causes two operations.
        rowCount += Stream.concat(previous.stream(), next.stream())
                .map(row -> List.of(row.bucket(), row.table(), row.id()))
                .distinct()
                .count();
        sendBytes += countClientBytes(Sets.difference(new HashSet<>(next), new HashSet<>(previous)));
    }

    /** Returns the number of rows that were evaluated, which bounds this object's memory. */
    long getRowCount() {
        return rowCount;
    }

    long getSendBytes() {
        return sendBytes;
    }

    /**
     * Returns the reasons to hold the change.
     *
     * @param stored the stream's buckets under the previous rules
     * @param storedCounts the stream's row counts; called only if a table has rows from inside and outside the scan
     */
    List<String> listHoldReasons(
            List<RequestContext> users, BucketContents stored, Supplier<Map<OutputTable, Long>> storedCounts) {
        Map<OutputTable, Long> previousCounts = new HashMap<>();
        Map<OutputTable, Long> nextCounts = new HashMap<>();
        Supplier<Map<OutputTable, Long>> totals = Suppliers.memoize(storedCounts::get);
        for (OutputTable table : Sets.union(before.documentCounts.elementSet(), after.documentCounts.elementSet())) {
            long previousCount = before.documentCounts.count(table);
            long otherCount = tablesOutsideScan.contains(table)
                    ? Math.max(0, totals.get().getOrDefault(table, 0L) - previousCount)
                    : 0;
            previousCounts.put(table, otherCount + previousCount);
            nextCounts.put(table, otherCount + after.documentCounts.count(table));
        }
        return ImmutableList.<String>builder()
                .addAll(RowLosses.describeLosses(
                        new RowLosses.Version(scope.before(), Maps.filterValues(previousCounts, count -> count > 0)),
                        new RowLosses.Version(scope.after(), Maps.filterValues(nextCounts, count -> count > 0))))
                .addAll(UserLosses.describeLosses(
                        users,
                        new UserLosses.Version(scope.before(), new Contents(stored, before, bucket -> false)),
                        new UserLosses.Version(scope.after(), new Contents(stored, after, this::isChangedLookup))))
                .build();
    }

    private boolean isChangedLookup(String bucket) {
        return Buckets.isLookup(bucket) && changedPrefixes.contains(SyncRules.getBucketPrefix(bucket));
    }

    /** The stored buckets, in which {@code scanned} replaces the rows of the scanned collections. */
    private final class Contents implements BucketContents {
        private final BucketContents stored;
        private final Rows scanned;
        private final Predicate<String> isReplacedLookup;

        Contents(BucketContents stored, Rows scanned, Predicate<String> isReplacedLookup) {
            this.stored = stored;
            this.scanned = scanned;
            this.isReplacedLookup = isReplacedLookup;
        }

        @Override
        public Map<String, List<Bytes>> readLookups(List<String> lookupBuckets) {
            Map<String, List<Bytes>> rows = new HashMap<>(stored.readLookups(
                    lookupBuckets.stream().filter(isReplacedLookup.negate()).toList()));
            lookupBuckets.stream()
                    .filter(isReplacedLookup)
                    .forEach(bucket -> rows.put(bucket, changedLookups.get(bucket)));
            return rows;
        }

        @Override
        public List<RowSample> sampleRows(List<String> buckets) {
            return Streams.zip(buckets.stream(), stored.sampleRows(buckets).stream(), this::replaceScannedRows)
                    .toList();
        }

        @Override
        public boolean hasUnreadRows(String table) {
            return tablesOutsideScan.contains(new OutputTable(table, false));
        }

        private RowSample replaceScannedRows(String bucket, RowSample sample) {
            Map<String, Long> counts = new HashMap<>();
            sample.countsByTable().forEach((table, count) -> {
                long otherCount = count - before.getTables(bucket).count(table);
                if (hasUnreadRows(table) && otherCount > 0) {
                    counts.put(table, otherCount);
                }
            });
            scanned.getTables(bucket).forEachEntry((table, count) -> counts.merge(table, (long) count, Long::sum));
            return new RowSample(counts, sample.unreadCount());
        }
    }
}
