package io.sentinelsync.sentinel;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.primitives.Longs;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The metadata record of the current epoch. Its counters, with and without the sentinel's offset, lie in {@code
 * firstCounter..ceiling}, inclusive, and those of every earlier epoch lie below {@code firstCounter}.
 *
 * @param installed whether the sentinel has been written with this epoch. Bumps start only afterwards, so a sentinel
 *     of an earlier epoch proves damage, whereas an epoch that is not installed can safely be written again
 * @param fences the latest fence of each stream shard, oldest first. They are part of this record so that a stream which knows
 *     that a counter is in range also knows every fence below that counter
 */
public record SentinelEpoch(
        long epoch,
        @JsonProperty("floor") long firstCounter,
        long ceiling,
        boolean installed,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<StreamFence> fences) {
    public static final MetadataKey<SentinelEpoch> KEY = new MetadataKey<>("sentinel-epoch", SentinelEpoch.class);

    /** The default in a cluster that has none yet. */
    public static final SentinelEpoch NONE = new SentinelEpoch(0, 0, 0, false);

    /** The most counters reserved ahead of the current one: ten days of bumps at 300 per second. */
    private static final long MAX_RESERVED_COUNTERS = 1L << 28;

    /** The counters reserved for a new epoch, and whatever the clock says. */
    public static final long MIN_RESERVED_COUNTERS = ClockCounter.COUNTERS_PER_SECOND;

    /** A deleted stream keeps the fences of all its shards for a while, because their leaders can still be running. */
    private static final int MAX_DELETED_STREAM_COUNT = 64;

    /** No stream has this ID. */
    private static final ShardId CLOCK_FENCE_ID = new ShardId(4);

    public SentinelEpoch(long epoch, long firstCounter, long ceiling, boolean installed) {
        this(epoch, firstCounter, ceiling, installed, List.of());
    }

    /** Returns the current epoch, or {@link #NONE}. */
    public static SentinelEpoch readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElse(NONE);
    }

    /** Returns an epoch above this one and {@code usedEpoch}, with counters above this range and {@code usedCounter}. */
    public SentinelEpoch createSuccessor(long usedEpoch, long usedCounter) {
        long nextFirstCounter = Math.max(ceiling, usedCounter) + 1;
        return new SentinelEpoch(
                Math.max(epoch, usedEpoch) + 1,
                nextFirstCounter,
                nextFirstCounter + MIN_RESERVED_COUNTERS,
                false,
                fences);
    }

    /** Returns the record after a report of damage in {@code damagedEpoch}. Only the first report changes it. */
    public SentinelEpoch applyDamage(long damagedEpoch) {
        return applyDamage(damagedEpoch, 0);
    }

    /** Like {@link #applyDamage(long)}, with a successor whose counters are also above {@code usedCounter}. */
    public SentinelEpoch applyDamage(long damagedEpoch, long usedCounter) {
        return damagedEpoch == epoch && epoch != 0 ? createSuccessor(0, usedCounter) : this;
    }

    /** Returns the record after the sentinel was written with {@code writtenEpoch}. */
    public SentinelEpoch markInstalled(long writtenEpoch) {
        return writtenEpoch == epoch ? new SentinelEpoch(epoch, firstCounter, ceiling, true, fences) : this;
    }

    /**
     * Returns the record with a higher ceiling if that at least doubles the reserve ahead of {@code counter}. The reserve
     * ends at {@code clockCounter}, because a repair skips it and would otherwise overtake the {@link ClockCounter}.
     * Every ceiling is safe, so a wrong clock only changes how long bumps can continue without a metadata quorum.
     */
    public SentinelEpoch raiseCeiling(long bumpedEpoch, long counter, long clockCounter) {
        long reserve = Longs.constrainToRange(clockCounter - counter, MIN_RESERVED_COUNTERS, MAX_RESERVED_COUNTERS);
        return bumpedEpoch == epoch && counter <= ceiling && ceiling - counter < reserve / 2
                ? new SentinelEpoch(epoch, firstCounter, counter + reserve, installed, fences)
                : this;
    }

    /** Returns the lowest checkpoint counter that is above every fence. */
    public long computeCounterAboveFences() {
        return fences.stream().mapToLong(StreamFence::ceiling).max().orElse(0) + 1;
    }

    /** Returns the record with a ceiling that lets the counter pass every fence. */
    public SentinelEpoch reserveAboveFences() {
        long counter = computeCounterAboveFences();
        return counter <= ceiling
                ? this
                : new SentinelEpoch(epoch, firstCounter, counter + MIN_RESERVED_COUNTERS, installed, fences);
    }

    public Optional<StreamFence> findFence(ShardId shardId) {
        return fences.stream().filter(fence -> fence.shardId().equals(shardId)).findFirst();
    }

    /** Returns a bound on the checkpoint IDs of {@code shardId}, if it has a fence that is not lifted. */
    public OptionalLong findMaxCheckpointId(ShardId shardId) {
        return findFence(shardId).stream()
                .filter(fence -> !fence.lifted())
                .mapToLong(StreamFence::getMaxCheckpointId)
                .findFirst();
    }

    /**
     * Returns a bound on the checkpoints that clients get from {@code streamId}, if one of its shards has a fence that is not
     * lifted. Every shard must publish such a checkpoint, so the lowest remaining fence bounds the stream (S6).
     */
    public OptionalLong findMaxCommonCheckpointId(StreamId streamId) {
        return fences.stream()
                .filter(fence ->
                        !fence.lifted() && fence.shardId().getStreamId().equals(streamId))
                .mapToLong(StreamFence::getMaxCheckpointId)
                .min();
    }

    /**
     * Fences every shard of {@code streamId}, unless a fence bounds the stream already. Healthy shards then lift their own
     * fences, and that of a failed shard remains (S6). For one use inside a metadata update.
     */
    public static void fenceUnboundedStream(StreamId streamId, MetadataView metadataView, MetadataChanges changes) {
        if (readFrom(metadataView).findMaxCommonCheckpointId(streamId).isEmpty()) {
            // A deleted stream was sealed, was fenced or has served nobody, so any fence is a valid bound for it.
            fenceStreams(StreamRecord.listShards(metadataView, streamId), metadataView, changes);
        }
    }

    /**
     * Fences each of {@code shardIds} at the ceiling, and returns a bound on their checkpoint IDs. For one use inside
     * a metadata update.
     */
    public static long fenceStreams(List<ShardId> shardIds, MetadataView metadataView, MetadataChanges changes) {
        SentinelEpoch record = readFrom(metadataView);
        for (ShardId shardId : shardIds) {
            record = record.addFence(shardId);
        }
        List<StreamId> deleted = record.fences.stream()
                .map(StreamFence::shardId)
                .filter(shardId ->
                        StreamRecord.findByShard(metadataView, shardId).isEmpty())
                .map(ShardId::getStreamId)
                .distinct()
                .toList();
        List<StreamId> expired = deleted.subList(0, Math.max(0, deleted.size() - MAX_DELETED_STREAM_COUNT));
        List<StreamFence> kept = new ArrayList<>(record.fences);
        kept.removeIf(fence -> expired.contains(fence.shardId().getStreamId()));
        changes.put(KEY, record.withFences(kept));
        return CheckpointIds.fromCounter(record.ceiling);
    }

    /** Returns the record in which {@code shardId} has a fence at the ceiling. That lifts an earlier one. */
    public SentinelEpoch addFence(ShardId shardId) {
        if (findMaxCheckpointId(shardId).equals(OptionalLong.of(CheckpointIds.fromCounter(ceiling)))) {
            return this;
        }
        long generation = findFence(shardId).map(StreamFence::generation).orElse(0L) + 1;
        List<StreamFence> updated = new ArrayList<>(fences);
        updated.removeIf(fence -> fence.shardId().equals(shardId));
        updated.add(new StreamFence(shardId, ceiling, generation, false));
        return withFences(updated);
    }

    /** Returns a record with which the writer moves the checkpoint counter above {@code clockCounter}. It bounds no stream. */
    public SentinelEpoch addClockFence(long clockCounter) {
        if (computeCounterAboveFences() > clockCounter || firstCounter > clockCounter) {
            return this;
        }
        List<StreamFence> updated = new ArrayList<>(fences);
        updated.removeIf(fence -> fence.shardId().equals(CLOCK_FENCE_ID));
        updated.add(new StreamFence(CLOCK_FENCE_ID, clockCounter, 1, true));
        // A writer that has yet to see this fence limits its bumps with the old offset, so it needs a reserve.
        long newCeiling = Math.max(ceiling, clockCounter + 1 + MIN_RESERVED_COUNTERS);
        return new SentinelEpoch(epoch, firstCounter, newCeiling, installed, List.copyOf(updated));
    }

    /** Returns the record with {@code fence} lifted, unless a later fence has replaced it. */
    public SentinelEpoch liftFence(StreamFence fence) {
        var lifted = new StreamFence(fence.shardId(), fence.ceiling(), fence.generation(), true);
        return withFences(fences.stream()
                .map(other -> other.equals(fence) ? lifted : other)
                .toList());
    }

    private SentinelEpoch withFences(List<StreamFence> newFences) {
        return new SentinelEpoch(epoch, firstCounter, ceiling, installed, List.copyOf(newFences));
    }
}
