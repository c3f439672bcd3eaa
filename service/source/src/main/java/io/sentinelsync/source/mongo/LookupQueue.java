package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the lookups of a {@link DuplicateIdDetector} on another thread, one at a time. Not thread-safe.
 *
 * <p>A snapshot read waits for prepared transactions, and during a backlog it steps over every later insert in the index, however few
 * IDs it names. So a slow lookup does not end the cursor, and all events that arrive meanwhile share the next one.
 */
final class LookupQueue implements AutoCloseable {
    private static final long MAX_WAITING_BYTES = 8 << 20;

    private final UnaryOperator<List<Bytes>> marker;
    private final Executor executor;
    private final Queue<Bytes> markedEvents = new ArrayDeque<>();
    private List<Bytes> waitingEvents = new ArrayList<>();
    private long waitingBytes;
    private boolean hasFinalEvent;
    private @Nullable Future<List<Bytes>> lookup;
    private volatile boolean isClosed;

    /** {@code marker} is repeated after a timeout, so its timeout must grow. */
    LookupQueue(UnaryOperator<List<Bytes>> marker, Executor executor) {
        this.marker = marker;
        this.executor = executor;
    }

    /** Returns whether the caller should read further events before it calls {@link #takeEvents}. */
    boolean needsEvents() {
        return lookup == null
                ? markedEvents.isEmpty() && waitingEvents.isEmpty()
                : !lookup.isDone() && waitingBytes < MAX_WAITING_BYTES && !hasFinalEvent;
    }

    boolean isLookupRunning() {
        return lookup != null;
    }

    void addEvents(List<Bytes> events) {
        if (!events.isEmpty()) {
            waitingEvents.addAll(events);
            waitingBytes += events.stream().mapToLong(Bytes::length).sum();
            hasFinalEvent |= ShardEvent.parse(events.get(events.size() - 1)).endsCursor();
        }
    }

    /** Returns the next marked events until they reach {@code targetBytes}, or none if their lookup outlasts {@code timeout}. */
    List<Bytes> takeEvents(long targetBytes, Duration timeout) {
        if (lookup == null && markedEvents.isEmpty() && !waitingEvents.isEmpty()) {
            List<Bytes> batch = waitingEvents;
            lookup = QueryFutures.startQuery(executor, () -> markEvents(batch));
            waitingEvents = new ArrayList<>();
            waitingBytes = 0;
        }
        if (lookup != null) {
            QueryFutures.awaitResult(lookup, timeout).ifPresent(marked -> {
                markedEvents.addAll(marked);
                lookup = null;
            });
        }
        List<Bytes> taken = new ArrayList<>();
        for (long takenBytes = 0; takenBytes < targetBytes && !markedEvents.isEmpty(); ) {
            takenBytes += markedEvents.element().length();
            taken.add(markedEvents.remove());
        }
        return taken;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private List<Bytes> markEvents(List<Bytes> batch) {
        while (true) {
            try {
                return marker.apply(batch);
            } catch (SourceException e) {
                if (isClosed || !ServiceException.hasCode(e, SourceError.SOURCE_TIMEOUT)) {
                    throw e;
                }
            }
        }
    }
}
