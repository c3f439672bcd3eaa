package io.sentinelsync.simulation;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.source.CollectionFilter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One revision of a stream's rules.
 *
 * @param ownerMask the owners whose buckets get rows, except for the collections in {@code masksByCollection}
 * @param bucketNames by owner
 * @param isChecked false if an earlier release has named the buckets of this revision or of an earlier one, against I11
 * @param failingOwnerMask the owners whose queries fail on every third version of a document, which the rules then reject
 * @param staged the rules that this revision stages, or null
 */
record ModelRules(
        StreamId id,
        int revision,
        CollectionFilter collections,
        int ownerMask,
        Map<String, Integer> masksByCollection,
        List<String> bucketNames,
        boolean isChecked,
        int failingOwnerMask,
        ModelRules staged) {
    ModelRules(
            StreamId id,
            int revision,
            CollectionFilter collections,
            int ownerMask,
            Map<String, Integer> masksByCollection) {
        this(id, revision, collections, ownerMask, masksByCollection, ModelBucketNames.INITIAL, true, 0, null);
    }

    ModelRules withBucketNames(List<String> names, boolean areChecked) {
        return new ModelRules(
                id, revision, collections, ownerMask, masksByCollection, names, areChecked, failingOwnerMask, staged);
    }

    ModelRules withFailingOwners(int mask) {
        return new ModelRules(
                id, revision, collections, ownerMask, masksByCollection, bucketNames, isChecked, mask, staged);
    }

    /** Returns a revision that serves the same rules in the same buckets. */
    ModelRules createCopy(StreamId newId, int newRevision, ModelRules newStaged) {
        return new ModelRules(
                newId,
                newRevision,
                collections,
                ownerMask,
                masksByCollection,
                bucketNames,
                isChecked,
                failingOwnerMask,
                newStaged);
    }

    /** Returns the collections of the served and the staged rules. */
    CollectionFilter getCursorFilter() {
        return staged == null
                ? collections
                : CollectionFilter.unite(List.of(collections, staged.collections))
                        .withRequired(collections);
    }

    RevisionLayout createLayout() {
        return new RevisionLayout(revision, createPrefixes(), staged == null ? null : staged.createPrefixes());
    }

    private RevisionLayout.Prefixes createPrefixes() {
        return new RevisionLayout.Prefixes(
                bucketNames::contains,
                collections::matchesCollection,
                collection -> IntStream.range(0, bucketNames.size())
                        .filter(owner -> selectsRows(collection, owner))
                        .mapToObj(bucketNames::get)
                        .collect(Collectors.toSet()));
    }

    boolean selectsRows(String collection, int owner) {
        return (getMask(collection) & (1 << owner)) != 0;
    }

    List<BucketRow> computeRows(String collection, ModelDocument document) {
        return failsOn(document, getMask(collection))
                ? List.of()
                : document.toRows(collection, getMask(collection), bucketNames);
    }

    private boolean failsOn(ModelDocument document, int mask) {
        return document.version() % 3 == 0 && (document.ownerMask() & mask & failingOwnerMask) != 0;
    }

    int getMask(String collection) {
        return collections.matchesCollection(collection) ? masksByCollection.getOrDefault(collection, ownerMask) : 0;
    }

    /** Returns rules that read the same collections, and give them the rows of revision 0. */
    ModelRules withFirstMasks() {
        return new ModelRules(
                id, revision, collections, ownerMask, Map.of(), bucketNames, isChecked, failingOwnerMask, staged);
    }

    StreamFilter createFilter(StreamId streamId) {
        return createFilter(streamId, 1);
    }

    StreamFilter createFilter(StreamId streamId, int shardCount) {
        return new StreamFilter(streamId, Simulation.RULE_SET, shardCount, getCursorFilter(), (collection, encoded) -> {
            ModelDocument document = ModelDocument.decode(encoded);
            return document.isInvalid()
                    ? -1
                    : Stream.concat(Stream.of(this), Stream.ofNullable(staged))
                            // As in production, a query that fails only in its columns leaves the document's buckets
                            // known.
                            .flatMap(rules ->
                                    document.toRows(collection, rules.getMask(collection), rules.bucketNames).stream())
                            .mapToLong(
                                    row -> 1L << Buckets.getShardIndex(Buckets.getPartition(row.bucket()), shardCount))
                            .reduce(0, (first, second) -> first | second);
        });
    }

    DocumentEvaluator createEvaluator(ModelMetadata metadata) {
        var evaluator = new DocumentEvaluator(
                (collection, encoded) -> evaluateDocument(collection, encoded, ModelDocument.ALL_OWNERS),
                metadata::getLocalEpoch,
                metadata::getLatestEpoch);
        if (staged == null) {
            return evaluator;
        }
        int addedOwners = IntStream.range(0, bucketNames.size())
                .filter(owner -> !bucketNames.contains(staged.bucketNames.get(owner)))
                .map(owner -> 1 << owner)
                .sum();
        return evaluator.withStaging(
                createLayout(), (collection, encoded) -> staged.evaluateDocument(collection, encoded, addedOwners));
    }

    boolean differsIn(ModelRules other, String collection) {
        return getMask(collection) != other.getMask(collection)
                || IntStream.range(0, bucketNames.size())
                        .anyMatch(owner -> selectsRows(collection, owner)
                                && !bucketNames.get(owner).equals(other.bucketNames.get(owner)))
                || collections.matchesCollection(collection) != other.collections.matchesCollection(collection);
    }

    private List<BucketRow> evaluateDocument(String collection, Bytes encoded, int evaluatedOwners) {
        ModelDocument document = ModelDocument.decode(encoded);
        if (document.isInvalid() && collections.matchesCollection(collection)) {
            throw new DocumentRejectedException("The document is invalid.", new IllegalArgumentException());
        }
        int mask = getMask(collection) & evaluatedOwners;
        List<BucketRow> rows = document.toRows(collection, mask, bucketNames);
        if (failsOn(document, mask)) {
            throw new DocumentRejectedException("A query fails.", rows.get(0).bucket(), null);
        }
        return rows;
    }
}
