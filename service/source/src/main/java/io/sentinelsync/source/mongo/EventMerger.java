package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the parts of a split change stream. Not thread-safe.
 *
 * <p>Every part delivers each event with the sentinel's key, and it is passed on only when it is the next event of
 * all parts. So it follows every earlier write, whatever the tokens look like. Between such events, the order of MongoDB's
 * tokens reproduces the order of an unsplit cursor, which a stream checks by digest when it changes cursors.
 */
final class EventMerger {
    private record Event(Bytes raw, Bytes token, boolean isSentinel) {}

    private final List<Queue<Event>> queues;
    private final long[] queuedBytes;

    EventMerger(int partCount) {
        queues = Stream.<Queue<Event>>generate(ArrayDeque::new).limit(partCount).toList();
        queuedBytes = new long[partCount];
    }

    long getQueuedBytes(int partIndex) {
        return queuedBytes[partIndex];
    }

    void addEvents(int partIndex, List<Bytes> rawEvents) {
        for (Bytes raw : rawEvents) {
            Bytes token = RawBson.scanDocument(raw)
                    .seekElement("_id")
                    .scanChildren()
                    .seekElement("_data")
                    .getString();
            queues.get(partIndex).add(new Event(raw, token, isSentinel(raw)));
            queuedBytes[partIndex] += raw.length();
        }
    }

    /**
     * Returns events until they reach {@code targetBytes}, or one part has no more: that part's next event could precede
     * those of the others.
     */
    List<Bytes> takeEvents(long targetBytes) {
        List<Bytes> merged = new ArrayList<>();
        long mergedBytes = 0;
        for (Event next = findNextEvent(); next != null && mergedBytes < targetBytes; next = findNextEvent()) {
            int copyCount = 0;
            for (int index = 0; index < queues.size(); index++) {
                Queue<Event> queue = queues.get(index);
                if (queue.element().token().equals(next.token())) {
                    queuedBytes[index] -= queue.remove().raw().length();
                    copyCount++;
                }
            }
            if (next.isSentinel() && copyCount < queues.size()) {
                throw new SourceException(
                        SourceError.SOURCE_REPLY_INVALID,
                        "Only %d of %d parts of a split change cursor delivered a write of the sentinel."
                                .formatted(copyCount, queues.size()));
            }
            merged.add(next.raw());
            mergedBytes += next.raw().length();
        }
        return merged;
    }

    /** Returns the queued event with the lowest token, or null if a part has no queued event. */
    private @Nullable Event findNextEvent() {
        Event next = null;
        for (Queue<Event> queue : queues) {
            Event head = queue.peek();
            if (head == null) {
                return null;
            }
            if (next == null || head.token().compareTo(next.token()) < 0) {
                next = head;
            }
        }
        return next;
    }

    private static boolean isSentinel(Bytes raw) {
        var field = RawBson.scanDocument(raw);
        while (field.nextElement()) {
            if (field.hasName("documentKey")) {
                return field.scanChildren().seekElement("_id").hasString(SentinelStore.DOCUMENT_ID);
            }
        }
        return false;
    }
}
