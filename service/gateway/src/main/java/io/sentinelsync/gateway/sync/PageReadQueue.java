package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Futures;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Limits a rule set actor's concurrent page reads. A session has at most one read, which bounds the queues. Most returning clients
 * lack a few rows, which cost less than a call, so the first reads of such clients share one call and its byte limit.
 */
final class PageReadQueue {
    private static final int MAX_CONCURRENT_READS = 16;
    private static final int MAX_RANGES_PER_READ = 128;
    private static final int MAX_MERGED_READS = 32;
    private static final int MIN_SUBSCRIBERS_TO_CACHE = 4;

    /** Each class has its own limit, so that none starves and a short read never waits behind full downloads. */
    enum ReadClass {
        CONFIRMATION,
        INCREMENTAL,
        FULL_DOWNLOAD
    }

    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final Map<ReadClass, ReadQueue> queues = new EnumMap<>(ReadClass.class);

    PageReadQueue(SyncEnvironment environment, SessionScheduler scheduler) {
        this.environment = environment;
        this.scheduler = scheduler;
    }

    /** Starts the reads that wait for the actor to become idle. */
    void onTick() {
        queues.values().forEach(ReadQueue::startReads);
    }

    /**
     * Returns the next page of each cursor in a prefix of {@code pendingCursors}, which is empty only if the read was cancelled.
     *
     * @param allowsMerging whether the read may share a call with other sessions' reads, which can leave it no bytes and empty pages
     */
    CompletableFuture<List<Page>> readPages(
            ReadPoint point,
            Queue<BucketCursor> pendingCursors,
            int maxBytes,
            boolean allowsMerging,
            Session session,
            BooleanSupplier isCancelled) {
        BucketCursor first = pendingCursors.element();
        ReadClass downloadClass = first.isFullDownload() ? ReadClass.FULL_DOWNLOAD : ReadClass.INCREMENTAL;
        ReadClass readClass = session.isConfirmationDue() ? ReadClass.CONFIRMATION : downloadClass;
        ReadQueue queue = queues.computeIfAbsent(readClass, ignored -> new ReadQueue());
        if (isCacheable(first)) {
            var key = new PageCache.Key(
                    point.streamId(),
                    requireNonNull(first.findCanonicalRange()),
                    first.getAnnouncedLastOpId(),
                    maxBytes);
            return environment
                    .pageCache()
                    .getPage(
                            key,
                            () -> queue.submitRead(point, maxBytes, false, () -> false, List.of(first))
                                    .thenApply(pages -> pages.get(0)))
                    .thenApply(List::of);
        }
        return queue.submitRead(
                point,
                maxBytes,
                allowsMerging && readClass == ReadClass.INCREMENTAL,
                isCancelled,
                pendingCursors.stream()
                        .takeWhile(cursor -> !isCacheable(cursor) && cursor.getPriority() == first.getPriority())
                        .limit(MAX_RANGES_PER_READ)
                        .toList());
    }

    private static boolean isCacheable(BucketCursor cursor) {
        return cursor.findCanonicalRange() != null
                && cursor.getBucket().getSubscribers().size() >= MIN_SUBSCRIBERS_TO_CACHE;
    }

    /** One session's read. {@code storedPages} is empty if the read was cancelled, and {@code pages} follows it. */
    private record Read(
            ReadPoint point,
            int maxBytes,
            boolean isMergeable,
            BooleanSupplier isCancelled,
            List<BucketRange> ranges,
            CompletableFuture<List<BucketPage>> storedPages,
            CompletableFuture<List<Page>> pages) {
        Read withoutMerging() {
            return new Read(point, maxBytes, false, isCancelled, ranges, storedPages, pages);
        }
    }

    private final class ReadQueue {
        private final Deque<Read> waitingReads = new ArrayDeque<>();
        private int activeCount;
        private boolean isStartScheduled;

        CompletableFuture<List<Page>> submitRead(
                ReadPoint point,
                int maxBytes,
                boolean isMergeable,
                BooleanSupplier isCancelled,
                List<BucketCursor> cursors) {
            List<BucketRange> ranges =
                    cursors.stream().map(BucketCursor::getRange).toList();
            List<String> names =
                    cursors.stream().map(BucketCursor::getClientName).toList();
            // A cached line must not name a position above that of any of its recipients.
            List<BucketRange> lineRanges = cursors.stream()
                    .map(cursor -> Objects.requireNonNullElse(cursor.findCanonicalRange(), cursor.getRange()))
                    .toList();
            RowDecompressor decompressor = cursors.get(0).getBucket().getView().getDecompressor();
            var storedPages = new CompletableFuture<List<BucketPage>>();
            CompletableFuture<List<Page>> result = storedPages
                    .thenCompose(pages -> decompressor
                            .loadDictionaries(pages.stream()
                                    .flatMap(page -> page.operations().stream())
                                    .toList())
                            .thenApply(unused -> pages))
                    .thenApply(pages -> IntStream.range(0, pages.size())
                            .mapToObj(index -> Page.fromStorage(
                                    names.get(index), lineRanges.get(index), pages.get(index), decompressor))
                            .toList());
            waitingReads.add(new Read(point, maxBytes, isMergeable, isCancelled, ranges, storedPages, result));
            if (!isMergeable || waitingReads.size() >= MAX_MERGED_READS) {
                startReads();
            } else if (!isStartScheduled) {
                isStartScheduled = true;
                scheduler.executeWhenIdle(() -> {
                    isStartScheduled = false;
                    startReads();
                });
            }
            return result;
        }

        private void startReads() {
            while (activeCount < MAX_CONCURRENT_READS && !waitingReads.isEmpty()) {
                List<Read> reads = takeMergedReads();
                if (!reads.isEmpty()) {
                    callStorage(reads);
                }
            }
        }

        /** Takes the first read and those that can share its call, and ends the cancelled ones among them. */
        private List<Read> takeMergedReads() {
            Read first = waitingReads.element();
            List<Read> reads = new ArrayList<>();
            int rangeCount = 0;
            Iterator<Read> iterator = waitingReads.iterator();
            for (int count = 0; count < (first.isMergeable() ? MAX_MERGED_READS : 1) && iterator.hasNext(); count++) {
                Read read = iterator.next();
                if (count == 0
                        || (read.isMergeable()
                                && read.point().equals(first.point())
                                && rangeCount + read.ranges().size() <= MAX_RANGES_PER_READ)) {
                    iterator.remove();
                    if (read.isCancelled().getAsBoolean()) {
                        read.storedPages().complete(List.of());
                    } else {
                        reads.add(read);
                        rangeCount += read.ranges().size();
                    }
                }
            }
            return reads;
        }

        private void callStorage(List<Read> reads) {
            activeCount++;
            Read first = reads.get(0);
            List<BucketRange> ranges = new ArrayList<>();
            reads.forEach(read -> ranges.addAll(read.ranges()));
            int maxBytes = Math.min(
                    first.maxBytes(), environment.sendShares().getNodeBudget().getPageBytes());
            CompletableFuture<Void> call = Futures.composeAsync(
                            () -> environment.storage().readPages(first.point(), ranges, maxBytes), Runnable::run)
                    .thenCompose(pages -> distributePages(reads, pages));
            Futures.onCompletion(
                    call,
                    (ignored, failure) -> {
                        activeCount--;
                        if (failure != null && reads.size() == 1) {
                            first.storedPages().completeExceptionally(failure);
                        } else if (failure != null) {
                            // One unavailable bucket must not fail the reads of other clients.
                            Lists.reverse(reads).stream()
                                    .filter(read -> !read.storedPages().isDone())
                                    .forEach(read -> waitingReads.addFirst(read.withoutMerging()));
                        }
                        startReads();
                    },
                    scheduler);
        }

        private static CompletableFuture<Void> distributePages(List<Read> reads, List<BucketPage> pages) {
            int startIndex = 0;
            for (Read read : reads) {
                int endIndex = startIndex + read.ranges().size();
                read.storedPages().complete(pages.subList(startIndex, endIndex));
                startIndex = endIndex;
            }
            return CompletableFuture.allOf(reads.stream().map(Read::pages).toArray(CompletableFuture<?>[]::new));
        }
    }
}
