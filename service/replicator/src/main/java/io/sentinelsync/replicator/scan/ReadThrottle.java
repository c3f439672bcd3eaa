package io.sentinelsync.replicator.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.BackgroundBudget.Work;
import io.sentinelsync.replicator.protocol.EncodedChunk;
import java.util.HashMap;
import java.util.Map;

/** Decides how many reads a worker runs, how large they are and when they start. It has no I/O and no clock. */
final class ReadThrottle {
    /** For one stream. The size of a collection's documents and rows is unknown until its first read has ended. */
    private static final int FIRST_DOCUMENT_COUNT = 64;

    private static final int MAX_DOCUMENT_COUNT = 8192;
    private static final int MAX_KNOWN_COLLECTIONS = 1024;

    /** A read may take this much longer than the fastest. A slow source, or a filter that skips many documents, gets smaller reads. */
    private static final long TARGET_READ_NANOS = MILLISECONDS.toNanos(500);

    private static final int MIN_TIMED_DOCUMENT_COUNT = 32;

    /** Half of the source's default timeout for a page. Reads that take this long queue at the source, so fewer run at once. */
    private static final long CONGESTED_READ_NANOS = SECONDS.toNanos(2);

    /** How much unused time a rate limit carries over. It covers the period of the worker's timer. */
    private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(100);

    /**
     * A started read.
     *
     * @param isFullSize whether memory limits the read, rather than what is known of the source's speed
     * @param isGrowing whether only the size of the previous read limits this one
     * @param nanosPerByte 0 without a rate limit
     */
    record Permit(
            String collection,
            int streamCount,
            int documentCount,
            boolean isFullSize,
            boolean isGrowing,
            long chunkBytes,
            double nanosPerByte,
            long startNanos) {}

    /**
     * The number of documents that suited the last read of a collection, which served {@code streamCount} streams.
     *
     * @param minLatencyNanos the shortest duration since the last read of the minimum count, which no smaller read avoids; 0 if unknown
     */
    private record ReadSize(
            long documentCount, int streamCount, long minLatencyNanos, boolean isFullSize, boolean isGrowing) {}

    private final WorkerLimits limits;
    private final BackgroundBudget budget;
    private final Map<String, ReadSize> readSizes = new HashMap<>();
    private int readCount;

    /** Each timely read adds one and each late one halves it, so a slow source never has more reads than it ends in time. */
    private int maxReadCount = 1;

    private long lastReadBytes;
    private long nextReadNanos;

    ReadThrottle(WorkerLimits limits, BackgroundBudget budget, long nowNanos) {
        this.limits = limits;
        this.budget = budget;
        nextReadNanos = nowNanos;
    }

    /** Returns whether the worker's own limits allow a read. An urgent stream gets one read beyond the others, so that a small scan never waits for a large one's. */
    boolean canStartRead(boolean isUrgent, long nowNanos) {
        return readCount < maxReadCount + (isUrgent ? 1 : 0) && nowNanos - nextReadNanos >= 0;
    }

    boolean hasBudget(boolean isUrgent, long nowNanos) {
        return budget.getWaitNanos(selectWork(isUrgent), nowNanos) == 0;
    }

    long getReadingBytes() {
        return readCount * limits.getChunkBytes();
    }

    Permit startRead(
            String collection,
            int streamCount,
            int maxDocumentCount,
            boolean isUrgent,
            int workerCount,
            long nowNanos) {
        readCount++;
        // The size of this read is unknown, so it pays for as many bytes as the last one had.
        budget.chargeBytes(selectWork(isUrgent), lastReadBytes, nowNanos);
        // A confirmation can wait behind a whole chunk, so a low budget makes the chunks smaller and not just rarer.
        long chunkBytes =
                Math.min(limits.getChunkBytes(), (long) (budget.getBytesPerSecond() * TARGET_READ_NANOS / 2e9));
        double nanosPerByte = 0;
        if (limits.clusterBytesPerSecond() > 0) {
            nanosPerByte = 1e9 * workerCount / limits.clusterBytesPerSecond();
            chunkBytes = Math.min(chunkBytes, (long) (TARGET_READ_NANOS / 2.0 / nanosPerByte));
        }
        // The read is charged before its size is known, or all of the worker's reads would start at once.
        nextReadNanos = nowNanos - Math.min(MAX_CREDIT_NANOS, nowNanos - nextReadNanos);
        nextReadNanos += (long) (chunkBytes * nanosPerByte);
        ReadSize size = readSizes.getOrDefault(
                collection,
                new ReadSize(
                        Math.min(FIRST_DOCUMENT_COUNT, chunkBytes / EncodedChunk.OBJECT_OVERHEAD_BYTES),
                        1,
                        0,
                        false,
                        true));
        // Each further stream can select every document.
        long count = size.documentCount() * size.streamCount() / Math.max(streamCount, size.streamCount());
        int documentCount = (int) Longs.constrainToRange(count, 1, Math.min(maxDocumentCount, MAX_DOCUMENT_COUNT));
        boolean isFullSize = size.isFullSize() || documentCount < count;
        boolean isGrowing = size.isGrowing() && !isFullSize;
        return new Permit(
                collection, streamCount, documentCount, isFullSize, isGrowing, chunkBytes, nanosPerByte, nowNanos);
    }

    /**
     * Sizes the collection's next read by this one.
     *
     * @param documentCount 0 after a failure
     * @param rowBytes the size of the rows of all streams, which may be twice that of a chunk
     */
    void recordSize(Permit permit, int documentCount, long sourceBytes, long rowBytes, long replyNanos) {
        lastReadBytes = Math.max(sourceBytes, rowBytes);
        nextReadNanos += (long) ((sourceBytes - permit.chunkBytes()) * permit.nanosPerByte());
        ReadSize previous = readSizes.get(permit.collection());
        long minLatencyNanos = previous == null || documentCount == 0 ? 0 : previous.minLatencyNanos();
        long latencyNanos = Math.max(1, replyNanos - permit.startNanos());
        long countInTime = permit.documentCount() * (minLatencyNanos + TARGET_READ_NANOS) / latencyNanos;
        // One fast read can have come from a cache, or have used up a credit of a throttled source.
        long timedCount = Math.max(MIN_TIMED_DOCUMENT_COUNT, Math.min(countInTime, 2L * permit.documentCount()));
        long count = timedCount;
        maxReadCount = latencyNanos >= CONGESTED_READ_NANOS
                ? Math.max(1, maxReadCount / 2)
                : Math.min(limits.readCount(), maxReadCount + 1);
        if (documentCount > 0) {
            long documentBytes =
                    Math.max(sourceBytes, rowBytes / 2) / documentCount + EncodedChunk.OBJECT_OVERHEAD_BYTES;
            count = Math.min(count, permit.chunkBytes() / documentBytes);
            minLatencyNanos = minLatencyNanos == 0 || permit.documentCount() <= MIN_TIMED_DOCUMENT_COUNT
                    ? latencyNanos
                    : Math.min(minLatencyNanos, latencyNanos);
        } else {
            count = Math.min(count, permit.documentCount());
        }
        if (readSizes.size() >= MAX_KNOWN_COLLECTIONS) {
            readSizes.clear();
        }
        readSizes.put(
                permit.collection(),
                new ReadSize(
                        count,
                        permit.streamCount(),
                        minLatencyNanos,
                        documentCount > 0 && count < timedCount,
                        count >= 2L * permit.documentCount()));
    }

    /** Makes the next scan start with one small read, because the source can be much slower by then. */
    void discardMeasurements() {
        readSizes.clear();
        maxReadCount = 1;
    }

    void finishRead() {
        readCount--;
    }

    private static Work selectWork(boolean isUrgent) {
        return isUrgent ? Work.RESNAPSHOT : Work.FIRST_SNAPSHOT;
    }
}
