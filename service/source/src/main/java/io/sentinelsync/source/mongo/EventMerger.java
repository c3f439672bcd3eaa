package io.sentinelsync.source.mongo;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Merges the two parts of a split change stream. Not thread-safe.
 *
 * <p>Both parts deliver each event of the sentinel's collection, and it is passed on only when it is the next event of
 * both. So it follows every earlier write, whatever the tokens look like. Between such events, the order of MongoDB's
 * tokens reproduces the order of an unsplit cursor, which a stream checks by digest when it changes cursors.
 */
final class EventMerger {
    static final int PART_COUNT = 2;

    private record Event(Bytes raw, Bytes token, boolean isSentinel) {}

    private final List<Queue<Event>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    private final long[] queuedBytes = new long[PART_COUNT];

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

    /** Returns events until one part has no more, because that part's next event could precede the other's. */
    List<Bytes> takeEvents() {
        List<Bytes> merged = new ArrayList<>();
        while (!queues.get(0).isEmpty() && !queues.get(1).isEmpty()) {
            int order = queues.get(0)
                    .element()
                    .token()
                    .compareTo(queues.get(1).element().token());
            Event event = removeEvent(order <= 0 ? 0 : 1);
            if (order == 0) {
                removeEvent(1);
            } else if (event.isSentinel()) {
                throw new SourceException(
                        SourceError.SOURCE_REPLY_INVALID,
                        "Only one part of a split change cursor delivered a write of the sentinel.");
            }
            merged.add(event.raw());
        }
        return merged;
    }

    private Event removeEvent(int partIndex) {
        Event event = queues.get(partIndex).remove();
        queuedBytes[partIndex] -= event.raw().length();
        return event;
    }

    private static boolean isSentinel(Bytes raw) {
        var field = RawBson.scanDocument(raw);
        while (field.nextElement()) {
            if (field.hasName("ns")) {
                BsonScanner name = field.scanChildren();
                while (name.nextElement()) {
                    if (name.hasName("coll")) {
                        return name.hasString(SentinelStore.COLLECTION);
                    }
                }
            }
        }
        return false;
    }
}
