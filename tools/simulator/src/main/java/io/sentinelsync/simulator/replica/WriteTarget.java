package io.sentinelsync.simulator.replica;

import com.google.common.collect.Iterators;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** What a {@link WriteExecutor} reads and changes: the {@link Database}, or one document of a {@link StatementPreparer}. */
abstract class WriteTarget {
    private final Map<String, SeededDocuments> seededByName;

    WriteTarget(Map<String, SeededDocuments> seededByName) {
        this.seededByName = seededByName;
    }

    abstract @Nullable StoredCollection findCollection(String namespace);

    /** Returns the stored value, which is empty for a tombstone, or null if there is none. */
    abstract @Nullable Bytes readValue(StoredCollection collection, DocumentKey key);

    abstract Iterator<Bytes> scanDocuments(String namespace, Filter filter);

    /** Changes the document at {@code key} from {@code previous} to {@code next}; null means absent. */
    abstract void writeDocument(String namespace, DocumentKey key, @Nullable Bytes previous, @Nullable Bytes next);

    abstract long getTimeMillis();

    abstract BsonValue generateId();

    final @Nullable SeededDocuments findSeededDocuments(StoredCollection collection) {
        return seededByName.get(collection.seededName());
    }

    final @Nullable Bytes findDocument(String namespace, DocumentKey key) {
        StoredCollection collection = findCollection(namespace);
        if (collection == null) {
            return null;
        }
        Bytes stored = readValue(collection, key);
        if (stored != null) {
            return stored.length() == 0 ? null : stored;
        }
        SeededDocuments seeded = findSeededDocuments(collection);
        return seeded == null ? null : seeded.findDocument(key);
    }

    /** Returns the matches of {@code query} in key order. The result must be consumed before the next change. */
    final Iterator<Bytes> findDocuments(String namespace, BsonDocument query) {
        DocumentKey key = KeyBounds.findSingleKey(query);
        if (key == null) {
            return scanDocuments(namespace, Filter.parse(query));
        }
        Predicate<Bytes> test = KeyBounds.isKeyOnly(query) ? any -> true : Filter.parse(query)::matchesDocument;
        Bytes document = findDocument(namespace, key);
        return document != null && test.test(document)
                ? Iterators.singletonIterator(document)
                : Collections.emptyIterator();
    }
}
