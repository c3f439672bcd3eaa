package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a raw change event on which its position in a sharded source's sequence depends. All are views of {@code raw}.
 *
 * @param transactionId a hash of the session and the transaction's number, or {@link #NO_TRANSACTION}
 * @param collection empty if the event concerns the whole database
 * @param renamedTo the new name after a rename, and otherwise empty
 * @param documentKey the shard key before the write and {@code _id}, or null unless the event is a document write
 * @param removedKeys a document that only the result of {@link #mergeWrites} has
 */
record ShardEvent(
        Bytes raw,
        Bytes token,
        Bytes operation,
        long transactionId,
        Bytes collection,
        Bytes renamedTo,
        @Nullable Bytes documentKey,
        @Nullable Bytes postImage,
        @Nullable Bytes removedKeys) {
    static final long NO_TRANSACTION = 0;

    /**
     * The {@code operationType} of a write that may be delivered in the wrong order with one of the same {@code _id} on another
     * source shard. It becomes a mark, so the streams read its document again.
     */
    static final String REORDERED_INSERT = "reorderedInsert";

    static final String REORDERED_DELETE = "reorderedDelete";

    /** The {@code operationType} of a write whose {@code _id} has another document. It becomes a mark too. */
    static final String DUPLICATE_ID = "duplicateId";

    /** Like {@link #DUPLICATE_ID}, for a write whose {@code _id} could not be looked up. */
    static final String UNVERIFIED_ID = "unverifiedId";

    /** The {@code operationType} of an event that the service creates for each of the {@link ImportedCollections}. */
    static final String IMPORTED_COLLECTION = "importedCollection";

    /** The {@code operationType} of a transaction's write to a collection outside the cursor's filter. It is never delivered. */
    static final String UNSELECTED = "unselected";

    private static final String POSITION_TIME_FIELD = "positionTime";
    private static final String REMOVED_KEYS_FIELD = "removedKeys";
    private static final Bytes UNSELECTED_UTF8 = Bytes.fromUtf8(UNSELECTED);
    private static final Bytes INSERT = Bytes.fromUtf8("insert");
    private static final Bytes DELETE = Bytes.fromUtf8("delete");
    private static final Bytes REORDERED_INSERT_UTF8 = Bytes.fromUtf8(REORDERED_INSERT);
    private static final Bytes REORDERED_DELETE_UTF8 = Bytes.fromUtf8(REORDERED_DELETE);
    private static final Bytes SENTINEL_COLLECTION = Bytes.fromUtf8(SentinelStore.COLLECTION);

    /** Also reads the transaction of any other document with the fields {@code lsid} and {@code txnNumber}. */
    static ShardEvent parse(Bytes raw) {
        Bytes token = Bytes.EMPTY;
        Bytes operation = Bytes.EMPTY;
        Bytes collection = Bytes.EMPTY;
        Bytes renamedTo = Bytes.EMPTY;
        Bytes session = null;
        long transactionNumber = 0;
        Bytes documentKey = null;
        Bytes postImage = null;
        Bytes removedKeys = null;
        BsonScanner field = RawBson.scanDocument(raw);
        while (field.nextElement()) {
            if (field.hasName("_id")) {
                token = field.getValue();
            } else if (field.hasName("operationType")) {
                operation = field.getString();
            } else if (field.hasName("ns")) {
                collection = readCollection(field.scanChildren());
            } else if (field.hasName("to")) {
                renamedTo = readCollection(field.scanChildren());
            } else if (field.hasName("documentKey")) {
                documentKey = field.getValue();
            } else if (field.hasName("fullDocument") && field.getType() == BsonType.DOCUMENT) {
                postImage = field.getValue();
            } else if (field.hasName("lsid")) {
                session = field.getValue();
            } else if (field.hasName("txnNumber")) {
                transactionNumber = field.getInteger();
            } else if (field.hasName(REMOVED_KEYS_FIELD)) {
                removedKeys = field.getValue();
            }
        }
        long transactionId = session == null ? NO_TRANSACTION : computeTransactionId(session, transactionNumber);
        return new ShardEvent(
                raw, token, operation, transactionId, collection, renamedTo, documentKey, postImage, removedKeys);
    }

    /** Returns the event that precedes this sentinel event if {@code name} was imported before its round. */
    Bytes createImportEvent(String name) {
        return RawBson.encodeDocument(new BsonDocument("_id", RawBson.wrapDocument(token))
                .append("operationType", new BsonString(IMPORTED_COLLECTION))
                .append("ns", new BsonDocument("coll", new BsonString(name))));
    }

    boolean isInsert() {
        return operation.equals(INSERT) || operation.equals(REORDERED_INSERT_UTF8);
    }

    boolean isDelete() {
        return operation.equals(DELETE) || operation.equals(REORDERED_DELETE_UTF8);
    }

    /** Returns whether the event stands for an insert or a delete. No other write changes which source shards have its {@code _id}. */
    boolean changesPlacement() {
        return isInsert() || isDelete() || removedKeys != null;
    }

    boolean isReordered() {
        return operation.equals(REORDERED_INSERT_UTF8) || operation.equals(REORDERED_DELETE_UTF8);
    }

    boolean isUnselected() {
        return operation.equals(UNSELECTED_UTF8);
    }

    BsonTimestamp readClusterTime() {
        return RawBson.wrapDocument(raw).getTimestamp("clusterTime");
    }

    /** Returns a time by which this write and all that are delivered before it have committed. It does not decrease along the sequence. */
    BsonTimestamp readPositionTime() {
        BsonDocument event = RawBson.wrapDocument(raw);
        return event.get(POSITION_TIME_FIELD) instanceof BsonTimestamp time ? time : readClusterTime();
    }

    /** Returns {@code raw} with the {@link #readPositionTime} of a write that is delivered before an earlier sentinel event. */
    static Bytes addPositionTime(Bytes raw, BsonTimestamp sentinelTime) {
        return RawBson.replaceFields(raw, new BsonDocument(POSITION_TIME_FIELD, sentinelTime));
    }

    boolean isSentinelWrite() {
        return documentKey != null
                && collection.equals(SENTINEL_COLLECTION)
                && RawBson.scanDocument(documentKey).seekElement("_id").hasString(SentinelStore.DOCUMENT_ID);
    }

    /** Returns whether the event concerns the whole database or the sentinel's collection, so that no position survives it. */
    boolean endsCursor() {
        return documentKey == null
                && (collection.length() == 0
                        || collection.equals(SENTINEL_COLLECTION)
                        || renamedTo.equals(SENTINEL_COLLECTION));
    }

    /** Requires a document write. */
    DocumentKey getId() {
        return CollectionScanner.parseKey(requireNonNull(documentKey));
    }

    /** Identifies the collection and the {@code _id} of a document write. */
    long computeIdHash() {
        return collection.computeHash() * 31 + getId().bytes().computeHash();
    }

    /** Identifies the collection and {@code key}, whatever the order of its fields. */
    long computeKeyHash(Map<String, DocumentKey> key) {
        long hash = collection.computeHash();
        for (Map.Entry<String, DocumentKey> field : key.entrySet()) {
            hash += field.getValue().bytes().computeHash()
                    * (2L * field.getKey().hashCode() + 1);
        }
        return hash;
    }

    /** Returns whether the key of a document write has a field besides {@code _id}. */
    boolean hasShardKey() {
        BsonScanner field = RawBson.scanDocument(requireNonNull(documentKey));
        while (field.nextElement()) {
            if (!field.hasName("_id")) {
                return true;
            }
        }
        return false;
    }

    /** Returns the fields of {@link #documentKey} by their paths. */
    Map<String, DocumentKey> readDocumentKey() {
        Map<String, DocumentKey> key = new HashMap<>();
        for (BsonScanner field = RawBson.scanDocument(requireNonNull(documentKey)); field.nextElement(); ) {
            key.put(field.getName().toUtf8(), DocumentKey.fromElement(field));
        }
        return key;
    }

    /** Like {@link #readDocumentKey}, for those of {@code paths} that the {@link #postImage} has. */
    Map<String, DocumentKey> readPostImageKey(Set<String> paths) {
        return readKey(requireNonNull(postImage), paths);
    }

    /** Returns the values of those of {@code paths} that {@code document} has. */
    static Map<String, DocumentKey> readKey(Bytes document, Set<String> paths) {
        Map<String, DocumentKey> key = new HashMap<>();
        for (String path : paths) {
            findValue(RawBson.scanDocument(document), path).ifPresent(value -> key.put(path, value));
        }
        return key;
    }

    /** Returns the event with another {@code operationType}. */
    Bytes replaceOperation(String newOperation) {
        return RawBson.replaceFields(raw, new BsonDocument("operationType", new BsonString(newOperation)));
    }

    /**
     * Returns the event as the replacement of all writes of its transaction to its {@code _id}.
     *
     * @param removalTimes the document keys that those writes have left without a document, with the cluster time of that event
     */
    Bytes mergeWrites(String newOperation, Map<Map<String, DocumentKey>, BsonTimestamp> removalTimes) {
        var timesByHash = new BsonDocument();
        removalTimes.forEach((key, time) -> timesByHash.put(Long.toString(computeKeyHash(key)), time));
        return RawBson.replaceFields(
                raw,
                new BsonDocument("operationType", new BsonString(newOperation))
                        .append(REMOVED_KEYS_FIELD, timesByHash));
    }

    /** Returns the times that were passed to {@link #mergeWrites}, by the {@link #computeKeyHash} of their keys. */
    Map<Long, BsonTimestamp> readRemovalTimes() {
        if (removedKeys == null) {
            return Map.of();
        }
        Map<Long, BsonTimestamp> times = new HashMap<>();
        RawBson.wrapDocument(removedKeys).forEach((hash, time) -> times.put(Long.valueOf(hash), time.asTimestamp()));
        return times;
    }

    /** {@code path} has dots between the names of nested documents. A shard key cannot pass through an array. */
    private static Optional<DocumentKey> findValue(BsonScanner field, String path) {
        int dotIndex = path.indexOf('.');
        Bytes name = Bytes.fromUtf8(dotIndex < 0 ? path : path.substring(0, dotIndex));
        while (field.nextElement()) {
            if (field.getName().equals(name)) {
                if (dotIndex < 0) {
                    return Optional.of(DocumentKey.fromElement(field));
                }
                return field.getType() == BsonType.DOCUMENT
                        ? findValue(field.scanChildren(), path.substring(dotIndex + 1))
                        : Optional.empty();
            }
        }
        return Optional.empty();
    }

    private static Bytes readCollection(BsonScanner namespace) {
        while (namespace.nextElement()) {
            if (namespace.hasName("coll")) {
                return namespace.getString();
            }
        }
        return Bytes.EMPTY;
    }

    /** The sum makes the result independent of the order of the session's fields. */
    private static long computeTransactionId(Bytes session, long transactionNumber) {
        long sessionHash = 0;
        for (BsonScanner field = RawBson.scanDocument(session); field.nextElement(); ) {
            sessionHash += field.getValue().computeHash();
        }
        byte[] identity = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(sessionHash)
                .putLong(transactionNumber)
                .array();
        return Bytes.wrap(identity).computeHash() | 1;
    }
}
