package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Range;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.OverloadException;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered checkpoint requests of one rule set.
 *
 * <p>The answer is the ID of a bump that carried the request's nonce (I1). It is given once every stream that may serve
 * the user has committed the nonce at that ID or later, or is sealed below it. Each of those streams then lists the
 * user key in its feed, which makes the gateway that holds the client's connection complete a checkpoint that high.
 *
 * <p>If the user is not routed to a stream, and that stream has not committed the nonce within a timeout, the gateway
 * bypasses it: the stream gets a {@link StreamFence}, and the answer exceeds that fence. Exceeding the stream's head
 * would not suffice. After a restore of the source, the stream's log and backlog can hold checkpoints above its head
 * that lack the user's write.
 */
final class CheckpointRequests {
    private static final long FIRST_RESEND_NANOS = MILLISECONDS.toNanos(500);
    private static final long RESEND_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** Exceeds the time in which a lost request is resent and answered. */
    private static final long BACKLOG_NANOS = SECONDS.toNanos(1);

    private static final class PendingRequest {
        final long userKey;
        final long nonce;
        final long createdAtNanos;
        final CompletableFuture<Long> answer;
        /** The first and last ID at which each stream committed the nonce. A resent nonce is in several bumps. */
        final Map<StreamId, Range<Long>> observedIds = new HashMap<>(4);

        /** The epoch record that was read after the request arrived. Only such a read shows that a fence holds. */
        SentinelEpoch epoch = SentinelEpoch.NONE;

        boolean isReadingEpoch;
        long resendAtNanos;

        /** The sequence numbers of its first and latest transmission, from {@link LossDetector#recordSend}. */
        long firstSequence;

        long lastSequence;

        /** When the first stream committed the nonce. */
        long observedAtNanos;

        PendingRequest(long userKey, long nonce, long nowNanos, CompletableFuture<Long> answer) {
            this.userKey = userKey;
            this.nonce = nonce;
            this.createdAtNanos = nowNanos;
            this.answer = answer;
            this.resendAtNanos = nowNanos + FIRST_RESEND_NANOS;
        }
    }

    private final SyncEnvironment environment;
    private final Executor actorExecutor;
    private final StreamRouter router;
    private final Map<Long, PendingRequest> requestsByNonce = new LinkedHashMap<>();

    private final LossDetector lossDetector = new LossDetector();

    /** One fence is requested at a time; a later tick repeats a request that has failed. */
    private CompletableFuture<?> fenceUpdate = CompletableFuture.allOf();

    private long lastCheckpointId;
    private long progressAtNanos;

    CheckpointRequests(SyncEnvironment environment, Executor actorExecutor, StreamRouter router) {
        this.actorExecutor = actorExecutor;
        this.environment = environment;
        this.router = router;
    }

    int getPendingCount() {
        return requestsByNonce.size();
    }

    /**
     * Returns whether the stream of the oldest request publishes checkpoints, but has been too far behind the source to reach that
     * request. A stream that is stalled or takes a snapshot has no backlog in this sense. Must be called at each tick.
     */
    boolean detectBacklog(long nowNanos) {
        if (requestsByNonce.isEmpty()) {
            return false;
        }
        PendingRequest oldest = requestsByNonce.values().iterator().next();
        long checkpointId = router.getView(getRoutedStream(oldest)).getHead().checkpointId();
        if (checkpointId != lastCheckpointId) {
            lastCheckpointId = checkpointId;
            progressAtNanos = nowNanos;
        }
        return nowNanos - oldest.createdAtNanos > BACKLOG_NANOS && nowNanos - progressAtNanos < BACKLOG_NANOS;
    }

    void addRequest(long userKey, CompletableFuture<Long> answer) {
        if (requestsByNonce.size() >= environment.limits().maxPendingRequests()) {
            throw new OverloadException("The node has maxPendingRequests=%d unanswered checkpoint requests."
                    .formatted(requestsByNonce.size()));
        }
        var request = new PendingRequest(
                userKey,
                environment.nonceSource().getAsLong(),
                environment.nanoClock().getAsLong(),
                answer);
        if (!completeIfDecided(request)) {
            requestsByNonce.put(request.nonce, request);
            sendRequest(request);
            request.firstSequence = request.lastSequence;
            readFencesIfNeeded(request);
        }
    }

    void observeRequest(StreamId streamId, ObservedRequest observed) {
        PendingRequest request = requestsByNonce.get(observed.nonce());
        if (request == null) {
            lossDetector.observeProbe(streamId, observed.nonce());
        } else if (request.userKey == observed.userKey()) {
            lossDetector.observeSequence(streamId, request.firstSequence);
            if (request.observedIds.isEmpty()) {
                request.observedAtNanos = environment.nanoClock().getAsLong();
            }
            request.observedIds.merge(streamId, Range.singleton(observed.checkpointId()), Range::span);
            completeOrResend(request);
        }
    }

    /** Decides again after a change of the routing or of a stream's state. */
    void reevaluateRequests() {
        requestsByNonce.values().removeIf(this::completeIfDecided);
    }

    /** Resends the requests that await {@code streamId}, whose feed has skipped entries that may have carried them. */
    void resendRequests(StreamId streamId) {
        requestsByNonce.values().stream()
                .filter(request -> listAwaitedStreams(request).contains(streamId))
                .forEach(this::sendRequest);
    }

    void failRequests(ServiceException failure) {
        requestsByNonce.values().forEach(request -> request.answer.completeExceptionally(failure));
        requestsByNonce.clear();
    }

    void onTick(long nowNanos) {
        Duration timeout = environment.limits().checkpointRequestTimeout();
        for (Iterator<PendingRequest> iterator = requestsByNonce.values().iterator(); iterator.hasNext(); ) {
            PendingRequest request = iterator.next();
            if (request.answer.isDone()) {
                iterator.remove();
            } else if (nowNanos - request.createdAtNanos >= timeout.toNanos()) {
                iterator.remove();
                failIfSnapshotting(request, listAwaitedStreams(request));
                request.answer.completeExceptionally(GatewayError.CHECKPOINT_REQUEST_TIMEOUT.createException(
                        "streams=%s did not commit the checkpoint request within %d ms. The edit stays unconfirmed; retry the request."
                                .formatted(listAwaitedStreams(request), timeout.toMillis())));
            } else {
                fenceOverdueStreams(request, nowNanos);
                readFencesIfNeeded(request);
                if (nowNanos - request.resendAtNanos >= 0) {
                    resendIfLost(request, nowNanos);
                }
            }
        }
    }

    List<UserInspection.PendingRequest> inspectUser(long userKey, long nowNanos) {
        return requestsByNonce.values().stream()
                .filter(request -> request.userKey == userKey)
                .map(request -> new UserInspection.PendingRequest(
                        router.getRouting().name(),
                        NANOSECONDS.toMillis(nowNanos - request.createdAtNanos),
                        listAwaitedStreams(request)))
                .toList();
    }

    private void resendIfLost(PendingRequest request, long nowNanos) {
        List<StreamId> awaitedStreams = listAwaitedStreams(request);
        if (!request.observedIds.containsKey(getRoutedStream(request))
                && awaitedStreams.contains(getRoutedStream(request))) {
            // The other stream can be broken, and is bypassed only after the routed one has committed the nonce.
            awaitedStreams = List.of(getRoutedStream(request));
        }
        if (findSnapshottingView(awaitedStreams) != null) {
            // A snapshot commits no request. It ends with a feed gap, which resends all of them.
            request.resendAtNanos = nowNanos + RESEND_INTERVAL_NANOS;
        } else if (lossDetector.isOvertaken(awaitedStreams, request.lastSequence)) {
            request.resendAtNanos = nowNanos + RESEND_INTERVAL_NANOS;
            sendRequest(request);
        } else if (lossDetector.isProbeDue(awaitedStreams, nowNanos)) {
            long nonce = environment.nonceSource().getAsLong();
            lossDetector.recordProbe(awaitedStreams, nonce, nowNanos);
            sendStamp(request.userKey, nonce);
        }
    }

    private void sendRequest(PendingRequest request) {
        request.lastSequence = lossDetector.recordSend();
        sendStamp(request.userKey, request.nonce);
    }

    private void sendStamp(long userKey, long nonce) {
        environment.sentinel().requestCheckpoint(router.getRouting().name(), userKey, nonce);
    }

    /** Fences the streams that trail the user's routed stream by the timeout. */
    private void fenceOverdueStreams(PendingRequest request, long nowNanos) {
        if (!request.observedIds.containsKey(getRoutedStream(request))
                || nowNanos - request.observedAtNanos < StreamRouter.UNROUTED_STREAM_TIMEOUT.toNanos()) {
            return;
        }
        for (StreamId streamId : listAwaitedUnroutedStreams(request)) {
            if (!router.isFenced(streamId) && fenceUpdate.isDone()) {
                fenceUpdate = environment.sentinel().fenceStream(streamId);
            }
        }
    }

    private void readFencesIfNeeded(PendingRequest request) {
        if (request.isReadingEpoch
                || listAwaitedUnroutedStreams(request).stream().noneMatch(router::isFenced)) {
            return;
        }
        request.isReadingEpoch = true;
        Futures.onCompletion(
                environment.metadataReader().get(),
                (metadata, failure) -> {
                    request.isReadingEpoch = false;
                    if (failure == null && !request.answer.isDone() && hasSameRoutedStream(request, metadata)) {
                        request.epoch = SentinelEpoch.readFrom(metadata);
                        completeOrResend(request);
                    }
                },
                actorExecutor);
    }

    /** A stale routing would bypass the stream that serves the client, which then awaits no cutover request. */
    private boolean hasSameRoutedStream(PendingRequest request, MetadataView metadata) {
        return metadata.get(RuleSetRecord.TABLE.getKey(router.getRouting().name()))
                .filter(routing -> routing.getRoutedStream(request.userKey).equals(getRoutedStream(request)))
                .isPresent();
    }

    /** A bump from before the counter passed the fence cannot be the answer, so the nonce needs another. */
    private void completeOrResend(PendingRequest request) {
        if (completeIfDecided(request)) {
            requestsByNonce.remove(request.nonce);
        } else if (request.observedIds.containsKey(getRoutedStream(request))
                && router.getRouting().getPossibleStreams(request.userKey).stream()
                        .anyMatch(streamId -> isBypassed(streamId, request))) {
            sendRequest(request);
        }
    }

    private StreamId getRoutedStream(PendingRequest request) {
        return router.getRouting().getRoutedStream(request.userKey);
    }

    private List<StreamId> listAwaitedUnroutedStreams(PendingRequest request) {
        if (router.getRouting().candidateStream() == null) {
            return List.of();
        }
        List<StreamId> streams = listAwaitedStreams(request);
        streams.remove(getRoutedStream(request));
        return streams;
    }

    private boolean completeIfDecided(PendingRequest request) {
        boolean isDecided = listAwaitedStreams(request).isEmpty();
        if (isDecided) {
            request.answer.complete(computeAnswer(request));
        }
        return isDecided;
    }

    private void failIfSnapshotting(PendingRequest request, List<StreamId> awaitedStreams) {
        StreamView view = findSnapshottingView(awaitedStreams);
        if (view != null) {
            request.answer.completeExceptionally(GatewayError.SNAPSHOT_IN_PROGRESS.createException(
                    "streamId=%s is %s and publishes no checkpoint until that ends. The edit stays unconfirmed; retry the request."
                            .formatted(view.getStreamId(), view.getHead().state())));
        }
    }

    private @Nullable StreamView findSnapshottingView(List<StreamId> streamIds) {
        for (StreamId streamId : streamIds) {
            StreamView view = router.getView(streamId);
            if (view.hasHead() && view.getHead().hasIncompleteSnapshot()) {
                return view;
            }
        }
        return null;
    }

    /**
     * Returns an observed ID that exceeds every checkpoint which a possible stream may have published before the nonce,
     * or Long.MAX_VALUE if there is none yet.
     */
    private long computeAnswer(PendingRequest request) {
        long lowerBound = router.getRouting().checkpointLowerBound() + 1;
        List<Long> candidates = new ArrayList<>(4);
        for (StreamId streamId : router.getRouting().getPossibleStreams(request.userKey)) {
            Range<Long> observed = request.observedIds.get(streamId);
            if (observed != null) {
                lowerBound = Math.max(lowerBound, observed.lowerEndpoint());
                Collections.addAll(candidates, observed.lowerEndpoint(), observed.upperEndpoint());
            } else if (isBypassed(streamId, request)) {
                lowerBound = Math.max(
                        lowerBound,
                        request.epoch.findMaxCommonCheckpointId(streamId).orElseThrow() + 1);
            } else if (isExempt(streamId, request)) {
                lowerBound =
                        Math.max(lowerBound, router.getView(streamId).getHead().checkpointId() + 1);
            }
        }
        long answer = Long.MAX_VALUE;
        for (long candidate : candidates) {
            if (candidate >= lowerBound) {
                answer = Math.min(answer, candidate);
            }
        }
        return answer;
    }

    private List<StreamId> listAwaitedStreams(PendingRequest request) {
        List<StreamId> streams = new ArrayList<>(router.getRouting().getPossibleStreams(request.userKey));
        long answer = computeAnswer(request);
        streams.removeIf(streamId -> {
            if (answer == Long.MAX_VALUE) {
                return isBypassed(streamId, request);
            }
            Range<Long> observed = request.observedIds.get(streamId);
            return isExempt(streamId, request) || (observed != null && observed.upperEndpoint() >= answer);
        });
        return streams;
    }

    /** Returns whether the answer need only exceed the final head or the fence of {@code streamId}. */
    private boolean isExempt(StreamId streamId, PendingRequest request) {
        return router.getView(streamId).getHead().state() == StreamState.RETIRED || isBypassed(streamId, request);
    }

    private boolean isBypassed(StreamId streamId, PendingRequest request) {
        return !streamId.equals(getRoutedStream(request))
                && request.epoch.findMaxCommonCheckpointId(streamId).isPresent();
    }
}
