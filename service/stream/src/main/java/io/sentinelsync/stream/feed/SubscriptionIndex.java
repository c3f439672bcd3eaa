package io.sentinelsync.stream.feed;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Finds the subscriptions that may have an operation's bucket with one array access, whatever their number. Not
 * thread-safe.
 *
 * <p>Each subscription has one of 64 slots, and a table maps a bucket's hash to a bitmap of slots. The bitmap can name too
 * many slots but never too few, and each subscription checks its candidates against its own set. Removing a bucket or a
 * whole subscription therefore leaves the table as it is. {@link #clearStaleBits} later rebuilds one slot at a time, so
 * that no call takes much longer than adding one subscription.
 */
final class SubscriptionIndex {
    private static final int MIN_TABLE_LENGTH = 1 << 8;

    private static final class Slot {
        final long bit;
        final List<BucketSubscription> subscriptions = new ArrayList<>();

        /** The number of the table's bitmaps in which {@link #bit} is set. */
        int bitCount;

        Slot(int index) {
            bit = 1L << index;
        }

        int countBuckets() {
            return subscriptions.stream()
                    .mapToInt(subscription -> subscription.getBuckets().size())
                    .sum();
        }
    }

    private final List<Slot> slots = new ArrayList<>();
    private final Map<BucketSubscription, Slot> slotsBySubscription = new HashMap<>();
    private long[] table = new long[MIN_TABLE_LENGTH];

    void addSubscription(BucketSubscription subscription) {
        Slot slot = selectSlot();
        slot.subscriptions.add(subscription);
        slotsBySubscription.put(subscription, slot);
        addBuckets(subscription, subscription.getBuckets());
    }

    void removeSubscription(BucketSubscription subscription) {
        requireNonNull(slotsBySubscription.remove(subscription)).subscriptions.remove(subscription);
    }

    /** Must be called with the buckets that {@code subscription} has added, before it receives the next entry. */
    void addBuckets(BucketSubscription subscription, Collection<String> buckets) {
        if (buckets.isEmpty()) {
            return;
        }
        int bucketCount = slots.stream().mapToInt(Slot::countBuckets).sum();
        while (table.length < bucketCount) {
            doubleTable();
        }
        setBits(requireNonNull(slotsBySubscription.get(subscription)), buckets);
    }

    /**
     * Returns a function from each of {@code subscriptions} to a subsequence of {@code operations} that includes all
     * operations of its buckets.
     */
    Function<BucketSubscription, List<Operation>> findCandidates(
            List<Operation> operations, List<BucketSubscription> subscriptions) {
        long requestedBits = 0;
        for (BucketSubscription subscription : subscriptions) {
            requestedBits |= requireNonNull(slotsBySubscription.get(subscription)).bit;
        }
        List<List<Operation>> candidatesBySlot = new ArrayList<>(slots.size());
        slots.forEach(slot -> candidatesBySlot.add(new ArrayList<>()));
        for (Operation operation : operations) {
            for (long bits = table[getTableIndex(operation.bucket())] & requestedBits; bits != 0; bits &= bits - 1) {
                candidatesBySlot.get(Long.numberOfTrailingZeros(bits)).add(operation);
            }
        }
        return subscription -> candidatesBySlot.get(
                Long.numberOfTrailingZeros(requireNonNull(slotsBySubscription.get(subscription)).bit));
    }

    /** Rebuilds at most one slot, if over a third of its bits are stale and they are enough to cause false candidates. */
    void clearStaleBits() {
        for (Slot slot : slots) {
            if (slot.bitCount > slot.countBuckets() * 3L / 2 + table.length / 1024) {
                for (int index = 0; index < table.length; index++) {
                    table[index] &= ~slot.bit;
                }
                slot.bitCount = 0;
                slot.subscriptions.forEach(subscription -> setBits(slot, subscription.getBuckets()));
                return;
            }
        }
    }

    /** Prefers a slot that has become empty: after a resubscription, its bits are already the right ones. */
    private Slot selectSlot() {
        if (slots.size() < Long.SIZE && slots.stream().noneMatch(slot -> slot.subscriptions.isEmpty())) {
            slots.add(new Slot(slots.size()));
        }
        return Collections.min(slots, Comparator.comparingInt(slot -> slot.subscriptions.size()));
    }

    /** A bucket's index gains one high bit, so two copies of the table have its bitmap whichever value that bit has. */
    private void doubleTable() {
        int length = table.length;
        table = Arrays.copyOf(table, 2 * length);
        System.arraycopy(table, 0, table, length, length);
        slots.forEach(slot -> slot.bitCount *= 2);
    }

    private void setBits(Slot slot, Collection<String> buckets) {
        for (String bucket : buckets) {
            int index = getTableIndex(bucket);
            if ((table[index] & slot.bit) == 0) {
                table[index] |= slot.bit;
                slot.bitCount++;
            }
        }
    }

    /** The multiplication spreads the hash codes of names that differ only in a few digits. */
    private int getTableIndex(String bucket) {
        return (int) ((bucket.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (table.length - 1);
    }
}
