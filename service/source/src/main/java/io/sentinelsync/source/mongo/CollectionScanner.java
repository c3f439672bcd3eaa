package io.sentinelsync.source.mongo;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.Chunk.ScannedDocument;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Reads one collection in key order, with short queries on one server. */
final class CollectionScanner {
    /** Each key type takes a reply of up to 16 MiB, so a chunk ends early once it holds this much. */
    private static final long MAX_BYTES_BEFORE_NEXT_TYPE = 4 << 20;

    /** Lets the read timeout expire before maxTimeMS, because only the former raises the {@link TimeoutLevel}. */
    private static final Duration TIME_LIMIT_MARGIN = Duration.ofMillis(500);

    /** A split runs three queries at most, which together must end before its caller's timeout of 10 s. */
    private static final Duration MAX_SAMPLING_TIME = Duration.ofSeconds(2);

    /** A source that cannot read its index backwards sorts the whole range. */
    private static final Duration MAX_LAST_KEY_TIME = Duration.ofSeconds(1);

    /** With this many samples, the largest of 128 ranges is about 1.5 times the mean. */
    private static final int SAMPLES_PER_RANGE = 32;

    /** Every worker can take a sample, so one has a key for this many documents, or else this many keys. */
    private static final int DOCUMENTS_PER_SAMPLE = 256;

    /** For a sample of a twentieth or more, MongoDB reads the whole collection. */
    private static final int MIN_DOCUMENTS_PER_SAMPLE = 21;

    private static final int MAX_VISIT_BATCH_SIZE = 2000;

    /** A visitor keeps one batch while the next arrives, and two replies of 16 MiB with their copies exceed a small heap. */
    private static final long VISIT_BATCH_BYTES = 2 << 20;

    /** MongoDB's limit for stored documents. A command may have 200 levels, which include those of its filter. */
    private static final int MAX_QUERIED_KEY_DEPTH = 180;

    private static final BsonDocument ALL_TEXT_KEYS = BsonDocument.parse("{$gte: ''}");

    /** The first matches of a query. {@code isComplete} tells that no other match exists. */
    private record Page(List<Bytes> documents, boolean isComplete) {
        /** In a clustered collection, MongoDB 8 also returns the lowest key of the next type, such as the zero ObjectId. */
        Page omitNextType(BsonDocument keyCondition) {
            DocumentKey typeEnd = DocumentKey.fromBsonValue(
                            keyCondition.values().iterator().next())
                    .getTypeRange()
                    .end();
            return !documents.isEmpty()
                            && parseKey(documents.get(documents.size() - 1)).compareTo(typeEnd) >= 0
                    ? new Page(documents.subList(0, documents.size() - 1), true)
                    : this;
        }
    }

    private final PinnedSession session;
    private final Catalog catalog;
    private final String database;
    private final String collection;
    private final Duration readTimeout;

    /** Is set by each read of the sentinel. */
    private BsonDocument readConcern = SentinelCollection.MAJORITY_READ;

    CollectionScanner(PinnedSession session, Catalog catalog, String collection, Duration readTimeout) {
        this.readTimeout = readTimeout;
        this.session = session;
        this.catalog = catalog;
        this.collection = collection;
        database = CollectionNames.getDatabase(collection, session.getDatabase());
    }

    long estimateDocumentCount() {
        return session.runCommand(database, createCommand("count"))
                .getNumber("n")
                .longValue();
    }

    long countDocuments(long maxCount) {
        var pipeline = new BsonArray(List.of(
                new BsonDocument("$limit", new BsonInt64(maxCount)), new BsonDocument("$count", new BsonString("n"))));
        BsonDocument aggregate =
                createCommand("aggregate").append("pipeline", pipeline).append("cursor", new BsonDocument());
        return CommandCursor.readAll(session, database, aggregate).stream()
                .mapToLong(result -> RawBson.wrapDocument(result).getNumber("n").longValue())
                .sum();
    }

    /** A key that no query can name counts as present. */
    List<DocumentKey> findMissingKeys(List<DocumentKey> keys) {
        List<DocumentKey> queried =
                keys.stream().filter(CollectionScanner::isExpressible).toList();
        BsonDocument distinct = createCommand("distinct")
                .append("key", new BsonString("_id"))
                .append("query", createKeyFilter(queried));
        Set<DocumentKey> present = session.runCommand(database, distinct).getArray("values").stream()
                .map(DocumentKey::fromBsonValue)
                .collect(Collectors.toSet());
        return queried.stream().filter(key -> !present.contains(key)).toList();
    }

    /** Returns those of {@code documents} that the collection holds with exactly their fields. */
    List<Bytes> findDocuments(Collection<Bytes> documents) {
        Multimap<DocumentKey, Bytes> byKey = Multimaps.index(documents, CollectionScanner::parseKey);
        List<Bytes> found = new ArrayList<>();
        BsonDocument find = createCommand("find").append("filter", createKeyFilter(byKey.keySet()));
        try (var cursor = new CommandCursor(session, database, find)) {
            while (!cursor.isExhausted()) {
                for (Bytes stored : cursor.readBatch(new BsonDocument())) {
                    for (Bytes expected : byKey.get(parseKey(stored))) {
                        if (RawBson.wrapDocument(stored).equals(RawBson.wrapDocument(expected))) {
                            found.add(expected);
                        }
                    }
                }
            }
        }
        return found;
    }

    /** Matches a superset of {@code keys}: one that exceeds {@link #MAX_QUERIED_KEY_DEPTH} becomes a range that contains it. */
    static BsonDocument createKeyFilter(Collection<DocumentKey> keys) {
        var ids = new BsonArray();
        Set<BsonDocument> filters = new LinkedHashSet<>();
        for (DocumentKey key : keys) {
            BsonValue id = key.toBsonValue();
            BsonValue lowerBound = truncateValue(id, MAX_QUERIED_KEY_DEPTH, new BsonMinKey());
            if (lowerBound.equals(id)) {
                ids.add(id);
            } else {
                BsonValue upperBound = truncateValue(id, MAX_QUERIED_KEY_DEPTH, new BsonMaxKey());
                filters.add(new BsonDocument("_id", new BsonDocument("$gt", lowerBound).append("$lt", upperBound)));
            }
        }
        filters.add(new BsonDocument("_id", new BsonDocument("$in", ids)));
        return filters.size() == 1
                ? filters.iterator().next()
                : new BsonDocument("$or", new BsonArray(List.copyOf(filters)));
    }

    /** Returns {@code value} with {@code replacement} for each document or array below {@code maxDepth} levels. */
    private static BsonValue truncateValue(BsonValue value, int maxDepth, BsonValue replacement) {
        if (!value.isDocument() && !value.isArray()) {
            return value;
        }
        if (maxDepth == 0) {
            return replacement;
        }
        if (value.isArray()) {
            return new BsonArray(value.asArray().stream()
                    .map(element -> truncateValue(element, maxDepth - 1, replacement))
                    .toList());
        }
        var truncated = new BsonDocument();
        value.asDocument()
                .forEach((name, field) -> truncated.put(name, truncateValue(field, maxDepth - 1, replacement)));
        return truncated;
    }

    List<KeyRange> splitKeyRanges(int maxRangeCount) {
        if (maxRangeCount <= 1) {
            return List.of(KeyRange.ALL);
        }
        List<DocumentKey> samples = sampleKeys(Math.multiplyExact(maxRangeCount, SAMPLES_PER_RANGE), maxRangeCount)
                .asList();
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

    KeySample sampleKeys() {
        long documentCount = estimateDocumentCount();
        int sampleCount = (int) Math.min(
                documentCount / MIN_DOCUMENTS_PER_SAMPLE + 1,
                Longs.constrainToRange(
                        documentCount / DOCUMENTS_PER_SAMPLE, DOCUMENTS_PER_SAMPLE, KeySample.MAX_KEY_COUNT));
        return new KeySample(sampleKeys(sampleCount, Math.min(sampleCount, DOCUMENTS_PER_SAMPLE)), documentCount);
    }

    private ImmutableSortedSet<DocumentKey> sampleKeys(int sampleCount, int rangeCount) {
        return new KeySampler(session, collection, MAX_SAMPLING_TIME)
                .sampleIds(sampleCount, rangeCount).stream()
                        .map(DocumentKey::fromBsonValue)
                        .filter(CollectionScanner::isExpressible)
                        .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder()));
    }

    Optional<DocumentKey> findLastKey(KeyRange range) {
        return KeyConditions.createConditions(range).stream()
                .findFirst()
                .flatMap(new KeySampler(session, collection, MAX_LAST_KEY_TIME)::findLastId)
                .map(DocumentKey::fromBsonValue)
                .filter(key -> isExpressible(key) && range.containsKey(key));
    }

    Chunk readChunk(StreamId streamId, KeyRange range, BsonDocument filter, int maxDocumentCount) {
        checkBound(range.start());
        checkBound(range.end());
        Bytes sentinel = readSentinel();
        Optional<Catalog.Entry> entry = catalog.findEntry(collection);
        if (entry.isPresent() && !entry.get().hasChangeEvents()) {
            // A view or time series has taken the name. No event would update its documents.
            return new Chunk(sentinel, List.of(), range, null, Chunk.ABSENT_IDENTITY);
        }
        boolean hasCollation = entry.map(Catalog.Entry::hasCollation).orElse(false);
        List<Bytes> batch = new ArrayList<>();
        for (BsonDocument keyCondition : KeyConditions.createConditions(range)) {
            int limit = maxDocumentCount - batch.size();
            Page page = isSharded()
                    ? readShardedPage(streamId, keyCondition, limit, hasCollation)
                    : readPage(streamId, keyCondition, filter, limit, hasCollation)
                            .omitNextType(keyCondition);
            batch.addAll(page.documents());
            if (!page.isComplete() || batch.stream().mapToLong(Bytes::length).sum() >= MAX_BYTES_BEFORE_NEXT_TYPE) {
                List<ScannedDocument> documents = parseDocuments(batch, range);
                DocumentKey boundary = documents.get(documents.size() - 1).key().getSuccessor();
                return new Chunk(
                        sentinel,
                        documents,
                        new KeyRange(range.start(), boundary),
                        new KeyRange(boundary, range.end()),
                        getIdentity(entry));
            }
        }
        // A collection that is renamed after the first lookup seems to have no further documents.
        String identity = getIdentity(entry);
        if (!identity.equals(getIdentity(catalog.findEntry(collection)))) {
            identity = Chunk.ABSENT_IDENTITY;
        }
        return new Chunk(sentinel, parseDocuments(batch, range), range, null, identity);
    }

    private boolean isSharded() {
        return catalog.getDialect() == SourceDialect.SHARDED_MONGODB;
    }

    /** Another source shard's majority read can be older than the sentinel (A5), unless it names the time of this read. */
    private @Nullable Bytes readSentinel() {
        Bytes sentinel = SentinelCollection.readSentinel(session);
        if (isSharded()) {
            readConcern = new BsonDocument("level", new BsonString("majority"))
                    .append("afterClusterTime", session.getOperationTime());
        }
        return sentinel;
    }

    /**
     * Each source shard can have a document with the same {@code _id}. A filter or the end of a page would hide one of the two,
     * so the query has no filter and reads one document more than the page takes.
     */
    private Page readShardedPage(StreamId streamId, BsonDocument keyCondition, int limit, boolean hasCollation) {
        Page page = readPage(
                        streamId,
                        keyCondition,
                        new BsonDocument(),
                        Math.min(limit, Integer.MAX_VALUE - 1) + 1,
                        hasCollation)
                .omitNextType(keyCondition);
        List<Bytes> documents = page.documents();
        DocumentKey previousKey = DocumentKey.BEFORE_ALL;
        for (Bytes document : documents) {
            DocumentKey key = parseKey(document);
            if (key.equals(previousKey)) {
                throw createDuplicateError(key);
            }
            previousKey = key;
        }
        return page.isComplete() && documents.size() < limit
                ? page
                : new Page(
                        documents.subList(0, Math.min(limit, documents.size() - (page.isComplete() ? 0 : 1))), false);
    }

    /** The source shards read a page at different times, so it can also have a document from before and after a change of its shard key. */
    private SourceException createDuplicateError(DocumentKey key) {
        BsonDocument find = createCommand("find")
                .append("filter", new BsonDocument("_id", RawBson.encodeKeys(Map.of("$eq", key))))
                .append("projection", new BsonDocument("_id", new BsonInt32(1)))
                .append("readConcern", new BsonDocument("level", new BsonString("snapshot")));
        if (CommandCursor.readAll(session, database, find).size() < 2) {
            return new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The document %s of the collection %s moved to another source shard during a read."
                            .formatted(key, collection));
        }
        return new SourceException(
                SourceError.DUPLICATE_DOCUMENT_ID,
                "The collection %s has documents with the same %s on several source shards.".formatted(collection, key),
                "delete all but one of them, or store them under another _id. Replication then continues by itself.");
    }

    /** MongoDB needs it too: a majority read on 6.0 sees an uncommitted drop or rename, which has no event if it is rolled back. */
    private static String getIdentity(Optional<Catalog.Entry> entry) {
        return entry.map(Catalog.Entry::identity).orElse(Chunk.ABSENT_IDENTITY);
    }

    /** Overrides the session's maxTimeMS, which would cover the whole cursor. Without a filter, each batch takes a bounded time. */
    boolean visitDocuments(
            StreamId streamId, Predicate<@Nullable Bytes> acceptsSentinel, Consumer<List<ScannedDocument>> visitor) {
        if (!acceptsSentinel.test(readSentinel())) {
            return false;
        }
        BsonDocument find = new BsonDocument("find", new BsonString(CollectionNames.getLocalName(collection)))
                .append("readConcern", readConcern)
                .append("maxTimeMS", new BsonInt32(0))
                .append("batchSize", new BsonInt32(1))
                .append("comment", new BsonString(streamId.toString()));
        try (var cursor = new CommandCursor(session, database, find)) {
            long batchSize = 1;
            while (!cursor.isExhausted()) {
                List<Bytes> batch = cursor.readBatch(new BsonDocument("batchSize", new BsonInt32((int) batchSize)));
                visitor.accept(batch.stream()
                        .map(document -> new ScannedDocument(parseKey(document), document))
                        .toList());
                long byteCount = batch.stream().mapToLong(Bytes::length).sum();
                long countInBytes = batch.size() * VISIT_BATCH_BYTES / Math.max(1, byteCount);
                batchSize = Math.max(1, Math.min(countInBytes, Math.min(4 * batchSize, MAX_VISIT_BATCH_SIZE)));
            }
        }
        return true;
    }

    /**
     * A default collation orders text differently from {@link DocumentKey}, and the {@code _id} index has that order. Two
     * keys compare alike in both orders unless both contain text, so the index serves a page whose bounds and keys have none.
     * Any other page asks for the simple collation.
     */
    private Page readPage(
            StreamId streamId, BsonDocument keyCondition, BsonDocument filter, int limit, boolean hasCollation) {
        var query = new BsonDocument("_id", keyCondition);
        BsonDocument filtered =
                filter.isEmpty() ? query : new BsonDocument("$and", new BsonArray(List.of(query, filter)));
        if (!hasCollation) {
            return readMatches(createFind(streamId, filtered, limit), limit);
        }
        if (keyCondition.equals(ALL_TEXT_KEYS) || !hasTextInId(RawBson.encodeDocument(query))) {
            // The filter's comparisons of text would use the collation too.
            Page page = readMatches(createFind(streamId, query, limit), limit);
            if (page.documents().stream().noneMatch(CollectionScanner::hasTextInId)) {
                return page;
            }
        }
        // On a clustered collection, MongoDB can omit a sort on _id alone and return the default collation's order.
        BsonDocument find = createFind(streamId, filtered, limit)
                .append("sort", BsonDocument.parse("{_id: 1, _unused: 1}"))
                .append("collation", BsonDocument.parse("{locale: 'simple'}"));
        return readMatches(find, limit);
    }

    private BsonDocument createFind(StreamId streamId, BsonDocument query, int limit) {
        return createCommand("find")
                .append("filter", query)
                .append("sort", new BsonDocument("_id", new BsonInt32(1)))
                .append("limit", new BsonInt32(limit))
                .append("batchSize", new BsonInt32(limit))
                .append("readConcern", readConcern)
                .append("comment", new BsonString(streamId.toString()));
    }

    private Page readMatches(BsonDocument find, int limit) {
        try (var cursor = new CommandCursor(session, database, find)) {
            List<Bytes> batch = new ArrayList<>();
            // A page of a sharded source omits its last document.
            while (batch.size() < (isSharded() ? 2 : 1) && !cursor.isExhausted()) {
                batch.addAll(cursor.readBatch(new BsonDocument()));
            }
            return new Page(batch, cursor.isExhausted() && batch.size() < limit);
        }
    }

    /** Without maxTimeMS, the source would keep executing a query after the session's read timeout. */
    BsonDocument createCommand(String name) {
        return new BsonDocument(name, new BsonString(CollectionNames.getLocalName(collection)))
                .append(
                        "maxTimeMS",
                        new BsonInt64(readTimeout.plus(TIME_LIMIT_MARGIN).toMillis()));
    }

    /** A snapshot removes the keys of a range that the scan did not return, so a different order would lose rows. */
    private List<ScannedDocument> parseDocuments(List<Bytes> batch, KeyRange range) {
        List<ScannedDocument> documents = new ArrayList<>(batch.size());
        DocumentKey previousKey = DocumentKey.BEFORE_ALL;
        for (Bytes document : batch) {
            DocumentKey key = parseKey(document);
            if (key.compareTo(previousKey) <= 0 || !range.containsKey(key)) {
                throw createKeyError(
                        key, "the source returned it out of order, after %s in %s".formatted(previousKey, range));
            }
            documents.add(new ScannedDocument(key, document));
            previousKey = key;
        }
        return documents;
    }

    static DocumentKey parseKey(Bytes document) {
        return DocumentKey.fromElement(RawBson.scanDocument(document).seekElement("_id"));
    }

    private static boolean hasTextInId(Bytes document) {
        return containsText(RawBson.scanDocument(document).seekElement("_id"));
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
        if (bound.equals(DocumentKey.BEFORE_ALL) || bound.equals(DocumentKey.AFTER_ALL)) {
            return;
        }
        DocumentKey sent = parseKey(RawBson.encodeDocument(RawBson.encodeKeys(Map.of("_id", bound))));
        if (!sent.equals(bound) && !sent.getSuccessor().equals(bound)) {
            throw createKeyError(bound, "it has malformed code, a pointer or a pattern, so no query can name it");
        }
    }

    /** Returns whether a {@link BsonValue} can hold {@code key}, which excludes invalid UTF-8 and repeated field names. */
    static boolean isExpressible(DocumentKey key) {
        return DocumentKey.fromBsonValue(key.toBsonValue()).equals(key);
    }

    private SourceException createKeyError(DocumentKey key, String cause) {
        return new SourceException(
                SourceError.COLLECTION_UNSUPPORTED,
                "The scan of the collection %s cannot continue at %s: %s.".formatted(collection, key, cause),
                "store that document under another _id.");
    }
}
