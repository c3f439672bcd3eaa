package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.compression.RowCompressor;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A sample has a dictionary's metadata key, its record, and one row in three forms: plain, compressed without the dictionary and
 * compressed with it. Compressors may choose other bytes for the same row, so samples are only read.
 */
class StoredRowTest {
    private static final StreamId STREAM_ID = new StreamId(1);

    @Test
    void readsEveryFormOfRow() throws IOException {
        List<String> current = createSample();
        StoredSamples.writeLines("rows-compressed.txt", current);

        for (List<String> sample : List.of(
                current, StoredSamples.readText("rows-compressed-1.txt").lines().toList())) {
            var metadata = new FakeMetadata();
            metadata.update((metadataView, changes) -> changes.put(
                    new MetadataKey<>(sample.get(0), JsonNode.class),
                    Json.decode(Bytes.fromUtf8(sample.get(1)), JsonNode.class)));
            var decompressor = new RowDecompressor(STREAM_ID, metadata);

            assertThat(sample.subList(2, 5))
                    .doesNotHaveDuplicates()
                    .map(row ->
                            decompressor.decompressRow(Bytes.wrap(HexFormat.of().parseHex(row))))
                    .containsOnly(createRow(0));
        }
    }

    private static List<String> createSample() {
        var metadata = new FakeMetadata();
        metadata.update((metadataView, changes) -> changes.put(
                StreamRecord.TABLE.getKey(STREAM_ID), new StreamRecord(STREAM_ID, "default", 1, "", false)));
        var compressor = new RowCompressor(STREAM_ID, metadata, Runnable::run);
        Bytes withoutDictionary = compressor.compressRow("a", "jobs", createRow(0));
        IntStream.range(1, 1000).forEach(id -> compressor.compressRow("a", "jobs", createRow(id)));
        RowDictionary dictionary =
                RowDictionary.listDictionaries(metadata.getView(), STREAM_ID).get(0);
        return List.of(
                RowDictionary.createKey(STREAM_ID, dictionary.id()).name(),
                Json.encode(dictionary).toUtf8(),
                createRow(0).toString(),
                withoutDictionary.toString(),
                compressor.compressRow("a", "jobs", createRow(0)).toString());
    }

    private static Bytes createRow(int id) {
        return Bytes.fromUtf8("{\"id\":%d,\"notes\":\"%s\"}".formatted(id, "Replace the seal, café. ".repeat(8)));
    }
}
