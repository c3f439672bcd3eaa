package io.sentinelsync.replicator.simulation;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Operation;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.EvaluatedDocument;
import io.sentinelsync.replicator.protocol.StreamEffects;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Runs the production {@link StreamProtocol}, with its effects on the model source and log. */
final class ModelLeader implements StreamEffects {
    final StreamProtocol protocol;

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelStream stream;
    private final DocumentEvaluator evaluator;
    private final Deque<Bytes> entriesInFlight = new ArrayDeque<>();
    private final List<Operation> withheldOperations = new ArrayList<>();
    private final long electedAtSequence;
    private long lastEntryHash;
    private long currentCursorId;
    private ModelSource.Cursor cursor;
    private long pausedUntilNanos = Long.MIN_VALUE;
    private boolean isCrashed;

    ModelLeader(Simulation simulation, ModelStream stream) {
        this.simulation = simulation;
        this.stream = stream;
        loop = simulation.loop;
        electedAtSequence = simulation.source.getLastCommit().sequence;
        lastEntryHash = stream.getState().head().position().hash();
        evaluator = new DocumentEvaluator(
                this::evaluateRules, simulation.metadata::getLocalEpoch, simulation.metadata::getLatestEpoch);
        protocol = new StreamProtocol(
                stream.id,
                Simulation.RULE_SET,
                Simulation.SETTINGS,
                simulation.limits,
                stream.getState(),
                stream,
                loop.getRandom(),
                this,
                loop.getNanos());
        sendToLeader(this::handlePeriodicTimer);
    }

    /** Entries that the leader has already sent can still commit. */
    void crashLeader() {
        isCrashed = true;
    }

    void pauseLeader(Duration duration) {
        pausedUntilNanos = Math.max(pausedUntilNanos, loop.getNanos() + duration.toNanos());
    }

    boolean skipEvents() {
        return cursor != null && cursor.skipEvents();
    }

    /** Runs {@code action} as soon as the leader is not paused, unless it has crashed. */
    void runOnLeader(LongConsumer action) {
        if (isCrashed) {
            return;
        }
        if (loop.getNanos() < pausedUntilNanos) {
            loop.scheduleTask(Duration.ofNanos(pausedUntilNanos - loop.getNanos()), () -> runOnLeader(action));
        } else {
            action.accept(loop.getNanos());
        }
    }

    @Override
    public void openCursor(long cursorId, ResumeToken token) {
        currentCursorId = cursorId;
        callSource(
                () -> simulation.source.openCursor(token),
                (opened, nowNanos) -> {
                    protocol.onCursorOpened(cursorId, nowNanos);
                    fetchBatch(cursorId, opened);
                },
                (failure, nowNanos) -> protocol.onCursorFailed(cursorId, failure, nowNanos));
    }

    @Override
    public void closeCursor() {
        currentCursorId = 0;
    }

    @Override
    public void requestBarrier(long nonce) {
        simulation.sendStamp(new Stamp.Barrier(stream.id, nonce));
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        if (!simulation.drawMessageFault()) {
            simulation.metadata.updateEpoch(latest -> latest.applyDamage(epoch), () -> {});
        }
    }

    @Override
    public void pollCollections(long pollId, Set<String> knownNames) {
        callSource(
                () -> simulation.source.pollCollections(knownNames),
                (poll, nowNanos) -> protocol.onPollCompleted(pollId, poll, nowNanos),
                (failure, nowNanos) -> protocol.onPollFailed(pollId, failure, nowNanos));
    }

    @Override
    public void readChunk(ChunkRequest request) {
        callSource(
                () -> evaluator.evaluateChunk(request.collection(), simulation.source.readChunk(request)),
                (chunk, nowNanos) -> loop.scheduleTask(
                        simulation.chunkDelay,
                        () -> runOnLeader(laterNanos -> protocol.onChunkRead(request, chunk, laterNanos))),
                (failure, nowNanos) -> protocol.onChunkFailed(request, failure, nowNanos));
    }

    @Override
    public void appendEntry(Bytes entry, boolean answersRequests) {
        entriesInFlight.add(simulation.defect == Defect.NONE ? entry : introduceDefect(LogEntry.decode(entry)));
        loop.sendMessage(this::commitOldestEntry);
    }

    @Override
    public void scheduleTimer(long deadlineNanos) {
        loop.scheduleTask(Duration.ofNanos(deadlineNanos - loop.getNanos()), () -> runOnLeader(protocol::onTimer));
    }

    @Override
    public void recordEvent(Reason event) {
        stream.events.add(event);
    }

    @Override
    public void confirmRecovery() {
        stream.checker.checkCheckpointFollows(electedAtSequence);
    }

    private List<BucketRow> evaluateRules(String collection, Bytes encoded) {
        ModelDocument document = ModelDocument.decode(encoded);
        if (document.isInvalid()) {
            throw new DocumentRejectedException("The document is invalid.", new IllegalArgumentException());
        }
        return document.toRows(collection, stream.ownerMask);
    }

    private void handlePeriodicTimer(long nowNanos) {
        protocol.observeRuleSet(simulation.floorCheckpointId, 0);
        for (ModelStream other : simulation.streams) {
            if (!other.equals(stream) && loop.drawChance(0.1)) {
                protocol.observeRuleSet(0, other.getProgress().checkpointId());
            }
        }
        protocol.onTimer(nowNanos);
        loop.scheduleTask(StreamProtocol.TIMER_PERIOD, () -> runOnLeader(this::handlePeriodicTimer));
    }

    private void fetchBatch(long cursorId, ModelSource.Cursor opened) {
        if (cursorId != currentCursorId) {
            return;
        }
        cursor = opened;
        IndexOverlay.Prefetch prefetch = protocol.openPrefetch();
        opened.awaitCommit(() -> callSource(
                () -> {
                    List<StreamEvent> events = evaluator.evaluateEvents(
                            opened.fetchBatch(1 << loop.getRandom().nextInt(10)));
                    StreamEvent.prefetchRecords(events, prefetch);
                    return events;
                },
                (events, nowNanos) -> {
                    if (simulation.defect == Defect.EVENT_APPLIED_TWICE
                            && !events.isEmpty()
                            && events.get(0) instanceof EvaluatedDocument
                            && loop.drawChance(0.05)) {
                        events.add(0, events.get(0));
                    }
                    protocol.onEvents(cursorId, events, prefetch, nowNanos);
                    prefetch.close();
                    fetchBatch(cursorId, opened);
                },
                (failure, nowNanos) -> {
                    prefetch.close();
                    protocol.onCursorFailed(cursorId, failure, nowNanos);
                }));
    }

    /** The log can lose an entry while later ones pass, repeat an entry later, or lose the result. */
    private void commitOldestEntry() {
        Bytes entry = entriesInFlight.remove();
        boolean isLost = (isCrashed && loop.drawChance(0.5)) || (simulation.drawMessageFault() && loop.drawChance(0.1));
        boolean isAccepted = !isLost && stream.commitEntry(entry);
        if (simulation.drawMessageFault()) {
            loop.sendMessage(() -> stream.commitEntry(entry));
        }
        sendToLeader(isAccepted ? protocol::onEntryCommitted : nowNanos -> restartLeader());
    }

    private void restartLeader() {
        crashLeader();
        if (stream.getLeader().equals(this)) {
            stream.electLeader();
        }
    }

    private Bytes introduceDefect(LogEntry entry) {
        List<Operation> operations = new ArrayList<>(withheldOperations);
        operations.addAll(entry.operations());
        withheldOperations.clear();
        if (simulation.defect == Defect.MISSING_REMOVE) {
            operations.removeIf(operation -> operation.kind() == Operation.Kind.REMOVE && loop.drawChance(0.05));
        } else if (simulation.defect == Defect.TOKEN_SAVED_BEFORE_EVENTS) {
            // The unpublished operations follow in the next entry, which goes unnoticed until a crash comes between.
            operations.stream()
                    .filter(operation -> operation.opId() > entry.progress().checkpointId())
                    .forEach(withheldOperations::add);
            operations.removeAll(withheldOperations);
        }
        Bytes encoded = new LogEntry(
                        lastEntryHash, entry.progress(), entry.requests(), operations, entry.indexChanges())
                .encode();
        lastEntryHash = encoded.computeHash();
        return encoded;
    }

    private <T> void callSource(Supplier<T> call, ObjLongConsumer<T> onSuccess, ObjLongConsumer<Throwable> onFailure) {
        loop.sendMessage(() -> {
            try {
                T result = call.get();
                sendToLeader(nowNanos -> onSuccess.accept(result, nowNanos));
            } catch (SourceException e) {
                sendToLeader(nowNanos -> onFailure.accept(e, nowNanos));
            }
        });
    }

    private void sendToLeader(LongConsumer action) {
        loop.sendMessage(() -> runOnLeader(action));
    }
}
