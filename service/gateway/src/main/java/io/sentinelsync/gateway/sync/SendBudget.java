package io.sentinelsync.gateway.sync;

import com.google.common.primitives.Longs;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the response bytes of a process that sockets have not accepted yet. Thread-safe. */
public final class SendBudget {
    private static final int MIN_PAGE_BYTES = 16 * 1024;
    private static final int MAX_PAGE_BYTES = 384 * 1024;

    /** Lines up to this size need no room in the budget once they have been read. */
    private static final int MAX_SMALL_BYTES = 64 * 1024;

    private static final int MIN_LARGE_BYTES = 1 << 20;

    private final AtomicLong largeBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private final long maxBytes;

    public SendBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    /** Returns whether lines of {@code byteCount} bytes must also be counted with {@link #addLargeBytes}. */
    public static boolean isLarge(int byteCount) {
        return byteCount >= MIN_LARGE_BYTES;
    }

    public void addLargeBytes(long byteCount) {
        largeBytes.addAndGet(byteCount);
    }

    /** Large rows get half of the budget, because a slow client holds one for minutes while other clients need updates. */
    public boolean isLargeShareExhausted() {
        return 2 * largeBytes.get() >= maxBytes;
    }

    boolean allowsLines(int byteCount, boolean isConfirmation) {
        return (byteCount <= MAX_SMALL_BYTES || isConfirmation || !isExhausted())
                && !(isLarge(byteCount) && isLargeShareExhausted());
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether only confirmations may be sent. */
    public boolean isExhausted() {
        return usedBytes.get() >= maxBytes;
    }

    /** Returns the size of the next storage read. It shrinks with the free budget, so that more slow readers fit. */
    int getPageBytes() {
        return (int) Longs.constrainToRange((maxBytes / 2 - usedBytes.get()) / 64, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }
}
