package io.sentinelsync.source.mongo;

import com.mongodb.MongoCommandException;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.jspecify.annotations.Nullable;

/** A change stream read with raw getMore commands. It owns its session. */
final class MongoChangeCursor implements ChangeCursor {

    private final PinnedSession session;
    private final Catalog catalog;
    private final CollectionFilter filter;
    private final ChangeEventParser parser;
    private final TimeoutLevel timeout;
    private final Duration sessionTimeout;
    private final BsonDocument getMoreOptions;
    private final BatchSizer batchSizer = new BatchSizer();
    private final Executor cleaner;
    private final AtomicBoolean closed = new AtomicBoolean();
    private @Nullable ServerCursor serverCursor;

    /** A failed getMore may have consumed a batch, so every later fetch repeats the failure instead of skipping it. */
    private @Nullable SourceException failure;

    MongoChangeCursor(
            PinnedSession session, Catalog catalog, CollectionFilter filter, TimeoutLevel timeout, Executor cleaner) {
        this.session = session;
        this.catalog = catalog;
        this.filter = filter;
        this.parser = new ChangeEventParser(filter);
        this.timeout = timeout;
        this.sessionTimeout = timeout.getTimeout();
        this.getMoreOptions = new BsonDocument(
                "maxTimeMS", new BsonInt64(timeout.getAwaitTime().toMillis()));
        this.cleaner = cleaner;
    }

    synchronized void openStream(StreamId streamId, @Nullable ResumeToken resumeAfter) {
        serverCursor = createServerCursor(streamId, filter, resumeAfter);
    }

    @Override
    public synchronized List<ChangeEvent> fetchBatch(long targetBytes) {
        if (failure != null) {
            throw failure;
        }
        try {
            return parseBatch(readBatch(targetBytes));
        } catch (SourceException e) {
            failure = DriverErrors.translateChangeStreamError(e, false);
            throw failure;
        }
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            cleaner.execute(this::releaseResources);
        }
    }

    private ServerCursor createServerCursor(
            StreamId streamId, CollectionFilter selection, @Nullable ResumeToken resumeAfter) {
        Dialect dialect = catalog.getDialect();
        String database = session.getDatabase();
        try {
            return new ServerCursor(
                    session,
                    dialect == Dialect.DOCUMENTDB ? PinnedSession.ADMIN_DATABASE : database,
                    ChangeStreamCommands.createAggregate(dialect, database, streamId, selection, resumeAfter));
        } catch (SourceException e) {
            if (e.getCause() instanceof MongoCommandException
                    && !selection.documentFilters().isEmpty()) {
                // Azure does not document which expressions a change stream supports. Its refusal is not a lost
                // position.
                return createServerCursor(
                        streamId, CollectionFilter.of(filter.names(), filter.prefixes()), resumeAfter);
            }
            throw DriverErrors.translateChangeStreamError(e, resumeAfter != null);
        }
    }

    private List<Bytes> readBatch(long targetBytes) {
        if (closed.get() || serverCursor == null || serverCursor.isExhausted()) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The change cursor is closed.");
        }
        if (timeout.getTimeout().compareTo(sessionTimeout) < 0) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The source is responsive again; the change cursor is closed to restore its shorter read timeout.");
        }
        getMoreOptions.put("batchSize", new BsonInt32(batchSizer.computeEventCount(targetBytes)));
        List<Bytes> rawEvents = serverCursor.readBatch(getMoreOptions);
        batchSizer.recordEvents(rawEvents);
        return rawEvents;
    }

    private List<ChangeEvent> parseBatch(List<Bytes> rawEvents) {
        List<ChangeEvent> events = new ArrayList<>(rawEvents.size());
        for (Bytes rawEvent : rawEvents) {
            ChangeEvent event = parser.parseEvent(rawEvent);
            if (event != null) {
                events.add(event);
            }
            if (event instanceof SentinelChange sentinel && sentinel.document() != null) {
                timeout.recordSentinel(sentinel.document().computeHash(), System.nanoTime());
            } else if (event instanceof Discontinuity discontinuity) {
                // While post-images are disabled a re-snapshot cannot help, so report the remedy instead.
                catalog.listEntries(filter).forEach(catalog::checkEntry);
                failure = new SourceException(SourceError.CHANGE_STREAM_INTERRUPTED, discontinuity.reason());
                break;
            }
        }
        return events;
    }

    private synchronized void releaseResources() {
        try (session) {
            if (serverCursor != null) {
                serverCursor.close();
            }
        }
    }
}
