package io.sentinelsync.source.mongo;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The state that a stream keeps across its cursors.
 *
 * @param needsLongGetMore set when a getMore timed out while the server was still executing it, until the next new sentinel event
 * @param lastCounter the counter of the last sentinel event that a cursor delivered
 * @param excludedNames what a cursor that its {@link RenameDetector} has ended passes to the next one
 */
record CursorHistory(
        TimeoutLevel timeout,
        TransferLimit transferLimit,
        MemberSelector selector,
        AtomicBoolean needsLongGetMore,
        SplitPolicy splitPolicy,
        AtomicLong lastCounter,
        AtomicReference<Set<String>> excludedNames) {
    static CursorHistory create(Duration baseTimeout, ServerHealth health) {
        return new CursorHistory(
                new TimeoutLevel(baseTimeout, 0),
                new TransferLimit(baseTimeout),
                new MemberSelector(health),
                new AtomicBoolean(),
                new SplitPolicy(),
                new AtomicLong(),
                new AtomicReference<>(Set.of()));
    }

    /** Records a sentinel event beyond those of the previous cursor. A reopen no longer repeats the work before it. */
    void recordProgress(long nowNanos) {
        needsLongGetMore.set(false);
        selector.recordProgress();
        transferLimit.recordProgress();
        splitPolicy.recordProgress(nowNanos);
    }
}
