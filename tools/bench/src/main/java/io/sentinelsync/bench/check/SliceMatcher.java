package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Invariant;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Finds the lowest commit index at which a tablet's buckets, taken together, equal its slice of the source. */
final class SliceMatcher {
    private final MembershipHistory membership;
    private final StreamContent view;
    private final List<BucketMatcher> buckets;
    private final LongSet ownerKeys;
    private long commitIndex;
    private @Nullable BucketMatcher mismatchedBucket;

    SliceMatcher(MembershipHistory membership, StreamContent view, List<BucketMatcher> buckets) {
        this(membership, view, buckets, new LongOpenHashSet(buckets.size()));
        buckets.forEach(bucket -> ownerKeys.add(bucket.getHistory().getOwnerKey()));
    }

    /** Matches a slice that has the buckets {@code ownerKeys}, of which only {@code buckets} are complete. */
    SliceMatcher(MembershipHistory membership, StreamContent view, List<BucketMatcher> buckets, LongSet ownerKeys) {
        this.membership = membership;
        this.view = view;
        this.buckets = buckets;
        this.ownerKeys = ownerKeys;
    }

    /** Returns the tablet's state if it equals the slice at some commit index from {@code minimumIndex}. */
    Optional<SliceState> findState(long minimumIndex) {
        commitIndex = minimumIndex;
        long previousIndex;
        do {
            previousIndex = commitIndex;
            for (BucketMatcher bucket : buckets) {
                if (!bucket.advanceThrough(commitIndex)) {
                    mismatchedBucket = bucket;
                    return Optional.empty();
                }
                commitIndex = Math.max(commitIndex, bucket.getLastCommitIndex());
            }
            OptionalLong membershipIndex = membership.findCommitIndex(view, ownerKeys, commitIndex);
            if (membershipIndex.isEmpty()) {
                return Optional.empty();
            }
            commitIndex = membershipIndex.getAsLong();
        } while (commitIndex != previousIndex);

        Long2IntMap positions = new Long2IntOpenHashMap(buckets.size());
        buckets.forEach(bucket -> positions.put(bucket.getHistory().getOwnerKey(), bucket.getPosition()));
        return Optional.of(new SliceState(view, commitIndex, positions));
    }

    /** Explains why {@link #findState} found none. */
    ViolationException explainMismatch() {
        if (mismatchedBucket != null) {
            return mismatchedBucket.explainMismatch(commitIndex);
        }
        return new ViolationException(
                Invariant.WHOLE_CHECKPOINTS,
                "The tablet has buckets %s, but its buckets at commitIndex=%d are %s."
                        .formatted(
                                formatOwnerKeys(ownerKeys),
                                commitIndex,
                                formatOwnerKeys(membership.getOwnerKeys(view, commitIndex))));
    }

    private static List<String> formatOwnerKeys(LongSet keys) {
        return keys.longStream().sorted().mapToObj(Keys::formatOwnerKey).toList();
    }
}
