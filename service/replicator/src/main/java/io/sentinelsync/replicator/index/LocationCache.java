package io.sentinelsync.replicator.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the row locations of recently written documents in eight bytes each, so that an update that moves no row
 * needs no index read. A general cache would take ten times that, in objects that the garbage collector must trace.
 *
 * <p>A key's hash selects a set of slots, most recent first. A slot holds an 8-bit tag of the key, unique in its set,
 * a 52-bit hash of key and locations, and a 4-bit hash of the rows' content. One in 16 updates therefore reads the index to learn that it
 * has changed a row. One thread writes the cache. Another thread can rely on a
 * result if the last write of that key happened before its call: a concurrent write of another key only moves or evicts
 * whole slots.
 */
public final class LocationCache {
    private static final int SET_SIZE = 4;
    private static final int INITIAL_SLOT_COUNT = 16;
    private static final long TAG_MASK = 0xFFL << 56;
    private static final long CONTENT_MASK = 0xF;

    private final Hasher64 hasher;
    private volatile long[] slots = new long[INITIAL_SLOT_COUNT];
    private long maxSlotCount = INITIAL_SLOT_COUNT;
    private long insertionCount;

    /** A random {@code seed} keeps the writers of documents from constructing a collision. */
    public LocationCache(long seed) {
        hasher = Hashing.xxh3_64(seed);
    }

    public void setMaxBytes(long maxBytes) {
        maxSlotCount = Longs.constrainToRange(maxBytes / Long.BYTES, INITIAL_SLOT_COUNT, 1 << 27);
        if (slots.length > maxSlotCount) {
            slots = new long[INITIAL_SLOT_COUNT];
            insertionCount = 0;
        }
    }

    /** Returns true only if the last record of {@code key} has the row locations of {@code record}, and other content. */
    public boolean isUpdateInPlace(Bytes key, @Nullable Bytes record) {
        if (!IndexRecords.hasRows(record)) {
            return false;
        }
        long[] table = slots;
        long keyHash = hashBytes(key);
        long expected = encodeSlot(keyHash, record);
        int start = findSet(table, keyHash);
        for (int index = start; index < start + SET_SIZE; index++) {
            long difference = table[index] ^ expected;
            if (difference != 0 && (difference & ~CONTENT_MASK) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Records {@code change} if it is one of a document. */
    public void applyChange(IndexChange change) {
        if (IndexKeys.isDocumentKey(change.key())) {
            putRecord(change.key(), change.value());
        }
    }

    void putRecord(Bytes key, @Nullable Bytes record) {
        long[] table = slots;
        long keyHash = hashBytes(key);
        int start = findSet(table, keyHash);
        int offset = 0;
        while (offset < SET_SIZE && ((table[start + offset] ^ keyHash) & TAG_MASK) != 0) {
            offset++;
        }
        System.arraycopy(table, start, table, start + 1, Math.min(offset, SET_SIZE - 1));
        table[start] = encodeSlot(keyHash, record);
        if (offset == SET_SIZE && ++insertionCount > table.length / 4 && 2L * table.length <= maxSlotCount) {
            // Each key uses one copy of its old set from now on. Its slot in the other copy is never read again.
            slots = Longs.concat(table, table);
        }
    }

    private long encodeSlot(long keyHash, @Nullable Bytes record) {
        long locationsHash =
                record != null && IndexRecords.hasRows(record) ? hashBytes(IndexRecords.skipHashes(record)) : 0;
        long contentHash = record == null ? 0 : hashBytes(record);
        return (keyHash & TAG_MASK)
                | (hasher.hashLongLongToLong(keyHash, locationsHash) & ~TAG_MASK & ~CONTENT_MASK)
                | (contentHash & CONTENT_MASK);
    }

    private long hashBytes(Bytes bytes) {
        return hasher.hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
    }

    private static int findSet(long[] table, long keyHash) {
        return (int) keyHash & (table.length - SET_SIZE);
    }
}
