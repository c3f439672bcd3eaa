package io.sentinelsync.simulator.replica;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Computes the queueing delays of the per-document write limit and the shared scan limit. Thread-safe; no clock. */
final class Throttle {
    private static final double NANOS_PER_SECOND = 1e9;

    private record Target(String namespace, Bytes id) {}

    /** In access order, so the first entries are those that expire first or soon. */
    private final Map<Target, Long> nextWriteNanos = new LinkedHashMap<>(16, 0.75f, true);

    private long scanEndNanos;

    Throttle(long nowNanos) {
        scanEndNanos = nowNanos;
    }

    /** Reserves a write to each document that {@code mutation} selects by {@code _id}, and returns the longest wait. */
    synchronized long reserveWrite(Mutation mutation, double writesPerSecond, long nowNanos) {
        if (writesPerSecond == 0 || mutation.kind() == Mutation.Kind.INSERT) {
            return 0;
        }
        for (Iterator<Long> oldest = nextWriteNanos.values().iterator();
                oldest.hasNext() && oldest.next() - nowNanos <= 0; ) {
            oldest.remove();
        }
        long intervalNanos = (long) (NANOS_PER_SECOND / writesPerSecond);
        long maxDelayNanos = 0;
        for (Bytes statement : mutation.arguments()) {
            BsonScanner id = mutation.findId(statement);
            if (id != null) {
                var target =
                        new Target(mutation.target(), Bytes.wrap(id.getValue().toArray()));
                long delayNanos = Math.max(0, nextWriteNanos.getOrDefault(target, nowNanos) - nowNanos);
                nextWriteNanos.put(target, nowNanos + delayNanos + intervalNanos);
                maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
            }
        }
        return maxDelayNanos;
    }

    /** Reserves the transfer of {@code byteCount} and returns the wait for the transfers before it. */
    synchronized long reserveScan(long byteCount, double mbPerSecond, long nowNanos) {
        if (mbPerSecond == 0) {
            scanEndNanos = nowNanos;
            return 0;
        }
        long delayNanos = Math.max(0, scanEndNanos - nowNanos);
        scanEndNanos = nowNanos + delayNanos + (long) (byteCount * 1000 / mbPerSecond);
        return delayNanos;
    }
}
