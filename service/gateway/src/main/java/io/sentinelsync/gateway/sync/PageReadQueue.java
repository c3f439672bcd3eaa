package io.sentinelsync.gateway.sync;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Futures;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Limits a rule set actor's concurrent page reads. A session has at most one read, which bounds the queues. */
final class PageReadQueue {
    private static final int MAX_CONCURRENT_READS = 16;
    private static final int MAX_RANGES_PER_READ = 128;
    private static final int MIN_SUBSCRIBERS_TO_CACHE = 4;

    /** Each class has its own limit, so that none starves and a short read never waits behind full downloads. */
    enum ReadClass {
        CONFIRMATION,
        INCREMENTAL,
        FULL_DOWNLOAD
    }

    private final SyncEnvironment environment;
    private final Executor executor;
    private final Map<ReadClass, ReadQueue> queues = new EnumMap<>(ReadClass.class);

    PageReadQueue(SyncEnvironment environment, Executor executor) {
        this.environment = environment;
        this.executor = executor;
    }

    /** Returns the next page of each cursor in a prefix of {@code pendingCursors}, which is empty only if the read was cancelled. */
    CompletableFuture<List<Page>> readPages(
            ReadPoint point,
            Queue<BucketCursor> pendingCursors,
            int maxBytes,
            Session session,
            BooleanSupplier isCancelled) {
        BucketCursor first = pendingCursors.element();
        ReadClass downloadClass = first.isFullDownload() ? ReadClass.FULL_DOWNLOAD : ReadClass.INCREMENTAL;
        ReadQueue queue = queues.computeIfAbsent(
                session.isConfirmationDue() ? ReadClass.CONFIRMATION : downloadClass, ignored -> new ReadQueue());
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
                            () -> queue.submitRead(point, maxBytes, () -> false, List.of(first))
                                    .thenApply(pages -> pages.get(0)))
                    .thenApply(List::of);
        }
        return queue.submitRead(
                point,
                maxBytes,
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

    private final class ReadQueue {
        private final Queue<CompletableFuture<Void>> waitingPermits = new ArrayDeque<>();
        private int activeCount;

        CompletableFuture<List<Page>> submitRead(
                ReadPoint point, int maxBytes, BooleanSupplier isCancelled, List<BucketCursor> cursors) {
            List<BucketRange> ranges =
                    cursors.stream().map(BucketCursor::getRange).toList();
            List<String> names =
                    cursors.stream().map(BucketCursor::getClientName).toList();
            // A cached line must not name a position above that of any of its recipients.
            List<BucketRange> lineRanges = cursors.stream()
                    .map(cursor -> Objects.requireNonNullElse(cursor.findCanonicalRange(), cursor.getRange()))
                    .toList();
            RowDecompressor decompressor = cursors.get(0).getBucket().getView().getDecompressor();
            var permit = new CompletableFuture<Void>();
            CompletableFuture<List<Page>> result = permit.thenCompose(ignored -> isCancelled.getAsBoolean()
                            ? CompletableFuture.completedFuture(List.<BucketPage>of())
                            : environment
                                    .storage()
                                    .readPages(
                                            point,
                                            ranges,
                                            Math.min(
                                                    maxBytes,
                                                    environment.sendBudget().getPageBytes())))
                    .thenCompose(pages -> decompressor
                            .loadDictionaries(pages.stream()
                                    .flatMap(page -> page.operations().stream())
                                    .toList())
                            .thenApply(unused -> pages))
                    .thenApply(pages -> IntStream.range(0, pages.size())
                            .mapToObj(index -> Page.fromStorage(
                                    names.get(index), lineRanges.get(index), pages.get(index), decompressor))
                            .toList());
            Futures.onCompletion(
                    result,
                    (pages, failure) -> {
                        activeCount--;
                        startReads();
                    },
                    executor);
            waitingPermits.add(permit);
            startReads();
            return result;
        }

        private void startReads() {
            while (activeCount < MAX_CONCURRENT_READS && !waitingPermits.isEmpty()) {
                activeCount++;
                waitingPermits.remove().complete(null);
            }
        }
    }
}
