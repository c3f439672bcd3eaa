package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Reads the document index as of the last applied log entry. */
public interface IndexReader {
    @Nullable
    Bytes readValue(Bytes key);

    /** Returns true only if the record of {@code key} has the row locations of {@code record}. Reads no file, so false is always allowed. */
    default boolean isKnownUnmoved(Bytes key, @Nullable Bytes record) {
        return false;
    }

    /** Returns a new map of the first {@code maxCount} entries from {@code start} to {@code end}, exclusive. */
    NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount);
}
