package io.sentinelsync.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.source.RawBson;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentGeneratorTest {
    @Test
    void generatesTheSameValidDocumentsAfterAJsonRoundTrip() {
        Map<String, FieldType> fields = Maps.uniqueIndex(List.of(FieldType.values()), FieldType::name);
        var baseData = new BaseData(
                3,
                List.of(new SeededCollection(
                        "orders",
                        List.of(2, 0, 3),
                        1000,
                        RandomValue.createLognormal(1500, 0.6, 64_000),
                        fields,
                        2.2)));
        DocumentGenerator generator = baseData.createGenerator("orders");
        DocumentGenerator copy =
                Json.decode(Json.encode(baseData), BaseData.class).createGenerator("orders");

        for (int ordinal = 0; ordinal < 5000; ordinal++) {
            RawBsonDocument document = generator.generateDocument(ordinal);
            assertThat(RawDocuments.encodeDocument(document.decode(new BsonDocumentCodec())))
                    .isEqualTo(RawBson.encodeDocument(copy.generateDocument(ordinal)));
            assertThat(document.getByteLength()).isEqualTo(generator.getSizeBytes(ordinal));
            assertThat(document.getInt32("owner").getValue()).isEqualTo(ordinal / 1000);
            assertThat(document.getInt32("region").getValue()).isEqualTo(ordinal < 2000 ? 0 : 2);
        }
        assertThat(generator.getDocumentCount()).isEqualTo(5000);
        assertThat(IntStream.range(0, 5000)
                        .map(generator::getSizeBytes)
                        .average()
                        .orElseThrow())
                .isCloseTo(1500, withinPercentage(3));
        assertThat(IntStream.range(0, 5000)
                        .filter(id -> generator.getSample(id) < 2000)
                        .count())
                .isBetween(900L, 1100L);
    }

    @ParameterizedTest
    @CsvSource({"TEXT, 1.5", "TEXT, 2.2", "TEXT, 5", "TEXT, 10", "BINARY, 1", "BINARY, 2.2", "BINARY, 5"})
    void padsWithTheConfiguredCompressionRatio(FieldType type, double ratio) {
        var collection = new SeededCollection(
                "files", List.of(1), 1, RandomValue.createConstant(20_000), Map.of("content", type), ratio);
        byte[] document =
                new BaseData(1, List.of(collection)).createGenerator("files").generateBytes(0, 0, 0);
        var deflater = new Deflater();
        deflater.setInput(document);
        deflater.finish();
        int compressedBytes = deflater.deflate(new byte[30_000]);
        deflater.end();

        assertThat((double) document.length / compressedBytes).isCloseTo(ratio, withinPercentage(12));
    }

    @Test
    void readsConstantsAndMixturesFromJson() {
        RandomValue mixture = Json.decode(Bytes.fromUtf8("""
                {"distribution": "mixture", "components": [
                  {"weight": 3, "value": 10}, {"weight": 1, "value": {"distribution": "uniform", "min": 1, "max": 3}}]}
                """), RandomValue.class);
        var random = new SplittableRandom(1);
        long[] counts = LongStream.generate(() -> mixture.sampleCount(random))
                .limit(10_000)
                .toArray();

        assertThat(counts).containsOnly(1, 2, 3, 10);
        assertThat(mixture.computeMean())
                .isEqualTo(8)
                .isCloseTo(Arrays.stream(counts).average().orElseThrow(), withinPercentage(2));
    }
}
