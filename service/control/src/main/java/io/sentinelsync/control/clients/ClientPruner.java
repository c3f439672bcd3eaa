package io.sentinelsync.control.clients;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.sentinelsync.core.RateLimitedLogger;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the offline entries that have expired, that another gateway has superseded, or that exceed the store's size limit.
 * Without the second kind, each gateway would come to store the whole fleet, and a page would have to skip those entries. A query's
 * result does not depend on when they are deleted. Not thread-safe.
 */
final class ClientPruner {
    static final Duration RETENTION = Duration.ofDays(30);

    private static final RateLimitedLogger LOG = new RateLimitedLogger(ClientPruner.class);
    private static final int BATCH_SIZE = 2000;
    private static final int MAX_BATCH_COUNT = 50;

    /** Keys are hashes, so a batch is a random sample. Another batch follows if it had this many entries to delete. */
    private static final int MIN_DELETED_COUNT = BATCH_SIZE / 20;

    private final ClientStore store;
    private final long maxEntryBytes;
    private @Nullable ClientKey lastKey;

    ClientPruner(ClientStore store, long maxEntryBytes) {
        this.store = store;
        this.maxEntryBytes = maxEntryBytes;
    }

    /**
     * Continues the scan of the previous call. {@code peerReader} returns the entries of the other gateways that answer.
     *
     * @param hasLaggingStream limits the scan to one batch. Refused clients then leave an entry at each attempt, and the catch-up needs the CPU time
     */
    void pruneEntries(
            Function<List<ClientKey>, List<ClientEntry>> peerReader, boolean hasLaggingStream, long nowMillis) {
        int batchCount = 1;
        while (pruneBatch(peerReader, nowMillis) >= MIN_DELETED_COUNT
                && !hasLaggingStream
                && lastKey != null
                && batchCount < MAX_BATCH_COUNT) {
            batchCount++;
        }
        evictStalestEntries();
    }

    static boolean isExpired(ClientEntry entry, long nowMillis) {
        return entry.isOffline() && nowMillis - entry.contactAtMillis() > RETENTION.toMillis();
    }

    private int pruneBatch(Function<List<ClientKey>, List<ClientEntry>> peerReader, long nowMillis) {
        List<ClientEntry> entries = store.readEntriesAfter(lastKey, BATCH_SIZE);
        lastKey =
                entries.size() < BATCH_SIZE ? null : entries.get(BATCH_SIZE - 1).key();
        List<ClientEntry> offline =
                entries.stream().filter(ClientEntry::isOffline).toList();
        if (offline.isEmpty()) {
            return 0;
        }
        ListMultimap<ClientKey, ClientEntry> peerEntries =
                Multimaps.index(peerReader.apply(Lists.transform(offline, ClientEntry::key)), ClientEntry::key);
        List<ClientEntry> obsolete = offline.stream()
                .filter(entry -> isExpired(entry, nowMillis)
                        || peerEntries.get(entry.key()).stream().anyMatch(other -> other.supersedes(entry)))
                .toList();
        store.replaceEntries(obsolete, List.of());
        return obsolete.size();
    }

    private void evictStalestEntries() {
        StalePosition previous = StalePosition.START;
        while (store.getEntryBytes() > maxEntryBytes) {
            List<StalePosition> positions = store.readPositions(previous, Long.MAX_VALUE, MIN_DELETED_COUNT);
            if (positions.isEmpty()) {
                return;
            }
            LOG.atWarn()
                    .log(
                            "The list of clients drops its stalest entries, because it exceeds maxEntryBytes={}",
                            maxEntryBytes);
            previous = positions.get(positions.size() - 1);
            store.replaceEntries(
                    store.readEntries(Lists.transform(positions, StalePosition::key)).stream()
                            .filter(ClientEntry::isOffline)
                            .toList(),
                    List.of());
        }
    }
}
