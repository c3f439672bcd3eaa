package io.sentinelsync.compatibility;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;

/** Creates an instance of a type in which no collection is empty and successive fields have increasing values. */
final class SampleFactory {
    /** A string has the form of a required claim. */
    private static final Map<Class<?>, IntFunction<Object>> FACTORIES = Map.ofEntries(
            Map.entry(Boolean.class, value -> true),
            Map.entry(Byte.class, value -> (byte) value),
            Map.entry(Integer.class, value -> value),
            Map.entry(Long.class, value -> (long) value),
            Map.entry(Double.class, value -> value + 0.5),
            Map.entry(String.class, value -> "s=" + value),
            Map.entry(Bytes.class, value -> Bytes.fromUtf8("b" + value)),
            Map.entry(BitSet.class, value -> BitSet.valueOf(new long[] {value})),
            Map.entry(Duration.class, Duration::ofSeconds),
            Map.entry(Instant.class, Instant::ofEpochSecond),
            Map.entry(RangeSet.class, value -> ImmutableRangeSet.of(Range.closedOpen((long) value, value + 5L))),
            Map.entry(BsonDocument.class, value -> new BsonDocument("field", new BsonInt32(value))),
            Map.entry(VoterHistory.class, value -> VoterHistory.UNKNOWN),
            Map.entry(MetadataChanges.class, value -> {
                var changes = new MetadataChanges();
                changes.put(FeatureLevel.KEY, new FeatureLevel(value));
                return changes;
            }),
            Map.entry(
                    CatalogExpectation.class,
                    value -> new CatalogExpectation(
                            CollectionFilter.of(List.of("jobs"), List.of("log_")), Map.of("jobs", "uuid"), Map.of())));

    private final List<Class<?>> enclosingRecords = new ArrayList<>();
    private int lastValue;

    Object createSample(TypeToken<?> type) throws ReflectiveOperationException {
        Class<?> rawType = Primitives.wrap(type.getRawType());
        if (FACTORIES.containsKey(rawType)) {
            return FACTORIES.get(rawType).apply(++lastValue);
        }
        if (rawType.isEnum()) {
            return rawType.getEnumConstants()[0];
        }
        if (rawType.isArray()) {
            Object array = Array.newInstance(rawType.getComponentType(), 1);
            Array.set(array, 0, createSample(type.getComponentType()));
            return array;
        }
        if (rawType.isRecord()) {
            return createRecord(type);
        }
        if (rawType.isSealed()) {
            return createVariants(type).get(0);
        }
        if (rawType == Optional.class) {
            return Optional.of(createSample(getArgument(type, 0)));
        }
        if (Map.class.isAssignableFrom(rawType)) {
            Map<Object, Object> map = Map.of(createSample(getArgument(type, 0)), createSample(getArgument(type, 1)));
            return rawType == Map.class ? map : new TreeMap<>(map);
        }
        if (Collection.class.isAssignableFrom(rawType)) {
            List<Object> elements = createVariants(getArgument(type, 0));
            return rawType == Set.class ? new LinkedHashSet<>(elements) : elements;
        }
        if (rawType.getName().endsWith("Proto")) {
            return rawType.getMethod("getDefaultInstance").invoke(null);
        }
        throw new InstantiationException("SampleFactory.FACTORIES lacks type=" + type);
    }

    /** Returns one sample of each subtype if {@code type} is sealed, except the event that no node sends. */
    private List<Object> createVariants(TypeToken<?> type) throws ReflectiveOperationException {
        if (!type.getRawType().isSealed() || type.getRawType().isEnum()) {
            return List.of(createSample(type));
        }
        List<Object> variants = new ArrayList<>();
        for (Class<?> subtype : type.getRawType().getPermittedSubclasses()) {
            if (subtype != ChangeEvent.Reopened.class) {
                variants.addAll(createVariants(TypeToken.of(subtype)));
            }
        }
        return variants;
    }

    /** A nullable component is null if its type encloses it, which ends a recursion. */
    private Object createRecord(TypeToken<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRawType().getRecordComponents();
        Object[] arguments = new Object[components.length];
        enclosingRecords.add(type.getRawType());
        for (int index = 0; index < components.length; index++) {
            if (!enclosingRecords.contains(components[index].getType())
                    || !components[index].getAnnotatedType().isAnnotationPresent(Nullable.class)) {
                arguments[index] = createSample(type.resolveType(components[index].getGenericType()));
            }
        }
        enclosingRecords.remove(type.getRawType());
        Constructor<?> constructor = type.getRawType()
                .getDeclaredConstructor(
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }

    static TypeToken<?> getArgument(TypeToken<?> type, int index) {
        return TypeToken.of(((ParameterizedType) type.getType()).getActualTypeArguments()[index]);
    }
}
