package io.sentinelsync.storage.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * One store's recent {@link SupersededWindow}s. Without them, each page of a bucket with many unswept entries would scan all of
 * those. A window has as many rows as a sweep, so a download scans the bucket as often as its sweeps do. Thread-safe.
 */
final class SupersededWindowCache {
    private static final int MAX_BYTES = 16 << 20;

    /** Bounds the number of windows, all of which a lookup compares. */
    private static final int MIN_WEIGHT = MAX_BYTES / 64;

    private record Key(String bucket, long afterOpId) {}

    /** The values are soft, because a node has any number of stores, and a window can be computed again. */
    private final Cache<Key, SupersededWindow> windows = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_BYTES)
            .<Key, SupersededWindow>weigher((key, window) -> Math.max(MIN_WEIGHT, window.estimateSize()))
            .expireAfterAccess(Duration.ofMinutes(1))
            .softValues()
            .build();

    /** Returns the window with the latest scan among those that cover the page from {@code firstOpId} through {@code lastOpId}. */
    Optional<SupersededWindow> findWindow(BucketView view, long firstOpId, long lastOpId) {
        Optional<Map.Entry<Key, SupersededWindow>> found = windows.asMap().entrySet().stream()
                .filter(entry -> entry.getKey().bucket().equals(view.keys().getBucket())
                        && entry.getValue().coversPage(firstOpId, lastOpId, view.throughOpId()))
                .max(Comparator.comparingLong(entry -> entry.getValue().getScannedOpId()));
        // An iteration does not count as an access.
        found.ifPresent(entry -> windows.put(entry.getKey(), entry.getValue()));
        return found.map(Map.Entry::getValue);
    }

    /** Returns a window that covers the page and is scanned through the read point. One scan runs at a time, which bounds their memory. */
    synchronized SupersededWindow loadWindow(BucketView view, long firstOpId, long lastOpId, EngineLimits limits) {
        return findWindow(view, firstOpId, lastOpId)
                .filter(window -> window.getScannedOpId() >= view.throughOpId())
                .orElseGet(() -> {
                    var window = new SupersededWindow(
                            view, firstOpId - 1, Math.max(limits.sweepRowCount(), limits.pageEntryCount()));
                    windows.put(new Key(view.keys().getBucket(), firstOpId - 1), window);
                    return window;
                });
    }
}
