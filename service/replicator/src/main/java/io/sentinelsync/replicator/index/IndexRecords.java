package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.OutputTable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The index value of a document: the bucket, key and hash of each of its rows. A rejected document has a record with no
 * rows, and any other document without rows has no record. In a stream shard, each row's {@link Row#uncountedMask} follows, unless all are 0.
 */
public final class IndexRecords {
    /** Identifies a row in a bucket. */
    public record RowLocation(String bucket, Bytes rowKey) {}

    private IndexRecords() {}

    /** Writes the hashes before the locations, so that {@link #haveSameLocations} is one comparison. */
    public static Bytes encodeRows(List<Row> rows) {
        var writer = new BinaryWriter(1 + 96 * rows.size());
        writer.writeList(rows, (row, output) -> output.writeLong(row.hash()));
        int allMasks = 0;
        for (Row row : rows) {
            writer.writeString(row.bucket()).writeBytes(row.rowKey());
            allMasks |= row.uncountedMask();
        }
        if (allMasks != 0) {
            rows.forEach(row -> writer.writeByte(row.uncountedMask()));
        }
        return writer.toBytes();
    }

    public static Bytes encodeRejection(String cause) {
        return new BinaryWriter().writeVarLong(0).writeString(cause).toBytes();
    }

    public static boolean isRejection(@Nullable Bytes record) {
        return record != null && record.array()[record.offset()] == 0;
    }

    public static boolean hasRows(@Nullable Bytes record) {
        return record != null && !isRejection(record);
    }

    public static int countRows(Bytes record) {
        return new BinaryReader(record).readVarInt();
    }

    public static String decodeRejection(Bytes record) {
        return new BinaryReader(skipHashes(record)).readString();
    }

    public static boolean haveSameLocations(Bytes first, Bytes second) {
        return hasRows(first) && hasRows(second) && skipHashes(first).equals(skipHashes(second));
    }

    /** Returns a new map from each row's location to its hash, in row order. */
    public static Map<RowLocation, Long> decodeRows(Bytes record) {
        return readRows(new BinaryReader(record));
    }

    /** Returns the tables for which the shard that has {@code record} counts its document. */
    static Set<OutputTable> decodeCountedTables(Bytes record) {
        var reader = new BinaryReader(record);
        Set<OutputTable> counted = new HashSet<>();
        for (RowLocation row : readRows(reader).keySet()) {
            int uncountedMask = reader.hasRemaining() ? reader.readByte() : 0;
            List<OutputTable> tables = Row.listCountedTables(row.bucket(), row.rowKey());
            for (int index = 0; index < tables.size(); index++) {
                if ((uncountedMask & 1 << index) == 0) {
                    counted.add(tables.get(index));
                }
            }
        }
        return counted;
    }

    private static Map<RowLocation, Long> readRows(BinaryReader reader) {
        Map<RowLocation, Long> rows = new LinkedHashMap<>();
        for (Long hash : reader.readList(BinaryReader::readLong)) {
            rows.put(new RowLocation(reader.readString(), reader.readBytes()), hash);
        }
        return rows;
    }

    static Bytes skipHashes(Bytes record) {
        var reader = new BinaryReader(record);
        reader.readRaw(reader.readVarInt() * Long.BYTES);
        return reader.readRemaining();
    }
}
