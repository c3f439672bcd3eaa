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
import java.util.stream.Stream;

/**
 * Finds the subscriptions that may have an operation's bucket with one array access, whatever their number. Not
 * thread-safe.
 *
 * <p>Each subscription has one of 64 slots, and a table maps a bucket's hash to a bitmap of slots. The bitmap can name
 * too many slots but never too few, and each subscription checks its candidates against its own set. Removing a bucket
 * or a whole subscription therefore leaves the table as it is. Adding a subscription does not change the table either:
 * every operation is a candidate for the new subscription until {@link #rebuildNextSlot} has reached its slot. So when
 * all gateways resubscribe at once, this class does no immediate work.
 */
final class SubscriptionIndex {
    private static final int MIN_TABLE_LENGTH = 1 << 8;

    private static final class Slot {
        final long bit;
        final List<BucketSubscription> subscriptions = new ArrayList<>();

        /** The number of the table's bitmaps in which {@link #bit} is set. */
        int bitCount;

        /** Whether the table has the buckets of all {@link #subscriptions}. */
        boolean isBuilt;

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
        slot.isBuilt = false;
    }

    void removeSubscription(BucketSubscription subscription) {
        getSlot(subscription).subscriptions.remove(subscription);
        slotsBySubscription.remove(subscription);
    }

    /** Must be called with the buckets that {@code subscription} has added, before it receives the next entry. */
    void addBuckets(BucketSubscription subscription, Collection<String> buckets) {
        Slot slot = getSlot(subscription);
        if (slot.isBuilt && !buckets.isEmpty()) {
            growTable();
            setBits(slot, buckets);
        }
    }

    /**
     * Returns a function from each of {@code subscriptions} to a subsequence of {@code operations} that includes all
     * operations of its buckets.
     */
    Function<BucketSubscription, List<Operation>> findCandidates(
            List<Operation> operations, List<BucketSubscription> subscriptions) {
        long requestedBits = 0;
        for (BucketSubscription subscription : subscriptions) {
            Slot slot = getSlot(subscription);
            requestedBits |= slot.isBuilt ? slot.bit : 0;
        }
        List<List<Operation>> candidatesBySlot = new ArrayList<>(slots.size());
        slots.forEach(slot -> candidatesBySlot.add(new ArrayList<>()));
        for (Operation operation : operations) {
            for (long bits = table[getTableIndex(operation.bucket())] & requestedBits; bits != 0; bits &= bits - 1) {
                candidatesBySlot.get(Long.numberOfTrailingZeros(bits)).add(operation);
            }
        }
        return subscription -> {
            Slot slot = getSlot(subscription);
            return slot.isBuilt ? candidatesBySlot.get(Long.numberOfTrailingZeros(slot.bit)) : operations;
        };
    }

    /** Rebuilds at most one slot: one with a new subscription, or else one with many stale bits. */
    void rebuildNextSlot() {
        Stream.concat(
                        slots.stream().filter(slot -> !slot.isBuilt),
                        slots.stream().filter(this::hasManyStaleBits))
                .findFirst()
                .ifPresent(this::rebuildSlot);
    }

    /** Over a third of the bits must be stale, and they must cause a false candidate for one operation in 1,024. */
    private boolean hasManyStaleBits(Slot slot) {
        return slot.bitCount > slot.countBuckets() * 3L / 2 + table.length / 1024;
    }

    private void rebuildSlot(Slot slot) {
        growTable();
        for (int index = 0; slot.bitCount > 0 && index < table.length; index++) {
            table[index] &= ~slot.bit;
        }
        slot.bitCount = 0;
        slot.subscriptions.forEach(subscription -> setBits(slot, subscription.getBuckets()));
        slot.isBuilt = true;
    }

    private Slot getSlot(BucketSubscription subscription) {
        return requireNonNull(slotsBySubscription.get(subscription));
    }

    /** Subscriptions share a slot only if there are more than 64. */
    private Slot selectSlot() {
        if (slots.size() < Long.SIZE && slots.stream().noneMatch(slot -> slot.subscriptions.isEmpty())) {
            slots.add(new Slot(slots.size()));
        }
        return Collections.min(slots, Comparator.comparingInt(slot -> slot.subscriptions.size()));
    }

    /** A bucket's index gains one high bit, so two copies of the table have its bitmap whichever value that bit has. */
    private void growTable() {
        int bucketCount = slots.stream().mapToInt(Slot::countBuckets).sum();
        for (int length = table.length; length < bucketCount; length *= 2) {
            table = Arrays.copyOf(table, 2 * length);
            System.arraycopy(table, 0, table, length, length);
            slots.forEach(slot -> slot.bitCount *= 2);
        }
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
