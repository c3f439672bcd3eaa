package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.storage.BucketSummary;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides where one {@link CheckpointTransfer} completes a part of its checkpoint, and whether a newer checkpoint may interrupt
 * it. The transfer sends its buckets in the order of their priorities, so buckets before the current one are complete (I16).
 */
final class PartialCheckpoints {
    /**
     * The size of a data line. An urgent row waits behind the lines in flight, and an SDK allows ten of them over WebSocket. At
     * 2 Mbit/s, ten lines of this size take at most 1.3 s.
     */
    static final int MAX_LINE_BYTES = 32 << 10;

    /**
     * The next transfer's first read waits until storage has reached its checkpoint. Without this minimum, steady urgent writes
     * would limit a download to one page for each such wait, however fast the link is.
     */
    private static final long MIN_PROGRESS_NANOS = MILLISECONDS.toNanos(250);

    private final List<BucketCursor> cursors;
    private final BucketResolver resolver;
    private final long announcedAtNanos;

    /** By bucket prefix and priority, the highest operation ID that the client can have received before the announcement. */
    private final Table<String, Integer, Long> lastOpIds = HashBasedTable.create();

    /** The priorities after which a partial checkpoint is allowed. */
    private final NavigableSet<Integer> boundaries = new TreeSet<>();

    /** The operations that this transfer has sent, minus those that its announcement has added to the client's download. */
    private long netOperationCount;

    /** Whether the checkpoint is live, and not yet known to have {@link #MAX_LINE_BYTES}. Such a checkpoint is applied whole. */
    private boolean mayBeSmall;

    private int completedPriority;

    /** The priority of the last bucket of which operations were sent. */
    private int progressPriority;

    /** When the first operation of that priority was sent. */
    private long progressStartNanos;

    /** Precedes the announcement of {@code summaries}, which has one element for each of {@code cursors}. */
    PartialCheckpoints(
            List<BucketCursor> cursors,
            List<BucketSummary> summaries,
            BucketResolver resolver,
            boolean isLive,
            long nowNanos) {
        this.mayBeSmall = isLive;
        this.announcedAtNanos = nowNanos;
        this.cursors = cursors;
        this.resolver = resolver;
        for (int index = 0; index < cursors.size(); index++) {
            BucketCursor cursor = cursors.get(index);
            boundaries.add(cursor.getAnnouncedPriority());
            long lastOpId = Math.min(cursor.getAfterOpId(), summaries.get(index).lastOpId());
            // The cursors are in the order of their priorities, and no bucket precedes those of the first.
            if (lastOpId > 0 && boundaries.size() > 1) {
                lastOpIds.row(getPrefix(cursor)).merge(cursor.getAnnouncedPriority(), lastOpId, Math::max);
            }
            netOperationCount -= Math.max(0, summaries.get(index).count() - cursor.getAnnouncedCount());
        }
        boundaries.pollLast();
        if (!boundaries.isEmpty() && !resolver.listOrderDependentPrefixes().isEmpty()) {
            removeBoundariesBetweenRowVersions(resolver.listOrderDependentPrefixes());
        }
    }

    /**
     * A partial checkpoint publishes a row's version from its own buckets, and an SDK revisits the row only at its next operation.
     * If a bucket of a lower priority already holds another version that takes precedence, the wrong one would therefore stay.
     */
    private void removeBoundariesBetweenRowVersions(List<List<String>> prefixPairs) {
        Map<String, IntSummaryStatistics> prioritiesByPrefix = new HashMap<>();
        for (BucketCursor cursor : cursors) {
            prioritiesByPrefix
                    .computeIfAbsent(getPrefix(cursor), prefix -> new IntSummaryStatistics())
                    .accept(cursor.getAnnouncedPriority());
        }
        for (List<String> pair : prefixPairs) {
            IntSummaryStatistics first = prioritiesByPrefix.get(pair.get(0));
            IntSummaryStatistics second = prioritiesByPrefix.get(pair.get(1));
            if (first != null && second != null) {
                boundaries
                        .subSet(Math.min(first.getMin(), second.getMin()), Math.max(first.getMax(), second.getMax()))
                        .clear();
            }
        }
    }

    /**
     * Returns whether a partial checkpoint could publish a row of {@code line} over a later version from a bucket of a lower priority,
     * which no later checkpoint would restore. Rules cannot exclude that, because the keys 1 and "1" give one row ID. It takes a PUT
     * below the position of such a bucket, as in a bucket that is new to the client.
     */
    boolean mayReplaceLaterVersion(BucketCursor cursor, DataLine line) {
        Integer boundary = boundaries.ceiling(cursor.getAnnouncedPriority());
        if (boundary == null) {
            return false;
        }
        Set<String> prefixes = resolver.getPrefixesOfSameTable(getPrefix(cursor));
        return prefixes.stream()
                .flatMap(prefix -> lastOpIds.row(prefix).entrySet().stream())
                .anyMatch(entry -> entry.getKey() > boundary && line.hasPutThrough(entry.getValue()));
    }

    private static String getPrefix(BucketCursor cursor) {
        return SyncRules.getBucketPrefix(cursor.getBucket().getName());
    }

    /**
     * Returns the priority of the partial checkpoint that must precede the data of {@code next}, once for each priority.
     *
     * @param knownBytes the size of the checkpoint's lines so far, including any that are about to be sent
     */
    OptionalInt takeCompletedPriority(BucketCursor next, long knownBytes) {
        mayBeSmall &= knownBytes < MAX_LINE_BYTES;
        Integer priority = boundaries.lower(next.getAnnouncedPriority());
        if (mayBeSmall || priority == null || priority == completedPriority) {
            return OptionalInt.empty();
        }
        completedPriority = priority;
        return OptionalInt.of(priority);
    }

    void recordSentOperations(BucketCursor cursor, int operationCount, long nowNanos) {
        netOperationCount += operationCount;
        if (progressPriority != cursor.getAnnouncedPriority()) {
            progressPriority = cursor.getAnnouncedPriority();
            progressStartNanos = nowNanos;
        }
    }

    /**
     * Returns whether the transfer has been sending data of the priority at which it continues with {@code next}. After an
     * interruption, that priority gets as much time as the urgent rows took, so that those cannot take the whole link.
     */
    boolean hasMadeProgress(BucketCursor next, boolean followsInterruption, long nowNanos) {
        long urgentNanos = followsInterruption ? progressStartNanos - announcedAtNanos : 0;
        return !mayBeSmall
                && progressPriority == next.getAnnouncedPriority()
                && nowNanos - progressStartNanos >= Math.max(MIN_PROGRESS_NANOS, urgentNanos);
    }

    long getAnnouncedAtNanos() {
        return announcedAtNanos;
    }

    /** Returns whether fewer operations remain than before this transfer's announcement. */
    boolean hasReducedBacklog() {
        return netOperationCount > 0;
    }

    /** Returns whether {@code checkpointId} changes a bucket that a partial checkpoint would publish before {@code next}. */
    boolean hasUrgentChange(BucketCursor next, long checkpointId) {
        Integer priority = boundaries.lower(next.getAnnouncedPriority());
        return priority != null
                && cursors.stream()
                        .takeWhile(cursor -> cursor.getAnnouncedPriority() <= priority)
                        .anyMatch(cursor -> {
                            BucketSummary summary = cursor.getBucket().findSummary(checkpointId);
                            // Memory lacks the summary if it has moved past the checkpoint or reloads the bucket.
                            return summary == null || cursor.differsFromAnnouncement(summary);
                        });
    }
}
