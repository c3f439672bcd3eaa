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

/** For each collection whose index records can have rows in retired buckets, the first key that has not been swept. */
public record SweepPositions(Map<String, DocumentKey> nextKeys) {
    private static final int FORMAT_VERSION = 1;

    public static SweepPositions readFrom(IndexReader index) {
        Bytes stored = index.readValue(IndexKeys.SWEEP_POSITIONS);
        return new SweepPositions(
                stored == null
                        ? Map.of()
                        : ImmutableSortedMap.copyOf(new BinaryReader(stored)
                                .checkVersion("sweep positions", FORMAT_VERSION)
                                .readList(input -> Map.entry(input.readString(), new DocumentKey(input.readBytes())))));
    }

    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter()
                .writeByte(FORMAT_VERSION)
                .writeList(
                        nextKeys.entrySet(),
                        (entry, output) -> output.writeString(entry.getKey())
                                .writeBytes(entry.getValue().bytes()));
        return new IndexChange(IndexKeys.SWEEP_POSITIONS, nextKeys.isEmpty() ? null : writer.toBytes());
    }
}
