package io.sentinelsync.simulator.query;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A compiled update: a replacement document or a list of operators. */
public final class Update {
    private static final ImmutableSet<String> ID_ONLY = ImmutableSet.of(RawDocuments.ID_FIELD);

    private record Modification(String operator, FieldPath path, BsonValue operand) {}

    private final @Nullable BsonDocument replacement;
    private final List<Modification> modifications = new ArrayList<>();
    private final Set<String> fieldNames = new HashSet<>();
    private final long nowMillis;

    /** {@code nowMillis} is the value of {@code $currentDate}. */
    public Update(@Nullable BsonValue specification, long nowMillis) {
        if (!(specification instanceof BsonDocument document)) {
            throw CommandException.createUnsupported(
                    "update form", specification instanceof BsonArray ? "pipeline" : String.valueOf(specification));
        }
        this.nowMillis = nowMillis;
        replacement = Values.isOperatorDocument(document) ? null : document;
        if (replacement == null) {
            document.forEach((operator, fields) -> fields.asDocument()
                    .forEach((path, operand) ->
                            addModification(new Modification(operator, FieldPath.parse(path), operand))));
        }
    }

    public Bytes applyTo(Bytes document) {
        return applyTo(document, false);
    }

    /** Returns the document that an upsert inserts, which has {@code generatedId} unless it gets another. */
    public Bytes createDocument(BsonDocument query, BsonValue generatedId) {
        var initial = new BsonDocument();
        Filter.visitConjuncts(query, (name, condition) -> {
            BsonValue value = Filter.findRequiredValue(condition);
            if (value != null && !name.startsWith("$")) {
                FieldPath.parse(name).setValue(initial, value);
            }
        });
        var document = new BsonDocument(RawDocuments.ID_FIELD, generatedId);
        document.putAll(RawDocuments.decodeDocument(applyTo(RawDocuments.encodeDocument(initial), true)));
        return RawDocuments.encodeDocument(document);
    }

    private void addModification(Modification modification) {
        for (Modification earlier : modifications) {
            if (earlier.path().overlapsPath(modification.path())) {
                throw ServerCode.CONFLICTING_UPDATE_OPERATORS.createError(
                        "The update of path=%s conflicts with that of path=%s.", modification.path(), earlier.path());
            }
        }
        modifications.add(modification);
        fieldNames.add(modification.path().getRoot());
        if (modification.operator().equals("$rename")) {
            fieldNames.add(FieldPath.parse(modification.operand().asString().getValue())
                    .getRoot());
        }
    }

    private Bytes applyTo(Bytes document, boolean isInsert) {
        BsonDocument fields = RawDocuments.decodeFields(document, replacement == null ? fieldNames : ID_ONLY);
        DocumentKey previousKey = findKey(fields);
        if (replacement != null) {
            fields.putAll(replacement);
        }
        for (Modification modification : modifications) {
            if (isInsert || !modification.operator().equals("$setOnInsert")) {
                modification.path().setValue(fields, computeValue(modification, fields));
            }
        }
        if (previousKey != null && !previousKey.equals(findKey(fields))) {
            throw ServerCode.IMMUTABLE_FIELD.createError(
                    "The update would change the immutable _id of %s.", previousKey);
        }
        return RawDocuments.checkSize(
                replacement == null
                        ? RawDocuments.replaceFields(document, fieldNames, fields)
                        : RawDocuments.encodeDocument(fields));
    }

    private static @Nullable DocumentKey findKey(BsonDocument fields) {
        BsonValue id = fields.get(RawDocuments.ID_FIELD);
        return id == null ? null : DocumentKey.fromBsonValue(id);
    }

    /** Returns the new value at the modification's path, or null to remove it. */
    private @Nullable BsonValue computeValue(Modification modification, BsonDocument fields) {
        BsonValue current = modification.path().getValue(fields);
        BsonValue operand = modification.operand();
        return switch (modification.operator()) {
            case "$set", "$setOnInsert" -> operand;
            case "$unset" -> null;
            case "$inc" -> Values.addNumbers(requireNonNullElse(current, new BsonInt32(0)), operand);
            case "$mul" -> Values.multiplyNumbers(requireNonNullElse(current, new BsonInt32(0)), operand);
            case "$min" -> current == null || Values.compareValues(operand, current) < 0 ? operand : current;
            case "$max" -> current == null || Values.compareValues(operand, current) > 0 ? operand : current;
            case "$currentDate" ->
                operand.equals(new BsonDocument("$type", new BsonString("timestamp")))
                        ? new BsonTimestamp((int) (nowMillis / 1000), 1)
                        : new BsonDateTime(nowMillis);
            case "$push" -> appendElements(current, operand, false);
            case "$addToSet" -> appendElements(current, operand, true);
            case "$pull" ->
                current == null
                        ? null
                        : new BsonArray(current.asArray().stream()
                                .filter(FieldConditions.parseElementCondition(operand)
                                        .negate())
                                .toList());
            case "$pop" -> {
                if (current != null && !current.asArray().isEmpty()) {
                    current.asArray()
                            .remove(
                                    operand.asNumber().intValue() < 0
                                            ? 0
                                            : current.asArray().size() - 1);
                }
                yield current;
            }
            case "$rename" -> {
                if (current != null) {
                    FieldPath.parse(operand.asString().getValue()).setValue(fields, current);
                }
                yield null;
            }
            default -> throw CommandException.createUnsupported("update operator", modification.operator());
        };
    }

    private static BsonArray appendElements(@Nullable BsonValue current, BsonValue operand, boolean skipsDuplicates) {
        List<BsonValue> additions = List.of(operand);
        if (Values.isOperatorDocument(operand)) {
            Set<String> modifiers = operand.asDocument().keySet();
            if (!modifiers.equals(Set.of("$each"))) {
                throw CommandException.createUnsupported("array modifiers", modifiers.toString());
            }
            additions = operand.asDocument().getArray("$each");
        }
        BsonArray array = current == null ? new BsonArray() : current.asArray();
        for (BsonValue addition : additions) {
            if (!skipsDuplicates || array.stream().noneMatch(element -> Values.compareValues(element, addition) == 0)) {
                array.add(addition);
            }
        }
        return array;
    }
}
