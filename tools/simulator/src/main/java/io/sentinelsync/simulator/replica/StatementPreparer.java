package io.sentinelsync.simulator.replica;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.ChangeEncoder.DocumentChange;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Executes statements that select one document by {@code _id} speculatively, ahead of the thread that applies the log.
 * A result is discarded when its document changes, so using it equals executing the statement. Thread-safe.
 */
final class StatementPreparer {
    /** Below this, waking threads costs more than it saves. */
    private static final int MIN_PARALLEL_STATEMENTS = 64;

    private static final long MAX_PREPARED_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int OVERHEAD_BYTES_PER_RESULT = 512;

    /** Encoding these types as keys cannot fail, so errors are left to the execution of the statement. */
    private static final ImmutableSet<BsonType> KEY_TYPES =
            ImmutableSet.of(BsonType.INT32, BsonType.INT64, BsonType.STRING, BsonType.OBJECT_ID);

    /** The effect of {@code statement}; {@code change} is null if it modifies nothing. */
    record Result(
            Mutation.Kind kind,
            Bytes statement,
            int matchedCount,
            int modifiedCount,
            @Nullable DocumentChange change) {
        private long estimateBytes() {
            long changeBytes = change == null ? 0 : 2L * change.storedValue().length();
            return OVERHEAD_BYTES_PER_RESULT + statement.length() + changeBytes;
        }
    }

    private final Map<Bytes, Result> resultsByKey = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();
    private final SourceStore store;
    private final Map<String, SeededDocuments> seededByName;
    private final ChangeEncoder encoder;

    StatementPreparer(SourceStore store, Map<String, SeededDocuments> seededByName, ChangeEncoder encoder) {
        this.store = store;
        this.seededByName = seededByName;
        this.encoder = encoder;
    }

    /** Blocks on the disk. */
    void prepareStatements(SourceState state, List<Mutation> mutations) {
        if (byteCount.get() > MAX_PREPARED_BYTES) {
            // Also frees the results of mutations that never committed.
            resultsByKey.keySet().forEach(this::removeResult);
        }
        List<Runnable> tasks = new ArrayList<>();
        for (Mutation mutation : mutations) {
            StoredCollection collection = state.collections().get(mutation.target());
            if (collection != null && mutation.kind() != Mutation.Kind.FIND_AND_MODIFY) {
                mutation.arguments()
                        .forEach(statement -> tasks.add(() -> prepareStatement(collection, mutation, statement)));
            }
        }
        (tasks.size() < MIN_PARALLEL_STATEMENTS ? tasks.stream() : tasks.parallelStream()).forEach(Runnable::run);
    }

    /** Returns the result of {@code statement} on the committed document, or null if it is not prepared. */
    @Nullable
    Result takeResult(StoredCollection collection, Mutation mutation, Bytes statement, Transaction transaction) {
        DocumentKey key = findKey(mutation, statement);
        if (key == null) {
            return null;
        }
        Bytes storedKey = Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key));
        Result result = removeResult(storedKey);
        return result != null
                        && result.kind() == mutation.kind()
                        && result.statement().equals(statement)
                        && !transaction.hasPendingWrite(storedKey)
                ? result
                : null;
    }

    /** Must follow each committed write of {@code storedKey}. It waits for a concurrent preparation for that key. */
    @Nullable
    Result removeResult(Bytes storedKey) {
        Result result = resultsByKey.remove(storedKey);
        if (result != null) {
            byteCount.addAndGet(-result.estimateBytes());
        }
        return result;
    }

    private static @Nullable DocumentKey findKey(Mutation mutation, Bytes statement) {
        BsonScanner id = mutation.findId(statement);
        return id == null || !KEY_TYPES.contains(id.getType()) ? null : DocumentKey.fromElement(id);
    }

    private void prepareStatement(StoredCollection collection, Mutation mutation, Bytes statement) {
        DocumentKey key = findKey(mutation, statement);
        if (key == null || byteCount.get() > MAX_PREPARED_BYTES) {
            return;
        }
        resultsByKey.computeIfAbsent(Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key)), storedKey -> {
            var target = new SingleDocument(collection, key, storedKey);
            var executor = new WriteExecutor(target, mutation.target());
            try {
                executor.executeStatement(mutation.kind(), statement);
            } catch (RuntimeException e) {
                // The thread that applies the log executes the statement, and reports its failure if it has one.
                return null;
            }
            var result = new Result(
                    mutation.kind(), statement, executor.getMatchedCount(), executor.getModifiedCount(), target.change);
            byteCount.addAndGet(result.estimateBytes());
            return result;
        });
    }

    /** Records the write to one committed document, and fails a statement that depends on anything else. */
    private final class SingleDocument extends WriteTarget {
        private final StoredCollection collection;
        private final DocumentKey key;
        private final Bytes storedKey;
        private @Nullable DocumentChange change;

        SingleDocument(StoredCollection collection, DocumentKey key, Bytes storedKey) {
            super(seededByName);
            this.collection = collection;
            this.key = key;
            this.storedKey = storedKey;
        }

        @Override
        StoredCollection findCollection(String namespace) {
            return collection;
        }

        @Override
        @Nullable
        Bytes readValue(StoredCollection unused, DocumentKey readKey) {
            if (!readKey.equals(key)) {
                throw new UnsupportedOperationException("The statement reads another document.");
            }
            return store.readValue(storedKey);
        }

        @Override
        void writeDocument(String namespace, DocumentKey writtenKey, @Nullable Bytes previous, @Nullable Bytes next) {
            change = encoder.encodeChange(collection, writtenKey, previous, next);
        }

        @Override
        Iterator<Bytes> scanDocuments(String namespace, Filter filter) {
            throw new UnsupportedOperationException("The statement scans the collection.");
        }

        @Override
        long getTimeMillis() {
            throw new UnsupportedOperationException("The statement depends on its commit time.");
        }

        @Override
        BsonValue generateId() {
            throw new UnsupportedOperationException("The statement depends on its commit index.");
        }
    }
}
