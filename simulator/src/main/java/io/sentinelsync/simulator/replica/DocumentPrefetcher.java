package io.sentinelsync.simulator.replica;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.BsonScanner;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Reads and updates, in parallel, the documents that one entry selects by {@code _id}, before it executes serially. */
final class DocumentPrefetcher {
    /** Entries are this large only with bulk writes or a backlog; below it, waking threads costs more than it saves. */
    private static final int MIN_STATEMENT_COUNT = 16;

    private static final long MAX_PREFETCHED_BYTES = 32 << 20;

    /** Encoding these types as keys cannot fail, so errors are left to the execution of the statement. */
    private static final ImmutableSet<BsonType> KEY_TYPES =
            ImmutableSet.of(BsonType.INT32, BsonType.INT64, BsonType.STRING, BsonType.OBJECT_ID);

    private final Map<Bytes, Optional<Bytes>> values = new ConcurrentHashMap<>();
    private final Map<Bytes, UpdateStatement> updates = Collections.synchronizedMap(new IdentityHashMap<>());
    private final AtomicLong byteCount = new AtomicLong();
    private final SourceStore store;
    private final long timeMillis;

    DocumentPrefetcher(SourceStore store, long timeMillis) {
        this.store = store;
        this.timeMillis = timeMillis;
    }

    void prefetchDocuments(SourceState state, Map<String, SeededDocuments> seededByName, List<Mutation> mutations) {
        if (mutations.stream().mapToInt(mutation -> mutation.arguments().size()).sum() < MIN_STATEMENT_COUNT) {
            return;
        }
        List<Runnable> tasks = new ArrayList<>();
        for (Mutation mutation : mutations) {
            StoredCollection collection = state.collections().get(mutation.target());
            if (collection != null) {
                SeededDocuments seeded = seededByName.get(collection.seededName());
                mutation.arguments()
                        .forEach(statement ->
                                tasks.add(() -> prefetchDocument(collection.id(), seeded, mutation, statement)));
            }
        }
        Lists.partition(tasks, MIN_STATEMENT_COUNT / 2).parallelStream().forEach(part -> part.forEach(Runnable::run));
    }

    /** Returns the committed value of {@code storedKey}, or its seeded document if that was prefetched. */
    @Nullable
    Bytes readValue(Bytes storedKey) {
        Optional<Bytes> prefetched = values.get(storedKey);
        return prefetched == null ? store.readValue(storedKey) : prefetched.orElse(null);
    }

    UpdateStatement parseUpdate(Bytes statement) {
        UpdateStatement prepared = updates.get(statement);
        return prepared == null ? new UpdateStatement(statement, timeMillis) : prepared;
    }

    private void prefetchDocument(
            int collectionId, @Nullable SeededDocuments seeded, Mutation mutation, Bytes statement) {
        BsonScanner id = mutation.findId(statement);
        if (id == null || !KEY_TYPES.contains(id.getType()) || byteCount.get() >= MAX_PREFETCHED_BYTES) {
            return;
        }
        DocumentKey key = DocumentKey.fromElement(id);
        Bytes storedKey = Bytes.wrap(SourceStore.encodeDocumentKey(collectionId, key));
        Bytes stored = store.readValue(storedKey);
        Bytes value = stored == null && seeded != null ? seeded.findDocument(key) : stored;
        values.put(storedKey, Optional.ofNullable(value));
        if (value == null || value.length() == 0) {
            return;
        }
        byteCount.addAndGet(value.length());
        if (mutation.kind() == Mutation.Kind.UPDATE) {
            try {
                var update = new UpdateStatement(statement, timeMillis);
                update.applyTo(value);
                updates.put(statement, update);
            } catch (RuntimeException e) {
                // The execution of the statement repeats the failure and reports it.
            }
        }
    }
}
