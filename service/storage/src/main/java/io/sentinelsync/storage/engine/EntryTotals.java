package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import java.util.List;

/** The number of some index entries and the size of their payloads. */
record EntryTotals(long count, long bytes) {
    static final EntryTotals ZERO = new EntryTotals(0, 0);

    static EntryTotals sumEntries(List<IndexEntry> entries) {
        long bytes = 0;
        for (IndexEntry entry : entries) {
            bytes += entry.payloadBytes();
        }
        return new EntryTotals(entries.size(), bytes);
    }

    EntryTotals plus(EntryTotals other) {
        return new EntryTotals(count + other.count, bytes + other.bytes);
    }

    EntryTotals minus(EntryTotals other) {
        return new EntryTotals(count - other.count, bytes - other.bytes);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeVarLong(count).writeVarLong(bytes);
    }

    static EntryTotals readFrom(BinaryReader reader) {
        return new EntryTotals(reader.readVarLong(), reader.readVarLong());
    }
}
