package io.sentinelsync.source;

import java.util.List;

/** A change stream on one server, for one thread. It never resumes by itself: after a failure, close it and reopen. */
public interface ChangeCursor extends AutoCloseable {
    /**
     * Returns the next events in commit order as soon as there is one, or an empty list after about 250 ms. Documents
     * are views of one reply of up to 16 MiB; keys and tokens are copies.
     */
    default List<ChangeEvent> fetchBatch() {
        return fetchBatch(Long.MAX_VALUE);
    }

    /** Like {@link #fetchBatch()}, with a reply of about {@code targetBytes} if events keep their recent size. */
    List<ChangeEvent> fetchBatch(long targetBytes);

    /**
     * Returns whether the source advanced through its change log during the last fetch, even if that returned no events.
     * Skipping the writes to other collections can take hours and a reopen repeats it, so a caller that closes silent
     * cursors must count this as activity. A reopened cursor also advances while a slow reply arrives.
     */
    default boolean hasAdvanced() {
        return false;
    }

    /**
     * Lets the cursor request events before the fetches that return them, or ends that. It is off at first, and only a shared cursor on
     * Azure DocumentDB reads ahead. Call it between fetches. It never blocks.
     */
    default void setReadAhead(boolean isAllowed) {}

    /** Returns whether a later fetch can return events that the cursor had requested when the last fetch ended. It never blocks. */
    default boolean hasRequestedEvents() {
        return false;
    }

    /** Never blocks or fails. Any thread may call it; a fetch in progress still runs until its reply or timeout. */
    @Override
    void close();
}
