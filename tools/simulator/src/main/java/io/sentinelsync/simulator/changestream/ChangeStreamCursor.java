package io.sentinelsync.simulator.changestream;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.changestream.DecodedBatch.Event;
import io.sentinelsync.simulator.changestream.ResumeTokens.Position;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.query.Stage;
import io.sentinelsync.simulator.query.Values;
import io.sentinelsync.simulator.replica.ChangeType;
import io.sentinelsync.simulator.replica.Delays;
import io.sentinelsync.simulator.replica.LogHead;
import io.sentinelsync.simulator.wire.Command;
import io.sentinelsync.simulator.wire.CursorBatch;
import io.sentinelsync.simulator.wire.ServerCursor;
import io.sentinelsync.source.RawBson;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** The cursor of a {@code $changeStream} aggregation. */
public final class ChangeStreamCursor implements ServerCursor {
    private static final long DELAY_REDRAW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Nothing signals the end of a timed fault, so a cursor that one holds back checks for it at this interval. */
    private static final long FAULT_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final String FULL_DOCUMENT_FIELD = "fullDocument";

    private final LogHeadCache view;
    private final EventTail tail;
    private final BiFunction<Namespace, BsonDocument, BsonValue> documentLookup;
    private final String namespace;
    private final String stream;
    private final EventPipeline pipeline;
    private final ResumeTokens tokens = new ResumeTokens();
    private final BatchReader batchReader;

    /** The head and nonce at opening. */
    private final Position origin;

    /** Events through this position are redelivered, with the tokens of the cursor that first delivered them. */
    private final @Nullable Position resumedPosition;

    private final long startMillis;
    private long passedIndex;
    private long tokenIndex;
    private boolean hasDeliveredEvents;
    private long deliveryDelayNanos;
    private long nextRedrawNanos = System.nanoTime();

    /**
     * Opens a cursor, which blocks.
     *
     * @param documentLookup returns the current document for a {@code documentKey}, or BSON null
     */
    public ChangeStreamCursor(
            Command command,
            List<Stage> stages,
            LogHeadCache view,
            EventTail tail,
            BiFunction<Namespace, BsonDocument, BsonValue> documentLookup) {
        this.view = view;
        this.tail = tail;
        this.documentLookup = documentLookup;

        stream = command.getStream();
        BsonDocument options = stages.get(0).argument().asDocument();
        checkOptions(options);
        Namespace collection = command.body().isString(command.getName()) ? command.getNamespace() : null;
        namespace = collection == null ? command.getDatabase() + ".$cmd.aggregate" : collection.toString();
        pipeline = new EventPipeline(
                Values.readFlag(options, "allChangesForCluster") ? null : command.getDatabase(),
                collection,
                stages.subList(1, stages.size()));
        batchReader = new BatchReader(view, tail, pipeline);
        BsonValue token = options.getOrDefault("resumeAfter", options.get("startAfter"));
        resumedPosition = token == null ? null : ResumeTokens.decodeToken(token);

        view.checkNoFailover();
        LogHead head = view.readLatestHead().join();
        var rules = new ResumeRules(head, stream, System.currentTimeMillis());
        rules.checkNotBlocked();
        origin = new Position(
                head.commitIndex(),
                head.state().version(),
                ThreadLocalRandom.current().nextInt());
        BsonValue startTime = options.get("startAtOperationTime");
        startMillis = startTime == null
                ? 0
                : TimeUnit.SECONDS.toMillis(
                        Integer.toUnsignedLong(startTime.asTimestamp().getTime()));
        if (resumedPosition != null) {
            passedIndex = rules.resolveToken(resumedPosition);
        } else {
            // As on Azure, a start time before the oldest retained event is clamped without an error.
            passedIndex = startTime == null ? head.commitIndex() : head.truncatedIndex();
        }
        tokenIndex = passedIndex;
    }

    @Override
    public String getNamespace() {
        return namespace;
    }

    @Override
    public boolean fillBatch(CursorBatch batch, long maxWaitMillis) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
        while (batch.hasCapacity(0) && !view.isClosed()) {
            CountDownLatch progress = tail.requestProgress();
            var rules = new ResumeRules(view.getHead(), stream, System.currentTimeMillis());
            if (rules.hasFault(Fault.SourceFailover.class)) {
                LockSupport.parkNanos(FAULT_CHECK_INTERVAL_NANOS);
                continue;
            }
            passedIndex = rules.resolveCursor(passedIndex, origin.stateVersion(), hasDeliveredEvents);
            long pauseNanos =
                    rules.hasFault(Fault.HoldStream.class) ? FAULT_CHECK_INTERVAL_NANOS : collectEvents(batch, rules);
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (!batch.isEmpty() || remainingNanos <= 0 || rules.hasFault(Fault.EarlyEmptyBatches.class)) {
                break;
            }
            if (pauseNanos > 0) {
                LockSupport.parkNanos(Math.min(pauseNanos, remainingNanos));
            } else if (!Uninterruptibles.awaitUninterruptibly(progress, remainingNanos, TimeUnit.NANOSECONDS)) {
                break;
            }
        }
        hasDeliveredEvents |= !batch.isEmpty();
        if (!batch.isEmpty() || view.getBehavior().emptyBatchToken()) {
            tokenIndex = passedIndex;
        }
        batch.setResumeToken(tokens.encodeToken(tokenIndex, getTokenOrigin(tokenIndex)));
        return true;
    }

    /**
     * Adds the available events up to the head of {@code rules}, whose faults are therefore known. Returns the time
     * until the next event's delivery delay ends, or 0 if none is waiting.
     */
    private long collectEvents(CursorBatch batch, ResumeRules rules) {
        SourceBehavior behavior = view.getBehavior();
        long nowNanos = System.nanoTime();
        if (nowNanos - nextRedrawNanos >= 0) {
            deliveryDelayNanos = Delays.sampleNanos(behavior.deliveryDelayMillis());
            nextRedrawNanos = nowNanos + DELAY_REDRAW_INTERVAL_NANOS;
        }
        boolean isSilent = pipeline.hasDatabaseScope() && rules.hasFault(Fault.SilentDatabaseScope.class);
        boolean looksUpDocuments = rules.hasFault(Fault.ReadTimePostImages.class);
        Set<BsonValue> omittedIds = rules.listOmittedIds();
        while (passedIndex < rules.head().commitIndex() && batch.hasCapacity(0)) {
            DecodedBatch source = batchReader.readBatch(passedIndex);
            if (source == null) {
                break;
            }
            long waitNanos = source.batch().commitNanos() + deliveryDelayNanos - System.nanoTime();
            if (waitNanos > 0) {
                return waitNanos;
            }
            if (isSilent || source.batch().commitMillis() < startMillis) {
                passedIndex = source.batch().lastIndex();
            }
            for (; passedIndex < source.batch().lastIndex(); passedIndex++) {
                Event event = source.getEvent(passedIndex + 1);
                if (!omittedIds.isEmpty() && omittedIds.contains(findDocumentId(event))) {
                    continue;
                }
                if (!offerEvent(batch, looksUpDocuments ? replacePostImage(event) : event, behavior)) {
                    return 0;
                }
            }
        }
        return 0;
    }

    /** Adds or skips the next event; returns false if it must wait for the next batch. */
    private boolean offerEvent(CursorBatch batch, Event event, SourceBehavior behavior) {
        long commitIndex = passedIndex + 1;
        Bytes document = pipeline.transformEvent(event);
        if (document == null) {
            boolean closesCursor = commitIndex > origin.commitIndex() && pipeline.removesWatchedCollection(event);
            if (closesCursor && batch.isEmpty()) {
                throw ServerCode.CURSOR_NOT_FOUND.createError("The server closed the cursor.");
            }
            return !closesCursor;
        }
        boolean isSlow = behavior.largeEventBytes() > 0
                && behavior.largeEventMbPerSecond() > 0
                && document.length() > behavior.largeEventBytes();
        if (!batch.hasCapacity(document.length()) || (isSlow && !batch.isEmpty())) {
            return false;
        }
        if (isSlow) {
            Uninterruptibles.sleepUninterruptibly(
                    (long) (document.length() / behavior.largeEventMbPerSecond()), TimeUnit.MICROSECONDS);
        }
        batch.addDocument(tokens.encodeIdElement(commitIndex, getTokenOrigin(commitIndex)), document);
        return true;
    }

    private Position getTokenOrigin(long commitIndex) {
        return resumedPosition != null && commitIndex <= resumedPosition.commitIndex() ? resumedPosition : origin;
    }

    private static @Nullable BsonValue findDocumentId(Event event) {
        return RawBson.wrapDocument(event.document)
                .getDocument("documentKey", new BsonDocument())
                .get("_id");
    }

    private Event replacePostImage(Event event) {
        if (event.parseType() != ChangeType.UPDATE) {
            return event;
        }
        BsonValue current = documentLookup.apply(
                event.parseNamespace(), RawBson.wrapDocument(event.document).getDocument("documentKey"));
        return new Event(
                event.topic,
                RawDocuments.replaceFields(
                        event.document, Set.of(FULL_DOCUMENT_FIELD), new BsonDocument(FULL_DOCUMENT_FIELD, current)));
    }

    private static void checkOptions(BsonDocument options) {
        CommandException.checkOptionsSupported(options);
        for (String name : List.of(FULL_DOCUMENT_FIELD, "fullDocumentBeforeChange")) {
            if (new BsonString("required").equals(options.get(name))) {
                throw CommandException.createUnsupported("option", name + ": \"required\"");
            }
        }
    }
}
