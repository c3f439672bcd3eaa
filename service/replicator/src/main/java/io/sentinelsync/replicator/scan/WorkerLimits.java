package io.sentinelsync.replicator.scan;

/**
 * The resources of one node's worker.
 *
 * @param memoryBytes the size of the chunks that are being read and of the rows that wait for their leaders
 * @param readCount the number of chunks that are read and evaluated at once
 * @param clusterBytesPerSecond the limit on the documents that all workers together read, or 0 for none
 */
public record WorkerLimits(long memoryBytes, int readCount, long clusterBytesPerSecond) {
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    long getChunkBytes() {
        return Math.min(MAX_CHUNK_BYTES, memoryBytes / (2L * readCount));
    }
}
