package io.sentinelsync.replicator.log;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.source.DocumentKey;
import java.util.Map;

/**
 * Where the search for truncated documents continues. It is a value in the document index, so a pass over a large
 * collection survives a change of leader. Earlier releases store and ignore it, so it needs no feature level.
 *
 * @param nextKeys by collection; a collection that is absent starts at its first key
 */
public record ProbePositions(Map<String, DocumentKey> nextKeys) {
    private static final int FORMAT_VERSION = 1;

    public static ProbePositions readFrom(IndexReader index) {
        Bytes stored = index.readValue(IndexKeys.PROBE_POSITIONS);
        if (stored == null) {
            return new ProbePositions(Map.of());
        }
        var reader = new BinaryReader(stored);
        reader.readVersion("probe positions", FORMAT_VERSION);
        return new ProbePositions(ImmutableSortedMap.copyOf(
                reader.readList(input -> Map.entry(input.readString(), DocumentKey.readFrom(input)))));
    }

    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeList(
                        nextKeys.entrySet(),
                        (entry, output) -> entry.getValue().writeTo(output.writeString(entry.getKey())));
        return new IndexChange(IndexKeys.PROBE_POSITIONS, writer.toBytes());
    }
}
