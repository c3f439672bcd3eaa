package io.sentinelsync.replicator.protocol;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkScan.Phase;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one {@link ChunkScan} in progress on each channel that has pending ranges. A digest needs little memory, so the
 * requests of all channels can wait at their workers at the same time, and a worker can combine them with the requests
 * of other streams. Only comparisons wait for free memory, because they fetch rows.
 */
final class ChunkScheduler {
    /** The lowest value of {@link #maxTouchedKeyCount}, unless {@link ResourceLimits#touchedKeyBytes} is too small for it. */
    private static final int MIN_TOUCHED_KEY_LIMIT = 200_000;

    private static final int TOUCHED_KEY_BYTES = 130;

    /** Every entry of a snapshot logs all ranges, so a stream with this many shares only reads that split none. */
    private static final int MAX_RANGE_COUNT = 4096;

    private static final int MAX_OFFERED_RANGES = 32;

    /** With this many channels or fewer, the stream asks workers to divide its ranges. Fewer channels read more slowly. */
    private static final int LOW_CHANNEL_COUNT = ScanPlan.CHANNEL_COUNT * 3 / 4;

    /** Channels divide the memory for digests, so a stream with this many ignores the moves that other streams have asked for. */
    private static final int MAX_CHANNEL_COUNT = 2 * ScanPlan.CHANNEL_COUNT;

    /**
     * A read of a tail leaves a shorter one if more than a chunk is inserted meanwhile, or if the source names no last key. After this
     * many, only one request in this many asks for the tail.
     */
    private static final int MAX_TAIL_READ_COUNT = 16;

    private final PendingRanges ranges;
    private final IndexOverlay index;
    private final BarrierScheduler barriers;
    private final StreamEffects effects;
    private final FailureStreak failures;

    /** By channel, the oldest first. */
    private final Map<Integer, ChunkScan> scans = new LinkedHashMap<>();

    /** The sentinel events by counter, since the oldest low watermark of a scan that awaits one. */
    private final NavigableMap<Long, SentinelId> sentinelEvents = new TreeMap<>();

    private final Multiset<String> tailReadCounts = HashMultiset.create();

    /** Shared with a sibling, because {@link ReferenceKey} compares the IDs of both. */
    private AtomicLong lastScanId = new AtomicLong();

    /** The keys whose differences no merge applies. */
    private NavigableSet<Bytes> skippedKeys = Collections.emptyNavigableSet();

    private boolean allowsMoves = true;
    private long digestBytesPerDocument = 64;
    private int changesSinceCount;

    /** Whether a digest waits for memory. The leader then limits the scan, and further channels would only hold more rows. */
    private boolean hasComparisonBacklog;

    /**
     * Beyond this, the chunk that has to remember the most events is read again. It grows with the memory, because a stream
     * shard also remembers the keys of all other shards' events: such an event can have moved a document out of its buckets.
     */
    private long maxTouchedKeyCount = MIN_TOUCHED_KEY_LIMIT;

    ChunkScheduler(
            PendingRanges ranges,
            IndexOverlay index,
            BarrierScheduler barriers,
            StreamEffects effects,
            FailureStreak failures) {
        this.ranges = ranges;
        this.index = index;
        this.barriers = barriers;
        this.effects = effects;
        this.failures = failures;
    }

    /** Returns a scheduler for further ranges of the same stream, whose channels must differ from this one's. */
    ChunkScheduler createSibling(PendingRanges otherRanges, FailureStreak otherFailures) {
        var sibling = new ChunkScheduler(otherRanges, index, barriers, effects, otherFailures);
        sibling.lastScanId = lastScanId;
        return sibling;
    }

    /** Returns a sibling for ranges of single keys, which stay on their channels. */
    ChunkScheduler createKeyScheduler(PendingRanges keyRanges, FailureStreak keyFailures) {
        ChunkScheduler sibling = createSibling(keyRanges, keyFailures);
        sibling.allowsMoves = false;
        return sibling;
    }

    /** {@code keys} is a view. Whoever removes a key from it must call {@link #touchKey}. */
    void setSkippedKeys(NavigableSet<Bytes> keys) {
        skippedKeys = keys;
    }

    /** Reports that the index has the latest rows of {@code indexKey}, which no chunk that was requested so far may replace. */
    void touchKey(Bytes indexKey) {
        PendingRange range = ranges.findRange(IndexKeys.decodeCollection(indexKey), indexKey);
        ChunkScan scan = range == null ? null : scans.get(range.channel());
        if (scan != null) {
            scan.touchKey(indexKey);
        }
    }

    boolean hasScan(long scanId) {
        return findScan(scanId) != null;
    }

    boolean hasUnmergedPage(long scanId) {
        ChunkScan scan = findScan(scanId);
        return scan != null && (scan.getPhase() == Phase.COMPARING || scan.getPhase() == Phase.COMPARED);
    }

    boolean canStartRead(long nowNanos) {
        return scans.size() < ranges.getChannels().size() && failures.isRetryDue(nowNanos);
    }

    /**
     * Sends a request on each idle channel, with {@code sentinel}, the event that was just applied, as its low watermark.
     *
     * <p>The keys after a collection's last one are read once its last range exceeds its estimated size. Later inserts there are then
     * outside the pending ranges, so a load in key order cannot prolong the scan without end.
     *
     * @param prefersTails whether those keys are read at once instead
     */
    void startReads(SentinelId sentinel, ResourceLimits limits, ChunkRequest.Priority priority, boolean prefersTails) {
        if (!tailReadCounts.isEmpty()) {
            tailReadCounts.retainAll(ranges.listCollections());
        }
        maxTouchedKeyCount = Math.max(
                Math.min(MIN_TOUCHED_KEY_LIMIT, limits.touchedKeyBytes() / TOUCHED_KEY_BYTES),
                limits.scanBytes() / EncodedChunk.OBJECT_OVERHEAD_BYTES);
        long digestBytes = limits.scanBytes() / 2 / ranges.getChannels().size();
        int maxDocumentCount = Ints.saturatedCast(Math.max(1, digestBytes / digestBytesPerDocument));
        int partCount = computePartCount();
        for (int channel : ranges.getChannels()) {
            if (!scans.containsKey(channel)) {
                List<PendingRange> offered = ranges.listRanges(channel, MAX_OFFERED_RANGES);
                boolean allowsSplit = ranges.getCount() < MAX_RANGE_COUNT;
                PendingRange unbounded = allowsSplit ? findUnboundedRange(offered, prefersTails) : null;
                if (unbounded != null && admitTailRead(unbounded.collection())) {
                    // The estimate stays with the keys before the tail.
                    offered = List.of(unbounded.withKeys(unbounded.keys(), 0));
                }
                long scanId = lastScanId.incrementAndGet();
                scans.put(channel, new ChunkScan(scanId, sentinel, offered));
                var request = new ChunkRequest(offered, maxDocumentCount, allowsSplit, priority);
                effects.readChunk(
                        scanId, unbounded != null ? request.withTailPreference() : request.withPartCount(partCount));
            }
        }
    }

    /** Every channel gets the same count, because the estimates of the ranges that remain longest have proved wrong. */
    private int computePartCount() {
        int channelCount = ranges.getChannels().size();
        if (!effects.hasFeatureLevel7() || !acceptsMoves()) {
            return ChunkRequest.NO_MOVES;
        }
        return channelCount > LOW_CHANNEL_COUNT || hasComparisonBacklog
                ? 1
                : IntMath.divide(ScanPlan.CHANNEL_COUNT, channelCount, RoundingMode.CEILING);
    }

    private boolean acceptsMoves() {
        return allowsMoves
                && ranges.getCount() < MAX_RANGE_COUNT
                && ranges.getChannels().size() < MAX_CHANNEL_COUNT;
    }

    private boolean admitTailRead(String collection) {
        int previousCount = tailReadCounts.add(collection, 1);
        return previousCount < MAX_TAIL_READ_COUNT || previousCount % MAX_TAIL_READ_COUNT == 0;
    }

    /** Skips a range of all keys, because its first chunk is the only one of a small collection. */
    private @Nullable PendingRange findUnboundedRange(List<PendingRange> offered, boolean prefersTails) {
        return offered.stream()
                .filter(range -> range.keys().end().equals(DocumentKey.AFTER_ALL)
                        && !range.keys().equals(KeyRange.ALL)
                        && (prefersTails || range.estimatedDocumentCount() == 0))
                .findFirst()
                .orElse(null);
    }

    void observeChange(EvaluatedDocument document) {
        PendingRange range = scans.isEmpty() ? null : ranges.findRange(document.collection(), document.indexKey());
        ChunkScan scan = range == null ? null : scans.get(range.channel());
        if (scan == null) {
            return;
        }
        scan.observeChange(document);
        if (++changesSinceCount >= Math.min(MIN_TOUCHED_KEY_LIMIT, maxTouchedKeyCount) / 8) {
            changesSinceCount = 0;
            while (scans.values().stream()
                            .mapToInt(ChunkScan::getTouchedKeyCount)
                            .sum()
                    > maxTouchedKeyCount) {
                discardScan(Collections.max(scans.values(), Comparator.comparingInt(ChunkScan::getTouchedKeyCount)));
            }
        }
    }

    /** Discards each chunk whose barrier has arrived although the sentinel that its worker read has not. */
    void observeSentinel(SentinelId sentinel, long nowNanos) {
        sentinelEvents.put(sentinel.counter(), sentinel);
        long oldestCounter = sentinel.counter();
        for (ChunkScan scan : List.copyOf(scans.values())) {
            if (!scan.checkOrigin(sentinelEvents, barriers)) {
                rejectForeignChunk(scan, nowNanos);
            } else if (scan.awaitsSentinel()) {
                oldestCounter = Math.min(oldestCounter, scan.getLowWatermark().counter());
            }
        }
        sentinelEvents.headMap(oldestCounter).clear();
        // After a restore from backup, the higher counters belong to the history that it undid.
        sentinelEvents.tailMap(sentinel.counter(), false).clear();
    }

    private void rejectForeignChunk(ChunkScan scan, long nowNanos) {
        NodeId worker = scan.getDigest().worker();
        String message = """
                The scan worker on node %s read a sentinel that the stream's change stream does not contain, so its rows \
                are discarded. Remedy: check source.uri and source.database on that node.\
                """.formatted(worker);
        failures.recordFailure(new ServiceException(SentinelError.SOURCE_MISMATCH, message), nowNanos);
        effects.avoidWorker(worker);
        discardScan(scan);
    }

    /** {@code digest} is null if the worker started no read in time. The next request then has a newer low watermark. */
    void completeRead(long scanId, @Nullable ChunkDigest digest, CollectionCatalog catalog, long nowNanos) {
        ChunkScan scan = findScan(scanId);
        // A collection with another identity can have its name back by the next poll. Otherwise that poll restarts its
        // scan.
        if (scan != null
                && digest != null
                && scan.isOffered(digest)
                && !catalog.hasOtherIdentity(digest.range().collection(), digest.collectionIdentity())) {
            if (failures.checkFreshness(digest.parseSentinel(), scan.getLowWatermark(), nowNanos)) {
                ranges.splitAt(digest.range());
                scan.holdDigest(digest, barriers.requestBarrier());
                // Only now is it certain that no read in progress covers the moved keys. Their next one has a new low
                // watermark.
                if (acceptsMoves()) {
                    digest.moves().forEach(move -> ranges.moveKeys(move.range(), digest.range()));
                }
                if (digest.scannedCount() > 0) {
                    digestBytesPerDocument = Math.max(8, digest.entries().length() / digest.scannedCount());
                }
                return;
            }
            effects.avoidWorker(digest.worker());
        }
        if (digest != null) {
            effects.releaseChunk(digest);
        }
        if (scan != null) {
            discardScan(scan);
        }
    }

    void startComparisons(ResourceLimits limits) {
        hasComparisonBacklog = false;
        long reservedBytes = 0;
        for (ChunkScan scan : scans.values()) {
            reservedBytes += scan.getReservedBytes();
        }
        for (ChunkScan scan : scans.values()) {
            if (scan.getPhase() == Phase.RECEIVED) {
                long pageBytes = scan.getMaxPageBytes(limits.getEntryBytes());
                if (reservedBytes > 0 && reservedBytes + pageBytes > limits.scanBytes()) {
                    hasComparisonBacklog = true;
                    return;
                }
                reservedBytes += pageBytes;
                effects.compareChunk(scan.getId(), scan.beginComparison(index, limits.getEntryBytes()));
            }
        }
    }

    void completeComparison(long scanId, ChunkComparison.Page page) {
        ChunkScan scan = findScan(scanId);
        if (scan != null) {
            scan.holdPage(page);
        }
    }

    void failScan(long scanId, Throwable failure, long nowNanos) {
        ChunkScan scan = findScan(scanId);
        if (scan != null) {
            // Rows expire while the stream pauses its scans, which is reported by itself.
            if (!ServiceException.hasCode(failure, ReplicatorError.SCAN_ROWS_EXPIRED)) {
                failures.recordFailure(failure, nowNanos);
            }
            discardScan(scan);
        }
    }

    /** Returns a scan whose differences are known and whose barrier has arrived. */
    @Nullable
    ChunkScan findMergeableScan() {
        for (ChunkScan scan : scans.values()) {
            if (scan.isMergeable(barriers)) {
                scan.touchKeys(skippedKeys);
                return scan;
            }
        }
        return null;
    }

    /** Scan IDs rise with the low watermarks. */
    long getLastScanId() {
        return lastScanId.get();
    }

    /** Returns a key in {@code keys} whose record a scan in progress will keep, whatever its chunk holds. */
    @Nullable
    Bytes findWrittenKey(Range<Bytes> keys) {
        for (ChunkScan scan : scans.values()) {
            Bytes key = scan.findWrittenKeyBelow(keys.upperEndpoint());
            if (key != null && keys.contains(key)) {
                return key;
            }
        }
        return null;
    }

    void finishScan(ChunkScan scan) {
        scans.remove(scan.getDigest().range().channel());
    }

    /** Ignores every chunk of {@code collections} that was requested so far. Their ranges must already be removed. */
    void withdrawCollections(Collection<String> collections) {
        tailReadCounts.removeAll(collections);
        for (ChunkScan scan : List.copyOf(scans.values())) {
            if (!scan.withdrawCollections(collections)) {
                discardScan(scan);
            }
        }
    }

    void discardChannel(int channel) {
        ChunkScan scan = scans.get(channel);
        if (scan != null) {
            discardScan(scan);
        }
    }

    void discardScans() {
        List.copyOf(scans.values()).forEach(this::discardScan);
    }

    private void discardScan(ChunkScan scan) {
        scans.values().remove(scan);
        if (scan.getPhase() != Phase.READING) {
            effects.releaseChunk(scan.getDigest());
        }
    }

    private @Nullable ChunkScan findScan(long scanId) {
        return scans.values().stream()
                .filter(scan -> scan.getId() == scanId)
                .findFirst()
                .orElse(null);
    }
}
