package io.sentinelsync.source;

import com.google.common.collect.ImmutableSortedSet;

/**
 * Random keys of a collection, at which a scan can split its ranges.
 *
 * @param documentCount the estimated size of the collection
 */
public record KeySample(ImmutableSortedSet<DocumentKey> keys, long documentCount) {
    public static final int MAX_KEY_COUNT = 4096;
    public static final KeySample EMPTY = new KeySample(ImmutableSortedSet.of(), Long.MAX_VALUE);

    /** Returns the mean number of documents between two adjacent keys. */
    public double getDocumentsPerKey() {
        return (double) documentCount / (keys.size() + 1);
    }
}
