package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkComparison.Difference;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One chunk, from its request until it is merged: READING, then RECEIVED, COMPARING and COMPARED for each page.
 *
 * <p>The request is sent at a sentinel event, the low watermark, and the chunk must come from a server that has reached it.
 * The chunk is held until a barrier that was requested after the read arrives. A key that no event has touched since the low
 * watermark therefore has the chunk's value at the stream's position, and a touched key already has its latest value.
 *
 * <p>The sentinel that the worker read with the chunk must also arrive as an event before that barrier. Its nonce is random,
 * so this proves that the worker read the stream's own database and history, which a counter alone does not.
 *
 * <p>That also holds on a sharded source, whose cursor marks the insert or delete of a duplicate {@code _id} for {@link KeyRepairer}.
 * See service/source/README.md#duplicate-ids.
 */
final class ChunkScan {
    /** Rows in many buckets can make a page thousands of times larger, so a merge stops at this multiple of its size. */
    private static final int MAX_MERGE_EXPANSION = 8;

    enum Phase {
        READING,
        RECEIVED,
        COMPARING,
        COMPARED
    }

    private final long id;
    private final SentinelId lowWatermark;
    private final List<PendingRange> offeredRanges;
    private final Set<Bytes> touchedKeys = new HashSet<>();

    /** The touched keys that have an index record and are still pending. This scan is not told when any other key is deleted. */
    private final NavigableSet<Bytes> writtenKeys = new TreeSet<>();

    private Phase phase = Phase.READING;
    private @Nullable ChunkDigest digest;
    private @Nullable SentinelId unconfirmedSentinel;
    private long barrierIndex;
    private Bytes start = Bytes.EMPTY;
    private Bytes end = Bytes.EMPTY;
    private Bytes mergedStart = Bytes.EMPTY;
    private Bytes pageEnd = Bytes.EMPTY;
    private Deque<Difference> differences = new ArrayDeque<>();
    private long reservedBytes;

    /** Requires that no document event has been applied since {@code lowWatermark}. */
    ChunkScan(long id, SentinelId lowWatermark, List<PendingRange> offeredRanges) {
        this.id = id;
        this.lowWatermark = lowWatermark;
        this.offeredRanges = new ArrayList<>(offeredRanges);
    }

    /** Reports a change to a key in a pending range of this scan's channel. */
    void observeChange(EvaluatedDocument document) {
        Bytes indexKey = document.indexKey();
        touchKey(indexKey);
        if (document.indexRecord() == null) {
            writtenKeys.remove(indexKey);
        } else if (touchedKeys.contains(indexKey)) {
            writtenKeys.add(indexKey);
        }
    }

    void touchKey(Bytes indexKey) {
        if (phase == Phase.READING || containsKey(indexKey)) {
            touchedKeys.add(indexKey);
        }
    }

    /** Requires a digest. */
    void touchKeys(NavigableSet<Bytes> indexKeys) {
        touchedKeys.addAll(indexKeys.subSet(start, end));
    }

    /** Stops accepting a chunk of {@code collections}, and returns whether the scan can still yield another. */
    boolean withdrawCollections(Collection<String> collections) {
        offeredRanges.removeIf(range -> collections.contains(range.collection()));
        writtenKeys.removeIf(key -> collections.contains(IndexKeys.decodeCollection(key)));
        return digest == null ? !offeredRanges.isEmpty() : isOffered(digest);
    }

    /** Returns whether the request offered the keys of {@code candidate}, and they have been pending ever since. */
    boolean isOffered(ChunkDigest candidate) {
        PendingRange chunk = candidate.range();
        return offeredRanges.stream()
                .anyMatch(range -> range.collection().equals(chunk.collection())
                        && range.keys().containsKey(chunk.keys().start())
                        && range.keys().end().compareTo(chunk.keys().end()) >= 0);
    }

    void holdDigest(ChunkDigest received, long releaseBarrierIndex) {
        phase = Phase.RECEIVED;
        digest = received;
        unconfirmedSentinel = SentinelDocument.parseId(received.sentinel());
        barrierIndex = releaseBarrierIndex;
        start = PendingRanges.getStartKey(received.range());
        end = received.getEndKey();
        touchedKeys.removeIf(key -> !containsKey(key));
        writtenKeys.retainAll(touchedKeys);
    }

    /** Returns whether the stream has yet to receive the sentinel that the worker read. */
    boolean awaitsSentinel() {
        return phase == Phase.READING || unconfirmedSentinel != null;
    }

    /**
     * Returns false if the chunk is from another database or history.
     *
     * @param events the stream's sentinel events since the low watermark, by counter
     */
    boolean checkOrigin(NavigableMap<Long, SentinelId> events, BarrierScheduler barriers) {
        SentinelId read = unconfirmedSentinel;
        if (read != null && read.equals(events.get(read.counter()))) {
            unconfirmedSentinel = null;
        }
        return unconfirmedSentinel == null || !barriers.isObserved(barrierIndex);
    }

    /** Returns the memory that a page takes if everything in it differs. */
    long getMaxPageBytes(long pageBytes) {
        return Math.max(getDigest().rowBytes(), pageBytes);
    }

    ChunkComparison beginComparison(IndexOverlay index, long pageBytes) {
        phase = Phase.COMPARING;
        reservedBytes = getMaxPageBytes(pageBytes);
        return new ChunkComparison(getDigest(), index.openRange(start, end), pageBytes, reservedBytes);
    }

    void holdPage(ChunkComparison.Page page) {
        phase = Phase.COMPARED;
        pageEnd = page.end();
        differences = new ArrayDeque<>(page.differences());
        reservedBytes = Math.min(
                reservedBytes,
                differences.stream().mapToLong(ChunkScan::estimateSize).sum());
    }

    /**
     * Passes the next differences of the page to {@code consumer}, and then removes their keys from {@code ranges}. The
     * consumer can log the ranges, so they must not change earlier. Returns whether the whole chunk is merged.
     */
    boolean mergeDifferences(PendingRanges ranges, long pageBytes, Consumer<Difference> consumer) {
        long mergedBytes = 0;
        while (!differences.isEmpty() && mergedBytes <= MAX_MERGE_EXPANSION * pageBytes) {
            Difference difference = differences.remove();
            if (!touchedKeys.contains(difference.indexKey())) {
                consumer.accept(difference);
                mergedBytes += estimateSize(difference);
            }
        }
        Bytes mergedEnd =
                differences.isEmpty() ? pageEnd : differences.element().indexKey();
        boolean isMerged = mergedEnd.equals(end);
        ranges.removePrefix(start, mergedEnd, isMerged ? getDigest().scannedCount() : 0);
        mergedStart = start;
        start = mergedEnd;
        writtenKeys.headSet(start).clear();
        if (differences.isEmpty()) {
            phase = Phase.RECEIVED;
            reservedBytes = 0;
        }
        return isMerged;
    }

    /** Returns the highest key of the last merge that the source has had since the low watermark, if any. */
    @Nullable
    Bytes findUntouchedKey() {
        Bytes highestKey = null;
        for (var reader = new BinaryReader(getDigest().entries()); reader.hasRemaining(); reader.readLong()) {
            Bytes key = reader.readBytes();
            if (key.compareTo(mergedStart) >= 0 && key.compareTo(start) < 0 && !touchedKeys.contains(key)) {
                highestKey = key;
            }
        }
        return highestKey == null ? null : Bytes.wrap(highestKey.toArray());
    }

    @Nullable
    Bytes findWrittenKeyBelow(Bytes bound) {
        return writtenKeys.lower(bound);
    }

    boolean isMergeable(BarrierScheduler barriers) {
        return phase == Phase.COMPARED && !awaitsSentinel() && barriers.isObserved(barrierIndex);
    }

    long getId() {
        return id;
    }

    Phase getPhase() {
        return phase;
    }

    SentinelId getLowWatermark() {
        return lowWatermark;
    }

    ChunkDigest getDigest() {
        return requireNonNull(digest);
    }

    int getTouchedKeyCount() {
        return touchedKeys.size();
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    private boolean containsKey(Bytes indexKey) {
        return indexKey.compareTo(start) >= 0 && indexKey.compareTo(end) < 0;
    }

    private static long estimateSize(Difference difference) {
        long size = EncodedChunk.OBJECT_OVERHEAD_BYTES;
        for (Row row : difference.rows()) {
            size += row.data().length();
        }
        Bytes previous = difference.previous();
        if (previous != null) {
            int removeCount = Math.max(
                    0, IndexRecords.countRows(previous) - difference.rows().size());
            size += previous.length() + (long) removeCount * EncodedChunk.OBJECT_OVERHEAD_BYTES;
        }
        return size;
    }
}
