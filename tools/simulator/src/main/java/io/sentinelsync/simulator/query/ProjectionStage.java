package io.sentinelsync.simulator.query;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonNumber;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** The stages that reshape one document: {@code $project}, {@code $set} and {@code $unset}. */
final class ProjectionStage {
    /** A tree of field names, in which a node without children selects a whole value. */
    private static final class Selection {
        final Map<String, Selection> children = new HashMap<>();
    }

    private final Selection included = new Selection();
    private final Selection excluded = new Selection();
    private final Map<FieldPath, Expression> computedFields = new LinkedHashMap<>();

    /** The top-level fields that must be decoded, because only a part of them is selected or they are computed. */
    private final Set<String> rewrittenNames = new HashSet<>();

    private boolean isInclusion;

    private ProjectionStage() {}

    static ProjectionStage parseProject(BsonDocument specification) {
        var projection = new ProjectionStage();
        visitPaths("", specification, (path, value) -> {
            if (value.isBoolean() || value instanceof BsonNumber) {
                projection.selectPath(Values.isTruthy(value) ? projection.included : projection.excluded, path);
            } else {
                projection.addComputedField(path, value);
            }
        });
        if (!projection.excluded.children.isEmpty()) {
            // An exclusion keeps _id, and may say so.
            projection.included.children.remove(RawDocuments.ID_FIELD);
        }
        projection.isInclusion = !projection.included.children.isEmpty() || !projection.computedFields.isEmpty();
        if (projection.isInclusion) {
            if (projection.excluded.children.remove(RawDocuments.ID_FIELD) == null) {
                projection.included.children.putIfAbsent(RawDocuments.ID_FIELD, new Selection());
            }
            checkArgument(
                    projection.excluded.children.isEmpty(),
                    "An inclusion projection cannot exclude %s.",
                    projection.excluded.children.keySet());
        }
        return projection;
    }

    static ProjectionStage parseSet(BsonDocument specification) {
        var projection = new ProjectionStage();
        visitPaths("", specification, projection::addComputedField);
        return projection;
    }

    static ProjectionStage parseUnset(BsonValue specification) {
        var projection = new ProjectionStage();
        for (BsonValue path : specification instanceof BsonArray paths ? paths : List.of(specification)) {
            projection.selectPath(
                    projection.excluded, FieldPath.parse(path.asString().getValue()));
        }
        return projection;
    }

    Bytes applyTo(Bytes document) {
        Selection selection = isInclusion ? included : excluded;
        Bytes result = RawDocuments.selectFields(document, name -> keepsField(selection.children.get(name)));
        if (rewrittenNames.isEmpty()) {
            return result;
        }
        BsonDocument fields = RawDocuments.decodeFields(result, rewrittenNames);
        pruneValue(fields, selection);
        BsonDocument inputs = RawBson.wrapDocument(document);
        computedFields.forEach((path, expression) -> path.setValue(fields, expression.evaluate(inputs)));
        return RawDocuments.replaceFields(result, rewrittenNames, fields);
    }

    private boolean keepsField(@Nullable Selection selection) {
        return selection == null ? !isInclusion : isInclusion || !selection.children.isEmpty();
    }

    /** Removes the unselected parts of {@code value} and returns whether the rest is kept. */
    private boolean pruneValue(BsonValue value, Selection selection) {
        if (value instanceof BsonDocument document) {
            document.entrySet().removeIf(field -> {
                Selection child = selection.children.get(field.getKey());
                boolean isKept = (child == null || child.children.isEmpty())
                        ? keepsField(child)
                        : pruneValue(field.getValue(), child);
                return !isKept;
            });
        } else if (value instanceof BsonArray array) {
            array.removeIf(element -> !pruneValue(element, selection));
        }
        return value.getBsonType().isContainer() || !isInclusion;
    }

    private void selectPath(Selection root, FieldPath path) {
        Selection selection = root;
        for (String segment : path.segments()) {
            selection = selection.children.computeIfAbsent(segment, name -> new Selection());
        }
        if (path.segments().size() > 1) {
            rewrittenNames.add(path.getRoot());
        }
    }

    private void addComputedField(FieldPath path, BsonValue expression) {
        computedFields.put(path, Expression.parse(expression, new HashSet<>()));
        rewrittenNames.add(path.getRoot());
    }

    private static void visitPaths(
            String prefix, BsonDocument specification, BiConsumer<FieldPath, BsonValue> visitor) {
        specification.forEach((name, value) -> {
            if (value instanceof BsonDocument nested && !nested.isEmpty() && !Values.isOperatorDocument(nested)) {
                visitPaths(prefix + name + ".", nested, visitor);
            } else {
                visitor.accept(FieldPath.parse(prefix + name), value);
            }
        });
    }
}
