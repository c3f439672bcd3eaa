package io.sentinelsync.stream.compression;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Compresses the rows of one stream on a leader or a scan worker. It uses only dictionaries that it has read from the
 * metadata, so each is durable before a row names it. Until a table has a dictionary, its rows are compressed without
 * one. Thread-safe and non-blocking.
 */
public final class RowCompressor {
    /** The header and the frame take about a quarter of a row of this size. */
    private static final int MIN_ROW_BYTES = 64;

    @SuppressWarnings("ArrayRecordComponent")
    private record Dictionary(int id, byte[] content) {}

    private final StreamId streamId;
    private final Metadata metadata;
    private final DictionaryTrainer trainer;
    private final Map<String, Dictionary> dictionariesByTable = new ConcurrentHashMap<>();

    private volatile long loadedMetadataVersion = -1;

    /** {@code trainingExecutor} runs one task of some tens of milliseconds for each table that lacks a dictionary. */
    public RowCompressor(StreamId streamId, Metadata metadata, Executor trainingExecutor) {
        this.streamId = streamId;
        this.metadata = metadata;
        trainer = new DictionaryTrainer(streamId, metadata, trainingExecutor);
    }

    /** Returns {@code plain} itself for a lookup row, and if compression does not shorten it. */
    public Bytes compressRow(String bucket, String table, Bytes plain) {
        MetadataView metadataView = metadata.getView();
        if (plain.length() < MIN_ROW_BYTES || Buckets.isLookup(bucket)) {
            return plain;
        }
        if (metadataView.getVersion() > loadedMetadataVersion) {
            loadDictionaries(metadataView);
        }

        Dictionary dictionary = dictionariesByTable.get(table);
        if (dictionary == null && dictionariesByTable.size() < DictionaryTrainer.MAX_DICTIONARY_COUNT) {
            trainer.addSample(table, plain);
        }
        Bytes compressed = dictionary == null || plain.length() > CompressionContext.MAX_DICTIONARY_ROW_BYTES
                ? CompressionContext.compressWithoutDictionary(plain)
                : CompressionContext.compressWithDictionary(plain, dictionary.id(), dictionary.content());
        return compressed.length() < plain.length() ? compressed : plain;
    }

    private void loadDictionaries(MetadataView metadataView) {
        for (RowDictionary stored : RowDictionary.listDictionaries(metadataView, streamId)) {
            dictionariesByTable.computeIfAbsent(stored.table(), table -> {
                trainer.discardSamples(table);
                return new Dictionary(stored.id(), stored.decodeContent());
            });
        }
        loadedMetadataVersion = metadataView.getVersion();
    }
}
