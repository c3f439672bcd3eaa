package io.sentinelsync.source.mongo;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The state that a stream keeps across its cursors.
 *
 * @param needsLongGetMore set when a getMore timed out while the server was still executing it
 */
record CursorHistory(
        TimeoutLevel timeout, MemberSelector selector, AtomicBoolean needsLongGetMore, SplitPolicy splitPolicy) {
    static CursorHistory create(Duration baseTimeout, ServerHealth health) {
        return new CursorHistory(
                new TimeoutLevel(baseTimeout, 0), new MemberSelector(health), new AtomicBoolean(), new SplitPolicy());
    }
}
