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
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonType;

/** Reads one collection in key order, with short queries on one server. */
final class CollectionScanner {
    private static final int SAMPLES_PER_RANGE = 16;

    private final PinnedSession session;
    private final Catalog catalog;
    private final String collection;

    CollectionScanner(PinnedSession session, Catalog catalog, String collection) {
        this.session = session;
        this.catalog = catalog;
        this.collection = collection;
    }

    long estimateDocumentCount() {
        return session.runCommand(new BsonDocument("count", new BsonString(collection)))
                .getNumber("n")
                .longValue();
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
        Bytes sentinel = SentinelCollection.readSentinel(session);
        boolean hasCollation = hasCollation();
        // Under a collation the source compares strings differently from the rules, so the filter is no superset.
        BsonDocument find = new BsonDocument("find", new BsonString(collection))
                .append("filter", createQuery(range, hasCollation ? new BsonDocument() : filter))
                .append("sort", new BsonDocument("_id", new BsonInt32(1)))
                .append("limit", new BsonInt32(maxDocumentCount))
                .append("batchSize", new BsonInt32(maxDocumentCount))
                .append("readConcern", SentinelCollection.MAJORITY_READ)
                .append("comment", new BsonString(streamId.toString()));
        try (var cursor = new ServerCursor(session, session.getDatabase(), find)) {
            List<Bytes> batch = List.of();
            while (batch.isEmpty() && !cursor.isExhausted()) {
                batch = cursor.readBatch(new BsonDocument());
            }
            List<ScannedDocument> documents = parseDocuments(batch, range, hasCollation);
            if (cursor.isExhausted() && documents.size() < maxDocumentCount) {
                return new Chunk(sentinel, documents, range, null);
            }
            DocumentKey boundary = documents.get(documents.size() - 1).key().getSuccessor();
            return new Chunk(
                    sentinel, documents, new KeyRange(range.start(), boundary), new KeyRange(boundary, range.end()));
        }
    }

    private List<DocumentKey> sampleKeys(int sampleCount) {
        boolean hasCollation = hasCollation();
        var pipeline = new BsonArray(List.of(
                new BsonDocument("$sample", new BsonDocument("size", new BsonInt32(sampleCount))),
                BsonDocument.parse("{$project: {_id: 1}}")));
        BsonDocument aggregate = new BsonDocument("aggregate", new BsonString(collection))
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

    private BsonDocument createQuery(KeyRange range, BsonDocument filter) {
        var terms = new BsonArray();
        if (!range.start().equals(DocumentKey.BEFORE_ALL)) {
            terms.add(createBound(range.start().isSuccessor() ? "$gt" : "$gte", range.start()));
        }
        if (!range.end().equals(DocumentKey.AFTER_ALL)) {
            terms.add(createBound(range.end().isSuccessor() ? "$lte" : "$lt", range.end()));
        }
        if (!filter.isEmpty()) {
            terms.add(filter);
        }
        return terms.isEmpty() ? new BsonDocument() : new BsonDocument("$and", terms);
    }

    /** Uses $expr because a plain comparison matches only keys of the bound's type. */
    private BsonDocument createBound(String operator, DocumentKey bound) {
        if (!isExpressible(bound)) {
            throw createKeyError(bound, "it has invalid UTF-8 or repeats a field name, so no query can name it");
        }
        var operands =
                new BsonArray(List.of(new BsonString("$_id"), new BsonDocument("$literal", bound.toBsonValue())));
        return new BsonDocument("$expr", new BsonDocument(operator, operands));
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
