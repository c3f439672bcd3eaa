package io.sentinelsync.gateway.sync;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.BucketRange;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Recent pages of buckets that many clients download, with their encoded forms. Thread-safe. */
public final class PageCache {
    /** A page holds its operations, and typically one encoded and one compressed form. */
    private static final int COPIES_PER_PAGE = 3;

    /** A page is valid at every checkpoint at which the bucket's last operation is {@code lastOpId}. */
    record Key(StreamId streamId, BucketRange range, long lastOpId, int maxBytes) {}

    private final Cache<Key, Page> pages;
    private final Map<Key, CompletableFuture<Page>> pendingReads = new ConcurrentHashMap<>();

    public PageCache(long maxBytes) {
        pages = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .<Key, Page>weigher((key, page) -> 256
                        + (page.line() == null
                                ? 0
                                : COPIES_PER_PAGE * page.line().estimateSize()))
                .build();
    }

    public void discardPages() {
        pages.invalidateAll();
    }

    /** Returns the cached page, or the result of one call of {@code reader} that concurrent callers share. */
    CompletableFuture<Page> getPage(Key key, Supplier<CompletableFuture<Page>> reader) {
        Page cached = pages.getIfPresent(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        return pendingReads.computeIfAbsent(key, ignored -> reader.get()).whenComplete((page, failure) -> {
            if (page != null) {
                pages.put(key, page);
            }
            pendingReads.remove(key);
        });
    }
}
