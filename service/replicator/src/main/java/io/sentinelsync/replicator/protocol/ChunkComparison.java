package io.sentinelsync.replicator.protocol;

import static com.google.common.base.Preconditions.checkState;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares a chunk's digest with one page of the index. It takes no lock, so the comparisons of a stream run in
 * parallel and beside its events. Call {@link #compareHashes} and then {@link #attachRows}, on any thread.
 *
 * <p>The result is correct only for keys that no event has changed since the chunk's low watermark, so the stream
 * merges only those keys.
 */
public final class ChunkComparison {
    /** A key whose index record, {@code previous}, differs from the chunk's, {@code current}. */
    public record Difference(
            Bytes indexKey,
            @Nullable Bytes previous,
            @Nullable Bytes current,
            List<Row> rows) {
        /** Returns the difference to a record without rows. */
        Difference withPlaceholder() {
            return new Difference(indexKey, previous, IndexRecords.PLACEHOLDER, List.of());
        }
    }

    /**
     * All differences up to {@code end}, exclusive, in key order.
     */
    public record Page(List<Difference> differences, Bytes end) {}

    /** {@code hash} is that of the chunk's record, or null if the chunk lacks the key. */
    private record Mismatch(
            Bytes indexKey,
            @Nullable Bytes previous,
            @Nullable Long hash) {}

    private final ChunkDigest digest;
    private final IndexOverlay.RangeView index;
    private final int maxIndexCount;
    private final long maxIndexBytes;
    private final List<Mismatch> mismatches = new ArrayList<>();
    private Bytes end;

    /**
     * A chunk takes several pages if the index has about {@code pageBytes} more entries for its keys than the source, or
     * records of more than {@code maxIndexBytes}.
     */
    ChunkComparison(ChunkDigest digest, IndexOverlay.RangeView index, long pageBytes, long maxIndexBytes) {
        this.maxIndexBytes = maxIndexBytes;
        this.digest = digest;
        this.index = index;
        maxIndexCount = digest.scannedCount() + 1 + (int) (pageBytes / EncodedChunk.OBJECT_OVERHEAD_BYTES);
        end = index.getStart();
    }

    public ChunkDigest getDigest() {
        return digest;
    }

    /** Reads the index, and returns the numbers of the chunk's documents whose rows are needed. */
    public BitSet compareHashes() {
        IndexOverlay.Page page = index.readPage(maxIndexCount, maxIndexBytes);
        end = page.end();
        Deque<Map.Entry<Bytes, Bytes>> indexed = new ArrayDeque<>(page.entries().entrySet());
        var selection = new BitSet();
        var reader = new BinaryReader(digest.entries());
        for (int number = 0; reader.hasRemaining(); number++) {
            Bytes key = reader.readBytes();
            long hash = reader.readLong();
            if (key.compareTo(end) >= 0) {
                checkState(!isLastPage(), "A chunk of range=%s has documents beyond its end.", digest.range());
                break;
            }
            if (key.compareTo(index.getStart()) >= 0) {
                addRemovals(indexed, key);
                Bytes previous =
                        !indexed.isEmpty() && indexed.element().getKey().equals(key)
                                ? indexed.remove().getValue()
                                : null;
                if (previous == null || previous.computeHash() != hash) {
                    mismatches.add(new Mismatch(key, previous, hash));
                    selection.set(number);
                }
            }
        }
        addRemovals(indexed, end);
        return selection;
    }

    /** Returns whether the page reaches the end of the chunk, so that the worker can discard its rows. */
    public boolean isLastPage() {
        return end.equals(digest.getEndKey());
    }

    /** {@code documents} are those that {@link #compareHashes} selected. */
    public Page attachRows(Bytes documents) {
        var reader = new BinaryReader(documents);
        List<Difference> differences = new ArrayList<>(mismatches.size());
        for (Mismatch mismatch : mismatches) {
            if (mismatch.hash() == null) {
                differences.add(new Difference(mismatch.indexKey(), mismatch.previous(), null, List.of()));
            } else {
                EncodedChunk.DecodedDocument document = EncodedChunk.readDocument(reader);
                checkState(
                        document.indexRecord().computeHash() == mismatch.hash(),
                        "The rows of indexKey=%s from worker=%s do not have the hash of their digest.",
                        mismatch.indexKey(),
                        digest.worker());
                differences.add(new Difference(
                        mismatch.indexKey(), mismatch.previous(), document.indexRecord(), document.rows()));
            }
        }
        return new Page(differences, end);
    }

    private void addRemovals(Deque<Map.Entry<Bytes, Bytes>> indexed, Bytes endKey) {
        while (!indexed.isEmpty() && indexed.element().getKey().compareTo(endKey) < 0) {
            Map.Entry<Bytes, Bytes> entry = indexed.remove();
            mismatches.add(new Mismatch(entry.getKey(), entry.getValue(), null));
        }
    }
}
