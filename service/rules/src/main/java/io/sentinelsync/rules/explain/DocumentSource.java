package io.sentinelsync.rules.explain;

import io.sentinelsync.core.Bytes;
import java.util.Collection;
import java.util.function.Consumer;
import org.bson.BsonDocument;

/** The documents from which an explanation computes lookups. Calls may block. */
public interface DocumentSource {
    Collection<String> listCollections();

    /** Passes at least the documents that match {@code filter} to {@code consumer}, as raw BSON. */
    void scanDocuments(String collection, BsonDocument filter, Consumer<Bytes> consumer);
}
