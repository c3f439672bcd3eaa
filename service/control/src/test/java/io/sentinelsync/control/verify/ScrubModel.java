package io.sentinelsync.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;

/**
 * A source and the shards of its streams. Before each call of the scrubber, {@link #beforeCall} runs and every shard applies a
 * random number of events. Sources and indexes are maps by index key.
 */
final class ScrubModel implements Scrubber.StreamAccess {
    static final String DATABASE = "app";

    /** {@code indexKey} is null for a bump, and {@code document} for a deletion. */
    private record Event(Bytes indexKey, Bytes document, long counter) {}

    private record SourceState(NavigableMap<Bytes, Bytes> documents, long counter) {}

    private record IndexState(NavigableMap<Bytes, Bytes> records, StreamHead head) implements IndexReader {
        @Override
        public Bytes readValue(Bytes key) {
            return records.get(key);
        }

        @Override
        public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
            return records.subMap(start, true, end, false);
        }
    }

    /** Each entry is {@code streamId/collection}. */
    final List<String> rescans = new ArrayList<>();

    /** Those of {@link #rescans} that cover a whole collection instead of one document. */
    final List<String> wholeRescans = new ArrayList<>();

    final Set<String> unreadableCollections = new HashSet<>();
    final Set<StreamId> stalledStreams = new HashSet<>();
    final Map<ShardId, Shard> shards = new LinkedHashMap<>();
    Runnable beforeCall = () -> {};
    int maxChunkDocumentCount = Integer.MAX_VALUE;

    /** A read that would return more documents fails. */
    int maxTimelyDocumentCount = Integer.MAX_VALUE;

    /** The probability that a read of the source or of an index returns the state at {@link #saveOutdatedState}. */
    double outdatedReadProbability;

    boolean hasLostStatistics;
    boolean isSourceAvailable = true;
    long readDocumentCount;
    int subscriptionCount;

    private final Random random;
    private final NavigableMap<Bytes, Bytes> documents = new TreeMap<>();
    private final List<Event> events = new ArrayList<>();
    private SourceState outdatedSource;
    private long counter = 1;

    ScrubModel(Random random, List<StreamRecord> streams) {
        this.random = random;
        streams.forEach(stream -> stream.listShards().forEach(id -> shards.put(id, new Shard(stream, id))));
    }

    /** A null {@code owner} deletes the document. */
    void writeDocument(String collection, int id, String owner, int version, boolean hasEvent) {
        Bytes indexKey = IndexKeys.encodeDocumentKey(collection, DocumentKey.fromBsonValue(new BsonInt32(id)));
        Bytes document = owner == null
                ? null
                : RawBson.encodeDocument(new BsonDocument("_id", new BsonInt32(id))
                        .append("owner", new BsonString(owner))
                        .append("version", new BsonInt32(version)));
        documents.compute(indexKey, (key, previous) -> document);
        if (hasEvent) {
            events.add(new Event(indexKey, document, 0));
        }
    }

    /** Bumps the sentinel, and lets every shard apply all events. */
    void publishCheckpoint() {
        events.add(new Event(null, null, ++counter));
        shards.values().forEach(shard -> shard.applyEvents(Integer.MAX_VALUE));
    }

    /** Replaces the index records of a document with a rejection for {@code cause}. */
    void rejectDocument(String collection, int id, String cause) {
        Bytes indexKey = IndexKeys.encodeDocumentKey(collection, DocumentKey.fromBsonValue(new BsonInt32(id)));
        shards.values().forEach(shard -> shard.records.put(indexKey, IndexRecords.encodeRejection(cause)));
    }

    void saveOutdatedState() {
        outdatedSource = new SourceState(new TreeMap<>(documents), counter);
        shards.values()
                .forEach(shard -> shard.outdated = new IndexState(new TreeMap<>(shard.records), shard.getHead()));
    }

    /** Returns whether a rescan would change no shard's index. */
    boolean hasConverged() {
        publishCheckpoint();
        return shards.values().stream()
                .allMatch(shard -> listCollections().stream().noneMatch(shard::rescanCollection));
    }

    Source createSource() {
        return Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            advanceState();
            if (!isSourceAvailable) {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "No server.");
            }
            return switch (method.getName()) {
                case "readSentinel" -> {
                    Bytes sentinel = encodeSentinel(counter);
                    publishCheckpoint();
                    publishCheckpoint();
                    yield sentinel;
                }
                case "listCollectionNames" -> listCollections();
                case "countDocuments" ->
                    Math.min(
                            (long) arguments[1],
                            selectRange(documents, (String) arguments[0], KeyRange.ALL)
                                    .size());
                case "estimateDocumentCount" ->
                    hasLostStatistics
                            ? 0
                            : (long) selectRange(documents, (String) arguments[0], KeyRange.ALL)
                                    .size();
                case "findLastKey" ->
                    Optional.ofNullable(selectRange(documents, (String) arguments[0], (KeyRange) arguments[1])
                                    .lastEntry())
                            .map(entry -> IndexKeys.decodeDocumentKey(entry.getKey()));
                case "readChunk" -> {
                    assertThat(shards.keySet()).map(ShardId::getStreamId).doesNotContain((StreamId) arguments[0]);
                    yield readChunk((String) arguments[1], (KeyRange) arguments[2], (int) arguments[4]);
                }
                default -> throw new UnsupportedOperationException(method.getName());
            };
        });
    }

    Feeds createFeeds() {
        return Reflection.newProxy(Feeds.class, (proxy, method, arguments) -> {
            advanceState();
            Shard shard = shards.get((ShardId) arguments[0]);
            if (method.getName().equals("readLatestHead")) {
                return CompletableFuture.completedFuture(shard.getHead());
            }
            subscriptionCount++;
            shard.listener = (PartitionListener) arguments[3];
            shard.deliveredCount = (int) ((LogPosition) arguments[2]).index();
            return (PartitionFeed) () -> shard.listener = null;
        });
    }

    @Override
    public CompletableFuture<IndexPage> readIndexPage(IndexPage.Request request) {
        advanceState();
        if (stalledStreams.contains(request.shardId().getStreamId())) {
            return CompletableFuture.failedFuture(new ServiceException(ReplicatorError.STREAM_UNAVAILABLE, "Stalled."));
        }
        Shard shard = shards.get(request.shardId());
        IndexState state = random.nextDouble() < outdatedReadProbability
                ? shard.outdated
                : new IndexState(shard.records, shard.getHead());
        return CompletableFuture.completedFuture(
                IndexPage.readIndex(state, state.head(), shard.resnapshotCount, request));
    }

    @Override
    public CompletableFuture<?> requestRescan(
            StreamId streamId, String collection, DocumentKey key, String difference) {
        rescans.add(streamId + "/" + collection);
        if (key == null) {
            wholeRescans.add(streamId + "/" + collection);
        }
        publishCheckpoint();
        shards.values().stream()
                .filter(shard -> shard.stream.id().equals(streamId))
                .forEach(shard -> {
                    if (key == null) {
                        shard.rescanCollection(collection);
                        shard.resnapshotCount++;
                    } else {
                        Bytes indexKey = IndexKeys.encodeDocumentKey(collection, key);
                        shard.applyDocument(indexKey, documents.get(indexKey));
                    }
                });
        return CompletableFuture.allOf();
    }

    private void advanceState() {
        beforeCall.run();
        shards.values().forEach(shard -> shard.applyEvents(random.nextInt(3)));
    }

    private List<String> listCollections() {
        return IndexKeys.listCollections(new IndexState(documents, StreamHead.INITIAL));
    }

    private Chunk readChunk(String collection, KeyRange range, int maxDocumentCount) {
        if (unreadableCollections.contains(collection)) {
            throw new SourceException(SourceError.COLLECTION_UNSUPPORTED, "Unreadable.");
        }
        SourceState state =
                random.nextDouble() < outdatedReadProbability ? outdatedSource : new SourceState(documents, counter);
        int limit = Math.min(maxDocumentCount, maxChunkDocumentCount);
        List<Chunk.ScannedDocument> scanned = selectRange(state.documents(), collection, range).entrySet().stream()
                .limit(limit)
                .map(entry -> new Chunk.ScannedDocument(IndexKeys.decodeDocumentKey(entry.getKey()), entry.getValue()))
                .toList();
        if (scanned.size() > maxTimelyDocumentCount) {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "No reply.");
        }
        readDocumentCount += scanned.size();
        Bytes sentinel = encodeSentinel(state.counter());
        if (scanned.size() < limit) {
            return new Chunk(sentinel, scanned, range, null);
        }
        DocumentKey end = scanned.get(limit - 1).key().getSuccessor();
        return new Chunk(sentinel, scanned, new KeyRange(range.start(), end), new KeyRange(end, range.end()));
    }

    private static NavigableMap<Bytes, Bytes> selectRange(
            NavigableMap<Bytes, Bytes> entries, String collection, KeyRange range) {
        return entries.subMap(
                IndexKeys.encodeDocumentKey(collection, range.start()),
                true,
                IndexKeys.encodeDocumentKey(collection, range.end()),
                false);
    }

    private static Bytes encodeSentinel(long sentinelCounter) {
        return new SentinelDocument(1, sentinelCounter, 1, List.of(), List.of()).toBytes();
    }

    /** The position of its log is the number of its operations. */
    final class Shard {
        StreamState state = StreamState.STREAMING;
        RulesRevisions revisions = RulesRevisions.INITIAL;
        long resnapshotCount;

        private final StreamRecord stream;
        private final ShardId id;
        private final NavigableMap<Bytes, Bytes> records = new TreeMap<>();
        private final List<Operation> operations = new ArrayList<>();
        private IndexState outdated;
        private PartitionListener listener;
        private int appliedCount;
        private int deliveredCount;
        private long checkpointId;

        Shard(StreamRecord stream, ShardId id) {
            this.stream = stream;
            this.id = id;
        }

        private StreamHead getHead() {
            return new StreamHead(new LogPosition(operations.size(), 0), 0, checkpointId, 0, state, revisions);
        }

        /** The feed lags until the next checkpoint. */
        private void applyEvents(int maxCount) {
            for (int count = 0; count < maxCount && appliedCount < events.size(); count++) {
                Event event = events.get(appliedCount++);
                if (event.indexKey() != null) {
                    applyDocument(event.indexKey(), event.document());
                    continue;
                }
                checkpointId = CheckpointIds.fromCounter(event.counter());
                if (listener != null) {
                    List<Operation> batch = List.copyOf(operations.subList(deliveredCount, operations.size()));
                    deliveredCount = operations.size();
                    listener.onBatch(new FeedEntry(getHead(), batch, List.of())).join();
                }
            }
        }

        private boolean rescanCollection(String collection) {
            Set<Bytes> keys =
                    new HashSet<>(selectRange(records, collection, KeyRange.ALL).keySet());
            keys.addAll(selectRange(documents, collection, KeyRange.ALL).keySet());
            int previousCount = operations.size();
            keys.forEach(key -> applyDocument(key, documents.get(key)));
            return operations.size() > previousCount;
        }

        private void applyDocument(Bytes indexKey, Bytes document) {
            Bytes current = SourceComparison.createEvaluator(stream.compileRules(stream.getLatestRules(), DATABASE))
                    .evaluateDocument(
                            IndexKeys.decodeCollection(indexKey), IndexKeys.decodeDocumentKey(indexKey), document)
                    .selectShard(id)
                    .indexRecord();
            Bytes previous = records.get(indexKey);
            records.compute(indexKey, (key, unused) -> current);
            if (!Objects.equals(previous, current)) {
                Stream.of(previous, current)
                        .filter(Objects::nonNull)
                        .flatMap(indexRecord -> IndexRecords.decodeRows(indexRecord).keySet().stream())
                        .forEach(row -> operations.add(
                                new Operation(row.bucket(), 1, Operation.Kind.REMOVE, 0, row.rowKey(), Bytes.EMPTY)));
            }
        }
    }
}
