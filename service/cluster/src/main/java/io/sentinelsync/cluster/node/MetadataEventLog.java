package io.sentinelsync.cluster.node;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.Texts;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores events in the metadata, one batch at a time. Without a quorum it keeps the latest and retries. */
final class MetadataEventLog implements EventLog, AutoCloseable {
    static final int MAX_EVENT_COUNT = 500;

    private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
    private static final int MAX_MESSAGE_LENGTH = 2000;

    /** Every node rewrites its copy after each batch, so batches are paced. */
    private static final Executor BATCH_DELAY =
            CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run);

    private final NodeId nodeId;
    private final ReplicatedMetadata metadata;
    private final MeterRegistry meters;

    @GuardedBy("this")
    private final Deque<ClusterEvent> pendingEvents = new ArrayDeque<>();
    /** Completes when no event is pending or being sent. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> drained = CompletableFuture.completedFuture(true);

    @GuardedBy("this")
    private boolean closed;

    MetadataEventLog(NodeId nodeId, ReplicatedMetadata metadata, MeterRegistry meters) {
        this.nodeId = nodeId;
        this.metadata = metadata;
        this.meters = meters;
    }

    @Override
    public void recordEvent(ErrorCode code, @Nullable StreamId streamId, String message) {
        LOG.atInfo()
                .addKeyValue("code", code.name())
                .addKeyValue("streamId", streamId == null ? "" : streamId.toString())
                .log("{}: {}", code.name(), message);
        meters.counter("sentinelsync.cluster.events", "code", code.name()).increment();
        String ruleSet = Optional.ofNullable(streamId)
                .flatMap(id -> metadata.getView().get(StreamRecord.TABLE.getKey(id)))
                .map(StreamRecord::ruleSet)
                .orElse(null);
        synchronized (this) {
            pendingEvents.add(new ClusterEvent(
                    Instant.now(),
                    nodeId,
                    code.name(),
                    streamId,
                    Texts.truncateText(message, MAX_MESSAGE_LENGTH),
                    ruleSet));
            dropOldestEvents();
            if (drained.isDone()) {
                drained = new CompletableFuture<>();
                BATCH_DELAY.execute(() -> sendBatch(List.of()));
            }
        }
    }

    @Override
    public synchronized CompletableFuture<?> flushEvents() {
        return drained;
    }

    @Override
    public synchronized void close() {
        closed = true;
    }

    private void sendBatch(List<ClusterEvent> unsentEvents) {
        List<ClusterEvent> batch;
        synchronized (this) {
            Lists.reverse(unsentEvents).forEach(pendingEvents::addFirst);
            dropOldestEvents();
            batch = List.copyOf(pendingEvents);
            pendingEvents.clear();
            if (closed) {
                return;
            }
            if (batch.isEmpty()) {
                drained.complete(true);
                return;
            }
        }
        Futures.onCompletion(
                metadata.appendHistory(ClusterEvent.TABLE, batch, MAX_EVENT_COUNT),
                (result, failure) -> sendBatch(failure == null ? List.of() : batch),
                BATCH_DELAY);
    }

    @GuardedBy("this")
    private void dropOldestEvents() {
        while (pendingEvents.size() > MAX_EVENT_COUNT) {
            pendingEvents.remove();
        }
    }
}
