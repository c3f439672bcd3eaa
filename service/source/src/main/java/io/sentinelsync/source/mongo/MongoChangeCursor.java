package io.sentinelsync.source.mongo;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.mongodb.MongoCommandException;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.jspecify.annotations.Nullable;

/** A change stream read with raw getMore commands. It owns its reader. */
final class MongoChangeCursor implements ChangeCursor {

    private final RawEventReader reader;
    private final SourceDialect dialect;
    private final String database;
    private final CollectionFilter filter;
    private final ChangeEventParser parser;
    private final RepeatDetector repeats = new RepeatDetector();

    /** Null on a source that reports renames. */
    private final @Nullable RenameDetector renames;

    private final CursorHistory history;
    private final long counterAtOpen;
    private final MemberMonitor member;
    private final Executor queryExecutor;
    private final Executor cleaner;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** A failed getMore may have consumed a batch, so every later fetch repeats the failure instead of skipping it. */
    @GuardedBy("this")
    private @Nullable SourceException failure;

    /**
     * The last batch, while {@link #renames} runs its queries on another thread. Each has a timeout, but together they can outlast
     * the caller's, and a new cursor would repeat them all. Fetches are empty and count as advancing until they end.
     */
    @GuardedBy("this")
    private @Nullable Future<List<ChangeEvent>> pendingEvents;

    private volatile boolean hasRequestedEvents;

    MongoChangeCursor(
            RawEventReader reader,
            SourceDialect dialect,
            String database,
            CollectionFilter filter,
            @Nullable RenameDetector renames,
            CursorHistory history,
            MemberMonitor member,
            Executor queryExecutor,
            Executor cleaner) {
        this.reader = reader;
        this.dialect = dialect;
        this.database = database;
        this.filter = filter;
        this.parser = new ChangeEventParser(renames == null ? filter : RenameDetector.ALL_COLLECTIONS);
        this.renames = renames;
        this.history = history;
        counterAtOpen = history.lastCounter().get();
        this.member = member;
        this.queryExecutor = queryExecutor;
        this.cleaner = cleaner;
    }

    synchronized void openStream(ShardId shardId, @Nullable ResumeToken resumeAfter) {
        openServerCursor(shardId, filter, resumeAfter);
    }

    @Override
    public synchronized List<ChangeEvent> fetchBatch(long targetBytes) {
        if (failure != null && pendingEvents == null) {
            throw failure;
        }
        try {
            List<ChangeEvent> events = pendingEvents == null
                    ? resolveEvents(parseBatch(readBatch(targetBytes)))
                    : awaitEvents(pendingEvents);
            recordSentinels(events);
            hasRequestedEvents = pendingEvents != null || reader.hasRequestedEvents();
            return events;
        } catch (SourceException e) {
            pendingEvents = null;
            failure = member.translateError(e, false);
            throw failure;
        }
    }

    @Override
    public synchronized boolean hasAdvanced() {
        return pendingEvents != null || reader.hasAdvanced();
    }

    @Override
    public void setReadAhead(boolean isAllowed) {
        reader.setReadAhead(isAllowed);
    }

    @Override
    public boolean hasRequestedEvents() {
        return hasRequestedEvents;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            cleaner.execute(this::releaseResources);
        }
    }

    private void openServerCursor(ShardId shardId, CollectionFilter selection, @Nullable ResumeToken resumeAfter) {
        try {
            runAggregate(ChangeStreamCommands.createAggregate(dialect, database, shardId, selection, resumeAfter));
        } catch (SourceException e) {
            if (ChangeStreamCommands.isMultiDatabase(dialect, filter)) {
                SourcePrivileges.throwIfOtherDatabasesDenied(e, filter.listOtherDatabases());
            }
            if (e.getCause() instanceof MongoCommandException
                    && !selection.documentFilters().isEmpty()) {
                // Azure does not document which expressions a change stream supports. Its refusal is not a lost
                // position.
                openServerCursor(shardId, CollectionFilter.of(filter.names(), filter.prefixes()), resumeAfter);
                return;
            }
            throw member.translateError(e, resumeAfter != null);
        }
    }

    private void runAggregate(BsonDocument aggregate) {
        String commandDatabase = ChangeStreamCommands.getCommandDatabase(dialect, database, filter);
        if (renames != null) {
            try {
                reader.openCursor(
                        commandDatabase,
                        ChangeStreamCommands.selectAllExcept(aggregate, database, renames.listExcludedNames()));
                return;
            } catch (SourceException e) {
                // A source that lacks $nin in change streams is still replicated, with the selected names alone.
                if (!DriverErrors.isUnsupportedQuery(e)) {
                    throw e;
                }
            }
        }
        reader.openCursor(commandDatabase, aggregate);
    }

    private List<Bytes> readBatch(long targetBytes) {
        if (closed.get()) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The change cursor is closed.");
        }
        if (renames != null && renames.isReopenDue()) {
            history.excludedNames().set(renames.listExcludedNames());
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    "The change cursor is closed, so that the next one excludes new collections that no rule reads.");
        }
        member.checkServer();
        return reader.readBatch(targetBytes);
    }

    @GuardedBy("this")
    private List<ChangeEvent> parseBatch(List<Bytes> rawEvents) {
        List<ChangeEvent> events = new ArrayList<>(rawEvents.size());
        for (Bytes rawEvent : rawEvents) {
            repeats.checkEvent(rawEvent);
            parser.parseEvent(rawEvent, events);
            if (Iterables.getLast(events, null) instanceof Discontinuity discontinuity && discontinuity.endsCursor()) {
                checkOtherMembers(events, discontinuity);
                failure = new SourceException(SourceError.CHANGE_STREAM_INTERRUPTED, discontinuity.reason());
                break;
            }
        }
        return events;
    }

    /**
     * Fails transiently if {@code events} lack only post-images, and another member has yet to be tried. A member has no
     * post-images for the writes during its initial sync, although it accepts their tokens.
     */
    private void checkOtherMembers(List<ChangeEvent> events, Discontinuity lastEvent) {
        if (events.stream()
                .anyMatch(event -> event instanceof Discontinuity discontinuity
                        && !ChangeEventParser.isMissingPostImage(discontinuity))) {
            return;
        }
        SourceException error =
                member.translateError(new SourceException(SourceError.RESUME_TOKEN_EXPIRED, lastEvent.reason()), false);
        if (error.getKind() == SourceException.Kind.TRANSIENT) {
            throw error;
        }
    }

    @GuardedBy("this")
    private List<ChangeEvent> resolveEvents(List<ChangeEvent> events) {
        RenameDetector detector = renames;
        if (detector == null) {
            return events;
        }
        if (!detector.needsQueries(events)) {
            return detector.resolveEvents(events);
        }
        try {
            return awaitEvents(CompletableFuture.supplyAsync(() -> detector.resolveEvents(events), queryExecutor));
        } catch (RejectedExecutionException e) {
            throw DriverErrors.createClosedError(e);
        }
    }

    @GuardedBy("this")
    private List<ChangeEvent> awaitEvents(Future<List<ChangeEvent>> future) {
        pendingEvents = future;
        Optional<List<ChangeEvent>> events =
                QueryFutures.awaitResult(future, history.timeout().getAwaitTime());
        if (events.isPresent()) {
            pendingEvents = null;
        }
        return events.orElse(List.of());
    }

    private void recordSentinels(List<ChangeEvent> events) {
        for (ChangeEvent event : events) {
            if (event instanceof SentinelChange sentinel
                    && sentinel.document() != null
                    && RawBson.wrapDocument(sentinel.document()).get(SentinelStore.COUNTER_FIELD)
                            instanceof BsonNumber counter) {
                recordSentinel(counter.longValue());
            }
        }
    }

    private void recordSentinel(long counter) {
        // The caller discards the last fetch of a cursor that it has closed.
        if (closed.get()) {
            return;
        }
        long nowNanos = System.nanoTime();
        history.lastCounter().set(counter);
        history.timeout().recordSentinel(counter, nowNanos);
        if (counter > counterAtOpen) {
            history.recordProgress(nowNanos);
        }
    }

    private synchronized void releaseResources() {
        reader.close();
    }
}
