package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Finds, for a connecting client, a checkpoint ID that is no lower than any that its user can have seen (I7).
 *
 * <p>Normally that ID is the highest head of the streams that may have served the user. If a stream to which the user
 * is no longer routed does not report its head, this class makes a checkpoint request and uses the answer instead. The
 * answer is the ID of a bump that started after the connect, and it exceeds that stream's fence. So it is above every
 * checkpoint that either stream had published at the connect.
 */
final class AdmissionBounds {
    /** {@code heads} lacks a stream whose head was replaced by a checkpoint request. */
    record Bound(long checkpointId, Map<StreamId, CommonHead> heads) {}

    private record UnroutedRead(
            long userKey,
            StreamId streamId,
            CompletableFuture<Long> read,
            CompletableFuture<Long> answer,
            long startedAtNanos) {}

    private final SyncEnvironment environment;
    private final Executor actorExecutor;
    private final StreamRouter router;
    private final CheckpointRequests requests;
    /** One entry for each connect of the last {@link StreamRouter#UNROUTED_STREAM_TIMEOUT}, at most. */
    private List<UnroutedRead> unroutedReads = new ArrayList<>();

    AdmissionBounds(
            SyncEnvironment environment, Executor actorExecutor, StreamRouter router, CheckpointRequests requests) {
        this.environment = environment;
        this.actorExecutor = actorExecutor;
        this.router = router;
        this.requests = requests;
    }

    /** Thread-safe. {@code routing} is from {@code metadata}, which must have been read after the connect. */
    CompletableFuture<Bound> readBound(MetadataView metadata, RuleSetRecord routing, long userKey) {
        Map<StreamId, CommonHead> heads = new ConcurrentHashMap<>(2);
        CompletableFuture<Long> highestId = CompletableFuture.completedFuture(routing.checkpointLowerBound());
        for (StreamId streamId : routing.getPossibleStreams(userKey)) {
            CompletableFuture<Long> read = environment
                    .feeds()
                    .readLatestHead(
                            streamId,
                            StreamRecord.listShards(metadata, streamId).size())
                    .thenCompose(head -> {
                        heads.put(streamId, head);
                        return readStreamBound(routing.name(), head);
                    });
            boolean isRouted = streamId.equals(routing.getRoutedStream(userKey));
            highestId = highestId.thenCombine(isRouted ? read : addFallback(userKey, streamId, read), Math::max);
        }
        return highestId.thenApply(checkpointId -> new Bound(checkpointId, Map.copyOf(heads)));
    }

    void onTick(long nowNanos) {
        List<UnroutedRead> pendingReads = unroutedReads;
        unroutedReads = new ArrayList<>();
        for (UnroutedRead pending : pendingReads) {
            if (pending.answer().isDone()) {
                continue;
            }
            if (pending.read().isCompletedExceptionally()
                    || router.isFenced(pending.streamId())
                    || nowNanos - pending.startedAtNanos() >= StreamRouter.UNROUTED_STREAM_TIMEOUT.toNanos()) {
                try {
                    requests.addRequest(pending.userKey(), pending.answer());
                } catch (ServiceException e) {
                    pending.answer().completeExceptionally(e);
                }
            } else {
                unroutedReads.add(pending);
            }
        }
    }

    /**
     * A stream that may have lost the end of its log raises the rule set's lower bound and then seals itself. The caller's
     * routing can be from before both steps, so a sealed head counts only together with a lower bound that is read after it.
     */
    private CompletableFuture<Long> readStreamBound(String ruleSet, CommonHead head) {
        if (head.state() != StreamState.RETIRED) {
            return CompletableFuture.completedFuture(head.checkpointId());
        }
        return environment
                .metadataReader()
                .get()
                .thenApply(metadata -> Math.max(
                        head.checkpointId(),
                        metadata.get(RuleSetRecord.TABLE.getKey(ruleSet))
                                .map(RuleSetRecord::checkpointLowerBound)
                                .orElse(0L)));
    }

    /** Completes with {@code read} or with the answer to a checkpoint request, and fails like {@code read} if both fail. */
    private CompletableFuture<Long> addFallback(long userKey, StreamId streamId, CompletableFuture<Long> read) {
        var answer = new CompletableFuture<Long>();
        CompletableFuture<Long> result =
                read.exceptionallyCompose(failure -> answer.exceptionallyCompose(ignored -> read));
        Futures.onSuccess(answer, result::complete);
        Futures.onSuccess(read, answer::complete);
        actorExecutor.execute(() -> unroutedReads.add(new UnroutedRead(
                userKey, streamId, read, answer, environment.nanoClock().getAsLong())));
        return result;
    }
}
