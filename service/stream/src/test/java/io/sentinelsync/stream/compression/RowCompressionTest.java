package io.sentinelsync.stream.compression;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCompressionTest {
    private static final StreamId STREAM_ID = new StreamId(1);
    private static final String BUCKET = "orders[1]";
    private static final int TRAINING_ROW_COUNT = 1000;

    private final FakeMetadata metadata = createMetadata();
    private final RowCompressor compressor = createCompressor(Runnable::run);
    private final RowDecompressor decompressor = new RowDecompressor(STREAM_ID, metadata);

    @Test
    void restoresRowsOfEverySizeOnManyThreadsWithAndWithoutDictionary() {
        writeRows(compressor, "trained");

        IntStream.range(0, 400).parallel().forEach(index -> {
            Bytes plain = Bytes.fromUtf8(createRow(index).toUtf8().repeat(index % 50 == 0 ? 5000 : index % 7));
            Bytes stored = compressor.compressRow(BUCKET, index % 2 == 0 ? "trained" : "table" + index, plain);

            assertThat(stored.length()).isLessThanOrEqualTo(plain.length());
            assertThat(createPut(BUCKET, stored).getPlainDataLength()).isEqualTo(plain.length());
            assertThat(decompressor.decompressRow(stored)).isEqualTo(plain);
        });
    }

    @Test
    void restoresRowsWhenDictionariesOutnumberIdleContexts() {
        List<String> tables = List.of("orders", "tasks");
        for (String table : tables) {
            IntStream.range(0, TRAINING_ROW_COUNT)
                    .forEach(index -> compressor.compressRow(BUCKET, table, createTableRow(table, index)));
        }
        // Each compressor has its own copies of the dictionaries, and so needs its own contexts.
        for (int index = 0; index < 2 * CompressionContext.MAX_IDLE_COUNT; index++) {
            String table = tables.get(Integer.bitCount(index) % 2);
            Bytes plain = createTableRow(table, index);
            Bytes stored = createCompressor(Runnable::run).compressRow(BUCKET, table, plain);

            assertThat(getDictionaryId(stored)).isNotEqualTo(RowHeader.NO_DICTIONARY);
            assertThat(decompressor.decompressRow(stored)).isEqualTo(plain);
        }
    }

    @Test
    void usesDictionaryUpToItsRowSizeLimit() {
        int dictionaryId = getDictionaryId(writeRows(compressor, "orders"));
        int maxBytes = CompressionContext.MAX_DICTIONARY_ROW_BYTES;
        Bytes text = Bytes.fromUtf8(createRow(0).toUtf8().repeat(200));
        byte[] incompressible = new byte[maxBytes];
        new Random(1).nextBytes(incompressible);

        Bytes atLimit = compressor.compressRow(BUCKET, "orders", text.slice(1, maxBytes));
        Bytes aboveLimit = compressor.compressRow(BUCKET, "orders", text.slice(1, maxBytes + 1));

        assertThat(getDictionaryId(atLimit)).isEqualTo(dictionaryId);
        assertThat(decompressor.decompressRow(atLimit)).isEqualTo(text.slice(1, maxBytes));
        assertThat(getDictionaryId(aboveLimit)).isEqualTo(RowHeader.NO_DICTIONARY);
        assertThat(decompressor.decompressRow(aboveLimit)).isEqualTo(text.slice(1, maxBytes + 1));
        assertThat(compressor.compressRow(BUCKET, "orders", Bytes.wrap(incompressible)))
                .isEqualTo(Bytes.wrap(incompressible));
    }

    @Test
    void usesDictionaryOnlyOnceItIsInMetadataAndKeepsFirstOfTwoNodes() {
        List<Runnable> trainingTasks = new ArrayList<>();
        RowCompressor first = createCompressor(trainingTasks::add);
        RowCompressor second = createCompressor(trainingTasks::add);
        second.compressRow(BUCKET, "orders", createRow(-1));
        Bytes untrained = writeRows(first, "orders");
        writeRows(second, "orders");
        assertThat(trainingTasks).hasSize(2);
        assertThat(getDictionaryId(untrained)).isEqualTo(RowHeader.NO_DICTIONARY);

        trainingTasks.get(0).run();
        List<RowDictionary> stored = listDictionaries();
        trainingTasks.get(1).run();

        assertThat(listDictionaries()).hasSize(1).isEqualTo(stored);
        Bytes trained = writeRows(second, "orders");
        assertThat(getDictionaryId(trained)).isEqualTo(stored.get(0).id());
        assertThat(trained.length()).isLessThan(untrained.length() / 2);
    }

    @Test
    void boundsDictionariesOfStreamAndSeparatesTablesWithEqualRows() {
        for (int index = 0; index < DictionaryTrainer.MAX_DICTIONARY_COUNT + 2; index++) {
            assertThat(decompressor.decompressRow(writeRows(compressor, "table" + index)))
                    .isEqualTo(createRow(TRAINING_ROW_COUNT));
        }

        assertThat(listDictionaries()).hasSize(DictionaryTrainer.MAX_DICTIONARY_COUNT);
    }

    @Test
    void leavesLookupRowsPlain() {
        Bytes plain = Bytes.fromUtf8("a".repeat(1000));

        assertThat(compressor.compressRow(Buckets.LOOKUP_PREFIX + "crews", "crews", plain))
                .isSameAs(plain);

        assertThat(compressor.compressRow(BUCKET, "orders", plain).length()).isLessThan(100);
    }

    @Test
    void readsDictionaryFromQuorumIfLocalCopyLags() {
        var beforeTraining = metadata.getView();
        Bytes row = writeRows(compressor, "orders");
        List<Operation> operations = List.of(createPut("a", row), createPut("b", row));
        metadata.staleCopy = beforeTraining;

        assertThat(decompressor.hasDictionaries(operations)).isFalse();
        assertThat(decompressor.decompressRepeatedRows(operations)).isEqualTo(operations);
        assertThatThrownBy(() -> decompressor.decompressRow(row))
                .matches(failure -> ServiceException.hasCode(failure, CompressionError.ROW_DICTIONARY_MISSING));

        decompressor.loadDictionaries(operations).join();
        assertThat(decompressor.decompressRow(row)).isEqualTo(createRow(TRAINING_ROW_COUNT));
        assertThat(metadata.readLatest().join().list(RowDictionary.Loss.TABLE)).isEmpty();
    }

    @Test
    void decompressesRowOfSeveralBucketsOnceWithinMemoryLimit() {
        Bytes single = writeRows(compressor, "orders");
        List<Operation> operations = new ArrayList<>(List.of(createPut("a", single)));
        for (int index = 0; index < 5; index++) {
            Bytes large = compressor.compressRow(BUCKET, "orders", Bytes.wrap(new byte[(10 << 20) + index]));
            operations.addAll(List.of(createPut("a", large), createPut("b", large)));
        }

        List<Operation> result = decompressor.decompressRepeatedRows(operations);

        assertThat(result.get(0).data()).isSameAs(single);
        assertThat(result.get(1).data()).isSameAs(result.get(2).data());
        assertThat(result.stream().map(put -> put.data().length() >> 20))
                .containsExactly(0, 10, 10, 10, 10, 0, 0, 0, 0, 0, 0);
    }

    @Test
    void keepsDictionariesUntilStreamIsDeletedAndExportsNone() {
        Bytes row = writeRows(compressor, "orders");
        metadata.update(RowDictionary::removeUnusedDictionaries);
        assertThat(listDictionaries()).hasSize(1);
        assertThat(MetadataBackup.exportMetadata(metadata.getView()).toUtf8())
                .doesNotContain(RowDictionary.TABLE.prefix());
        decompressor.decompressRow(row);

        metadata.update((metadataView, changes) -> changes.remove(StreamRecord.TABLE.getKey(STREAM_ID)));
        metadata.update(RowDictionary::removeUnusedDictionaries);
        writeRows(compressor, "late");

        assertThat(listDictionaries()).isEmpty();
        assertThat(decompressor.decompressRow(row)).isEqualTo(createRow(TRAINING_ROW_COUNT));
    }

    @Test
    void refusesRowOfLaterFormatVersion() {
        byte[] row = writeRows(compressor, "orders").toArray();
        row[1]++;

        assertThatThrownBy(() -> decompressor.decompressRow(Bytes.wrap(row)))
                .matches(failure -> ServiceException.hasCode(failure, CoreError.UNKNOWN_FORMAT_VERSION));
    }

    private RowCompressor createCompressor(Executor trainingExecutor) {
        return new RowCompressor(STREAM_ID, metadata, trainingExecutor);
    }

    private List<RowDictionary> listDictionaries() {
        return RowDictionary.listDictionaries(metadata.getView(), STREAM_ID);
    }

    /** Compresses enough rows to train a dictionary, and returns the last. */
    private static Bytes writeRows(RowCompressor writer, String table) {
        IntStream.range(0, TRAINING_ROW_COUNT).forEach(index -> writer.compressRow(BUCKET, table, createRow(index)));
        return writer.compressRow(BUCKET, table, createRow(TRAINING_ROW_COUNT));
    }

    private static Bytes createRow(int id) {
        return Bytes.fromUtf8("""
                {"id":%d,"status":"scheduled","priority":"normal","customer_reference":"%x","address":"12 Große Straße",\
                "instructions":"Ring the bell at the side entrance","notes":"none none none none none none none none"}\
                """.formatted(id, new Random(id).nextLong()));
    }

    private static Bytes createTableRow(String table, int id) {
        return Bytes.fromUtf8(createRow(id).toUtf8().replace("none", table));
    }

    private static int getDictionaryId(Bytes row) {
        return requireNonNull(RowHeader.findHeader(row)).dictionaryId();
    }

    private static Operation createPut(String bucket, Bytes row) {
        return new Operation(bucket, 1, Operation.Kind.PUT, 0, Bytes.EMPTY, row);
    }

    private static FakeMetadata createMetadata() {
        var created = new FakeMetadata();
        created.update((metadataView, changes) -> changes.put(
                StreamRecord.TABLE.getKey(STREAM_ID), new StreamRecord(STREAM_ID, "default", 1, "", false)));
        return created;
    }
}
