package io.sentinelsync.stream.compression;

import com.github.luben.zstd.ZstdDictTrainer;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.RowHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects sample rows of one stream's tables, trains a dictionary for each table that has enough, and stores it in the metadata.
 * Several nodes can train for one table, and the first to commit wins. Thread-safe.
 */
final class DictionaryTrainer {
    /** Bounds a stream's part of the metadata, and the tables whose samples are in memory. */
    static final int MAX_DICTIONARY_COUNT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(DictionaryTrainer.class);
    private static final int DICTIONARY_BYTES = 4 << 10;
    private static final int TRAINING_BYTES = 128 << 10;
    private static final int MAX_SAMPLE_BYTES = 4 << 10;

    /** The samples of one table. */
    private static final class SampleSet {
        @GuardedBy("this")
        final List<byte[]> rows = new ArrayList<>();

        @GuardedBy("this")
        int byteCount;
    }

    private final StreamId streamId;
    private final Metadata metadata;
    private final Executor executor;

    private final Cache<String, SampleSet> samplesByTable = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_DICTIONARY_COUNT)
            .build();

    DictionaryTrainer(StreamId streamId, Metadata metadata, Executor executor) {
        this.streamId = streamId;
        this.metadata = metadata;
        this.executor = executor;
    }

    void addSample(String table, Bytes row) {
        SampleSet samples = samplesByTable.asMap().computeIfAbsent(table, unused -> new SampleSet());
        synchronized (samples) {
            if (samples.byteCount >= TRAINING_BYTES) {
                return;
            }
            int length = Math.min(row.length(), MAX_SAMPLE_BYTES);
            samples.rows.add(Arrays.copyOfRange(row.array(), row.offset(), row.offset() + length));
            samples.byteCount += length;
            if (samples.byteCount < TRAINING_BYTES) {
                return;
            }
        }
        CompletableFuture.supplyAsync(() -> trainDictionary(table, samples), executor)
                .thenAccept(dictionary -> storeDictionary(dictionary).exceptionally(failure -> {
                    // The metadata had no quorum. The table's next rows start another attempt.
                    discardSamples(table);
                    return null;
                }))
                .exceptionally(failure -> {
                    // The samples stay, so that a table for which the library finds no dictionary is not tried in a
                    // loop.
                    LOG.info(
                            "The rows of table={} in streamId={} are compressed without a dictionary: {}",
                            table,
                            streamId,
                            ServiceException.unwrapFailure(failure).getMessage());
                    return null;
                });
    }

    void discardSamples(String table) {
        samplesByTable.invalidate(table);
    }

    private RowDictionary trainDictionary(String table, SampleSet samples) {
        ZstdDictTrainer trainer;
        synchronized (samples) {
            trainer = new ZstdDictTrainer(samples.byteCount, DICTIONARY_BYTES, CompressionContext.COMPRESSION_LEVEL);
            samples.rows.forEach(trainer::addSample);
        }
        ByteBuffer trained = trainer.trainSamplesDirect();
        byte[] content = new byte[trained.remaining()];
        trained.get(content);
        return new RowDictionary(
                streamId,
                (int) Bytes.wrap(content).computeHash(),
                table,
                Base64.getEncoder().encodeToString(content));
    }

    private CompletableFuture<?> storeDictionary(RowDictionary dictionary) {
        return metadata.update((metadataView, changes) -> {
            List<RowDictionary> stored = RowDictionary.listDictionaries(metadataView, streamId);
            if (metadataView.get(StreamRecord.TABLE.getKey(streamId)).isEmpty()
                    || stored.size() >= MAX_DICTIONARY_COUNT
                    || stored.stream().anyMatch(other -> other.table().equals(dictionary.table()))) {
                return;
            }
            // Two tables with the same rows yield the same dictionary, and each needs its own record.
            int id = dictionary.id();
            while (id == RowHeader.NO_DICTIONARY
                    || metadataView.get(RowDictionary.createKey(streamId, id)).isPresent()) {
                id++;
            }
            changes.put(
                    RowDictionary.createKey(streamId, id),
                    new RowDictionary(streamId, id, dictionary.table(), dictionary.content()));
        });
    }
}
