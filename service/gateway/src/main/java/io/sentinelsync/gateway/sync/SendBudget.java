package io.sentinelsync.gateway.sync;

import com.google.common.primitives.Longs;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the response bytes of a process, or of one user, that sockets have not accepted yet. Thread-safe.
 *
 * <p>Invariant: no checkpoint's lines start once {@code maxBytes} and a reserve of a quarter of it are used, whatever the number of
 * connections. Each rule set actor can exceed that by one write. The larger a checkpoint grows, the less of the reserve it gets,
 * because after an outage every client's confirmation awaits a download, and smaller ones must still pass.
 */
public final class SendBudget {
    private static final int MIN_PAGE_BYTES = 16 * 1024;
    private static final int MAX_PAGE_BYTES = 384 * 1024;

    /** Lines up to this size can use a part of the reserve, so that a small page is not read again. */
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

    /** Returns whether a session may start or continue a checkpoint. */
    boolean allowsTransfer(boolean isConfirmation) {
        return isBelowLimit(isConfirmation ? maxBytes / 4 : 0);
    }

    /** Returns whether a checkpoint that already has {@code earlierBytes} may get {@code byteCount} more. */
    boolean allowsLines(int byteCount, long earlierBytes, boolean isConfirmation) {
        if (isLarge(byteCount) && isLargeShareExhausted()) {
            return false;
        }
        if (isConfirmation) {
            double share = Math.min(1, (double) MAX_SMALL_BYTES / (earlierBytes + byteCount));
            return isBelowLimit((long) (share * (double) maxBytes / 4));
        }
        return isBelowLimit(byteCount <= MAX_SMALL_BYTES ? maxBytes / 16 : 0);
    }

    private boolean isBelowLimit(long reserveBytes) {
        return usedBytes.get() - reserveBytes < maxBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether only confirmations may be sent. */
    public boolean isExhausted() {
        return !allowsTransfer(false);
    }

    /** Returns the size of the next storage read. It shrinks with the free budget, so that more slow readers fit. */
    int getPageBytes() {
        return (int) Longs.constrainToRange((maxBytes / 2 - usedBytes.get()) / 64, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }
}
