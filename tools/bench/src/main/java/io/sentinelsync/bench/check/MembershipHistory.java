package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.OwnerScope;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The crews and the region to which one tablet was subscribed at each commit index. */
final class MembershipHistory {
    private record Period(long firstCommitIndex, LongSet ownerKeys) {}

    private final int tablet;
    private final Long2LongMap ownerKeysByDocument = new Long2LongArrayMap();
    private final List<Period> periods = new ArrayList<>();

    MembershipHistory(int tablet) {
        this.tablet = tablet;
        startPeriod(0);
    }

    void applyCommit(OwnerScope scope, Commit commit) {
        long documentKey = scope == OwnerScope.CREW ? commit.id() : ~commit.id();
        if (commit.isDeletion()) {
            ownerKeysByDocument.remove(documentKey);
        } else {
            ownerKeysByDocument.put(documentKey, Keys.createOwnerKey(scope, commit.target()));
        }
        startPeriod(commit.index());
    }

    private void startPeriod(long commitIndex) {
        LongSet ownerKeys = new LongOpenHashSet(ownerKeysByDocument.values());
        ownerKeys.add(Keys.createOwnerKey(OwnerScope.OWN, tablet));
        ownerKeys.add(Keys.createOwnerKey(OwnerScope.GLOBAL, 0));
        periods.add(new Period(commitIndex, ownerKeys));
    }

    /** Returns the owners whose documents are the tablet's slice in {@code view} at {@code commitIndex}. */
    LongSet getOwnerKeys(StreamContent view, long commitIndex) {
        return selectOwnerKeys(view, periods.get(findPeriod(commitIndex)));
    }

    /** Returns the lowest commit index from {@code minimumIndex} at which the slice's owners are {@code ownerKeys}. */
    OptionalLong findCommitIndex(StreamContent view, LongSet ownerKeys, long minimumIndex) {
        for (Period period : periods.subList(findPeriod(minimumIndex), periods.size())) {
            if (selectOwnerKeys(view, period).equals(ownerKeys)) {
                return OptionalLong.of(Math.max(minimumIndex, period.firstCommitIndex()));
            }
        }
        return OptionalLong.empty();
    }

    boolean wasEverSubscribed(long ownerKey) {
        return periods.stream().anyMatch(period -> period.ownerKeys().contains(ownerKey));
    }

    /** Returns the first commit index above {@code commitIndex} without a subscription to {@code ownerKey}. */
    OptionalLong findUnsubscription(long ownerKey, long commitIndex) {
        return periods.stream()
                .filter(period -> period.firstCommitIndex() > commitIndex
                        && !period.ownerKeys().contains(ownerKey))
                .mapToLong(Period::firstCommitIndex)
                .findFirst();
    }

    private static LongSet selectOwnerKeys(StreamContent view, Period period) {
        LongSet ownerKeys = new LongOpenHashSet(period.ownerKeys());
        ownerKeys.removeIf((long ownerKey) -> !view.includesScope(Keys.getScope(ownerKey)));
        return ownerKeys;
    }

    private int findPeriod(long commitIndex) {
        int index = periods.size() - 1;
        while (periods.get(index).firstCommitIndex() > commitIndex) {
            index--;
        }
        return index;
    }
}
