package io.sentinelsync.bench.check;

import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.bench.workload.OwnerScope;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongPredicate;

/** The source's history, restricted to the owners that the tablets of one shard can read. Not thread-safe. */
final class SourceModel {
    private static final int NO_OWNER = -1;

    private final Fleet fleet;
    private final Shard shard;
    private final LongPredicate isReadableOwner;
    private final Long2ObjectMap<OwnerHistory> histories = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectMap<MembershipHistory> memberships = new Int2ObjectOpenHashMap<>();
    /** Only documents whose readable owner differs from their readable owner in the base data. */
    private final Long2IntMap changedOwners = new Long2IntOpenHashMap();

    private final Long2LongMap lastCommitIndexesByTag = new Long2LongOpenHashMap();
    private final Long2LongMap acknowledgementTimesByTag = new Long2LongOpenHashMap();
    private final Long2LongMap deletionTimesByKey = new Long2LongOpenHashMap();
    private final Long2LongMap membershipTagsByCommitIndex = new Long2LongOpenHashMap();
    private long lastCommitIndex;

    SourceModel(Fleet fleet, Shard shard) {
        this.fleet = fleet;
        this.shard = shard;
        this.isReadableOwner = fleet.createReadableOwnerFilter(shard);
    }

    void applyCommit(Commit commit, long nowMicros) {
        if (commit.index() <= lastCommitIndex) {
            throw new IllegalStateException(
                    "commitIndex=%d does not follow lastCommitIndex=%d".formatted(commit.index(), lastCommitIndex));
        }
        lastCommitIndex = commit.index();
        if (WriteTags.getShardIndex(commit.writeTag()) == shard.index()) {
            lastCommitIndexesByTag.put(commit.writeTag(), commit.index());
        }
        int collection = fleet.findCollection(commit.collection());
        if (collection >= 0) {
            applyDocumentCommit(collection, commit, nowMicros);
        } else if (shard.tablets().contains(commit.owner())) {
            Memberships.findScope(commit.collection()).ifPresent(scope -> {
                getMembership(commit.owner()).applyCommit(scope, commit);
                membershipTagsByCommitIndex.put(commit.index(), commit.writeTag());
            });
        }
    }

    private void applyDocumentCommit(int collection, Commit commit, long nowMicros) {
        OwnerScope scope = fleet.getCollection(collection).scope();
        long documentKey = Keys.createDocumentKey(collection, commit.id());
        int baseOwner = filterOwner(scope, fleet.getBaseOwner(collection, commit.id()));
        int previousOwner = changedOwners.getOrDefault(documentKey, baseOwner);
        int owner = commit.isDeletion() ? NO_OWNER : filterOwner(scope, commit.owner());
        if (previousOwner != NO_OWNER && previousOwner != owner) {
            getHistory(Keys.createOwnerKey(scope, previousOwner))
                    .appendChange(commit, documentKey, Documents.ABSENT_VERSION, false);
            if (commit.isDeletion()) {
                deletionTimesByKey.putIfAbsent(documentKey, nowMicros);
            }
        }
        if (owner != NO_OWNER) {
            getHistory(Keys.createOwnerKey(scope, owner))
                    .appendChange(commit, documentKey, commit.version(), previousOwner != owner);
        }
        if (owner == baseOwner) {
            changedOwners.remove(documentKey);
        } else {
            changedOwners.put(documentKey, owner);
        }
    }

    private int filterOwner(OwnerScope scope, int owner) {
        return owner >= 0 && isReadableOwner.test(Keys.createOwnerKey(scope, owner)) ? owner : NO_OWNER;
    }

    void recordAcknowledgement(Observation.BatchAcknowledged batch) {
        acknowledgementTimesByTag.put(batch.writeTag(), batch.timeMicros());
        batch.deletedKeys().forEach((long documentKey) -> deletionTimesByKey.put(documentKey, batch.timeMicros()));
    }

    OwnerHistory getHistory(long ownerKey) {
        OwnerHistory history = histories.get(ownerKey);
        if (history == null) {
            history = new OwnerHistory(fleet, ownerKey);
            histories.put(ownerKey, history);
        }
        return history;
    }

    void forEachOwnershipChange(Checker.OwnershipListener listener) {
        for (OwnerHistory history : histories.values()) {
            for (int position = 0; position < history.getEndPosition(); position++) {
                if (history.isAddition(position) || history.getVersion(position) == Documents.ABSENT_VERSION) {
                    listener.recordOwnership(
                            history.getDocumentKey(position),
                            Keys.getOwner(history.getOwnerKey()),
                            history.isAddition(position));
                }
            }
        }
    }

    MembershipHistory getMembership(int tablet) {
        return memberships.computeIfAbsent(tablet, MembershipHistory::new);
    }

    long getLastCommitIndex() {
        return lastCommitIndex;
    }

    /** Returns the index of the last commit of a batch of this shard, or 0 if the batch matched no document. */
    long getLastCommitIndex(long writeTag) {
        return lastCommitIndexesByTag.get(writeTag);
    }

    /**
     * Returns when a change was acknowledged. For a write of another shard, returns when it was sent, or when the
     * checker read it if it is a deletion.
     */
    long getChangeTimeMicros(OwnerHistory history, int position) {
        long writeTag = history.getWriteTag(position);
        return writeTag == 0 ? deletionTimesByKey.get(history.getDocumentKey(position)) : getBatchTimeMicros(writeTag);
    }

    long getMembershipTimeMicros(long commitIndex) {
        return getBatchTimeMicros(membershipTagsByCommitIndex.get(commitIndex));
    }

    private long getBatchTimeMicros(long writeTag) {
        return acknowledgementTimesByTag.getOrDefault(writeTag, WriteTags.getTimeMicros(writeTag));
    }
}
