package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Index changes in the order of their arrival, in one array, so that the garbage collector has no objects to copy. The
 * buffer's hash table is updated only when a change is looked up. A follower never reads its index, so it pays only for
 * the appends. Not thread-safe, except that {@link #listLatestChanges} may run beside {@link #findChange}.
 */
final class ChangeBuffer {
    private static final long HASH_MASK = -1L << Integer.SIZE;

    private final BinaryWriter records = new BinaryWriter();

    /** The first bytes of the buffered keys. */
    private final BitSet keyTypes = new BitSet();

    /** Linear probing. A used slot holds the high half of a key's hash, and one more than the offset of its last record. */
    private long[] slots = new long[16];

    private int usedSlotCount;

    /** The length of the prefix of {@link #records} that {@link #slots} covers. */
    private int hashedBytes;

    int getSize() {
        return records.size();
    }

    void addChange(IndexChange change) {
        change.writeTo(records);
        keyTypes.set(getKeyType(change.key()));
    }

    /** Returns false only if no key is between {@code start} and {@code end}. */
    boolean mightOverlap(Bytes start, Bytes end) {
        int keyType = keyTypes.nextSetBit(getKeyType(start));
        return keyType >= 0 && keyType <= getKeyType(end);
    }

    /** Returns a copy of the last change of {@code key}, or null if there is none. */
    @Nullable
    IndexChange findChange(Bytes key) {
        hashNewRecords();
        long slot = slots[findSlotIndex(key, key.computeHash() & HASH_MASK)];
        if (slot == 0) {
            return null;
        }
        Bytes value = IndexChange.readFrom(openRecords((int) slot - 1)).value();
        return new IndexChange(key, value == null ? null : Bytes.wrap(value.toArray()));
    }

    /** Returns the last change of each key, in key order, as views that are valid until {@link #clear}. */
    List<IndexChange> listLatestChanges() {
        List<IndexChange> changes = new ArrayList<>();
        for (BinaryReader reader = openRecords(0); reader.hasRemaining(); ) {
            changes.add(IndexChange.readFrom(reader));
        }
        // The sort is stable, so the last change of a key stays last.
        changes.sort(Comparator.comparing(IndexChange::key));
        List<IndexChange> latest = new ArrayList<>(changes.size());
        for (int index = 0; index < changes.size(); index++) {
            IndexChange change = changes.get(index);
            if (index + 1 == changes.size()
                    || !change.key().equals(changes.get(index + 1).key())) {
                latest.add(change);
            }
        }
        return latest;
    }

    /** Keeps the allocated arrays. */
    void clear() {
        records.clear();
        keyTypes.clear();
        if (usedSlotCount > 0) {
            Arrays.fill(slots, 0);
        }
        usedSlotCount = 0;
        hashedBytes = 0;
    }

    private void hashNewRecords() {
        while (hashedBytes < records.size()) {
            if (2 * usedSlotCount >= slots.length) {
                slots = new long[2 * slots.length];
                usedSlotCount = 0;
                hashedBytes = 0;
            }
            BinaryReader reader = openRecords(hashedBytes);
            Bytes key = IndexChange.readFrom(reader).key();
            long hash = key.computeHash() & HASH_MASK;
            int slotIndex = findSlotIndex(key, hash);
            if (slots[slotIndex] == 0) {
                usedSlotCount++;
            }
            slots[slotIndex] = hash | (hashedBytes + 1);
            hashedBytes = records.size() - reader.readRemaining().length();
        }
    }

    /** Returns the index of the slot of {@code key}, or of the free slot that it would take. */
    private int findSlotIndex(Bytes key, long hash) {
        for (int probe = (int) (hash >>> Integer.SIZE); ; probe++) {
            int slotIndex = probe & (slots.length - 1);
            long slot = slots[slotIndex];
            if (slot == 0
                    || ((slot & HASH_MASK) == hash
                            && openRecords((int) slot - 1).readBytes().equals(key))) {
                return slotIndex;
            }
        }
    }

    private BinaryReader openRecords(int offset) {
        return new BinaryReader(records.toBytes().slice(offset, records.size() - offset));
    }

    private static int getKeyType(Bytes key) {
        return key.length() == 0 ? 0 : Byte.toUnsignedInt(key.array()[key.offset()]);
    }
}
