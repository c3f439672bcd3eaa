package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import java.util.List;

/** Converts a reply size into a batchSize, because getMore has no byte limit below 16 MiB. Not thread-safe. */
final class BatchSizer {
    private static final int MAX_EVENT_COUNT = 8192;

    /** Starts high, so that a cursor that opens on a backlog of large documents does not get a full reply. */
    private double averageEventBytes = 16 << 10;

    int computeEventCount(long targetBytes) {
        return (int) Math.max(1, Math.min(MAX_EVENT_COUNT, targetBytes / averageEventBytes));
    }

    void recordEvents(List<Bytes> rawEvents) {
        for (Bytes rawEvent : rawEvents) {
            averageEventBytes += (rawEvent.length() - averageEventBytes) / 64;
        }
    }
}
