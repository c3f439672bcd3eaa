package io.sentinelsync.simulation;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.source.CollectionFilter;
import java.util.List;
import java.util.Map;

/**
 * One revision of a stream's rules.
 *
 * @param ownerMask the owners whose buckets get rows, except for the collections in {@code masksByCollection}
 */
record ModelRules(
        StreamId id,
        int revision,
        CollectionFilter collections,
        int ownerMask,
        Map<String, Integer> masksByCollection) {
    int getMask(String collection) {
        return collections.matchesCollection(collection) ? masksByCollection.getOrDefault(collection, ownerMask) : 0;
    }

    /** Returns rules that read the same collections, and give them the rows of revision 0. */
    ModelRules withFirstMasks() {
        return new ModelRules(id, revision, collections, ownerMask, Map.of());
    }

    StreamFilter createFilter(StreamId streamId) {
        return new StreamFilter(streamId, collections, (collection, encoded) -> {
            ModelDocument document = ModelDocument.decode(encoded);
            return document.isInvalid() || (document.ownerMask() & getMask(collection)) != 0;
        });
    }

    DocumentEvaluator createEvaluator(ModelMetadata metadata) {
        return new DocumentEvaluator(this::evaluateDocument, metadata::getLocalEpoch, metadata::getLatestEpoch);
    }

    boolean differsIn(ModelRules other, String collection) {
        return getMask(collection) != other.getMask(collection)
                || collections.matchesCollection(collection) != other.collections.matchesCollection(collection);
    }

    private List<BucketRow> evaluateDocument(String collection, Bytes encoded) {
        ModelDocument document = ModelDocument.decode(encoded);
        if (document.isInvalid() && collections.matchesCollection(collection)) {
            throw new DocumentRejectedException("The document is invalid.", new IllegalArgumentException());
        }
        return document.toRows(collection, getMask(collection));
    }
}
