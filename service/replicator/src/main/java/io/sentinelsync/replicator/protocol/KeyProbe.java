package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.function.BiFunction;

/** Looks up the first {@code maxKeyCount} keys of {@code index}, which all belong to {@code collection}, in the source. */
public record KeyProbe(String collection, IndexOverlay.RangeView index, int maxKeyCount) {
    /**
     * The outcome of a probe.
     *
     * @param nextKey where the next probe starts; {@link DocumentKey#AFTER_ALL} at the end of the collection
     * @param missingKeys the keys that the source lacked, in ascending order
     */
    public record Result(String collection, DocumentKey nextKey, List<DocumentKey> missingKeys) {}

    /** Blocks, and can run on any thread. {@code findMissingKeys} takes the collection and ascending keys. */
    public Result compareKeys(BiFunction<String, List<DocumentKey>, List<DocumentKey>> findMissingKeys) {
        IndexOverlay.Page page = index.readKeys(maxKeyCount);
        List<DocumentKey> keys = page.entries().keySet().stream()
                .limit(maxKeyCount)
                .map(IndexKeys::decodeDocumentKey)
                .toList();
        List<DocumentKey> missing = keys.isEmpty() ? keys : findMissingKeys.apply(collection, keys);
        return new Result(
                collection,
                keys.size() < page.entries().size()
                        ? keys.get(keys.size() - 1).getSuccessor()
                        : IndexKeys.decodeDocumentKey(page.end()),
                missing);
    }
}
