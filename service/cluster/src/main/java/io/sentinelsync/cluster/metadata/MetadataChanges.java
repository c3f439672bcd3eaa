package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The writes of one atomic update. Not thread-safe. */
public final class MetadataChanges {
    /** JSON by key name; an empty value removes the key. */
    private final SortedMap<String, Bytes> writes = new TreeMap<>();

    private final Set<MetadataKey<?>> putKeys = new HashSet<>();

    public <T> void put(MetadataKey<T> key, T value) {
        writes.put(key.name(), Json.encode(value));
        putKeys.add(key);
    }

    public void remove(MetadataKey<?> key) {
        writes.put(key.name(), Bytes.EMPTY);
        putKeys.remove(key);
    }

    public boolean isEmpty() {
        return writes.isEmpty();
    }

    /** Adds to each record that this update replaces the fields that it has in {@code base} and its type lacks. */
    void preserveUnknownFields(MetadataView base) {
        for (MetadataKey<?> key : putKeys) {
            base.getJson(key)
                    .ifPresent(stored -> writes.computeIfPresent(
                            key.name(),
                            (name, updated) -> UnknownFields.mergeInto(
                                    updated, stored, Json.encode(base.get(key).orElseThrow()))));
        }
    }

    Map<String, Bytes> getWrites() {
        return writes;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeList(
                writes.entrySet(),
                (write, output) -> output.writeString(write.getKey()).writeBytes(write.getValue()));
    }

    static MetadataChanges readFrom(BinaryReader reader) {
        var changes = new MetadataChanges();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            changes.writes.put(
                    reader.readString(), Bytes.wrap(reader.readBytes().toArray()));
        }
        return changes;
    }
}
