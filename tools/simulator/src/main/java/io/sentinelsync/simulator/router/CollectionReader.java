package io.sentinelsync.simulator.router;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.BlockingStages;
import io.sentinelsync.simulator.query.DocumentScan;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.Counters;
import io.sentinelsync.simulator.replica.LogHead;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import io.sentinelsync.simulator.replica.PrimaryProtocol.PageRequest;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads one collection for one query, including every write acknowledged before it. Seeded documents are generated on
 * this node; only stored changes come from the primary. Blocking and not thread-safe.
 */
final class CollectionReader {
    private static final long DEFAULT_TIME_LIMIT_MILLIS = 120_000;
    private static final int DOCUMENTS_PER_TIME_CHECK = 1024;

    /** A throttled scan waits after each such amount, so one that times out is charged only for what it examined. */
    private static final long MAX_RESERVATION_BYTES = 8 << 20;

    private final PrimaryClient primary;
    private final LogHeadCache view;
    private final String namespace;
    private final Map<String, SeededDocuments> seededByName;
    private final LogHead head;
    private final @Nullable StoredCollection collection;
    private final @Nullable SeededDocuments seeded;
    private long timeLimitMillis = DEFAULT_TIME_LIMIT_MILLIS;
    private @Nullable String meteredStream;
    private long batchStartNanos;
    private long examinedCount;
    private long examinedBytes;

    CollectionReader(
            PrimaryClient primary, LogHeadCache view, Map<String, SeededDocuments> seededByName, Namespace namespace) {
        this(primary, view, seededByName, namespace, view.readLatestHead().join());
    }

    private CollectionReader(
            PrimaryClient primary,
            LogHeadCache view,
            Map<String, SeededDocuments> seededByName,
            Namespace namespace,
            LogHead head) {
        this.primary = primary;
        this.seededByName = seededByName;
        this.head = head;
        this.view = view;
        this.namespace = namespace.toString();

        collection = head.state().collections().get(this.namespace);
        seeded = collection == null ? null : seededByName.get(collection.seededName());
    }

    /** Returns a reader of another collection for the same query. The engine runs a pipeline as one statement, on one snapshot. */
    CollectionReader openCollection(String name) {
        var reader = new CollectionReader(
                primary,
                view,
                seededByName,
                new Namespace(Namespace.parse(namespace).database(), name),
                head);
        reader.setTimeLimit(timeLimitMillis);
        return reader;
    }

    /** Limits the time of each batch, if {@code millis} is positive. */
    void setTimeLimit(long millis) {
        timeLimitMillis = millis > 0 ? millis : DEFAULT_TIME_LIMIT_MILLIS;
    }

    /** Counts the examined bytes for {@code stream} and subjects them to the snapshot read limit. */
    void setMeteredStream(String stream) {
        meteredStream = stream;
    }

    Iterator<Bytes> scanDocuments(BsonDocument query) {
        Filter filter = Filter.parse(query);
        return scanRanges(filter, KeyBounds.computeRanges(filter));
    }

    /** Returns the exact count without a scan. */
    long readDocumentCount() {
        if (collection == null) {
            return 0;
        }
        Map<String, Long> counters = primary.callPrimary(PrimaryProtocol.READ_COUNTERS, Bytes.EMPTY)
                .join()
                .values();
        return counters.getOrDefault(Counters.ADDED_DOCUMENTS_PREFIX + collection.id(), 0L)
                + (seeded == null ? 0 : seeded.getDocumentCount());
    }

    /**
     * Samples a large collection without a scan: seeded documents by ordinal, the others from the sample index. Deleted
     * seeded documents shorten the result.
     */
    Iterator<Bytes> sampleDocuments(int sampleSize) {
        BlockingStages.checkBufferLimits("$sample", sampleSize, 0);
        List<DocumentKey> indexedKeys = readSampleIndex();
        long seededCount = seeded == null ? 0 : seeded.getDocumentCount();
        double insertedCount = (double) indexedKeys.size() * StoredCollection.SAMPLE_INTERVAL;
        double sampledFraction = sampleSize / (insertedCount + seededCount);
        ImmutableRangeSet<DocumentKey> ranges = KeyBounds.ALL_KEYS;
        if (sampledFraction * StoredCollection.SAMPLE_INTERVAL < 1) {
            Collections.shuffle(indexedKeys);
            Stream<DocumentKey> insertedKeys = indexedKeys.stream().limit(Math.round(sampledFraction * insertedCount));
            Stream<DocumentKey> seededKeys = Stream.generate(
                            () -> ThreadLocalRandom.current().nextLong(seededCount))
                    .distinct()
                    .map(SeededDocuments::createKey);
            ranges = KeyBounds.createPoints(
                    Stream.concat(insertedKeys, seededKeys).limit(sampleSize));
        }
        return BlockingStages.sampleDocuments(scanRanges(Filter.parse(new BsonDocument()), ranges), sampleSize)
                .iterator();
    }

    /** Restarts the time limit, and waits until the snapshot read limit admits the bytes of this batch. */
    void finishBatch() {
        chargeBytes(examinedBytes);
        examinedCount = 0;
    }

    private void chargeBytes(long byteCount) {
        examinedBytes -= byteCount;
        if (meteredStream != null && byteCount > 0) {
            CompletableFuture<Bytes> counted =
                    primary.addToCounter(Counters.SCANNED_BYTES_PREFIX + meteredStream, byteCount);
            if (isThrottled()) {
                Uninterruptibles.sleepUninterruptibly(
                        primary.callPrimary(PrimaryProtocol.RESERVE_SCAN, byteCount)
                                .join(),
                        TimeUnit.NANOSECONDS);
            }
            counted.join();
        }
    }

    private boolean isThrottled() {
        return meteredStream != null && view.getBehavior().snapshotReadMbPerSecond() > 0;
    }

    private Iterator<Bytes> scanRanges(Filter filter, ImmutableRangeSet<DocumentKey> ranges) {
        if (collection == null) {
            return Collections.emptyIterator();
        }
        int collectionId = collection.id();
        return new DocumentScan(
                filter,
                ranges,
                seeded,
                pageRanges -> readPage(collectionId, filter.getQuery(), pageRanges),
                this::countExamined);
    }

    private List<DocumentKey> readSampleIndex() {
        List<DocumentKey> keys = new ArrayList<>();
        if (collection != null) {
            int indexId = collection.computeSampleIndexId();
            OverlayPage.visitAllEntries(
                    ranges -> readPage(indexId, new BsonDocument(), ranges), entry -> keys.add(entry.key()));
        }
        return keys;
    }

    private OverlayPage readPage(int collectionId, BsonDocument query, List<Range<DocumentKey>> ranges) {
        var request = new PageRequest(head.entryIndex(), namespace, collectionId, query, ranges);
        return primary.callPrimary(PrimaryProtocol.READ_PAGE, request).join();
    }

    private void countExamined(long byteCount) {
        examinedBytes += byteCount;
        if (examinedCount++ == 0) {
            batchStartNanos = System.nanoTime();
        } else if (examinedCount % DOCUMENTS_PER_TIME_CHECK == 0) {
            checkTimeLimit();
        }
        while (examinedBytes >= MAX_RESERVATION_BYTES && isThrottled()) {
            chargeBytes(MAX_RESERVATION_BYTES);
            checkTimeLimit();
        }
    }

    private void checkTimeLimit() {
        if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - batchStartNanos) > timeLimitMillis) {
            if (!isThrottled()) {
                chargeBytes(examinedBytes);
            }
            throw ServerCode.MAX_TIME_MS_EXPIRED.createError(
                    "The scan of %s exceeded maxTimeMS=%d.", namespace, timeLimitMillis);
        }
    }
}
