package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelId;

/**
 * Paces the work in buckets that no client is served: first {@link RetiredRowSweeper}, then {@link StagedScanner}. It yields to
 * every other scan, and keeps both the log's queue and the operation IDs short enough that no confirmation waits for it.
 */
final class UnservedWork {
    /** An answer's entry commits after all earlier ones, so this bounds what it waits for. */
    private static final long MAX_QUEUED_BYTES = 512 << 10;

    /** A sentinel event is no checkpoint if the operations before it have used up its IDs, so half of them are left to writes. */
    private static final long MAX_OP_ID_COUNT = CheckpointIds.fromCounter(1) / 2;

    private final SnapshotScanner scanner;
    private final StagedScanner staged;
    private final RetiredRowSweeper sweeper;
    private final Sequencer sequencer;
    private final LogWriter log;
    private final EntryAppender entries;

    UnservedWork(SnapshotScanner scanner, Sequencer sequencer, LogWriter log, EntryAppender entries) {
        this.scanner = scanner;
        this.sequencer = sequencer;
        this.log = log;
        this.entries = entries;
        staged = scanner.getStaged();
        sweeper = scanner.getSweeper();
    }

    /** Call it at each sentinel event at which scans are not paused. That event is the low watermark of the reads that start. */
    void observeSentinel(SentinelId sentinel, ResourceLimits limits, long nowNanos) {
        if (mayScan() && staged.canStartRead(nowNanos)) {
            staged.getChunks().startReads(sentinel, limits, ChunkRequest.Priority.BACKGROUND, false);
        } else if (scanner.isIdle() && sweeper.isPending() && hasCapacity()) {
            sweeper.sweepPage(scanner.getMonitor(), limits);
            entries.appendIfFull(nowNanos);
        }
    }

    /** Merges what has arrived. It can find {@link CatalogMonitor#getReplacedCollections}. */
    void advanceScan(ResourceLimits limits, boolean isPaused, long nowNanos) {
        if (!mayScan()) {
            // Another scan can change the records with which the chunks were compared.
            staged.getChunks().discardScans();
        } else if (!isPaused) {
            boolean hasMerged = true;
            while (hasMerged
                    && hasCapacity()
                    && scanner.getMonitor().getReplacedCollections().isEmpty()) {
                hasMerged = staged.mergePage(limits, () -> entries.appendIfFull(nowNanos));
            }
            staged.getChunks().startComparisons(limits);
        }
    }

    void pollIfDue(SentinelId lastSentinel, long nowNanos) {
        if (!sweeper.isPending()) {
            staged.pollIfDue(lastSentinel, nowNanos);
        }
        if (staged.hasUnloggedOutcome()) {
            entries.appendEntry(nowNanos);
        }
    }

    boolean needsSentinelEvent(long nowNanos) {
        return scanner.isIdle()
                && (sweeper.isPending()
                        || staged.canStartRead(nowNanos)
                        || (staged.getChunks().findMergeableScan() != null && !hasOperationIds()));
    }

    private boolean mayScan() {
        return scanner.isIdle() && !sweeper.isPending();
    }

    private boolean hasCapacity() {
        return hasOperationIds() && entries.hasCapacityForChunks() && log.getUncommittedBytes() <= MAX_QUEUED_BYTES;
    }

    private boolean hasOperationIds() {
        return sequencer.getLastOpId() - CheckpointIds.fromCounter(sequencer.getHighestCounter()) < MAX_OP_ID_COUNT;
    }
}
