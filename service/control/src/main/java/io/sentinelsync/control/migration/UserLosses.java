package io.sentinelsync.control.migration;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.sentinelsync.control.migration.BucketContents.RowSample;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.rules.SyncRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the signs of a misspelled claim, parameter or sync stream in new rules, by resolving the same users under two
 * versions. Such a fault leaves every row count of {@link RowLosses} unchanged. It reads only through {@link
 * BucketContents}.
 */
final class UserLosses {
    /** Ends the comparison early if the users have very many buckets each. */
    private static final int MAX_BUCKET_COUNT = 100_000;

    /** One version of a rule set. */
    record Version(SyncRules rules, BucketContents contents) {}

    /**
     * The users who receive rows of {@code table} from the buckets named {@code bucketPrefix[...]}. Each group is judged
     * separately, because a misspelling in the query for supervisors affects a minority of the table's users.
     */
    private record UserGroup(String table, String bucketPrefix) {}

    /** One user's buckets under one version, or the {@code failure} that would end the user's sync stream. */
    private record Slice(
            Version version,
            List<String> buckets,
            List<RowSample> samples,
            @Nullable String failure) {
        long countReadRows(String table) {
            return samples.stream()
                    .mapToLong(sample -> sample.countsByTable().getOrDefault(table, 0L))
                    .sum();
        }

        long computeMaxRowCount(String table) {
            long rowCount = countReadRows(table);
            for (int index = 0; index < buckets.size(); index++) {
                long unreadCount = samples.get(index).unreadCount();
                if (unreadCount > 0
                        && version.contents().hasUnreadRows(table)
                        && version.rules().mayContainTable(buckets.get(index), table)) {
                    rowCount += unreadCount;
                }
            }
            return rowCount;
        }

        Set<UserGroup> listGroups() {
            Set<UserGroup> groups = new HashSet<>();
            for (int index = 0; index < buckets.size(); index++) {
                String prefix = SyncRules.getBucketPrefix(buckets.get(index));
                samples.get(index).countsByTable().keySet().forEach(table -> groups.add(new UserGroup(table, prefix)));
            }
            return groups;
        }
    }

    private UserLosses() {}

    /**
     * Returns a sentence for each table of which most users of a group lose more than half of their rows, and one if a
     * user could no longer sync. It compares the rows that were read under {@code serving} with an upper bound under
     * {@code candidate}, so a bucket that was read only in part is never mistaken for a loss.
     */
    static List<String> describeLosses(List<RequestContext> users, Version serving, Version candidate) {
        Multiset<UserGroup> members = HashMultiset.create();
        Multiset<UserGroup> losers = HashMultiset.create();
        List<String> failures = new ArrayList<>();
        int bucketCount = 0;
        int userCount = 0;
        for (; userCount < users.size() && bucketCount < MAX_BUCKET_COUNT; userCount++) {
            Slice before = readSlice(users.get(userCount), serving);
            Slice after = readSlice(users.get(userCount), candidate);
            bucketCount += before.buckets().size() + after.buckets().size();
            if (after.failure() != null && before.failure() == null) {
                failures.add(after.failure());
                continue;
            }
            for (UserGroup group : before.listGroups()) {
                members.add(group);
                if (2 * after.computeMaxRowCount(group.table()) < before.countReadRows(group.table())) {
                    losers.add(group);
                }
            }
        }
        Map<String, String> lossesByTable = new TreeMap<>();
        losers.elementSet().stream()
                // A table that the new rules omit was removed on purpose, or RowLosses reports it.
                .filter(group -> candidate.rules().namesTable(new OutputTable(group.table(), false))
                        && 2 * losers.count(group) > members.count(group))
                .sorted(Comparator.<UserGroup>comparingInt(losers::count).thenComparing(UserGroup::bucketPrefix))
                .forEach(group -> lossesByTable.put(
                        group.table(),
                        "Of %d sampled users with rows of the table %s in the buckets %s[...], %d would lose most of that table."
                                .formatted(
                                        members.count(group),
                                        group.table(),
                                        group.bucketPrefix(),
                                        losers.count(group))));
        List<String> reasons = new ArrayList<>(lossesByTable.values());
        if (!failures.isEmpty()) {
            reasons.add("Of %d sampled users, %d could no longer sync: %s"
                    .formatted(userCount, failures.size(), failures.get(0)));
        }
        return reasons;
    }

    private static Slice readSlice(RequestContext user, Version version) {
        List<String> buckets;
        try {
            buckets = Lists.transform(resolveBuckets(user, version).buckets(), ResolvedBucket::name);
        } catch (ServiceException e) {
            if (Stream.of(
                            RulesError.TOO_MANY_BUCKETS,
                            RulesError.INVALID_PARAMETERS,
                            GatewayError.BUCKET_RESOLUTION_FAILED)
                    .noneMatch(code -> ServiceException.hasCode(e, code))) {
                throw e;
            }
            return new Slice(version, List.of(), List.of(), e.getMessage());
        }
        return new Slice(version, buckets, version.contents().sampleRows(buckets), null);
    }

    private static BucketResolution resolveBuckets(RequestContext user, Version version) {
        Map<String, List<Bytes>> lookups = new HashMap<>();
        while (true) {
            BucketResolution resolution = version.rules().resolveBuckets(user, lookups::get);
            if (resolution.isComplete()) {
                return resolution;
            }
            lookups.putAll(version.contents()
                    .readLookups(resolution.lookupBuckets().stream()
                            .filter(name -> !lookups.containsKey(name))
                            .toList()));
        }
    }
}
