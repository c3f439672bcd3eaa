package io.sentinelsync.control.verify;

import com.google.common.collect.Lists;
import io.sentinelsync.control.verify.RowMatcher.Difference;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.bson.BsonDocument;

/**
 * Compares a whole source with a stream's stored rows. Blocking and interruptible.
 *
 * <p>{@link SourceComparison} excludes the rows that have an operation, but a document can also disappear for a while without one: while its
 * collection is reloaded, or from a cursor while it moves between source shards. So a collection is scanned again if it was replaced during its
 * scan, and a difference is reported only if a second read does not return what is stored.
 */
final class SourceVerification {
    private static final int MAX_SCAN_ROUND_COUNT = 5;
    private static final int CHUNK_DOCUMENT_COUNT = 2000;

    /** Bounds the heap. Races cause few differences, so those beyond this count are reported without a second read. */
    private static final int MAX_REREAD_ROW_COUNT = 10_000;

    private final Source source;
    private final StreamId streamId;
    private final SyncRules rules;
    private final RowMatcher matcher;
    private final SourceComparison comparison;
    private final VerificationWorkers workers;
    private final DocumentEvaluator evaluator;
    private final Set<String> scannedCollections = new LinkedHashSet<>();

    SourceVerification(
            Source source,
            StreamId streamId,
            SyncRules rules,
            RowMatcher matcher,
            SourceComparison comparison,
            VerificationWorkers workers) {
        this.source = source;
        this.streamId = streamId;
        this.rules = rules;
        this.matcher = matcher;
        this.comparison = comparison;
        this.workers = workers;
        evaluator = SourceComparison.createEvaluator(rules);
    }

    /**
     * Adds the rows of every source document to the matcher, and passes each change of their count to {@code onProgress}. It
     * avoids a snapshot's key ranges and filters, because it would omit the same documents as a faulty snapshot.
     */
    void scanSource(IntConsumer onProgress) throws InterruptedException {
        List<CollectionInfo> pending = listPendingCollections(0);
        for (int round = 0; round < MAX_SCAN_ROUND_COUNT; round++) {
            // It follows the reload of each listed collection, and of each that the listing lacked because of a drop.
            long checkpointId = awaitFreshCheckpoint();
            if (pending.isEmpty() && listPendingCollections(checkpointId).isEmpty()) {
                return;
            }
            for (CollectionInfo collection : pending) {
                var scan = new CollectionScan(collection.name(), onProgress);
                comparison.pollUntil(
                        "a current scan of collection=" + collection.name(),
                        () -> scan.visitDocuments(checkpointId),
                        isComplete -> isComplete);
                if (listPendingCollections(checkpointId).contains(collection)) {
                    scannedCollections.add(collection.name());
                } else {
                    scan.retractProgress();
                }
            }
            pending = listPendingCollections(checkpointId);
        }
        if (!pending.isEmpty()) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_NOT_POSSIBLE,
                    "collection=%s was still new or replaced after roundCount=%d of scans. Remedy: repeat the verification between its reloads."
                            .formatted(pending.get(0).name(), MAX_SCAN_ROUND_COUNT));
        }
    }

    /** Call after both scans. Describes each difference, and returns the number of rows that were excluded. */
    long reportDifferences(Consumer<String> onDifference) throws InterruptedException {
        long checkpointId = awaitFreshCheckpoint();
        comparison.checkSameRules();
        Map<Bytes, Difference> suspects = Collections.synchronizedMap(new LinkedHashMap<>());
        long changedRowCount = matcher.findDifferences(difference -> {
            if (suspects.size() < MAX_REREAD_ROW_COUNT) {
                suspects.put(difference.identity(), difference);
            } else {
                onDifference.accept(difference.describeDifference());
            }
        });
        int suspectCount = suspects.size();
        Map<Bytes, Difference> surplusRows = Collections.synchronizedMap(new LinkedHashMap<>());
        VerificationWorkers.awaitTasks(workers.submitTasks(List.copyOf(suspects.values()), difference -> {
            RowMatcher.Origin origin = difference.origin();
            if (origin == null) {
                surplusRows.put(difference.identity(), difference);
            }
            if (origin == null || matchesDocument(difference, origin, checkpointId)) {
                suspects.remove(difference.identity());
            }
        }));
        removeYieldedRows(surplusRows, checkpointId);
        List<Difference> confirmed = new ArrayList<>(suspects.values());
        confirmed.addAll(surplusRows.values());
        confirmed.forEach(difference -> onDifference.accept(difference.describeDifference()));
        return changedRowCount + suspectCount - confirmed.size();
    }

    /** A reload or a re-snapshot can take hours, and the rows that it changes have operations. */
    private long awaitFreshCheckpoint() throws InterruptedException {
        return comparison.awaitFreshCheckpoint(true);
    }

    private List<CollectionInfo> listPendingCollections(long checkpointId) throws InterruptedException {
        CollectionFilter filter = CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes());
        return comparison
                .pollUntil(
                        "a current collection listing",
                        () -> source.listCollections(filter),
                        listing -> SourceComparison.parseCheckpointId(listing.sentinel()) >= checkpointId)
                .collections()
                .stream()
                .filter(collection -> !scannedCollections.contains(collection.name()))
                .toList();
    }

    /** Returns whether the document of {@code difference} now yields what is stored, which can be no row. */
    private boolean matchesDocument(Difference difference, RowMatcher.Origin origin, long checkpointId)
            throws InterruptedException {
        String collection = origin.collection();
        DocumentKey key = origin.documentKey();
        Optional<Chunk> chunk = readChunk(collection, new KeyRange(key, key.getSuccessor()), checkpointId);
        if (chunk.isEmpty()) {
            return false;
        }
        List<Chunk.ScannedDocument> documents = chunk.get().documents().stream()
                .filter(document -> document.key().equals(key))
                .toList();
        if (!documents.isEmpty()) {
            return Objects.equals(hashRows(collection, documents).get(difference.identity()), difference.storedHash());
        }
        // A snapshot has the same query as readChunk, and can have omitted the document for that reason.
        return difference.storedHash() == null
                && comparison.pollUntil(
                        "a lookup in collection=" + collection,
                        () -> !source.findMissingKeys(collection, List.of(key)).isEmpty(),
                        isMissing -> true);
    }

    /** A stored row does not name its document, so this reads the source again until no row is left. */
    private void removeYieldedRows(Map<Bytes, Difference> surplusRows, long checkpointId) throws InterruptedException {
        for (String collection : scannedCollections) {
            if (surplusRows.isEmpty()) {
                return;
            }
            List<KeyRange> ranges = comparison.pollUntil(
                    "the key ranges of collection=" + collection,
                    () -> source.splitKeyRanges(collection, VerificationWorkers.THREAD_COUNT),
                    unused -> true);
            VerificationWorkers.awaitTasks(workers.submitTasks(ranges, range -> {
                for (KeyRange remaining = range; remaining != null && !surplusRows.isEmpty(); ) {
                    Optional<Chunk> chunk = readChunk(collection, remaining, checkpointId);
                    if (chunk.isEmpty()) {
                        return;
                    }
                    hashRows(collection, chunk.get().documents())
                            .forEach((identity, hash) -> surplusRows.computeIfPresent(
                                    identity, (unused, row) -> hash.equals(row.storedHash()) ? null : row));
                    remaining = chunk.get().remainingRange();
                }
            }));
        }
    }

    /** Returns empty if no query can read {@code range}. The difference then stands. */
    private Optional<Chunk> readChunk(String collection, KeyRange range, long checkpointId)
            throws InterruptedException {
        return comparison.pollUntil(
                "a current read of collection=" + collection,
                () -> {
                    try {
                        return Optional.of(source.readChunk(
                                SourceComparison.RANGE_READER_ID,
                                collection,
                                range,
                                new BsonDocument(),
                                CHUNK_DOCUMENT_COUNT));
                    } catch (SourceException e) {
                        if (ServiceException.hasCode(e, SourceError.COLLECTION_UNSUPPORTED)) {
                            return Optional.<Chunk>empty();
                        }
                        throw e;
                    }
                },
                chunk -> chunk.isEmpty()
                        || SourceComparison.parseCheckpointId(chunk.get().sentinel()) >= checkpointId);
    }

    private Map<Bytes, Long> hashRows(String collection, List<Chunk.ScannedDocument> documents) {
        Map<Bytes, Long> hashes = new HashMap<>();
        for (Chunk.ScannedDocument scanned : documents) {
            for (Row row : evaluateRows(collection, scanned)) {
                hashes.put(
                        RowMatcher.encodeIdentity(row.bucket(), row.rowKey()),
                        row.data().computeHash());
            }
        }
        return hashes;
    }

    private List<Row> evaluateRows(String collection, Chunk.ScannedDocument scanned) {
        return evaluator
                .evaluateDocument(collection, scanned.key(), scanned.document())
                .rows();
    }

    /** Reads a collection's next batch while the workers evaluate the previous one. */
    private final class CollectionScan {
        private final String collection;
        private final IntConsumer onProgress;
        private List<Future<Boolean>> evaluations = List.of();
        private int visitedCount;

        CollectionScan(String collection, IntConsumer onProgress) {
            this.collection = collection;
            this.onProgress = onProgress;
        }

        /** Returns false if the server lacks {@code checkpointId}. A failed cursor cannot resume, so each call reads all documents. */
        boolean visitDocuments(long checkpointId) {
            retractProgress();
            boolean isComplete = source.visitDocuments(
                    streamId,
                    collection,
                    sentinel -> SourceComparison.parseCheckpointId(sentinel) >= checkpointId,
                    this::submitBatch);
            awaitEvaluations();
            return isComplete;
        }

        void retractProgress() {
            onProgress.accept(-visitedCount);
            visitedCount = 0;
        }

        private void submitBatch(List<Chunk.ScannedDocument> documents) {
            comparison.checkFeed();
            awaitEvaluations();
            int sliceSize = documents.size() / VerificationWorkers.THREAD_COUNT + 1;
            evaluations = workers.submitTasks(Lists.partition(documents, sliceSize), slice -> {
                for (Chunk.ScannedDocument scanned : slice) {
                    for (Row row : evaluateRows(collection, scanned)) {
                        matcher.addExpectedRow(
                                row.bucket(), row.rowKey(), row.data().computeHash(), collection, scanned.key());
                    }
                }
            });
            visitedCount += documents.size();
            onProgress.accept(documents.size());
        }

        private void awaitEvaluations() {
            try {
                VerificationWorkers.awaitTasks(evaluations);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException("The node is stopping.");
            }
        }
    }
}
