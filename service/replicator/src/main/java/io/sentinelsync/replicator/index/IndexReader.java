package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Reads the document index as of the last applied log entry. */
public interface IndexReader {
    @Nullable
    Bytes readValue(Bytes key);

    /** Returns true only if the record of {@code key} has the row locations of {@code record}, and other content. Reads no file, so false is always allowed. */
    default boolean isKnownUpdateInPlace(Bytes key, @Nullable Bytes record) {
        return false;
    }

    /**
     * Returns a new map of the first {@code maxCount} entries from {@code start} to {@code end}, exclusive. A document's
     * record can have megabytes, so use {@link #visitRange} for more than a few of them.
     */
    NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount);

    /** Passes the range's entries to {@code visitor} in key order, until it returns false. Holds one entry at a time. */
    default void visitRange(Bytes start, Bytes end, BiPredicate<Bytes, Bytes> visitor) {
        Map.Entry<Bytes, Bytes> entry = readRange(start, end, 1).firstEntry();
        while (entry != null && visitor.test(entry.getKey(), entry.getValue())) {
            Bytes nextKey = Bytes.wrap(
                    Arrays.copyOf(entry.getKey().toArray(), entry.getKey().length() + 1));
            entry = readRange(nextKey, end, 1).firstEntry();
        }
    }
}
