package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeCursor;
import java.util.List;
import org.bson.BsonDocument;

/** Reads the events of one change stream as the server encodes them. Not thread-safe. */
interface RawEventReader extends AutoCloseable {
    /** Runs the {@code aggregate} that opens the change stream. */
    void openCursor(String database, BsonDocument aggregate);

    /** Returns the next events, of about {@code targetBytes} at most. They can be empty after a short wait. */
    List<Bytes> readBatch(long targetBytes);

    /** Returns whether the server advanced through its change log during the last {@link #readBatch}. */
    boolean hasAdvanced();

    /** Returns whether the server's last reply was full, so that its change log can have further events. Thread-safe. */
    boolean isLagging();

    /** See {@link ChangeCursor#setReadAhead}. Thread-safe. */
    default void setReadAhead(boolean isAllowed) {}

    /** Returns whether a getMore has been sent whose events {@link #readBatch} has not returned. Only {@link #setReadAhead} needs this. */
    default boolean hasRequestedEvents() {
        return false;
    }

    /** Also ends a getMore that the server is still executing. */
    @Override
    void close();
}
