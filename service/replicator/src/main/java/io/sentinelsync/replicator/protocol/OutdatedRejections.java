package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents that releases up to 0.5 rejected for invalid UTF-8, so that a background scan reads exactly those keys
 * again. Each leader passes once over the stream's rejections. It stores no progress: this release never writes that cause,
 * so a scanned key is not found again.
 *
 * <p>The scan logs such a document's rows while the stream keeps publishing. That is safe because a merged difference equals
 * the source at the stream's position, and because the index held no content of the document from which it could differ.
 */
public final class OutdatedRejections {
    private static final String CAUSE = ": a string is not valid UTF-8.";

    private final IndexReader appliedIndex;

    /** The rejection key at which the next page starts, or null once the pass has ended. */
    private @Nullable Bytes pageStart = IndexKeys.REJECTIONS_START;

    OutdatedRejections(IndexReader appliedIndex) {
        this.appliedIndex = appliedIndex;
    }

    public static boolean isOutdated(@Nullable Bytes record) {
        return record != null
                && IndexRecords.isRejection(record)
                && IndexRecords.decodeRejection(record).contains(CAUSE);
    }

    /**
     * Returns a range for each outdated rejection of {@code collections} in the next page, each on a channel of its own. Call
     * it only at feature level 6, because a scan worker of an earlier release would reject the documents again.
     */
    List<PendingRange> listNextRanges(Set<String> collections) {
        List<PendingRange> ranges = new ArrayList<>();
        if (pageStart == null) {
            return ranges;
        }
        NavigableMap<Bytes, Bytes> page =
                appliedIndex.readRange(pageStart, IndexKeys.REJECTIONS_END, ScanPlan.CHANNEL_COUNT);
        for (Map.Entry<Bytes, Bytes> rejection : page.entrySet()) {
            String collection = IndexKeys.decodeCollection(rejection.getKey());
            if (isOutdated(rejection.getValue()) && collections.contains(collection)) {
                DocumentKey key = IndexKeys.decodeDocumentKey(rejection.getKey());
                ranges.add(new PendingRange(collection, new KeyRange(key, key.getSuccessor()), 1, ranges.size()));
            }
        }
        pageStart = page.size() < ScanPlan.CHANNEL_COUNT
                ? null
                : IndexKeys.toRejectionKey(IndexKeys.getSuccessor(page.lastKey()));
        return ranges;
    }
}
