package io.sentinelsync.ingest.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The events that one stream reads under one revision of its rules.
 *
 * @param rowFilter returns false only for a document, given with its collection, that yields no row and is not rejected
 */
public record StreamFilter(StreamId streamId, CollectionFilter collections, BiPredicate<String, Bytes> rowFilter) {
    /**
     * Returns {@code event} as the stream receives it, or null. An excluded document loses its body, like a deleted one.
     * An insert stays whole: it reveals a truncation if the stream has its key, and no event type encodes it without a body.
     */
    @Nullable
    ChangeEvent filterEvent(ChangeEvent event) {
        if (event instanceof DocumentChange change) {
            if (!collections.matchesCollection(change.collection())) {
                return null;
            }
            Bytes document = change.document();
            return document == null || change.isInsert() || rowFilter.test(change.collection(), document)
                    ? event
                    : new DocumentChange(change.collection(), change.key(), null);
        }
        return event instanceof Discontinuity discontinuity && !discontinuity.affects(collections) ? null : event;
    }
}
