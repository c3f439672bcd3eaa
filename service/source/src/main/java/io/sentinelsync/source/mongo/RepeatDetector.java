package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Finds an event that one cursor delivers twice, which would restore an earlier version of its document. Each event contains
 * its own token, so two writes never have equal events. The order of tokens plays no part. Not thread-safe.
 */
final class RepeatDetector {
    static final int WINDOW_EVENT_COUNT = 4096;

    private final Set<Long> hashes = new HashSet<>();
    private final Queue<Long> hashesByAge = new ArrayDeque<>();

    /** Fails if {@code rawEvent} equals one of the last {@link #WINDOW_EVENT_COUNT} events. */
    void checkEvent(Bytes rawEvent) {
        Long hash = rawEvent.computeHash();
        if (!hashes.add(hash)) {
            throw new SourceException(
                    SourceError.SOURCE_REPLY_INVALID,
                    "The source delivered one event twice through an open change cursor. The cursor is reopened.");
        }
        hashesByAge.add(hash);
        if (hashesByAge.size() > WINDOW_EVENT_COUNT) {
            hashes.remove(hashesByAge.remove());
        }
    }
}
