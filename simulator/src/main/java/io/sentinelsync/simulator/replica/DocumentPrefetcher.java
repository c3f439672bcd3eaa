package io.sentinelsync.simulator.replica;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.BsonScanner;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Reads and updates documents that are selected by {@code _id}, ahead of the thread that applies the log. Thread-safe. */
final class DocumentPrefetcher {
    /** Below this, waking threads costs more than it saves. */
    private static final int MIN_PARALLEL_STATEMENTS = 64;

    private static final long MAX_PREFETCHED_BYTES = Runtime.getRuntime().maxMemory() / 32;

    /** Encoding these types as keys cannot fail, so errors are left to the execution of the statement. */
    private static final ImmutableSet<BsonType> KEY_TYPES =
            ImmutableSet.of(BsonType.INT32, BsonType.INT64, BsonType.STRING, BsonType.OBJECT_ID);

    private final Map<Bytes, Optional<Bytes>> values = new ConcurrentHashMap<>();
    private final Map<Bytes, UpdateStatement> updates = new ConcurrentHashMap<>();
    private final AtomicLong byteCount = new AtomicLong();
    private final SourceStore store;
    private final Map<String, SeededDocuments> seededByName;

    DocumentPrefetcher(SourceStore store, Map<String, SeededDocuments> seededByName) {
        this.store = store;
        this.seededByName = seededByName;
    }

    /** Returns when the documents of {@code mutations} are prefetched. */
    void prefetchDocuments(SourceState state, List<Mutation> mutations) {
        List<Runnable> tasks = new ArrayList<>();
        for (Mutation mutation : mutations) {
            StoredCollection collection = state.collections().get(mutation.target());
            if (collection != null) {
                mutation.arguments()
                        .forEach(statement -> tasks.add(() -> prefetchDocument(collection, mutation, statement)));
            }
        }
        (tasks.size() < MIN_PARALLEL_STATEMENTS ? tasks.stream() : tasks.parallelStream()).forEach(Runnable::run);
    }

    /** Returns the committed value of {@code storedKey}, or its seeded document if that was prefetched. */
    @Nullable
    Bytes takeValue(Bytes storedKey) {
        Optional<Bytes> prefetched = values.remove(storedKey);
        return prefetched == null ? store.readValue(storedKey) : prefetched.orElse(null);
    }

    /** Must follow each committed write of {@code storedKey}. It waits for a concurrent read of that key. */
    void invalidateValue(Bytes storedKey) {
        values.remove(storedKey);
    }

    UpdateStatement takeUpdate(Bytes statement, long nowMillis) {
        UpdateStatement prepared = updates.remove(statement);
        return prepared == null ? new UpdateStatement(statement, nowMillis) : prepared;
    }

    private void prefetchDocument(StoredCollection collection, Mutation mutation, Bytes statement) {
        BsonScanner id = mutation.findId(statement);
        if (id == null || !KEY_TYPES.contains(id.getType())) {
            return;
        }
        DocumentKey key = DocumentKey.fromElement(id);
        SeededDocuments seeded = seededByName.get(collection.seededName());
        Bytes value = values.computeIfAbsent(
                        Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key)), storedKey -> {
                            Bytes stored = store.readValue(storedKey);
                            return Optional.ofNullable(
                                    stored == null && seeded != null ? seeded.findDocument(key) : stored);
                        })
                .orElse(Bytes.EMPTY);
        if (byteCount.addAndGet((long) value.length() + statement.length()) > MAX_PREFETCHED_BYTES) {
            // Also frees what was prefetched for mutations that never committed.
            byteCount.set(0);
            values.clear();
            updates.clear();
        }
        if (mutation.kind() == Mutation.Kind.UPDATE && value.length() > 0 && !updates.containsKey(statement)) {
            try {
                var update = new UpdateStatement(statement, 0);
                if (!update.fields.getDocument("u").containsKey("$currentDate")) {
                    update.applyTo(value);
                    updates.put(statement, update);
                }
            } catch (RuntimeException e) {
                // The execution of the statement repeats the failure and reports it.
            }
        }
    }
}
