package io.sentinelsync.control.verify;

import com.google.common.base.Stopwatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.verify.RangeComparison.Difference;
import io.sentinelsync.control.verify.ScrubProgress.Position;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.feed.Feeds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds rows that differ from the source because no event reported a change, and makes their stream read them again. It
 * runs on the coordinator, and reads each range once for all streams. No checkpoint or answer depends on it. Not thread-safe.
 *
 * <p>I14: It requests a rescan only for a row that differs from a current read of the source, and that has no operation from before
 * that read until a checkpoint after it. Each pass compares every key with every stream, or counts the range as skipped.
 * The exception is the keys that are appended to a collection while the pass reads it.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Every update of the metadata reaches all nodes. A new coordinator repeats the reads of this period at most. */
    private static final long SAVE_PERIOD_MILLIS = 10_000;

    /** An {@code _id} can have megabytes. The metadata keeps an earlier position instead of such a key. */
    private static final int MAX_SAVED_KEY_LENGTH = 16 << 10;

    /** The calls to the leaders of a stream. */
    interface StreamAccess {
        CompletableFuture<IndexPage> readIndexPage(IndexPage.Request request);

        CompletableFuture<?> requestRescan(
                StreamId streamId, String collection, @Nullable DocumentKey key, String difference);
    }

    private final Metadata metadata;
    private final EventLog events;
    private final Source source;
    private final Feeds feeds;
    private final StreamAccess access;
    private final String database;
    private final ScrubSchedule schedule;
    private final Counter documentCounter;
    private final Counter byteCounter;
    private final Counter differenceCounter;
    private final Counter skipCounter;

    /** The time of the first of the consecutive failures of each stream, or of the reads of a collection. */
    private final Map<StreamId, Long> streamFailureMillis = new HashMap<>();

    /** The streams that have repaired one document of the current collection in this pass. */
    private final Set<StreamId> keyRepairStreams = new HashSet<>();

    private @Nullable Long readFailureMillis;
    private NavigableSet<String> collections = new TreeSet<>();
    private ScrubReadSize readSize = new ScrubReadSize();

    /** The highest key of the position's type when the pass reached that type in the current collection, if known. */
    private @Nullable DocumentKey lastKey;

    /** How many further documents the pass reads of the current collection; null until its first read. */
    private @Nullable Long remainingDocumentCount;

    private long listedAtMillis;
    private ScrubProgress progress = ScrubProgress.startFirstPass(0);

    /** Null unless this node was the coordinator at the last call. */
    private @Nullable ScrubProgress savedProgress;

    private long savedAtMillis;
    private long nextReadMillis;
    private long lastCallMillis;

    Scrubber(
            Metadata metadata,
            EventLog events,
            MeterRegistry meters,
            Source source,
            Feeds feeds,
            StreamAccess access,
            String database,
            ScrubSchedule schedule) {
        this.metadata = metadata;
        this.events = events;
        this.source = source;
        this.feeds = feeds;
        this.access = access;
        this.database = database;
        this.schedule = schedule;
        documentCounter = meters.counter("sentinelsync.scrubber.documents");
        byteCounter = meters.counter("sentinelsync.scrubber.source.bytes");
        differenceCounter = meters.counter("sentinelsync.scrubber.differences");
        skipCounter = meters.counter("sentinelsync.scrubber.skipped.ranges");
    }

    /** Compares one range if it is due, and returns the time for the next call. The clock only paces the reads (I2). */
    long runStep(long nowMillis) throws InterruptedException {
        MetadataView view = metadata.getView();
        List<StreamRecord> streams = view.list(StreamRecord.TABLE).stream()
                .filter(stream -> !stream.sealRequested())
                .toList();
        if (!metadata.isCoordinator() || !view.isEnabled(FeatureLevel.LEVEL_6) || streams.isEmpty()) {
            savedProgress = null;
            return Long.MAX_VALUE;
        }
        if (savedProgress == null || nowMillis < lastCallMillis) {
            loadProgress(nowMillis);
        }
        lastCallMillis = nowMillis;
        if (nowMillis >= nextReadMillis) {
            try {
                advancePass(streams, nowMillis);
            } catch (RuntimeException e) {
                LOG.debug(
                        "The scrubber repeats a range of collection={}",
                        progress.position().collection(),
                        e);
                progress = progress.withFailure(ServiceException.from(e).getMessage());
                nextReadMillis = nowMillis + schedule.getRetryDelayMillis();
            }
        }
        if (!progress.equals(savedProgress) && nowMillis - savedAtMillis >= SAVE_PERIOD_MILLIS) {
            saveProgress(nowMillis);
        }
        long dueMillis = Math.max(nextReadMillis, schedule.computeDueMillis(progress));
        return progress.equals(savedProgress) ? dueMillis : Math.min(dueMillis, nowMillis + SAVE_PERIOD_MILLIS);
    }

    /** Another coordinator's clock can be ahead, and this one can have been set back. */
    private void loadProgress(long nowMillis) {
        ScrubProgress stored = metadata.update((latest, changes) -> {
                    if (latest.get(ScrubProgress.KEY).isEmpty()) {
                        changes.put(ScrubProgress.KEY, ScrubProgress.startFirstPass(nowMillis));
                    }
                })
                .join()
                .get(ScrubProgress.KEY)
                .orElseThrow();
        progress = stored.withSchedule(Math.min(stored.startedAtMillis(), nowMillis), stored.estimatedDocumentCount());
        savedProgress = stored;
        savedAtMillis = 0;
        listedAtMillis = progress.startedAtMillis();
        nextReadMillis = 0;
        collections = new TreeSet<>();
        lastKey = null;
        remainingDocumentCount = null;
        streamFailureMillis.clear();
        readFailureMillis = null;
    }

    private void saveProgress(long nowMillis) {
        ScrubProgress saved = progress;
        if (saved.position().key().length() <= MAX_SAVED_KEY_LENGTH) {
            metadata.update((latest, changes) -> changes.put(ScrubProgress.KEY, saved))
                    .join();
            savedProgress = saved;
            savedAtMillis = nowMillis;
        }
    }

    private void advancePass(List<StreamRecord> streams, long nowMillis) throws InterruptedException {
        if (nowMillis - listedAtMillis >= schedule.getCatalogLifetimeMillis()
                || (collections.isEmpty() && nowMillis >= schedule.computeDueMillis(progress))) {
            listCollections(streams, nowMillis);
        }
        if (nowMillis < schedule.computeDueMillis(progress)) {
            return;
        }
        String collection = collections.ceiling(progress.position().collection());
        if (collection == null) {
            completePass(nowMillis);
            return;
        }
        if (!collection.equals(progress.position().collection())) {
            progress = progress.advanceTo(Position.atStartOf(collection), 0, 0);
            readSize = new ScrubReadSize();
            keyRepairStreams.clear();
            lastKey = null;
            remainingDocumentCount = null;
        }
        long remainingCount = updateRemainingCount(collection);
        if (remainingCount < 0) {
            progress =
                    progress.withFailure("collection=%s gains keys below its last one faster than the pass reads them."
                            .formatted(collection));
            advanceTo(getPositionAfter(collection), 0, 1);
            return;
        }
        Chunk chunk;
        Stopwatch readTime = Stopwatch.createStarted();
        try {
            chunk = source.readChunk(
                    SourceComparison.RANGE_READER_ID,
                    collection,
                    selectRange(collection),
                    new BsonDocument(),
                    readSize.getDocumentCount());
        } catch (SourceException e) {
            readSize.recordFailure();
            skipCollectionAfterTimeout(streams, e, nowMillis);
            return;
        }
        readSize.recordRead(chunk, readTime.elapsed().toMillis());
        readFailureMillis = null;
        documentCounter.increment(chunk.documents().size());
        byteCounter.increment((double) chunk.countBytes());
        int skippedCount = compareStreams(streams, collection, chunk, nowMillis);
        remainingDocumentCount = remainingCount - chunk.documents().size();
        KeyRange remaining = chunk.remainingRange();
        advanceTo(
                remaining == null
                        ? getPositionAfter(collection)
                        : progress.position().withKey(remaining.start()),
                chunk.documents().size(),
                skippedCount);
        nextReadMillis = nowMillis
                + schedule.computeMinPeriodMillis(progress, chunk.documents().size(), chunk.countBytes());
    }

    /**
     * Returns a negative value once the pass has read twice as many documents as {@code collection} had at first. Keys that ascend
     * below the last one have no end that {@link #selectRange} could find, and must not keep the pass from the later collections.
     */
    private long updateRemainingCount(String collection) {
        if (remainingDocumentCount == null) {
            remainingDocumentCount = computeReadLimit(collection);
        } else if (remainingDocumentCount < 0 && hasWrongEstimate(collection)) {
            remainingDocumentCount = Long.MAX_VALUE;
        }
        return remainingDocumentCount;
    }

    private long computeReadLimit(String collection) {
        return 2 * estimateDocumentCount(collection) + ScrubSchedule.CHUNK_DOCUMENT_COUNT;
    }

    /** The estimate can be 0 after a crash of MongoDB. */
    private boolean hasWrongEstimate(String collection) {
        long limit = computeReadLimit(collection);
        try {
            return source.countDocuments(collection, limit) >= limit;
        } catch (SourceException e) {
            LOG.debug("The scrubber cannot count collection={}", collection, e);
            return false;
        }
    }

    /**
     * Returns the keys to read next. It omits those that were appended after the pass reached their collection, which the next pass
     * compares: an application can append keys faster than any rate of reads. Keys of later types remain in the range.
     */
    private KeyRange selectRange(String collection) {
        var range = new KeyRange(progress.position().decodeKey(), DocumentKey.AFTER_ALL);
        if (range.start().equals(DocumentKey.BEFORE_ALL)) {
            return range;
        }
        if (lastKey == null || !lastKey.getTypeRange().containsKey(range.start())) {
            lastKey = source.findLastKey(collection, range).orElse(null);
        } else if (range.start().compareTo(lastKey) > 0) {
            return source.findLastKey(collection, range)
                    .map(appendedKey -> new KeyRange(appendedKey.getSuccessor(), DocumentKey.AFTER_ALL))
                    .orElse(range);
        }
        return range;
    }

    private void listCollections(List<StreamRecord> streams, long nowMillis) {
        CollectionFilter filter = CollectionFilter.unite(streams.stream()
                .map(this::compileRules)
                .map(rules -> CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes()))
                .toList());
        collections = new TreeSet<>(source.listCollectionNames(filter));
        progress = progress.withSchedule(
                progress.startedAtMillis(),
                collections.stream().mapToLong(this::estimateDocumentCount).sum());
        listedAtMillis = nowMillis;
    }

    /** A collection that cannot be counted must not stop the comparison of the others. */
    private long estimateDocumentCount(String collection) {
        try {
            return source.estimateDocumentCount(collection);
        } catch (SourceException e) {
            LOG.debug("The scrubber cannot count collection={}", collection, e);
            return 0;
        }
    }

    /** Returns the number of streams that were skipped. Throws if a stream has not yet been failing for the timeout. */
    private int compareStreams(List<StreamRecord> streams, String collection, Chunk chunk, long nowMillis)
            throws InterruptedException {
        streamFailureMillis
                .keySet()
                .retainAll(streams.stream().map(StreamRecord::id).toList());
        progress = progress.withFailure(null);
        int skippedCount = 0;
        RuntimeException recentFailure = null;
        for (StreamRecord stream : streams) {
            try {
                compareStream(stream, collection, chunk, nowMillis);
            } catch (RuntimeException e) {
                if (hasTimedOut(streamFailureMillis.computeIfAbsent(stream.id(), unused -> nowMillis), nowMillis)) {
                    progress = progress.withFailure(ServiceException.from(e).getMessage());
                    skippedCount++;
                } else {
                    recentFailure = e;
                }
            }
        }
        if (recentFailure != null) {
            throw recentFailure;
        }
        return skippedCount;
    }

    /** Repairs the first differing document of a collection alone. A second one suggests more, so the stream rescans the collection, once in each pass. */
    private void compareStream(StreamRecord stream, String collection, Chunk chunk, long nowMillis)
            throws InterruptedException {
        SyncRules rules = compileRules(stream);
        if (!rules.readsCollection(collection)
                || progress.position().repairedStreams().contains(stream.id())) {
            return;
        }
        var comparison = new RangeComparison(source, feeds, access::readIndexPage, stream, rules, collection);
        Optional<Difference> difference = comparison.findDifference(chunk);
        DocumentKey key = difference.map(Difference::key).orElse(null);
        if (key != null
                && !keyRepairStreams.contains(stream.id())
                && metadata.getView().isEnabled(FeatureLevel.LEVEL_7)) {
            access.requestRescan(
                            stream.id(),
                            collection,
                            key,
                            difference.orElseThrow().description())
                    .join();
            differenceCounter.increment();
            keyRepairStreams.add(stream.id());
            // The first comparison has ended at that difference.
            difference = comparison.findDifference(chunk);
        }
        streamFailureMillis.remove(stream.id());
        if (difference.isPresent()) {
            access.requestRescan(stream.id(), collection, null, difference.get().description())
                    .join();
            differenceCounter.increment();
            progress = progress.advanceTo(progress.position().withRepairedStream(stream.id()), 0, 0);
            saveProgress(nowMillis);
        }
    }

    /** The listing fails while the whole source is unavailable, so an outage skips nothing. */
    private void skipCollectionAfterTimeout(List<StreamRecord> streams, SourceException failure, long nowMillis) {
        readFailureMillis = readFailureMillis == null ? nowMillis : readFailureMillis;
        if (!hasTimedOut(readFailureMillis, nowMillis)) {
            throw failure;
        }
        listCollections(streams, nowMillis);
        readFailureMillis = null;
        progress = progress.withFailure(failure.getMessage());
        advanceTo(getPositionAfter(progress.position().collection()), 0, 1);
    }

    private void advanceTo(Position next, int documentCount, int skippedCount) {
        progress = progress.advanceTo(next, documentCount, skippedCount);
        skipCounter.increment(skippedCount);
    }

    private void completePass(long nowMillis) {
        if (progress.skippedRangeCount() > 0) {
            events.recordEvent(
                    VerificationError.SCRUB_INCOMPLETE,
                    null,
                    "The scrubber's pass could not compare skippedRangeCount=%d ranges, because a stream was stalled or scanning, or a collection was unreadable or grew faster than the pass. The next pass includes them. Remedy: run `verify` for an earlier result."
                            .formatted(progress.skippedRangeCount()));
        }
        progress = progress.startNextPass(nowMillis);
        saveProgress(nowMillis);
    }

    private boolean hasTimedOut(long firstFailureMillis, long nowMillis) {
        return nowMillis - firstFailureMillis >= schedule.getFailureTimeoutMillis();
    }

    private SyncRules compileRules(StreamRecord stream) {
        return stream.compileRules(stream.getLatestRules(), database);
    }

    /** No collection name contains a zero character, so none lies between the two. */
    private static Position getPositionAfter(String collection) {
        return Position.atStartOf(collection + '\0');
    }
}
