package io.sentinelsync.stream.compression;

import com.github.luben.zstd.ZstdDictDecompress;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.OperationLists;
import io.sentinelsync.stream.RowHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Returns the plain bytes of one stream's rows. A row can arrive before this node's copy of the metadata has its dictionary, so
 * callers first call {@link #hasDictionaries} or {@link #loadDictionaries}. A loaded dictionary stays loaded, even after its
 * stream is deleted. Thread-safe and non-blocking.
 */
public final class RowDecompressor {
    /** A feed's window counts compressed bytes, so the plain rows of one entry could otherwise fill the heap. */
    private static final int MAX_REPEATED_ROW_BYTES = 16 << 20;

    private final StreamId streamId;
    private final Metadata metadata;
    private final Map<Integer, ZstdDictDecompress> dictionaries = new ConcurrentHashMap<>();

    public RowDecompressor(StreamId streamId, Metadata metadata) {
        this.streamId = streamId;
        this.metadata = metadata;
    }

    /** Returns whether this node has the dictionaries of all rows of {@code operations}. */
    public boolean hasDictionaries(List<Operation> operations) {
        return findMissingId(operations, metadata.getView()) == RowHeader.NO_DICTIONARY;
    }

    /**
     * Completes once {@link #hasDictionaries} is true, and reads from the metadata's quorum only if it is not true yet. A
     * dictionary commits before its first row, so one that the quorum lacks is lost. The result then fails with
     * ROW_DICTIONARY_MISSING, and the stream is marked for a rebuild.
     */
    public CompletableFuture<?> loadDictionaries(List<Operation> operations) {
        if (hasDictionaries(operations)) {
            return CompletableFuture.completedFuture(null);
        }
        return metadata.readLatest().thenAccept(latest -> {
            int missingId = findMissingId(operations, latest);
            if (missingId != RowHeader.NO_DICTIONARY) {
                reportLoss();
                throw createMissingDictionaryError(missingId);
            }
        });
    }

    /** Returns {@code row} itself if it is plain. Fails with ROW_DICTIONARY_MISSING if this node lacks its dictionary. */
    public Bytes decompressRow(Bytes row) {
        RowHeader header = RowHeader.findHeader(row);
        if (header == null) {
            return row;
        }
        if (header.dictionaryId() == RowHeader.NO_DICTIONARY) {
            return DecompressionContext.decompressRow(row, null);
        }
        ZstdDictDecompress dictionary = findDictionary(header.dictionaryId(), metadata.getView());
        if (dictionary == null) {
            throw createMissingDictionaryError(header.dictionaryId());
        }
        return DecompressionContext.decompressRow(row, dictionary);
    }

    /**
     * Returns {@code operations} with one plain copy of each row that is in several of them, so that its buckets do not each
     * decompress it. A row whose dictionary this node lacks stays compressed.
     */
    public List<Operation> decompressRepeatedRows(List<Operation> operations) {
        List<Operation> result = null;
        long plainBytes = 0;
        for (int start = 0, end; start < operations.size() && plainBytes < MAX_REPEATED_ROW_BYTES; start = end) {
            end = start + 1;
            while (end < operations.size() && OperationLists.repeatsPreviousRow(operations, end)) {
                end++;
            }
            Bytes row = operations.get(start).data();
            if (end - start > 1 && RowHeader.isCompressed(row) && hasDictionaries(List.of(operations.get(start)))) {
                Bytes plain = decompressRow(row);
                plainBytes += plain.length();
                result = result == null ? new ArrayList<>(operations) : result;
                result.subList(start, end)
                        .replaceAll(put -> new Operation(
                                put.bucket(), put.opId(), put.kind(), put.checksum(), put.rowKey(), plain));
            }
        }
        return result == null ? operations : result;
    }

    /** Returns the ID of a dictionary that a row needs and that neither this object nor {@code metadataView} has. */
    private int findMissingId(List<Operation> operations, MetadataView metadataView) {
        for (Operation operation : operations) {
            RowHeader header = RowHeader.findHeader(operation.data());
            if (header != null
                    && header.dictionaryId() != RowHeader.NO_DICTIONARY
                    && findDictionary(header.dictionaryId(), metadataView) == null) {
                return header.dictionaryId();
            }
        }
        return RowHeader.NO_DICTIONARY;
    }

    private @Nullable ZstdDictDecompress findDictionary(int id, MetadataView metadataView) {
        ZstdDictDecompress loaded = dictionaries.get(id);
        return loaded != null
                ? loaded
                : metadataView
                        .get(RowDictionary.createKey(streamId, id))
                        .map(stored -> dictionaries.computeIfAbsent(
                                id, unused -> new ZstdDictDecompress(stored.decodeContent())))
                        .orElse(null);
    }

    /** If the update fails, the next read of the row repeats it. */
    private void reportLoss() {
        var key = RowDictionary.Loss.TABLE.getKey(streamId);
        Futures.ignoreResult(metadata.update((metadataView, changes) -> {
            if (metadataView.get(StreamRecord.TABLE.getKey(streamId)).isPresent()
                    && metadataView.get(key).isEmpty()) {
                changes.put(key, new RowDictionary.Loss(streamId));
            }
        }));
    }

    private ServiceException createMissingDictionaryError(int id) {
        return new ServiceException(
                CompressionError.ROW_DICTIONARY_MISSING,
                "A row of streamId=%s needs dictionaryId=%x, which is not in the metadata. Its readers wait until the stream is rebuilt from the source."
                        .formatted(streamId, id));
    }
}
