package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.bson.BsonTimestamp;

/**
 * Decides whether an open cursor still reads every source shard. Mongos opens no cursor on a new source shard whose name it already
 * has one for: that of a removed source shard, or {@code config}, on which it watches only for new source shards. Not thread-safe.
 */
final class TopologyTracker {
    private static final String CONFIG_SHARD = "config";

    private final Map<Long, SourceShardList> listsByHash = new HashMap<>();

    /** The source shards of the first list, and those that {@link #takeAddedShards} has returned. */
    private final Set<String> reportedNames = new HashSet<>();

    private final Set<String> usedNames = new HashSet<>(Set.of(CONFIG_SHARD));
    private Map<String, Set<String>> membersByName;

    TopologyTracker(SourceShardList listAtOpen) {
        membersByName = listAtOpen.getMembersByName();
        usedNames.addAll(membersByName.keySet());
        reportedNames.addAll(membersByName.keySet());
        listsByHash.put(listAtOpen.computeHash(), listAtOpen);
    }

    /** Fails if {@code list}, which was read after the previous one, has a source shard that the cursor may not read. */
    void addList(SourceShardList list) {
        Map<String, Set<String>> latest = list.getMembersByName();
        if (listsByHash.putIfAbsent(list.computeHash(), list) == null) {
            latest.forEach((name, members) -> {
                if (!usedNames.add(name) && Collections.disjoint(members, membersByName.getOrDefault(name, Set.of()))) {
                    throw new SourceException(
                            SourceError.RESUME_TOKEN_EXPIRED,
                            "The source shard %s was added under a name that the change cursor already used, so mongos omits its writes."
                                    .formatted(name));
                }
            });
        }
        membersByName = latest;
    }

    /** Returns whether one of the lists had {@code topologyHash}. Nothing is known about any other topology. */
    boolean hasTopology(long topologyHash) {
        return listsByHash.containsKey(topologyHash);
    }

    /** Returns each new source shard of the known {@code topologyHash} once, with the time of its addition. */
    Map<String, BsonTimestamp> takeAddedShards(long topologyHash) {
        Map<String, BsonTimestamp> added =
                new HashMap<>(requireNonNull(listsByHash.get(topologyHash)).getAdditionTimes());
        added.keySet().removeAll(reportedNames);
        reportedNames.addAll(added.keySet());
        return added;
    }
}
