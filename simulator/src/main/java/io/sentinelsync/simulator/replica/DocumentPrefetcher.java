package io.sentinelsync.simulator.replica;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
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

/** Reads the documents that a large entry selects by {@code _id} in parallel, before it executes serially. */
final class DocumentPrefetcher {
    /** Entries are this large only with bulk writes or a backlog; below it, waking threads costs more than it saves. */
    private static final int MIN_STATEMENT_COUNT = 64;

    private static final long MAX_PREFETCHED_BYTES = 32 << 20;

    /** Encoding these types as keys cannot fail, so errors are left to the execution of the statement. */
    private static final ImmutableSet<BsonType> KEY_TYPES =
            ImmutableSet.of(BsonType.INT32, BsonType.INT64, BsonType.STRING, BsonType.OBJECT_ID);

    private DocumentPrefetcher() {}

    /** Returns the committed values of some stored keys. */
    static Map<Bytes, Optional<Bytes>> prefetchValues(SourceStore store, SourceState state, List<Mutation> mutations) {
        if (mutations.stream().mapToInt(mutation -> mutation.arguments().size()).sum() < MIN_STATEMENT_COUNT) {
            return Map.of();
        }
        List<Bytes> storedKeys = new ArrayList<>();
        for (Mutation mutation : mutations) {
            StoredCollection collection = state.collections().get(mutation.target());
            for (Bytes statement : mutation.arguments()) {
                BsonScanner id = mutation.findId(statement);
                if (collection != null && id != null && KEY_TYPES.contains(id.getType())) {
                    storedKeys.add(
                            Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), DocumentKey.fromElement(id))));
                }
            }
        }
        Map<Bytes, Optional<Bytes>> values = new ConcurrentHashMap<>(storedKeys.size());
        var byteCount = new AtomicLong();
        storedKeys.parallelStream()
                .filter(storedKey -> byteCount.get() < MAX_PREFETCHED_BYTES)
                .forEach(storedKey -> {
                    Bytes value = store.readValue(storedKey);
                    values.put(storedKey, Optional.ofNullable(value));
                    byteCount.addAndGet(value == null ? 0 : value.length());
                });
        return values;
    }
}
