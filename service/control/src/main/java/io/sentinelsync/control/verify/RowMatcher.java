package io.sentinelsync.control.verify;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.RowKey;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Matches the rows that the source yields with the stored rows. Thread-safe. */
final class RowMatcher implements AutoCloseable {
    private static final int CHANGED_TAG = 0;
    private static final int EXPECTED_TAG = 1;
    private static final int STORED_TAG = 2;

    /** The document that yields a row. */
    record Origin(String collection, DocumentKey documentKey) {}

    /** A row that differs. {@code origin} is null if no document yields it, and {@code storedHash} if it is not stored. */
    record Difference(
            Bytes identity,
            @Nullable Origin origin,
            @Nullable Long storedHash) {
        String describeDifference() {
            String row = describeRow(identity);
            return origin == null
                    ? row + " is stored, but no source document yields it"
                    : "collection=%s document=%s: %s %s"
                            .formatted(
                                    origin.collection(),
                                    origin.documentKey(),
                                    row,
                                    storedHash == null ? "is not stored" : "is stored with other data");
        }
    }

    private final RowRecords records;

    RowMatcher(RowRecords records) {
        this.records = records;
    }

    /** Excludes a row from the comparison. */
    void addChangedRow(String bucket, Bytes rowKey) {
        putRecord(bucket, rowKey, CHANGED_TAG, new BinaryWriter(0));
    }

    void addExpectedRow(String bucket, Bytes rowKey, long hash, String collection, DocumentKey documentKey) {
        putRecord(
                bucket,
                rowKey,
                EXPECTED_TAG,
                new BinaryWriter().writeLong(hash).writeString(collection).writeBytes(documentKey.bytes()));
    }

    void addStoredRow(String bucket, Bytes rowKey, long hash) {
        putRecord(bucket, rowKey, STORED_TAG, new BinaryWriter(Long.BYTES).writeLong(hash));
    }

    /** Passes the identity and a description of each unchanged row that differs, and returns the number of changed rows. */
    long compareRows(BiConsumer<Bytes, String> onDifference) {
        return findDifferences(
                difference -> onDifference.accept(difference.identity(), difference.describeDifference()));
    }

    /** Passes each unchanged row that differs, and returns the number of changed rows. */
    long findDifferences(Consumer<Difference> onDifference) {
        var changedRowCount = new AtomicLong();
        records.visitRows((identity, values) -> {
            if (values.containsKey(CHANGED_TAG)) {
                changedRowCount.incrementAndGet();
            } else {
                findDifference(identity, values.get(EXPECTED_TAG), values.get(STORED_TAG))
                        .ifPresent(onDifference);
            }
        });
        return changedRowCount.get();
    }

    @Override
    public void close() {
        records.close();
    }

    static Bytes encodeIdentity(String bucket, Bytes rowKey) {
        return new BinaryWriter().writeBytes(rowKey).writeString(bucket).toBytes();
    }

    private static Optional<Difference> findDifference(
            Bytes identity, @Nullable Bytes expected, @Nullable Bytes stored) {
        Long storedHash = stored == null ? null : new BinaryReader(stored).readLong();
        if (expected == null) {
            return Optional.of(new Difference(identity, null, storedHash));
        }
        var reader = new BinaryReader(expected);
        long expectedHash = reader.readLong();
        return storedHash != null && storedHash == expectedHash
                ? Optional.empty()
                : Optional.of(new Difference(
                        identity, new Origin(reader.readString(), DocumentKey.readFrom(reader)), storedHash));
    }

    static Bytes getRowKey(Bytes identity) {
        return new BinaryReader(identity).readBytes();
    }

    private static String describeRow(Bytes identity) {
        var reader = new BinaryReader(identity);
        RowKey key = RowKey.decode(reader.readBytes());
        return "table=%s id=%s in bucket=%s".formatted(key.table(), key.id(), reader.readString());
    }

    private void putRecord(String bucket, Bytes rowKey, int tag, BinaryWriter value) {
        records.putRecord(encodeIdentity(bucket, rowKey), tag, value.toBytes());
    }
}
