package io.sentinelsync.core;

import java.util.Arrays;

/**
 * Sizes a node's buffers from its heap. The buffers on the heap together take at most nine tenths of it. The table
 * in service/cluster/README.md#buffers lists the same shares.
 */
public enum MemoryBudget {
    /** Changes, snapshot chunks and entries in flight. Source replies add a third. */
    REPLICATION(8, 192L << 20, 4.0 / 3),
    /** The row locations of recently written documents, for all streams of which the node is a member. */
    LOCATION_CACHE(32, 256L << 20, 1),
    /** Events that the spool's disk has not taken yet. The read-ahead of the reader's cursor adds up to 9/16. */
    SPOOL(17, 56L << 20, 25.0 / 16),
    /** Recent entries for feeds. The batches that a storage node receives and a gateway's windows take as much again. */
    FEEDS(16, Long.MAX_VALUE, 2),
    /** The open segments of all Raft logs. Ratis caches two closed segments for each open one. */
    RAFT_SEGMENTS(32, Long.MAX_VALUE, 3),
    /** Ratis's records of the entries that are kept for absent members. They also get the unused part of {@link #RAFT_SEGMENTS}. */
    RAFT_RECORDS(100, Long.MAX_VALUE, 1),
    /** One index's Bloom filters of document keys, and its unwritten changes. All indexes share {@link #KEY_FILTER_COUNT} times that. */
    KEY_FILTER(100, Long.MAX_VALUE, MemoryBudget.KEY_FILTER_COUNT),
    /** Responses that sockets have not accepted yet, in direct buffers. */
    SOCKETS(6, 512L << 20, 0),
    /** Messages for other nodes that sockets have not accepted yet, in direct buffers. */
    RPC_QUEUES(4, 256L << 20, 0),
    /** The caches and write buffers of RocksDB, in native memory. */
    ROCKSDB_CACHE(2, Long.MAX_VALUE, 0);

    public static final int KEY_FILTER_COUNT = 8;

    private static final double MAX_HEAP_FRACTION = 0.9;

    /** Class metadata, compiled code and thread stacks. */
    private static final long JVM_OVERHEAD_BYTES = 400_000_000;

    private final int heapDivisor;
    private final long maxBytes;
    private final double heapUseFactor;

    /** {@code heapUseFactor} is the heap that the buffer's owners use for each byte of the buffer's size. */
    MemoryBudget(int heapDivisor, long maxBytes, double heapUseFactor) {
        this.heapDivisor = heapDivisor;
        this.maxBytes = maxBytes;
        this.heapUseFactor = heapUseFactor;
    }

    public static long getHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    /** Returns the buffer's size in this process. */
    public long getBytes() {
        return computeBytes(getHeapBytes());
    }

    public long computeBytes(long heapBytes) {
        return Math.min(maxBytes, heapBytes / heapDivisor);
    }

    /**
     * Returns a budget for one stage's oversized items: 1/32 of the heap, which they take from the tenth that the buffers leave. A stage
     * holds about two copies of an item.
     */
    public static ByteBudget createOversizedItemBudget() {
        return new ByteBudget(getHeapBytes() / 32);
    }

    /** Returns the heap for clients' bucket subscriptions: what the other buffers leave, and at most half. */
    public static long computeSubscriptionBytes(long heapBytes) {
        return Math.min(heapBytes / 2, (long) (MAX_HEAP_FRACTION * (double) heapBytes) - computeHeapUse(heapBytes));
    }

    /**
     * Returns the memory that a node's process needs. The allocator keeps up to {@code cacheBytes} of freed memory, and
     * requests, like responses with their reserve, can take a quarter more than {@code socketBytes}.
     */
    public static long computeProcessBytes(long heapBytes, long cacheBytes, long socketBytes) {
        return heapBytes + 2 * cacheBytes + socketBytes * 5 / 2 + JVM_OVERHEAD_BYTES;
    }

    static long computeHeapUse(long heapBytes) {
        return Arrays.stream(values())
                .mapToLong(buffer -> (long) (buffer.heapUseFactor * (double) buffer.computeBytes(heapBytes)))
                .sum();
    }
}
