package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.DocumentScan;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Collections and documents as one transaction sees them. Every change is logged, counted and saved for a restore. */
final class Database {
    /** A write's scan delays all other writes, so its length is bounded. */
    private static final int MAX_EXAMINED_DOCUMENTS = 5_000_000;

    private final Transaction transaction;
    private final ChangeLogWriter changeLog;
    private final Map<String, SeededDocuments> seededByName;

    Database(Transaction transaction, ChangeLogWriter changeLog, Map<String, SeededDocuments> seededByName) {
        this.transaction = transaction;
        this.changeLog = changeLog;
        this.seededByName = seededByName;
    }

    @Nullable
    Bytes findDocument(String namespace, DocumentKey key) {
        StoredCollection collection = findCollection(namespace);
        if (collection == null) {
            return null;
        }
        Bytes stored = transaction.readValue(collection.id(), key);
        if (stored != null) {
            return stored.length() == 0 ? null : stored;
        }
        SeededDocuments seeded = seededByName.get(collection.seededName());
        return seeded == null ? null : seeded.findDocument(key);
    }

    /** Returns the matches of {@code query} in key order. The result must be consumed before the next change. */
    Iterator<Bytes> findDocuments(String namespace, BsonDocument query) {
        DocumentKey key = KeyBounds.findSingleKey(query);
        if (key != null) {
            Predicate<Bytes> test = KeyBounds.isKeyOnly(query) ? any -> true : Filter.parse(query)::matchesDocument;
            Bytes document = findDocument(namespace, key);
            return document != null && test.test(document)
                    ? Iterators.singletonIterator(document)
                    : Collections.emptyIterator();
        }
        Filter filter = Filter.parse(query);
        StoredCollection collection = findCollection(namespace);
        if (collection == null) {
            return Collections.emptyIterator();
        }
        var examinedCount = new AtomicInteger();
        return new DocumentScan(
                filter,
                KeyBounds.computeRanges(filter),
                seededByName.get(collection.seededName()),
                ranges -> transaction.readPage(collection.id(), ranges),
                sizeBytes -> {
                    if (examinedCount.incrementAndGet() > MAX_EXAMINED_DOCUMENTS) {
                        throw ServerCode.MAX_TIME_MS_EXPIRED.createError(
                                "The write examines more than %d documents of %s. Filter by _id, owner or region.",
                                MAX_EXAMINED_DOCUMENTS, namespace);
                    }
                });
    }

    /** Changes the document at {@code key} from {@code previous} to {@code next}; null means absent. */
    void writeDocument(String namespace, DocumentKey key, @Nullable Bytes previous, @Nullable Bytes next) {
        StoredCollection collection = findOrCreateCollection(namespace);
        int backupId = getBackupId();
        if (backupId != 0) {
            var backupKey = new DocumentKey(Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key)));
            if (transaction.readValue(backupId, backupKey) == null) {
                transaction.writeValue(backupId, backupKey, requireNonNullElse(previous, Bytes.EMPTY), true);
            }
        }
        SeededDocuments seeded = seededByName.get(collection.seededName());
        boolean isSeededKey = seeded != null && seeded.getKeyRange().contains(key);
        transaction.writeValue(collection.id(), key, requireNonNullElse(next, Bytes.EMPTY), isSeededKey);
        if (previous == null || next == null) {
            transaction.addToCounter(Counters.ADDED_DOCUMENTS_PREFIX + collection.id(), next == null ? -1 : 1);
            if (!isSeededKey && key.bytes().computeHash() % StoredCollection.SAMPLE_INTERVAL == 0) {
                transaction.writeValue(collection.computeSampleIndexId(), key, Bytes.EMPTY, next != null);
            }
        }
        if (next == null) {
            changeLog.appendChange(transaction, ChangeType.DELETE, namespace, requireNonNull(previous));
        } else {
            changeLog.appendChange(
                    transaction, previous == null ? ChangeType.INSERT : ChangeType.UPDATE, namespace, next);
        }
    }

    StoredCollection findOrCreateCollection(String namespace) {
        StoredCollection existing = findCollection(namespace);
        if (existing != null) {
            return existing;
        }
        var created = new StoredCollection(transaction.getState().version() + 1, null);
        transaction.updateState(state -> state.withCollection(namespace, created));
        return created;
    }

    void dropCollection(String namespace) {
        StoredCollection collection = findCollection(namespace);
        if (collection != null) {
            transaction.deleteValues(collection.id());
            transaction.deleteValues(collection.computeSampleIndexId());
            removeNamespace(namespace, ChangeType.DROP, BsonNull.VALUE);
        }
    }

    void dropDatabase(String database) {
        for (String namespace : transaction.getState().collections().keySet()) {
            if (Namespace.parse(namespace).database().equals(database)) {
                dropCollection(namespace);
            }
        }
    }

    void renameCollection(String namespace, String newNamespace, boolean dropsTarget) {
        StoredCollection collection = findCollection(namespace);
        if (collection == null) {
            throw ServerCode.NAMESPACE_NOT_FOUND.createError("The collection %s does not exist.", namespace);
        }
        if (namespace.equals(newNamespace) || (!dropsTarget && findCollection(newNamespace) != null)) {
            throw ServerCode.NAMESPACE_EXISTS.createError("The collection %s already exists.", newNamespace);
        }
        dropCollection(newNamespace);
        removeNamespace(namespace, ChangeType.RENAME, new BsonString(newNamespace));
        transaction.updateState(state -> state.withCollection(newNamespace, collection));
    }

    /** Starts saving documents under {@code backupId}, which no collection uses. */
    void createBackup(int backupId) {
        transaction.deleteValues(getBackupId());
        transaction.setCounter(Counters.BACKUP_ID, backupId);
    }

    void restoreBackup() {
        if (getBackupId() == 0) {
            throw ServerCode.ILLEGAL_OPERATION.createError("There is no backup to restore. Inject CreateBackup first.");
        }
        Map<Integer, String> namespacesById = new HashMap<>();
        transaction
                .getState()
                .collections()
                .forEach((namespace, collection) -> namespacesById.put(collection.id(), namespace));
        OverlayPage.visitAllEntries(ranges -> transaction.readPage(getBackupId(), ranges), saved -> {
            String namespace = namespacesById.get(new BinaryReader(saved.key().bytes()).readInt());
            if (namespace != null) {
                restoreDocument(
                        namespace, SourceStore.decodeDocumentKey(saved.key().bytes()), saved.document());
            }
        });
        changeLog.truncateAll(transaction);
    }

    private void restoreDocument(String namespace, DocumentKey key, Bytes saved) {
        Bytes current = findDocument(namespace, key);
        if (!saved.equals(requireNonNullElse(current, Bytes.EMPTY))) {
            writeDocument(namespace, key, current, saved.length() == 0 ? null : saved);
        }
    }

    private void removeNamespace(String namespace, ChangeType type, BsonValue newNamespace) {
        transaction.updateState(state -> state.withCollection(namespace, null));
        changeLog.appendChange(
                transaction,
                type,
                namespace,
                RawDocuments.encodeDocument(new BsonDocument(RawDocuments.ID_FIELD, newNamespace)));
    }

    private int getBackupId() {
        return (int) transaction.getCounter(Counters.BACKUP_ID);
    }

    private @Nullable StoredCollection findCollection(String namespace) {
        return transaction.getState().collections().get(namespace);
    }
}
