package io.sentinelsync.simulator.query;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A dotted path into a document. Numeric segments also index arrays. */
public record FieldPath(List<String> segments) {
    private static final int MAX_SEGMENT_COUNT = 100;
    private static final int MAX_ARRAY_INDEX = 1_500_000;

    public static FieldPath parse(String path) {
        List<String> segments =
                path.indexOf('.') < 0 ? List.of(path) : Splitter.on('.').splitToList(path);
        for (String segment : segments) {
            if (segment.isEmpty() || segment.startsWith("$") || segments.size() > MAX_SEGMENT_COUNT) {
                throw CommandException.createUnsupported("field path", '"' + path + '"');
            }
        }
        return new FieldPath(segments);
    }

    public String getRoot() {
        return segments.get(0);
    }

    /** Returns whether one path equals or contains the other. */
    boolean overlapsPath(FieldPath other) {
        int count = Math.min(segments.size(), other.segments.size());
        return getRoot().equals(other.getRoot()) && segments.subList(0, count).equals(other.segments.subList(0, count));
    }

    /** Returns the values that a query sees: the path continues through every document of an array. */
    List<BsonValue> findValues(BsonDocument document) {
        List<BsonValue> values = new ArrayList<>(1);
        collectValues(document, 0, values);
        return values;
    }

    /** Returns {@link #findValues} with each array replaced by its elements. */
    public List<BsonValue> findElements(BsonDocument document) {
        return findValues(document).stream()
                .flatMap(value -> value.isArray() ? value.asArray().stream() : Stream.of(value))
                .toList();
    }

    @Nullable
    BsonValue getValue(BsonDocument document) {
        return getChild(getParent(document), segments.get(segments.size() - 1));
    }

    /** Sets the value, creating missing parents, or removes it if {@code value} is null. */
    void setValue(BsonDocument document, @Nullable BsonValue value) {
        String name = segments.get(segments.size() - 1);
        if (value == null) {
            BsonValue parent = getParent(document);
            if (parent instanceof BsonDocument fields) {
                fields.remove(name);
            } else if (parent != null && getChild(parent, name) != null) {
                setChild(parent, name, BsonNull.VALUE);
            }
            return;
        }
        BsonValue parent = document;
        for (int index = 0; index < segments.size() - 1; index++) {
            BsonValue child = getChild(parent, segments.get(index));
            if (child == null) {
                child = new BsonDocument();
                setChild(parent, segments.get(index), child);
            }
            parent = child;
        }
        setChild(parent, name, value);
    }

    @Override
    public String toString() {
        return String.join(".", segments);
    }

    private void collectValues(BsonValue value, int depth, List<BsonValue> values) {
        if (depth == segments.size()) {
            values.add(value);
            return;
        }
        BsonValue child = getChild(value, segments.get(depth));
        if (child != null) {
            collectValues(child, depth + 1, values);
        } else if (value instanceof BsonArray array) {
            array.stream().filter(BsonValue::isDocument).forEach(element -> collectValues(element, depth, values));
        }
    }

    private @Nullable BsonValue getParent(BsonDocument document) {
        BsonValue parent = document;
        for (int index = 0; index < segments.size() - 1; index++) {
            parent = getChild(parent, segments.get(index));
        }
        return parent;
    }

    private static @Nullable BsonValue getChild(@Nullable BsonValue parent, String name) {
        if (parent instanceof BsonArray array) {
            Integer index = Ints.tryParse(name);
            return index != null && index >= 0 && index < array.size() ? array.get(index) : null;
        }
        return parent instanceof BsonDocument document ? document.get(name) : null;
    }

    private void setChild(BsonValue parent, String name, BsonValue value) {
        if (parent instanceof BsonDocument document) {
            document.put(name, value);
            return;
        }
        Integer index = Ints.tryParse(name);
        if (!(parent instanceof BsonArray array) || index == null || index < 0 || index > MAX_ARRAY_INDEX) {
            throw ServerCode.PATH_NOT_VIABLE.createError(
                    "Cannot create the field %s of path=%s in a value of type %s.", name, this, parent.getBsonType());
        }
        array.addAll(Collections.nCopies(Math.max(0, index + 1 - array.size()), BsonNull.VALUE));
        array.set(index, value);
    }
}
