package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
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
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/** Collections and documents as one transaction sees them. Every change is logged, counted and saved for a restore. */
final class Database extends WriteTarget {
    /** A write's scan delays all other writes, so its length is bounded. */
    private static final int MAX_EXAMINED_DOCUMENTS = 5_000_000;

    private final Transaction transaction;
    private final ChangeLogWriter changeLog;
    private final ChangeEncoder encoder;
    private final StatementPreparer preparer;

    Database(
            Transaction transaction,
            ChangeLogWriter changeLog,
            Map<String, SeededDocuments> seededByName,
            ChangeEncoder encoder,
            StatementPreparer preparer) {
        super(seededByName);
        this.transaction = transaction;
        this.changeLog = changeLog;
        this.encoder = encoder;
        this.preparer = preparer;
    }

    /** Applies and returns the prepared result of {@code statement}, or returns null if it must be executed. */
    StatementPreparer.@Nullable Result applyPreparedResult(Mutation mutation, Bytes statement) {
        StoredCollection collection = findCollection(mutation.target());
        // A backup needs the previous document, which a result does not keep.
        if (collection == null || getBackupId() != 0) {
            return null;
        }
        StatementPreparer.Result result = preparer.takeResult(collection, mutation, statement, transaction);
        if (result != null && result.change() != null) {
            applyChange(mutation.target(), collection, result.change());
        }
        return result;
    }

    @Override
    long getTimeMillis() {
        return transaction.getTimeMillis();
    }

    /** Derives an ID from the commit index, so that every voter generates the same one. */
    @Override
    BsonValue generateId() {
        return new BsonObjectId(new ObjectId(new BinaryWriter(12)
                .writeInt((int) (transaction.getTimeMillis() / 1000))
                .writeLong(transaction.getCounter(Counters.COMMIT_INDEX))
                .toArray()));
    }

    @Override
    @Nullable
    Bytes readValue(StoredCollection collection, DocumentKey key) {
        return transaction.readValue(collection.id(), key);
    }

    @Override
    Iterator<Bytes> scanDocuments(String namespace, Filter filter) {
        StoredCollection collection = findCollection(namespace);
        if (collection == null) {
            return Collections.emptyIterator();
        }
        var examinedCount = new AtomicInteger();
        return new DocumentScan(
                filter,
                KeyBounds.computeRanges(filter),
                findSeededDocuments(collection),
                ranges -> transaction.readPage(collection.id(), ranges),
                sizeBytes -> {
                    if (examinedCount.incrementAndGet() > MAX_EXAMINED_DOCUMENTS) {
                        throw ServerCode.MAX_TIME_MS_EXPIRED.createError(
                                "The write examines more than %d documents of %s. Filter by _id, owner or region.",
                                MAX_EXAMINED_DOCUMENTS, namespace);
                    }
                });
    }

    @Override
    void writeDocument(String namespace, DocumentKey key, @Nullable Bytes previous, @Nullable Bytes next) {
        StoredCollection collection = findOrCreateCollection(namespace);
        int backupId = getBackupId();
        if (backupId != 0) {
            var backupKey = new DocumentKey(Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key)));
            if (transaction.readValue(backupId, backupKey) == null) {
                transaction.writeValue(backupId, backupKey, requireNonNullElse(previous, Bytes.EMPTY), true);
            }
        }
        applyChange(namespace, collection, encoder.encodeChange(collection, key, previous, next));
    }

    private void applyChange(String namespace, StoredCollection collection, ChangeEncoder.DocumentChange change) {
        transaction.writeValue(change.storedKey(), change.storedValue(), change.isSeededKey());
        ChangeType type = change.logged().type();
        if (type != ChangeType.UPDATE) {
            boolean isInsertion = type == ChangeType.INSERT;
            transaction.addToCounter(Counters.ADDED_DOCUMENTS_PREFIX + collection.id(), isInsertion ? 1 : -1);
            if (!change.isSeededKey() && change.key().bytes().computeHash() % StoredCollection.SAMPLE_INTERVAL == 0) {
                transaction.writeValue(collection.computeSampleIndexId(), change.key(), Bytes.EMPTY, isInsertion);
            }
        }
        changeLog.appendChange(transaction, namespace, change.logged());
    }

    StoredCollection findOrCreateCollection(String namespace) {
        StoredCollection existing = findCollection(namespace);
        if (existing != null) {
            return existing;
        }
        var created = new StoredCollection(transaction.getState().version() + 1, null, null);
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

    /** Removes every document without change events, and keeps the collection's UUID. Creates a missing collection. */
    void truncateCollection(String namespace) {
        int identity = findOrCreateCollection(namespace).getIdentity();
        dropCollection(namespace);
        transaction.updateState(
                state -> state.withCollection(namespace, new StoredCollection(state.version() + 1, null, identity)));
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
        Bytes documentKey = RawDocuments.encodeDocument(new BsonDocument(RawDocuments.ID_FIELD, newNamespace));
        changeLog.appendChange(transaction, namespace, ChangeEncoder.encodeKey(type, documentKey));
    }

    private int getBackupId() {
        return (int) transaction.getCounter(Counters.BACKUP_ID);
    }

    @Override
    @Nullable
    StoredCollection findCollection(String namespace) {
        return transaction.getState().collections().get(namespace);
    }
}
