package io.sentinelsync.simulator.wire;

/** A cursor that a driver reads with {@code getMore}. Calls block and do not overlap. */
public interface ServerCursor {
    /** Returns the {@code ns} field of its replies. */
    String getNamespace();

    /**
     * Adds the next documents to {@code batch} and returns whether the cursor stays open.
     *
     * @param maxWaitMillis how long a change cursor waits for its first event
     */
    boolean fillBatch(CursorBatch batch, long maxWaitMillis);
}
