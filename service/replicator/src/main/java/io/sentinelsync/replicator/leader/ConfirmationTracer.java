package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.EvictingQueue;
import io.micrometer.core.instrument.Timer;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.stream.ObservedRequest;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Records the trace events and stage timers of the checkpoint requests that one leader handles. Not thread-safe. */
final class ConfirmationTracer {
    private static final int MAX_UNANSWERED_BUMP_COUNT = 1024;

    private record EvaluatedBump(long checkpointId, long evaluatedAtNanos) {}

    private final ReplicatorContext context;
    private final StreamId streamId;
    private final String ruleSet;
    private final Timer evaluationTimer;
    private final Timer checkTimer;
    private final Timer raftTimer;
    private final Queue<EvaluatedBump> unansweredBumps = EvictingQueue.create(MAX_UNANSWERED_BUMP_COUNT);

    /** When the oldest answer was given that no log entry contains yet. Valid only if {@link #hasPendingAnswer}. */
    private long answeredAtNanos;

    private boolean hasPendingAnswer;

    ConfirmationTracer(ReplicatorContext context, StreamRecord stream) {
        this.context = context;
        streamId = stream.id();
        ruleSet = stream.ruleSet();
        evaluationTimer = ConfirmationStage.EVALUATION.registerTimer(context.meters());
        checkTimer = ConfirmationStage.CHECK.registerTimer(context.meters());
        raftTimer = ConfirmationStage.RAFT.registerTimer(context.meters());
    }

    /** Records the stamps in {@code events}, which are evaluated and about to be sequenced. */
    void recordEvents(List<StreamEvent> events, long fetchedAtNanos) {
        for (StreamEvent event : events) {
            if (event instanceof StreamEvent.Sentinel sentinel && sentinel.content() instanceof SentinelDocument bump) {
                recordBump(bump, fetchedAtNanos);
            }
        }
    }

    void recordAnswer(ObservedRequest request) {
        long nowNanos = System.nanoTime();
        context.trace().recordEvent(TracePoint.ANSWERED, request.nonce(), request.checkpointId(), nowNanos);
        while (!unansweredBumps.isEmpty() && unansweredBumps.element().checkpointId() <= request.checkpointId()) {
            EvaluatedBump bump = unansweredBumps.remove();
            if (bump.checkpointId() == request.checkpointId()) {
                checkTimer.record(nowNanos - bump.evaluatedAtNanos(), NANOSECONDS);
            }
        }
        if (!hasPendingAnswer) {
            hasPendingAnswer = true;
            answeredAtNanos = nowNanos;
        }
    }

    /** Reports an appended entry, which contains every pending answer unless a snapshot has withdrawn them. */
    void recordAppend(CompletableFuture<?> commit, boolean answersRequests) {
        if (answersRequests) {
            long startNanos = answeredAtNanos;
            Futures.onSuccess(commit, unused -> raftTimer.record(System.nanoTime() - startNanos, NANOSECONDS));
        }
        hasPendingAnswer = false;
    }

    private void recordBump(SentinelDocument bump, long fetchedAtNanos) {
        for (Stamp.Barrier barrier : bump.barriers()) {
            if (barrier.shardId().getStreamId().equals(streamId)) {
                context.sentinel().recordDelivery(barrier, fetchedAtNanos);
            }
        }
        // The stream has yet to validate the counter.
        long checkpointId = CheckpointIds.fromCounter(Math.min(bump.getCheckpointCounter(), CheckpointIds.MAX_COUNTER));
        long nowNanos = System.nanoTime();
        boolean hasRequest = false;
        for (Stamp.CheckpointRequest request : bump.requests()) {
            if (request.ruleSet().equals(ruleSet)) {
                hasRequest = true;
                context.sentinel().recordDelivery(request, fetchedAtNanos);
                context.trace().recordEvent(TracePoint.FETCHED, request.nonce(), checkpointId, fetchedAtNanos);
                context.trace().recordEvent(TracePoint.EVALUATED, request.nonce(), checkpointId, nowNanos);
            }
        }
        if (hasRequest) {
            evaluationTimer.record(nowNanos - fetchedAtNanos, NANOSECONDS);
            unansweredBumps.add(new EvaluatedBump(checkpointId, nowNanos));
        }
    }
}
