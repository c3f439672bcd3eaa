package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.CommonCheckpoint;
import io.sentinelsync.stream.feed.FeedError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The shards of one stream, their reads, and the coordinator's updates of their retained checkpoint. */
final class ModelShardGroup {
    /** Small enough that many reads need several pages. */
    private static final int PAGE_RECORD_COUNT = 4;

    private static final Duration TIMER_PERIOD = Duration.ofMillis(200);

    final StreamId id;
    final int shardCount;
    final List<ModelStream> shards = new ArrayList<>();

    /** Every revision that was deployed, by its number. */
    final List<ModelRules> revisions = new ArrayList<>();

    /** Null for a stream with one shard, whose {@link PromiseChecker} sees all that clients can. */
    final CommonHeadChecker checker;

    /** Receives a shard that replaces another, before its log is restored. */
    Consumer<ModelStream> restoreListener = shard -> {};

    boolean raisesRetainedCheckpoint = true;

    /** Whether the members' disks agree after every restore. Otherwise they do for half of the leaders. */
    boolean membersAlwaysAgree;

    /** Whether a member of every shard is missing, so that no disks can verify a log. */
    boolean membersNeverAgree;

    private final Simulation simulation;

    ModelShardGroup(Simulation simulation, ModelRules firstRules, int shardCount) {
        this.simulation = simulation;
        this.shardCount = shardCount;
        id = firstRules.id();
        revisions.add(firstRules);
        for (int index = 0; index < shardCount; index++) {
            shards.add(new ModelStream(simulation, this, ShardId.of(id, index, shardCount)));
        }
        checker = shardCount == 1 ? null : new CommonHeadChecker(simulation, this);
        if (checker != null) {
            simulation.loop.scheduleTask(TIMER_PERIOD, this::handleTimer);
        }
    }

    /** Replaces {@code original} by a shard whose members have restarted with only the first {@code entryCount} entries. */
    void restoreShard(ModelStream original, int entryCount) {
        original.stopStream();
        var restored = new ModelStream(simulation, this, original.shardId);
        restoreListener.accept(restored);
        restored.restoreLog(original, entryCount);
        shards.set(original.shardId.getIndex(), restored);
        simulation.streams.removeIf(stream -> stream.shardId.equals(original.shardId));
        simulation.streams.add(restored);
        if (checker != null) {
            restored.oldestKnownRevision = checker.getPublishedRevision();
            checker.observeRestore(restored);
        }
        restored.electLeader();
    }

    /** Answers as the shard's leader does. */
    CheckpointPage readPage(ShardId shardId, long maxId) {
        ModelStream shard = shards.get(shardId.getIndex());
        StreamHead head = shard.getState().head();
        if (shard.isRecoveryUnverified && head.state() != StreamState.RETIRED) {
            throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The shard's recovery is unverified.");
        }
        if (simulation.defect == Defect.COMMON_CHECKPOINT_IS_MINIMUM) {
            long minId = shards.stream()
                    .mapToLong(other -> other.getProgress().checkpointId())
                    .min()
                    .orElseThrow();
            return new CheckpointPage(head, List.of(new CheckpointRecord(minId, 0, 0)));
        }
        return new CheckpointPage(head, introduceDefect(shard.checkpoints.readRecords(maxId, PAGE_RECORD_COUNT)));
    }

    /** Returns nothing while a shard refuses reads. Throws STREAM_RECOVERING if the shards share no checkpoint. */
    Optional<CommonHead> readHead() {
        try {
            return Optional.of(CommonCheckpoint.readHead(
                            id,
                            shardCount,
                            (shardId, maxId) ->
                                    CompletableFuture.supplyAsync(() -> readPage(shardId, maxId), Runnable::run))
                    .join());
        } catch (CompletionException e) {
            if (ServiceException.hasCode(e, RpcError.RPC_UNAVAILABLE)) {
                return Optional.empty();
            }
            throw ServiceException.from(e);
        }
    }

    /** Returns the result of {@link #readHead}, or nothing if it fails. */
    Optional<CommonHead> findHead() {
        try {
            return readHead();
        } catch (ServiceException e) {
            if (!ServiceException.hasCode(e, FeedError.STREAM_RECOVERING)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns the entry that the feeds of {@code shardId} deliver. */
    FeedEntry introduceDefect(ShardId shardId, FeedEntry entry) {
        List<ObservedRequest> requests = entry.requests();
        if (simulation.defect == Defect.FIRST_SHARD_ANSWERS_ALONE && shardId.getIndex() > 0) {
            requests = entry.checkpoints().stream()
                    .map(record -> ObservedRequest.forWholeBump(record.id()))
                    .toList();
        }
        return new FeedEntry(entry.head(), entry.operations(), requests, introduceDefect(entry.checkpoints()));
    }

    private List<CheckpointRecord> introduceDefect(List<CheckpointRecord> records) {
        return records.stream()
                .map(record -> new CheckpointRecord(
                        record.id(),
                        simulation.defect == Defect.COMMON_CHECKPOINT_IGNORES_NONCE ? 0 : record.nonce(),
                        simulation.defect == Defect.COMMON_CHECKPOINT_IGNORES_REVISION ? 0 : record.revision()))
                .toList();
    }

    private void handleTimer() {
        checker.onTimer();
        if (raisesRetainedCheckpoint
                && shards.stream().noneMatch(ModelStream::isStopped)
                && simulation.loop.drawChance(0.2)) {
            findHead()
                    .ifPresent(head -> simulation.metadata.commitUpdate(
                            (metadata, changes) -> RetainedCheckpoint.readFrom(metadata, id)
                                    .raiseTo(
                                            simulation.defect == Defect.RETAINED_CHECKPOINT_IS_NOT_COMMON
                                                    ? head.getHighestCheckpointId()
                                                    : head.checkpointId(),
                                            changes)));
        }
        simulation.loop.scheduleTask(TIMER_PERIOD, this::handleTimer);
    }
}
