package io.sentinelsync.storage.engine;

import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksView;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compacts a store by passes over its bucket heads in key order, so it needs no memory per bucket and no state across
 * restarts. It reads only index entries, never payloads. Not thread-safe; use one instance per store.
 */
public final class Compactor {
    private static final int MIN_BUCKET_BUDGET = 50;
    private static final int MAX_BUCKET_BUDGET = 100_000;
    private static final int OPERATIONS_PER_EXAMINED_BUCKET = 8;

    private final BucketStore store;
    private final EngineLimits limits;
    private final ReadLeases leases;
    private CompactionBounds passBounds = CompactionBounds.NONE;
    private long passGeneration;

    /** False if only the span of a snapshot has grown since the last pass, so that no bucket needs anything else. */
    private boolean isFullPass;

    /** Whether a lease has limited a bucket's horizon in this pass, so that another pass must follow even without writes. */
    private boolean hasLeasedBucket;

    private byte @Nullable [] nextKey;

    public Compactor(BucketStore store) {
        this(store, new ReadLeases());
    }

    public Compactor(BucketStore store, ReadLeases leases) {
        this.store = store;
        this.leases = leases;
        limits = store.getLimits();
    }

    /** Returns how many buckets to examine after {@code operationCount} operations, so that passes keep pace with writes. */
    public static int computeBucketBudget(long operationCount) {
        return (int) Math.min(MAX_BUCKET_BUDGET, MIN_BUCKET_BUDGET + operationCount / OPERATIONS_PER_EXAMINED_BUCKET);
    }

    /** Examines up to {@code bucketCount} buckets, and returns whether the current pass has more. */
    public boolean compactBuckets(CompactionBounds bounds, int bucketCount) {
        return compactBuckets(bounds, bucketCount, () -> false);
    }

    /** Abandons a bucket between two of its transactions, as a crash would, when {@code isInterrupted} returns true. */
    boolean compactBuckets(CompactionBounds bounds, int bucketCount, BooleanSupplier isInterrupted) {
        PartitionState partitions = store.getPartitions();
        byte[] startKey = nextKey;
        if (startKey == null) {
            isFullPass = needsFullPass(bounds, partitions);
            if (!isFullPass
                    && (bounds.snapshotSpan().isEmpty() || bounds.snapshotSpan().equals(passBounds.snapshotSpan()))) {
                return false;
            }
            passBounds = bounds;
            hasLeasedBucket = false;
            passGeneration = partitions.getGeneration();
            startKey = BucketKeys.getPartitionKey(0);
        }
        long headWriteCount = store.getHeadWriteCount();
        try (RocksCursor cursor = store.getDatabase().openCursor(Families.HEADS, startKey, null);
                RocksCursor segmentCursor = store.getDatabase().openCursor(Families.SEGMENTS, startKey, null)) {
            for (int count = 0; count < bucketCount && cursor.isValid(); count++, cursor.next()) {
                BucketHead head = BucketHead.decode(cursor.getValue());
                boolean needsMaintenance = isFullPass && CompactionPolicy.needsMaintenance(head, bounds, limits);
                boolean needsSpanSweep = CompactionPolicy.needsSpanSweep(head, bounds.snapshotSpan());
                if (needsMaintenance || needsSpanSweep) {
                    BucketKeys keys = BucketKeys.fromKey(cursor.getKey());
                    CompactionBounds bucketBounds = computeBucketBounds(keys, head, bounds);
                    var job = new BucketJob(
                            keys,
                            bucketBounds,
                            partitions.getGeneration(),
                            new ScannedBucket(head, segmentCursor, headWriteCount),
                            isInterrupted);
                    if (needsMaintenance && CompactionPolicy.needsMaintenance(head, bucketBounds, limits)) {
                        job.compactBucket();
                    }
                    if (needsSpanSweep) {
                        job.sweepSpan();
                    }
                }
            }
            nextKey = cursor.isValid() ? cursor.getKey() : null;
        }
        if (nextKey == null && isFullPass) {
            store.recordCompactionPass();
        }
        return nextKey != null;
    }

    /** Lowers the horizon to what the bucket's leases need, and to a point at which the bucket can be read. */
    private CompactionBounds computeBucketBounds(BucketKeys keys, BucketHead head, CompactionBounds bounds) {
        long horizonOpId = leases.limitHorizon(keys.getBucket(), head, bounds.horizonOpId());
        hasLeasedBucket |= horizonOpId < bounds.horizonOpId();
        // On a lagging source, a snapshot can end with a checkpoint within its span. A later horizon passes the span.
        if (head.sweptSpan.isDividedBy(Math.max(horizonOpId, head.compactedOpId))) {
            horizonOpId = Math.min(horizonOpId, head.sweptOpId);
        }
        return new CompactionBounds(horizonOpId, bounds.floorOpId(), bounds.snapshotSpan());
    }

    private boolean needsFullPass(CompactionBounds bounds, PartitionState partitions) {
        return hasLeasedBucket
                || Math.min(bounds.horizonOpId(), store.getHead().lastOpId()) > passBounds.horizonOpId()
                || bounds.getExpiryOpId() > passBounds.getExpiryOpId()
                || partitions.getGeneration() != passGeneration;
    }

    /** The transactions on one bucket. Each holds the write lock briefly, so a large bucket does not delay the feed. */
    private final class BucketJob {
        private final BucketKeys keys;
        private final CompactionBounds bounds;
        private final long generation;
        private final ScannedBucket scanned;
        private final BooleanSupplier isInterrupted;
        private long sweepPosition;

        BucketJob(
                BucketKeys keys,
                CompactionBounds bounds,
                long generation,
                ScannedBucket scanned,
                BooleanSupplier isInterrupted) {
            this.scanned = scanned;
            this.keys = keys;
            this.bounds = bounds;
            this.generation = generation;
            this.isInterrupted = isInterrupted;
        }

        void compactBucket() {
            // The first transaction can modify the scanned head.
            boolean needsSweep = CompactionPolicy.needsSweep(scanned.head(), bounds, limits);
            boolean expiryRemains = CompactionPolicy.needsExpiry(scanned.head(), bounds);
            boolean sweepRemains = runTransaction(transaction -> {
                boolean sweepsAtOnce =
                        needsSweep && transaction.getHead().stored.count() <= limits.pageEntryCount();
                if (sweepsAtOnce) {
                    transaction.sweepAllSegments(bounds.horizonOpId());
                } else {
                    transaction.sealTail(bounds.horizonOpId());
                }
                transaction.sealLongTail();
                return needsSweep && !sweepsAtOnce;
            });
            while (sweepRemains) {
                sweepRemains = sweepIncrementally();
            }
            while (expiryRemains) {
                expiryRemains = runTransaction(transaction -> transaction.expireHistory(bounds.getExpiryOpId()));
            }
        }

        /** Returns whether another sweep is needed to reach the horizon. */
        private boolean sweepIncrementally() {
            Sweep sweep = planSweep();
            sweepPosition = 0;
            boolean active = runTransaction(transaction -> {
                sweep.markStarted(transaction.getHead());
                return sweep.getThroughOpId() > transaction.getHead().sweptOpId;
            });
            while (active && sweepPosition < sweep.getThroughOpId()) {
                active = runTransaction(transaction -> {
                    sweepPosition = transaction.sweepNextSegments(sweep::isObsolete, sweepPosition);
                    if (sweepPosition >= sweep.getThroughOpId()) {
                        sweep.markFinished(transaction.getHead());
                    }
                    return true;
                });
            }
            return active && sweep.isTruncated();
        }

        /** Deletes the PUTs of the snapshot's span that it supersedes. It keeps REMOVEs, and what an interruption leaves is swept later. */
        void sweepSpan() {
            for (boolean hasMore = true; hasMore; ) {
                Superseders superseders = findSpanSuperseders();
                hasMore = superseders.getRowCount() > 0
                        && sweepSpanThrough(superseders)
                        && superseders.getRowCount() >= limits.sweepRowCount();
            }
        }

        /** Returns the next operations of the span that no sweep has used. */
        private Superseders findSpanSuperseders() {
            SnapshotSpan span = bounds.snapshotSpan();
            var superseders = new Superseders();
            try (RocksView view = store.getDatabase().openView()) {
                BucketHead head = BucketHead.readFrom(view, keys);
                if (CompactionPolicy.allowsSpanSweep(head, span)) {
                    new BucketView(view, keys, head, span.throughOpId())
                            .visitEntries(Math.max(span.afterOpId(), head.sweptSpan.throughOpId()), entry -> {
                                superseders.addEntry(entry);
                                return superseders.getRowCount() < limits.sweepRowCount();
                            });
                }
            }
            return superseders;
        }

        /** Returns false if it was interrupted. */
        private boolean sweepSpanThrough(Superseders superseders) {
            var span = new SnapshotSpan(bounds.snapshotSpan().afterOpId(), superseders.getLastOpId());
            // The history needs the entries, and reads within the span must be refused (I8), before the first deletion.
            boolean active = runTransaction(transaction -> {
                transaction.sealTail(span.throughOpId());
                transaction.getHead().sweptSpan = span;
                return true;
            });
            sweepPosition = span.afterOpId();
            while (active && sweepPosition < span.throughOpId()) {
                active = runTransaction(transaction -> {
                    sweepPosition = transaction.sweepNextSegments(
                            entry -> entry.opId() > span.afterOpId()
                                    && !entry.isRemove()
                                    && superseders.isSuperseded(entry),
                            sweepPosition);
                    transaction.getHead().storedAfterSpanSweep = transaction.getHead().stored;
                    return true;
                });
            }
            return active;
        }

        private Sweep planSweep() {
            try (RocksView view = store.getDatabase().openView()) {
                BucketHead head = BucketHead.readFrom(view, keys);
                var sweep = new Sweep(head, bounds.horizonOpId());
                new BucketView(view, keys, head, sweep.getHorizonOpId())
                        .visitEntries(head.sweptOpId, entry -> sweep.addEntryWithLimit(entry, limits.sweepRowCount()));
                return sweep;
            }
        }

        private boolean runTransaction(Predicate<BucketTransaction> body) {
            return !isInterrupted.getAsBoolean() && store.updateBucket(keys, generation, scanned, body);
        }
    }
}
