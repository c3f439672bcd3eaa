package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.StreamContent;
import it.unimi.dsi.fastutil.longs.Long2IntArrayMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.List;

/**
 * A tablet's rows, represented without storing them.
 *
 * @param commitIndex the lowest commit index at which the tablet's slice had these rows
 * @param positions for each bucket's owner key, the first position of its history that the rows do not include
 */
record SliceState(StreamContent view, long commitIndex, Long2IntMap positions) {
    static SliceState createAt(SourceModel source, int tablet, StreamContent view, long commitIndex) {
        Long2IntMap positions = new Long2IntArrayMap();
        for (long ownerKey : source.getMembership(tablet).getOwnerKeys(view, commitIndex)) {
            positions.put(ownerKey, source.getHistory(ownerKey).findPositionAfter(commitIndex));
        }
        return new SliceState(view, commitIndex, positions);
    }

    /** Creates a matcher that tests whether these rows are also the slice at a later commit index. */
    SliceMatcher createMatcher(SourceModel source, int tablet) {
        List<BucketMatcher> buckets = new ArrayList<>(positions.size());
        for (Long2IntMap.Entry entry : positions.long2IntEntrySet()) {
            buckets.add(
                    BucketMatcher.forUnchangedBucket(source.getHistory(entry.getLongKey()), view, entry.getIntValue()));
        }
        return new SliceMatcher(source.getMembership(tablet), view, buckets);
    }

    boolean coversCommit(SourceModel source, int tablet, long requiredIndex) {
        return commitIndex >= requiredIndex
                || createMatcher(source, tablet).findState(requiredIndex).isPresent();
    }
}
