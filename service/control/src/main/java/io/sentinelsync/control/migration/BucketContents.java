package io.sentinelsync.control.migration;

import io.sentinelsync.core.Bytes;
import java.util.List;
import java.util.Map;

/** The rows that one version of the rules puts into buckets. Methods can block. */
interface BucketContents {
    /**
     * The part of a data bucket that was read.
     *
     * @param unreadCount an upper bound on the rows, of any table, that {@code countsByTable} omits
     */
    record RowSample(Map<String, Long> countsByTable, long unreadCount) {}

    /** Returns the data of all rows of each of {@code lookupBuckets}. */
    Map<String, List<Bytes>> readLookups(List<String> lookupBuckets);

    /** Returns a sample of each of {@code buckets}, in order. */
    List<RowSample> sampleRows(List<String> buckets);

    /** Returns false if the samples count every row of {@code table}, whatever their {@code unreadCount}. */
    default boolean hasUnreadRows(String table) {
        return true;
    }
}
