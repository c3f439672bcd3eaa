package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.stream.RowKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The index value of a document: the bucket, key and hash of each of its rows. A rejected document has a record with no
 * rows, and any other document without rows has no record. In a stream shard, each row's {@link Row#uncountedMask} follows, unless all are 0.
 */
public final class IndexRecords {
    /** Identifies a row in a bucket. */
    public record RowLocation(String bucket, Bytes rowKey) {}

    /** The bucket of a row that exists only in the index, and becomes no operation. */
    public static final String NO_BUCKET = "";

    /** The record of a document without rows whose key the index must keep. */
    public static final Bytes PLACEHOLDER = encodeRows(List.of(new Row(NO_BUCKET, Bytes.EMPTY, Bytes.EMPTY, 0)));

    private static final long DISPUTE_HASH = 1;

    private IndexRecords() {}

    /** Returns the row that precedes all others of a document which the served or the staged rules reject because of {@code cause}. */
    public static Row createDisputeRow(String cause) {
        return new Row(NO_BUCKET, new RowKey("", cause, "").encode(), Bytes.EMPTY, DISPUTE_HASH);
    }

    public static boolean isDisputed(@Nullable Bytes record) {
        if (record == null || isRejection(record)) {
            return false;
        }
        var reader = new BinaryReader(record);
        reader.readVarInt();
        return reader.readLong() == DISPUTE_HASH
                && new BinaryReader(skipHashes(record)).readString().equals(NO_BUCKET);
    }

    /** Returns the value of a disputed record's {@link IndexKeys#toDisputeKey}: a string that is the cause, or empty if the record has no served rows or each version fits alone. */
    public static Bytes encodeDisputeCause(Bytes record) {
        List<Row> rows = decodeWithoutData(record);
        return new BinaryWriter()
                .writeString(
                        rows.size() > 1 ? RowKey.decode(rows.get(0).rowKey()).id() : "")
                .toBytes();
    }

    /** Returns the record of the rows whose bucket satisfies {@code condition}, or null if there are none. */
    public static @Nullable Bytes retainRows(Bytes record, Predicate<String> condition) {
        List<Row> rows = decodeWithoutData(record).stream()
                .filter(row -> condition.test(row.bucket()))
                .toList();
        return rows.isEmpty() ? null : encodeRows(rows);
    }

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

    /** Returns the tables for which the shard that has {@code record} counts its document, in the buckets that satisfy {@code condition}. */
    static Set<OutputTable> decodeCountedTables(Bytes record, Predicate<String> condition) {
        Set<OutputTable> counted = new HashSet<>();
        for (Row row : decodeWithoutData(record)) {
            List<OutputTable> tables =
                    condition.test(row.bucket()) ? Row.listCountedTables(row.bucket(), row.rowKey()) : List.of();
            for (int index = 0; index < tables.size(); index++) {
                if ((row.uncountedMask() & 1 << index) == 0) {
                    counted.add(tables.get(index));
                }
            }
        }
        return counted;
    }

    private static List<Row> decodeWithoutData(Bytes record) {
        var reader = new BinaryReader(record);
        List<Row> rows = new ArrayList<>();
        readRows(reader)
                .forEach((row, hash) -> rows.add(new Row(
                        row.bucket(), row.rowKey(), Bytes.EMPTY, hash, reader.hasRemaining() ? reader.readByte() : 0)));
        return rows;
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
