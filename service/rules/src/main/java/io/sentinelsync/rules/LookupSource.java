package io.sentinelsync.rules;

import io.sentinelsync.core.Bytes;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The contents of lookup buckets at one checkpoint. Called on the thread that resolves buckets. */
@FunctionalInterface
public interface LookupSource {
    /** Returns the data of the bucket's current rows in any order, or null if the bucket is not loaded. */
    @Nullable
    Collection<Bytes> getRows(String lookupBucket);

    /**
     * Reports work as the resolution performs it. An exception that this method throws ends the resolution.
     *
     * @param units one for each array element, joined row and bucket name, and for each 16 characters of their text
     */
    default void countWork(long units) {}
}
