package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

/** Each document has one row in two buckets. Its index record must not depend on whether the row is compressed. */
class EvaluatedRowCompressionTest {
    private static final String TABLE = "jobs";
    private static final Bytes COMPRESSED = Bytes.fromUtf8("compressed");
    private static final Chunk.ScannedDocument FIRST = createDocument(1);
    private static final Chunk.ScannedDocument SECOND = createDocument(2);

    private final List<Bytes> compressorInputs = new ArrayList<>();

    private final DocumentEvaluator evaluator = new DocumentEvaluator(
                    (collection, bson) ->
                            List.of(new BucketRow("a", TABLE, "id", bson), new BucketRow("b", TABLE, "id", bson)),
                    null,
                    null)
            .withCompression((bucket, table, plain) -> {
                assertThat(table).isEqualTo(TABLE);
                compressorInputs.add(plain);
                return COMPRESSED;
            });

    @Test
    void compressesRowOfEventOnce() {
        var change = new ChangeEvent.DocumentChange("source", SECOND.key(), SECOND.document());

        var document =
                (EvaluatedDocument) evaluator.evaluateEvents(List.of(change)).get(0);

        checkSecondDocument(document.indexRecord(), document.rows());
    }

    @Test
    void compressesOnlySelectedRowsOfChunk() {
        var chunk = EncodedChunk.encodeShards(
                        "source",
                        new Chunk(null, List.of(FIRST, SECOND), KeyRange.ALL, null),
                        evaluator,
                        List.of(new ShardId(1)))
                .get(0);
        var selection = new BitSet();
        selection.set(1);

        var document = EncodedChunk.readDocument(new BinaryReader(chunk.selectDocuments(selection)));

        checkSecondDocument(document.indexRecord(), document.rows());
    }

    private void checkSecondDocument(Bytes indexRecord, List<Row> rows) {
        EvaluatedDocument plain = evaluator.evaluateDocument("source", SECOND.key(), SECOND.document());
        assertThat(indexRecord).isEqualTo(plain.indexRecord());
        assertThat(rows).extracting(Row::data).containsExactly(COMPRESSED, COMPRESSED);
        assertThat(compressorInputs).containsExactly(SECOND.document());
    }

    private static Chunk.ScannedDocument createDocument(int id) {
        return new Chunk.ScannedDocument(DocumentKey.fromBsonValue(new BsonInt32(id)), Bytes.fromUtf8("row " + id));
    }
}
