package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Futures;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads newly subscribed buckets from storage, in batches. After a gap in the feed, every bucket must be read again, so
 * the limit on concurrent batches also sets the pace of that recovery.
 */
final class BucketLoader {
    private static final int MAX_BATCH_SIZE = 512;
    private static final int MAX_ACTIVE_BUCKETS = 8192;

    private record Batch(ReadPoint point, List<BucketState> buckets) {}

    private final BucketReader storage;
    private final BucketBudget budget;
    private final SessionScheduler scheduler;
    private final Consumer<Throwable> failureListener;
    private final Queue<Batch> waitingBatches = new ArrayDeque<>();
    private final List<Batch> failedBatches = new ArrayList<>();
    private final ReadRetryTimer retryTimer = new ReadRetryTimer();
    private int activeBucketCount;

    BucketLoader(
            BucketReader storage,
            BucketBudget budget,
            SessionScheduler scheduler,
            Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
        this.storage = storage;
        this.budget = budget;
        this.scheduler = scheduler;
    }

    /** Discards the content of {@code buckets} and reads them at {@code point}, the feed's current position. */
    void loadBuckets(ReadPoint point, List<BucketState> buckets) {
        buckets.forEach(bucket -> bucket.resetTo(point));
        Lists.partition(buckets, MAX_BATCH_SIZE).forEach(part -> waitingBatches.add(new Batch(point, part)));
        startBatches();
    }

    /** Returns the buckets whose read has failed, once their retry is due. Must be called at each tick. */
    Set<BucketState> takeFailedBuckets() {
        if (!retryTimer.advanceTick(!failedBatches.isEmpty())) {
            return Set.of();
        }
        Set<BucketState> buckets = new LinkedHashSet<>();
        failedBatches.forEach(batch -> buckets.addAll(selectUnloaded(batch)));
        failedBatches.clear();
        return buckets;
    }

    private static List<BucketState> selectUnloaded(Batch batch) {
        return batch.buckets().stream()
                .filter(bucket -> bucket.needsLoad(batch.point()))
                .toList();
    }

    private void startBatches() {
        while (activeBucketCount < MAX_ACTIVE_BUCKETS && !waitingBatches.isEmpty()) {
            Batch waiting = waitingBatches.remove();
            List<BucketState> buckets = selectUnloaded(waiting);
            if (!buckets.isEmpty()) {
                readBatch(new Batch(waiting.point(), buckets));
            }
        }
    }

    private void readBatch(Batch batch) {
        activeBucketCount += batch.buckets().size();
        Map<Boolean, List<String>> namesByIsLookup = batch.buckets().stream()
                .map(BucketState::getName)
                .collect(Collectors.partitioningBy(Buckets::isLookup));
        var summaries = storage.readSummaries(batch.point(), requireNonNull(namesByIsLookup.get(false)));
        var rows = LookupRows.readBuckets(storage, batch.point(), requireNonNull(namesByIsLookup.get(true)), budget);
        Futures.onCompletion(
                CompletableFuture.allOf(summaries, rows),
                (ignored, failure) -> {
                    activeBucketCount -= batch.buckets().size();
                    if (!rows.isCompletedExceptionally()) {
                        // The buckets reserve the rows that they keep.
                        rows.join().values().forEach(LookupRows::releaseMemory);
                    }
                    if (failure == null) {
                        completeBatch(batch, summaries.join(), rows.join());
                    } else {
                        failedBatches.add(batch);
                        // Retries merge into one batch, so a count of batches would hide how many clients wait.
                        batch.buckets().forEach(bucket -> failureListener.accept(failure));
                    }
                    startBatches();
                },
                scheduler);
    }

    private void completeBatch(Batch batch, List<BucketSummary> summaries, Map<String, LookupRows> rows) {
        Iterator<BucketSummary> remainingSummaries = summaries.iterator();
        for (BucketState bucket : batch.buckets()) {
            LookupRows lookupRows = rows.get(bucket.getName());
            BucketSummary summary = lookupRows == null ? remainingSummaries.next() : lookupRows.getSummary();
            if (bucket.needsLoad(batch.point())) {
                bucket.completeLoad(summary, lookupRows);
                scheduler.scheduleSessions(bucket.getSubscribers());
            }
        }
    }
}
