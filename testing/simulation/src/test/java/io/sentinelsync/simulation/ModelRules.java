package io.sentinelsync.simulation;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.source.CollectionFilter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One revision of a stream's rules.
 *
 * @param ownerMask the owners whose buckets get rows, except for the collections in {@code masksByCollection}
 * @param bucketNames by owner
 * @param isChecked false if an earlier release has named the buckets of this revision or of an earlier one, against I11
 */
record ModelRules(
        StreamId id,
        int revision,
        CollectionFilter collections,
        int ownerMask,
        Map<String, Integer> masksByCollection,
        List<String> bucketNames,
        boolean isChecked) {
    ModelRules(
            StreamId id,
            int revision,
            CollectionFilter collections,
            int ownerMask,
            Map<String, Integer> masksByCollection) {
        this(id, revision, collections, ownerMask, masksByCollection, ModelBucketNames.INITIAL, true);
    }

    ModelRules withBucketNames(List<String> names, boolean areChecked) {
        return new ModelRules(id, revision, collections, ownerMask, masksByCollection, names, areChecked);
    }

    boolean selectsRows(String collection, int owner) {
        return (getMask(collection) & (1 << owner)) != 0;
    }

    List<BucketRow> computeRows(String collection, ModelDocument document) {
        return document.toRows(collection, getMask(collection), bucketNames);
    }

    int getMask(String collection) {
        return collections.matchesCollection(collection) ? masksByCollection.getOrDefault(collection, ownerMask) : 0;
    }

    /** Returns rules that read the same collections, and give them the rows of revision 0. */
    ModelRules withFirstMasks() {
        return new ModelRules(id, revision, collections, ownerMask, Map.of(), bucketNames, isChecked);
    }

    StreamFilter createFilter(StreamId streamId) {
        return createFilter(streamId, 1);
    }

    StreamFilter createFilter(StreamId streamId, int shardCount) {
        return new StreamFilter(streamId, Simulation.RULE_SET, shardCount, collections, (collection, encoded) -> {
            ModelDocument document = ModelDocument.decode(encoded);
            return document.isInvalid()
                    ? -1
                    : computeRows(collection, document).stream()
                            .mapToLong(
                                    row -> 1L << Buckets.getShardIndex(Buckets.getPartition(row.bucket()), shardCount))
                            .reduce(0, (first, second) -> first | second);
        });
    }

    DocumentEvaluator createEvaluator(ModelMetadata metadata) {
        return new DocumentEvaluator(this::evaluateDocument, metadata::getLocalEpoch, metadata::getLatestEpoch);
    }

    boolean differsIn(ModelRules other, String collection) {
        return getMask(collection) != other.getMask(collection)
                || IntStream.range(0, bucketNames.size())
                        .anyMatch(owner -> selectsRows(collection, owner)
                                && !bucketNames.get(owner).equals(other.bucketNames.get(owner)))
                || collections.matchesCollection(collection) != other.collections.matchesCollection(collection);
    }

    private List<BucketRow> evaluateDocument(String collection, Bytes encoded) {
        ModelDocument document = ModelDocument.decode(encoded);
        if (document.isInvalid() && collections.matchesCollection(collection)) {
            throw new DocumentRejectedException("The document is invalid.", new IllegalArgumentException());
        }
        return computeRows(collection, document);
    }
}
