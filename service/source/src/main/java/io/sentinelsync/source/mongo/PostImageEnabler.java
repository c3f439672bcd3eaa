package io.sentinelsync.source.mongo;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoExecutionTimeoutException;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enables post-images on the application's collections. The command needs an exclusive lock on the collection, and while
 * it waits for an open transaction, every later write waits behind it. So it waits only briefly. Thread-safe.
 */
final class PostImageEnabler {
    private static final Logger LOG = LoggerFactory.getLogger(PostImageEnabler.class);

    /** MongoDB aborts a transaction that waits 5 ms for a lock (maxTransactionLockRequestTimeoutMillis). */
    private static final int MAX_TIME_MILLIS = 3;

    /** Through mongos, the command takes several majority writes, and the limit does not apply to the source shards' locks. */
    private static final int SHARDED_MAX_TIME_MILLIS = 500;

    private static final Duration TRANSACTION_POLL_INTERVAL = Duration.ofMillis(50);

    /** The collections whose command timed out within the last second. Streams repeat a failed poll much sooner. */
    private final Cache<Catalog.Entry, Boolean> recentTimeouts =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

    /** The transactions that were open at the first attempt for a collection, and still were at the last. */
    private final Cache<Catalog.Entry, Set<Long>> awaitedTransactions =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    /**
     * Enables post-images on each of {@code entries} that lacks them, and fails if the user may not.
     *
     * @return the error for a collection whose lock was not available or that an $out is replacing, or null if all have post-images
     */
    @Nullable
    SourceException enablePostImages(Catalog catalog, List<Catalog.Entry> entries) {
        SourceException timeout = null;
        for (Catalog.Entry entry : entries) {
            if (!catalog.lacksPostImages(entry)) {
                continue;
            }
            if (catalog.canEnablePostImages(entry) && catalog.isTargetOfRunningOut(entry)) {
                // MongoDB fails an $out at its end if the options of its target have changed.
                timeout = new SourceException(
                        SourceError.POST_IMAGES_PENDING,
                        "The collection %s stores no post-images, and enabling them would fail the $out that is replacing it. Snapshots wait."
                                .formatted(catalog.formatNamespace(entry.name())),
                        "wait for the end of that aggregation.");
            } else if (!tryEnablePostImages(catalog, entry)) {
                timeout = new SourceException(
                        SourceError.POST_IMAGES_PENDING,
                        ("The collection %s stores no post-images, and collMod did not get its lock within"
                                        + " maxTimeMS=%d. Snapshots wait, and the service retries every second.")
                                .formatted(catalog.formatNamespace(entry.name()), getMaxTimeMillis(catalog)),
                        "end the open transactions on the collection, or, at a time when its writes may wait, %s."
                                .formatted(catalog.describeManualCommand(entry)));
            }
        }
        return timeout;
    }

    private static int getMaxTimeMillis(Catalog catalog) {
        return catalog.getDialect() == SourceDialect.SHARDED_MONGODB ? SHARDED_MAX_TIME_MILLIS : MAX_TIME_MILLIS;
    }

    /**
     * Returns whether the transactions that were open at the first attempt end within the time limit. A source shard would wait for them
     * without one. MongoDB does not name a transaction's collections, so a wait for later ones too would never end on a busy source.
     */
    private boolean waitForOpenTransactions(Catalog catalog, Catalog.Entry entry) {
        Stopwatch elapsed = Stopwatch.createStarted();
        Set<Long> transactionIds = new HashSet<>(catalog.listOpenTransactions());
        Set<Long> earlierIds = awaitedTransactions.getIfPresent(entry);
        if (earlierIds != null) {
            transactionIds.retainAll(earlierIds);
        }
        while (!transactionIds.isEmpty() && elapsed.elapsed().toMillis() < SHARDED_MAX_TIME_MILLIS) {
            Uninterruptibles.sleepUninterruptibly(TRANSACTION_POLL_INTERVAL);
            transactionIds.retainAll(catalog.listOpenTransactions());
        }
        if (transactionIds.isEmpty()) {
            awaitedTransactions.invalidate(entry);
        } else {
            awaitedTransactions.put(entry, transactionIds);
        }
        return transactionIds.isEmpty();
    }

    private boolean tryEnablePostImages(Catalog catalog, Catalog.Entry entry) {
        if (recentTimeouts.getIfPresent(entry) != null) {
            return false;
        }
        if (catalog.getDialect() == SourceDialect.SHARDED_MONGODB && !waitForOpenTransactions(catalog, entry)) {
            recentTimeouts.put(entry, true);
            return false;
        }
        try {
            catalog.enablePostImages(entry, getMaxTimeMillis(catalog));
            LOG.info("Enabled post-images on collection={}.", entry.name());
            return true;
        } catch (SourceException e) {
            if (e.getCause() instanceof MongoExecutionTimeoutException) {
                recentTimeouts.put(entry, true);
            } else if (DriverErrors.isRefusal(e)) {
                // Unless the application has just dropped the collection, the user lacks the action collMod.
                catalog.findEntry(entry.name()).ifPresent(catalog::checkEntry);
            } else {
                throw e;
            }
            return false;
        }
    }
}
