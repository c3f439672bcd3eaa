package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.BsonScanner;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.Chunk.ScannedDocument;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonType;

/** Reads one collection in key order, with short queries on one server. */
final class CollectionScanner {
    /** A scan lasts as long as its largest range. With this many samples, the largest of 128 is about 1.5 times the mean. */
    private static final int SAMPLES_PER_RANGE = 32;

    /** Each key type takes a reply of up to 16 MiB, so a chunk ends early once it holds this much. */
    private static final long MAX_BYTES_BEFORE_NEXT_TYPE = 4 << 20;

    /** Lets the read timeout expire before maxTimeMS, because only the former raises the {@link TimeoutLevel}. */
    private static final Duration TIME_LIMIT_MARGIN = Duration.ofMillis(500);

    private final PinnedSession session;
    private final Catalog catalog;
    private final String collection;
    private final Duration readTimeout;

    CollectionScanner(PinnedSession session, Catalog catalog, String collection, Duration readTimeout) {
        this.readTimeout = readTimeout;
        this.session = session;
        this.catalog = catalog;
        this.collection = collection;
    }

    long estimateDocumentCount() {
        return session.runCommand(createCommand("count")).getNumber("n").longValue();
    }

    /** A key that no query can name counts as present. */
    List<DocumentKey> findMissingKeys(List<DocumentKey> keys) {
        List<DocumentKey> queried =
                keys.stream().filter(CollectionScanner::isExpressible).toList();
        var ids = new BsonArray(queried.stream().map(DocumentKey::toBsonValue).toList());
        BsonDocument distinct = createCommand("distinct")
                .append("key", new BsonString("_id"))
                .append("query", new BsonDocument("_id", new BsonDocument("$in", ids)));
        Set<DocumentKey> present = session.runCommand(distinct).getArray("values").stream()
                .map(DocumentKey::fromBsonValue)
                .collect(Collectors.toSet());
        return queried.stream().filter(key -> !present.contains(key)).toList();
    }

    List<KeyRange> splitKeyRanges(int maxRangeCount) {
        if (maxRangeCount <= 1) {
            return List.of(KeyRange.ALL);
        }
        List<DocumentKey> samples = sampleKeys(Math.multiplyExact(maxRangeCount, SAMPLES_PER_RANGE));
        int rangeCount = Math.min(maxRangeCount, samples.size());
        List<KeyRange> ranges = new ArrayList<>();
        DocumentKey start = DocumentKey.BEFORE_ALL;
        for (long index = 1; index < rangeCount; index++) {
            DocumentKey end = samples.get((int) (index * samples.size() / rangeCount));
            ranges.add(new KeyRange(start, end));
            start = end;
        }
        ranges.add(new KeyRange(start, DocumentKey.AFTER_ALL));
        return ranges;
    }

    Chunk readChunk(StreamId streamId, KeyRange range, BsonDocument filter, int maxDocumentCount) {
        checkBound(range.start());
        checkBound(range.end());
        Bytes sentinel = SentinelCollection.readSentinel(session);
        boolean hasCollation = hasCollation();
        List<Bytes> batch = new ArrayList<>();
        for (BsonDocument keyCondition : KeyConditions.createConditions(range)) {
            var query = new BsonDocument("_id", keyCondition);
            // Under a collation the source compares strings differently from the rules, so the filter is no superset.
            if (!hasCollation && !filter.isEmpty()) {
                query = new BsonDocument("$and", new BsonArray(List.of(query, filter)));
            }
            boolean isComplete = readMatches(streamId, query, maxDocumentCount - batch.size(), batch);
            if (!isComplete || batch.stream().mapToLong(Bytes::length).sum() >= MAX_BYTES_BEFORE_NEXT_TYPE) {
                List<ScannedDocument> documents = parseDocuments(batch, range, hasCollation);
                DocumentKey boundary = documents.get(documents.size() - 1).key().getSuccessor();
                return new Chunk(
                        sentinel,
                        documents,
                        new KeyRange(range.start(), boundary),
                        new KeyRange(boundary, range.end()));
            }
        }
        return new Chunk(sentinel, parseDocuments(batch, range, hasCollation), range, null);
    }

    /** Adds the first matches of {@code query} to {@code documents}, and returns whether no other match exists. */
    private boolean readMatches(StreamId streamId, BsonDocument query, int limit, List<Bytes> documents) {
        BsonDocument find = createCommand("find")
                .append("filter", query)
                .append("sort", new BsonDocument("_id", new BsonInt32(1)))
                .append("limit", new BsonInt32(limit))
                .append("batchSize", new BsonInt32(limit))
                .append("readConcern", SentinelCollection.MAJORITY_READ)
                .append("comment", new BsonString(streamId.toString()));
        try (var cursor = new ServerCursor(session, session.getDatabase(), find)) {
            List<Bytes> batch = List.of();
            while (batch.isEmpty() && !cursor.isExhausted()) {
                batch = cursor.readBatch(new BsonDocument());
            }
            documents.addAll(batch);
            return cursor.isExhausted() && batch.size() < limit;
        }
    }

    /** Without maxTimeMS, the source would keep executing a query after the session's read timeout. */
    private BsonDocument createCommand(String name) {
        return new BsonDocument(name, new BsonString(collection))
                .append(
                        "maxTimeMS",
                        new BsonInt64(readTimeout.plus(TIME_LIMIT_MARGIN).toMillis()));
    }

    private List<DocumentKey> sampleKeys(int sampleCount) {
        boolean hasCollation = hasCollation();
        var pipeline = new BsonArray(List.of(
                new BsonDocument("$sample", new BsonDocument("size", new BsonInt32(sampleCount))),
                BsonDocument.parse("{$project: {_id: 1}}")));
        BsonDocument aggregate = createCommand("aggregate")
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(sampleCount)));
        return ServerCursor.readAll(session, session.getDatabase(), aggregate).stream()
                .map(document -> parseKey(document, hasCollation))
                .filter(CollectionScanner::isExpressible)
                .sorted()
                .distinct()
                .toList();
    }

    private boolean hasCollation() {
        return catalog.findEntry(collection).map(Catalog.Entry::hasCollation).orElse(false);
    }

    /** A snapshot removes the keys of a range that the scan did not return, so a different order would lose rows. */
    private List<ScannedDocument> parseDocuments(List<Bytes> batch, KeyRange range, boolean hasCollation) {
        List<ScannedDocument> documents = new ArrayList<>(batch.size());
        DocumentKey previousKey = DocumentKey.BEFORE_ALL;
        for (Bytes document : batch) {
            DocumentKey key = parseKey(document, hasCollation);
            if (key.compareTo(previousKey) <= 0 || !range.containsKey(key)) {
                throw createKeyError(
                        key, "the source returned it out of order, after %s in %s".formatted(previousKey, range));
            }
            documents.add(new ScannedDocument(key, document));
            previousKey = key;
        }
        return documents;
    }

    private DocumentKey parseKey(Bytes document, boolean hasCollation) {
        BsonScanner id = new BsonScanner(document).seekElement("_id");
        if (hasCollation && containsText(id)) {
            throw new SourceException(
                    SourceError.COLLECTION_UNSUPPORTED,
                    "The collection %s has a default collation and text in an _id, so it cannot be scanned in key order."
                            .formatted(collection),
                    "recreate the collection without a default collation; indexes and queries can still name one.");
        }
        return DocumentKey.fromElement(id);
    }

    private static boolean containsText(BsonScanner element) {
        BsonType type = element.getType();
        if (type == BsonType.DOCUMENT || type == BsonType.ARRAY) {
            for (BsonScanner child = element.scanChildren(); child.nextElement(); ) {
                if (containsText(child)) {
                    return true;
                }
            }
        }
        return type == BsonType.STRING || type == BsonType.SYMBOL;
    }

    private void checkBound(DocumentKey bound) {
        if (!bound.equals(DocumentKey.BEFORE_ALL) && !bound.equals(DocumentKey.AFTER_ALL) && !isExpressible(bound)) {
            throw createKeyError(bound, "it has invalid UTF-8 or repeats a field name, so no query can name it");
        }
    }

    private static boolean isExpressible(DocumentKey bound) {
        DocumentKey key = DocumentKey.fromBsonValue(bound.toBsonValue());
        return key.equals(bound) || key.getSuccessor().equals(bound);
    }

    private SourceException createKeyError(DocumentKey key, String cause) {
        return new SourceException(
                SourceError.COLLECTION_UNSUPPORTED,
                "The scan of the collection %s cannot continue at %s: %s.".formatted(collection, key, cause),
                "store that document under another _id.");
    }
}
