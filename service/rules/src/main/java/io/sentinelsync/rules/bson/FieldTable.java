package io.sentinelsync.rules.bson;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Assigns a slot to each top-level field that the rules name, and finds it from undecoded bytes. Safe to share between
 * threads once all fields are added.
 */
public final class FieldTable {
    static final int NO_SLOT = -1;
    private static final int CHAIN_COUNT = 256;

    private final int[] chainHeads = new int[CHAIN_COUNT];
    private int[] nextSlots = new int[8];
    private byte[][] names = new byte[8][];
    private int slotCount;

    public FieldTable() {
        Arrays.fill(chainHeads, NO_SLOT);
    }

    /** Returns the slot of {@code name}, which is assigned on first use. */
    public int addField(String name) {
        byte[] utf8 = name.getBytes(UTF_8);
        int existingSlot = findSlot(utf8, 0, utf8.length);
        if (existingSlot != NO_SLOT) {
            return existingSlot;
        }
        if (slotCount == names.length) {
            names = Arrays.copyOf(names, 2 * slotCount);
            nextSlots = Arrays.copyOf(nextSlots, 2 * slotCount);
        }
        int chain = hashName(utf8, 0, utf8.length);
        names[slotCount] = utf8;
        nextSlots[slotCount] = chainHeads[chain];
        chainHeads[chain] = slotCount;
        return slotCount++;
    }

    int getSlotCount() {
        return slotCount;
    }

    int findSlot(byte[] bytes, int offset, int length) {
        int slot = chainHeads[hashName(bytes, offset, length)];
        while (slot != NO_SLOT && !Arrays.equals(names[slot], 0, names[slot].length, bytes, offset, offset + length)) {
            slot = nextSlots[slot];
        }
        return slot;
    }

    private static int hashName(byte[] bytes, int offset, int length) {
        return length == 0 ? 0 : ((length * 31 + bytes[offset]) * 31 + bytes[offset + length - 1]) & (CHAIN_COUNT - 1);
    }
}
