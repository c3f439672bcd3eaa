package io.sentinelsync.rules.runtime;

import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.bson.BsonTranscoder;
import io.sentinelsync.rules.bson.DocumentView;
import io.sentinelsync.rules.bson.FieldTable;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Projection;
import io.sentinelsync.rules.value.EvaluationException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates the row queries of one collection. Each distinct projection is encoded at most once. Immutable. */
public final class CollectionEvaluator {
    private static final int NO_ENCODER = -1;

    private record CompiledSource(BucketSource source, SelectionEvaluator<DocumentView> selection, int encoderIndex) {}

    private record RowIdentity(String bucket, String table, String id) {}

    private final FieldTable fields = new FieldTable();
    private final List<CompiledSource> sources = new ArrayList<>();
    private final List<RowEncoder> encoders = new ArrayList<>();
    private final BsonTranscoder transcoder;

    public CollectionEvaluator(List<BucketSource> bucketSources, BsonTranscoder transcoder) {
        this.transcoder = transcoder;
        ExpressionCompiler<DocumentView> compiler = createCompiler(fields);
        Map<Projection, Integer> encoderIndexes = new LinkedHashMap<>();
        for (BucketSource source : bucketSources) {
            Projection projection = source.query().projection();
            int encoderIndex = projection == null
                    ? NO_ENCODER
                    : encoderIndexes.computeIfAbsent(projection, key -> encoderIndexes.size());
            sources.add(new CompiledSource(
                    source, new SelectionEvaluator<>(source.query().selection(), compiler), encoderIndex));
        }
        encoderIndexes.keySet().forEach(projection -> encoders.add(new RowEncoder(projection, fields, compiler)));
    }

    /** Compiles and evaluates one expression that reads no array element. For diagnostics, not for replication. */
    public @Nullable Object evaluateExpression(Expr expression, String collection, Bytes bson) {
        var expressionFields = new FieldTable();
        var evaluator = createCompiler(expressionFields).compileExpression(expression);
        return evaluator.evaluate(
                new DocumentView(collection, bson, expressionFields, transcoder), ExpressionCompiler.NO_ELEMENTS);
    }

    public List<BucketRow> evaluateDocument(String collection, Bytes bson) {
        BucketSource currentSource = null;
        String currentBucket = null;
        try {
            var document = new DocumentView(collection, bson, fields, transcoder);
            var encodedRows = new RowEncoder.Row[encoders.size()];
            List<BucketRow> rows = new ArrayList<>(0);
            for (CompiledSource source : sources) {
                currentSource = source.source();
                List<List<String>> tuples = source.selection().selectTuples(document);
                for (int i = 0; i < tuples.size(); i++) {
                    currentBucket = formatBucketName(source, tuples.get(i));
                    rows.add(createRow(source, currentBucket, tuples.get(i), document, encodedRows));
                }
            }
            if (document.hasReadInvalidUtf8()) {
                rows.replaceAll(row -> new BucketRow(row.bucket(), row.table(), row.id(), row.data(), true));
            }
            return rows.size() < 2 ? rows : removeDuplicates(rows);
        } catch (EvaluationException e) {
            String rule = currentSource == null
                    ? ""
                    : " in rule '%s' (line %d)".formatted(currentSource.ruleName(), currentSource.line());
            throw new DocumentRejectedException(
                    "A document of collection '%s' failed%s: %s. It is in no bucket until a write corrects it."
                            .formatted(collection, rule, e.getMessage()),
                    currentBucket,
                    e);
        }
    }

    public boolean mayYieldRows(String collection, Bytes bson) {
        try {
            var document = new DocumentView(collection, bson, fields, transcoder);
            for (CompiledSource source : sources) {
                if (source.selection().passesInputFilters(document)) {
                    return true;
                }
            }
            return false;
        } catch (EvaluationException e) {
            // The stream must evaluate the document, to count it as rejected.
            return true;
        }
    }

    long computeShardMask(String collection, Bytes bson, int shardCount) {
        try {
            var document = new DocumentView(collection, bson, fields, transcoder);
            long mask = 0;
            for (CompiledSource source : sources) {
                for (List<String> tuple : source.selection().selectTuples(document)) {
                    mask |= 1L
                            << Buckets.getShardIndex(Buckets.getPartition(formatBucketName(source, tuple)), shardCount);
                }
            }
            return mask;
        } catch (EvaluationException e) {
            return CompiledRules.ALL_SHARDS;
        }
    }

    /** The tuple of a lookup row continues with its outputs after the bucket's key. */
    private static String formatBucketName(CompiledSource compiled, List<String> tuple) {
        return ParameterEncoding.formatBucketName(
                compiled.source().prefix(),
                compiled.encoderIndex() == NO_ENCODER
                        ? tuple.subList(0, compiled.source().query().keyCount())
                        : tuple);
    }

    private BucketRow createRow(
            CompiledSource compiled,
            String bucket,
            List<String> tuple,
            DocumentView document,
            RowEncoder.Row[] encodedRows) {
        int encoderIndex = compiled.encoderIndex();
        if (encoderIndex == NO_ENCODER) {
            int keyCount = compiled.source().query().keyCount();
            List<String> outputs = tuple.subList(keyCount, tuple.size());
            return new BucketRow(
                    bucket,
                    document.getCollection(),
                    String.join(",", outputs),
                    ParameterEncoding.encodeLookupRow(outputs));
        }
        if (encodedRows[encoderIndex] == null) {
            encodedRows[encoderIndex] = encoders.get(encoderIndex).encodeRow(document);
        }
        RowEncoder.Row row = encodedRows[encoderIndex];
        return new BucketRow(bucket, row.table(), row.id(), row.data());
    }

    /** Keeps the last row of each identity, as a client that received them all would. */
    private static List<BucketRow> removeDuplicates(List<BucketRow> rows) {
        Map<RowIdentity, BucketRow> distinctRows = new LinkedHashMap<>();
        for (BucketRow row : rows) {
            distinctRows.put(new RowIdentity(row.bucket(), row.table(), row.id()), row);
        }
        return distinctRows.size() == rows.size() ? rows : new ArrayList<>(distinctRows.values());
    }

    private static ExpressionCompiler<DocumentView> createCompiler(FieldTable fields) {
        return new ExpressionCompiler<>(leaf -> {
            if (leaf instanceof Expr.CollectionName) {
                return (document, elements) -> document.getCollection();
            }
            int slot = fields.addField(((Expr.Field) leaf).name());
            return (document, elements) -> document.getValue(slot);
        });
    }
}
