package io.sentinelsync.rules.runtime;

import static io.sentinelsync.rules.runtime.ExpressionCompiler.NO_ELEMENTS;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.bson.DocumentView;
import io.sentinelsync.rules.bson.FieldTable;
import io.sentinelsync.rules.plan.Expr;
import io.sentinelsync.rules.plan.Projection;
import io.sentinelsync.rules.plan.Projection.Wildcard;
import io.sentinelsync.rules.runtime.ExpressionCompiler.Evaluator;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonOutput;
import io.sentinelsync.rules.value.SqlValues;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A compiled {@link Projection}. Fields that are selected unchanged are transcoded without decoding. Immutable. */
final class RowEncoder {
    private static final int COMPUTED = -1;
    private static final int MAX_INITIAL_CAPACITY = 16 << 10;

    record Row(String table, String id, Bytes data) {}

    private record Candidate(int fieldSlot, boolean isOptional, Evaluator<DocumentView> evaluator) {}

    private record Column(Bytes encodedKey, boolean isId, List<Candidate> candidates) {}

    private final Projection projection;
    private final List<Column> columns = new ArrayList<>();
    private final BitSet namedSlots = new BitSet();
    private final int documentKeySlot;

    RowEncoder(Projection projection, FieldTable fields, ExpressionCompiler<DocumentView> compiler) {
        this.projection = projection;
        documentKeySlot = fields.addField("_id");
        for (Projection.OutputColumn column : projection.columns()) {
            List<Candidate> candidates = column.candidates().stream()
                    .map(candidate -> new Candidate(
                            candidate.value() instanceof Expr.Field field ? fields.addField(field.name()) : COMPUTED,
                            candidate.isOptional(),
                            compiler.compileExpression(candidate.value())))
                    .toList();
            Bytes encodedKey = Bytes.fromUtf8(JsonOutput.formatValue(column.name()) + ":");
            columns.add(new Column(encodedKey, column.name().equals("id"), candidates));
            if (projection.wildcard() != Wildcard.NONE) {
                namedSlots.set(fields.addField(column.name()));
            }
        }
    }

    Row encodeRow(DocumentView document) {
        var output = new JsonOutput(Math.min(document.getByteCount() / 4 * 5 + 96, MAX_INITIAL_CAPACITY));
        output.writeByte('{');
        String id = "";
        for (Column column : columns) {
            Object value = writeColumn(column, document, output);
            if (column.isId() && value != null) {
                id = SqlValues.toText(value);
            }
        }
        if (id.isEmpty() || InvalidUtf8.hasMarker(id)) {
            // A client keeps one row for each ID, so documents would overwrite each other if they shared the empty ID,
            // or an ID in which U+FFFD replaces different bytes.
            id = BucketRow.GENERATED_ID_PREFIX + document.formatRawValue(documentKeySlot);
        }
        if (projection.wildcard() != Wildcard.NONE) {
            document.writeFields(namedSlots, projection.wildcard() == Wildcard.ALL_FIELDS, output);
        }
        output.closeContainer('}');
        return new Row(Objects.requireNonNullElse(projection.table(), document.getCollection()), id, output.toBytes());
    }

    /** Writes the column unless it is omitted. Returns its value if it is computed or is the ID. */
    private static @Nullable Object writeColumn(Column column, DocumentView document, JsonOutput output) {
        Bytes key = column.encodedKey();
        for (Candidate candidate : column.candidates()) {
            int slot = candidate.fieldSlot();
            if (slot != COMPUTED && !document.hasField(slot)) {
                if (!candidate.isOptional()) {
                    return null;
                }
            } else if (slot == COMPUTED || column.isId()) {
                Object value = candidate.evaluator().evaluate(document, NO_ELEMENTS);
                if (!(value instanceof Bytes)) {
                    output.writeBytes(key.array(), key.offset(), key.length());
                    output.writeValue(value);
                    output.writeByte(',');
                    return value;
                }
            } else if (!document.isBlob(slot)) {
                output.writeBytes(key.array(), key.offset(), key.length());
                document.writeValue(slot, output);
                output.writeByte(',');
                return null;
            }
        }
        return null;
    }
}
