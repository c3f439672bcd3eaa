package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelId;

/**
 * Paces the work in buckets that no client is served: first {@link RetiredRowSweeper}, then {@link StagedScanner}. It yields to
 * every other scan, and keeps both the log's queue and the operation IDs short enough that no confirmation waits for it.
 */
final class UnservedWork {
    /** An answer's entry commits after all earlier ones, so the work pauses after this many bytes until they have committed.
     * The source's writes do not count, because they could keep it paused without end. journal/rules/staged-rules.md
     * has the measurements. */
    private static final long BATCH_BYTES = 128 << 10;

    /** A sentinel event is no checkpoint if the operations before it have used up its IDs, so half of them are left to writes. */
    private static final long MAX_OP_ID_COUNT = CheckpointIds.fromCounter(1) / 2;

    private final SnapshotScanner scanner;
    private final StagedScanner staged;
    private final RetiredRowSweeper sweeper;
    private final Sequencer sequencer;
    private final LogWriter log;
    private final EntryAppender entries;
    private long batchBytes;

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
            long previousBytes = countQueuedBytes();
            sweeper.sweepPage(scanner.getMonitor(), limits);
            addToBatch(countQueuedBytes() - previousBytes, nowNanos);
        }
    }

    /** Merges what has arrived. It can find {@link CatalogMonitor#getReplacedCollections}. */
    void advanceScan(ResourceLimits limits, boolean isPaused, long nowNanos) {
        if (!mayScan()) {
            // Another scan can change the records with which the chunks were compared.
            staged.getChunks().discardScans();
        } else if (!isPaused) {
            while (hasCapacity()) {
                long previousBytes = countQueuedBytes();
                // No entry may record a chunk's progress before the rescan that its differences cause.
                if (!staged.mergePage(limits, () -> entries.appendIfFull(nowNanos))
                        || !scanner.getMonitor().getReplacedCollections().isEmpty()) {
                    break;
                }
                addToBatch(countQueuedBytes() - previousBytes, nowNanos);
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

    private void addToBatch(long byteCount, long nowNanos) {
        batchBytes += byteCount;
        if (batchBytes >= BATCH_BYTES) {
            log.addCommitAction(() -> batchBytes = 0);
            entries.appendEntry(nowNanos);
        } else {
            entries.appendIfFull(nowNanos);
        }
    }

    private long countQueuedBytes() {
        return log.getUncommittedBytes() + sequencer.getPendingBytes();
    }

    private boolean mayScan() {
        return scanner.isIdle() && !sweeper.isPending();
    }

    private boolean hasCapacity() {
        return hasOperationIds() && entries.hasCapacityForChunks() && batchBytes < BATCH_BYTES;
    }

    private boolean hasOperationIds() {
        return sequencer.getLastOpId() - CheckpointIds.fromCounter(sequencer.getHighestCounter()) < MAX_OP_ID_COUNT;
    }
}
