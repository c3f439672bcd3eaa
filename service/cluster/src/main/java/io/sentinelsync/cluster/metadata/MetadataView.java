package io.sentinelsync.cluster.metadata;

import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** All metadata at one version. Immutable; a record is decoded once and shared by later views until it changes. */
public final class MetadataView {
    public static final MetadataView EMPTY = new MetadataView(0, new TreeMap<>());

    private final long version;
    private final NavigableMap<String, Value> values;
    private final FeatureLevel featureLevel;
    private final Map<MetadataTable<?>, List<?>> decodedTables = new ConcurrentHashMap<>();

    private MetadataView(long version, NavigableMap<String, Value> values) {
        this.version = version;
        this.values = values;
        featureLevel = get(FeatureLevel.KEY).orElse(FeatureLevel.LEVEL_1);
    }

    /** Returns the log index of the last change. Versions increase, with gaps. */
    public long getVersion() {
        return version;
    }

    public FeatureLevel getFeatureLevel() {
        return featureLevel;
    }

    /** Returns whether every node reads the formats and serves the RPC methods of {@code level}. */
    public boolean isEnabled(FeatureLevel level) {
        return getFeatureLevel().isAtLeast(level);
    }

    public <T> Optional<T> get(MetadataKey<T> key) {
        Value value = values.get(key.name());
        return value == null ? Optional.empty() : Optional.of(value.decode(key.type()));
    }

    /** Returns the records of {@code table}, ordered by key name. */
    @SuppressWarnings("unchecked") // Each list is decoded with the type of its table.
    public <T> List<T> list(MetadataTable<T> table) {
        return (List<T>) decodedTables.computeIfAbsent(table, this::decodeTable);
    }

    /** Returns this view with {@code changes} applied, as {@code newVersion}. */
    public MetadataView applyChanges(long newVersion, MetadataChanges changes) {
        var newValues = new TreeMap<>(values);
        changes.getWrites().forEach((name, json) -> {
            if (json.length() == 0) {
                newValues.remove(name);
            } else {
                newValues.put(name, new Value(json));
            }
        });
        return new MetadataView(newVersion, newValues);
    }

    /** Returns the changes that turn {@code base} into this view. */
    MetadataChanges computeChangesSince(MetadataView base) {
        var changes = new MetadataChanges();
        values.forEach((name, value) -> {
            Value baseValue = base.values.get(name);
            if (baseValue == null || (baseValue != value && !baseValue.json.equals(value.json))) {
                changes.getWrites().put(name, value.json);
            }
        });
        Sets.difference(base.values.keySet(), values.keySet())
                .forEach(name -> changes.getWrites().put(name, Bytes.EMPTY));
        return changes;
    }

    Optional<Bytes> getJson(MetadataKey<?> key) {
        return Optional.ofNullable(values.get(key.name())).map(value -> value.json);
    }

    Set<String> listNames(MetadataTable<?> table) {
        return selectTable(table).keySet();
    }

    private Map<String, Value> selectTable(MetadataTable<?> table) {
        String firstName = table.getKey("").name();
        return values.subMap(firstName, firstName + Character.MAX_VALUE);
    }

    private List<?> decodeTable(MetadataTable<?> table) {
        return selectTable(table).values().stream()
                .map(value -> value.decode(table.type()))
                .toList();
    }

    private static final class Value {
        private final Bytes json;
        private volatile @Nullable Object decoded;

        Value(Bytes json) {
            this.json = json;
        }

        <T> T decode(Class<T> type) {
            Object cached = decoded;
            if (!type.isInstance(cached)) {
                cached = Json.decode(json, type);
                decoded = cached;
            }
            return type.cast(cached);
        }
    }
}
