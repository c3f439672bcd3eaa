package io.sentinelsync.simulator.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.source.DocumentKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The changes of one Raft entry, which commit atomically with its index. Reads see the pending changes. */
final class Transaction implements AutoCloseable {
    /** An empty {@code document} removes the stored value, or is stored itself if {@code isTombstone}. */
    private record PendingWrite(Bytes document, boolean isTombstone) {
        boolean isRemoval() {
            return document.length() == 0 && !isTombstone;
        }
    }

    private final SourceStore store;
    private final RocksBatch batch;
    private final long timeMicros;
    private final Map<String, Long> counters;
    private final Set<String> changedCounters = new HashSet<>();
    private final NavigableMap<Bytes, PendingWrite> pendingWrites = new TreeMap<>();
    private final int initialVersion;
    private SourceState state;
    private boolean isSubmitted;
    private final StatementPreparer preparer;

    /** Updates {@code counters} in place; a failed transaction stops the node. */
    Transaction(
            SourceStore store,
            StatementPreparer preparer,
            SourceState state,
            Map<String, Long> counters,
            long timeMicros) {
        this.store = store;
        this.state = state;
        this.counters = counters;
        this.timeMicros = timeMicros;
        initialVersion = state.version();
        batch = store.createBatch();
        this.preparer = preparer;
    }

    RocksBatch getBatch() {
        return batch;
    }

    long getTimeMicros() {
        return timeMicros;
    }

    long getTimeMillis() {
        return timeMicros / 1000;
    }

    SourceState getState() {
        return state;
    }

    void updateState(UnaryOperator<SourceState> change) {
        state = change.apply(state);
    }

    long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }

    void setCounter(String name, long value) {
        counters.put(name, value);
        changedCounters.add(name);
    }

    void addToCounter(String name, long increment) {
        setCounter(name, getCounter(name) + increment);
    }

    boolean hasPendingWrite(Bytes storedKey) {
        return pendingWrites.containsKey(storedKey);
    }

    /** Returns the stored value, which is empty for a tombstone, or null if there is none. */
    @Nullable
    Bytes readValue(int collectionId, DocumentKey key) {
        Bytes storedKey = Bytes.wrap(SourceStore.encodeDocumentKey(collectionId, key));
        PendingWrite pending = pendingWrites.get(storedKey);
        if (pending != null) {
            return pending.isRemoval() ? null : store.expandValue(pending.document());
        }
        return store.readValue(storedKey);
    }

    OverlayPage readPage(int collectionId, List<Range<DocumentKey>> ranges) {
        OverlayPage stored = store.readPage(collectionId, ranges);
        NavigableMap<DocumentKey, OverlayPage.Entry> entries = new TreeMap<>();
        stored.entries().forEach(entry -> entries.put(entry.key(), entry));
        for (Range<DocumentKey> range : ranges) {
            getPendingWrites(collectionId, range)
                    .forEach((storedKey, pending) -> entries.compute(
                            SourceStore.decodeDocumentKey(storedKey),
                            (key, previous) -> pending.isRemoval()
                                    ? null
                                    : new OverlayPage.Entry(key, store.expandValue(pending.document()))));
        }
        return new OverlayPage(List.copyOf(entries.headMap(stored.endKey()).values()), stored.endKey());
    }

    void writeValue(int collectionId, DocumentKey key, Bytes document, boolean keepsTombstone) {
        writeValue(Bytes.wrap(SourceStore.encodeDocumentKey(collectionId, key)), document, keepsTombstone);
    }

    void writeValue(Bytes storedKey, Bytes document, boolean keepsTombstone) {
        pendingWrites.put(storedKey, new PendingWrite(document, keepsTombstone));
    }

    /** Frees the values of {@code collectionId}, which must not be read again. */
    void deleteValues(int collectionId) {
        getPendingWrites(collectionId, KeyBounds.ALL_KEYS.span()).clear();
        batch.deleteRange(SourceStore.DOCUMENTS, Ints.toByteArray(collectionId), Ints.toByteArray(collectionId + 1));
    }

    void commit() {
        changedCounters.forEach(
                name -> batch.put(SourceStore.COUNTERS, name.getBytes(UTF_8), Longs.toByteArray(getCounter(name))));
        if (state.version() != initialVersion || !store.hasWrittenState()) {
            store.writeState(batch, state);
        }
        store.submitBatch(
                batch,
                Maps.transformValues(
                        pendingWrites,
                        pending -> pending.isRemoval() ? Optional.empty() : Optional.of(pending.document())));
        isSubmitted = true;
        pendingWrites.keySet().forEach(preparer::removeResult);
    }

    @Override
    public void close() {
        if (!isSubmitted) {
            batch.close();
        }
    }

    private Map<Bytes, PendingWrite> getPendingWrites(int collectionId, Range<DocumentKey> range) {
        return pendingWrites.subMap(
                Bytes.wrap(SourceStore.encodeDocumentKey(collectionId, range.lowerEndpoint())),
                Bytes.wrap(SourceStore.encodeDocumentKey(collectionId, range.upperEndpoint())));
    }
}
