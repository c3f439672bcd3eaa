package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.mongo.ShardedOplogModel.Commit;
import io.sentinelsync.source.mongo.ShardedOplogModel.Entry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The assembler and the detector on seeded histories with duplicates, against a replica by {@code _id} whose rules exclude half of the documents. */
class DuplicateIdDetectorTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 10);
    private static final ShardedToken FIRST_TOKEN =
            new ShardedToken(RawBson.encodeDocument(BsonDocument.parse("{index: -1}")), 7, 0);

    @TempDir
    private Path directory;

    /** Reads the snapshots of a model. */
    private static class ModelLookup implements DocumentKeyLookup {
        private final ShardedOplogModel model;
        private final List<Entry> log;

        ModelLookup(ShardedOplogModel model) {
            this.model = model;
            log = model.mergeLogs();
        }

        @Override
        public Map<String, ShardKey> readShardKeys(Set<String> collections, BsonTimestamp minTime) {
            return Map.of("orders", new ShardKey(Set.of("_id", "address.region"), new BsonTimestamp(0)));
        }

        @Override
        public Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
                String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time) {
            var documents = computeDocuments(log, commit -> model.commitTimes.get(commit) <= time.getValue());
            ListMultimap<DocumentKey, Map<String, DocumentKey>> keys = ArrayListMultimap.create();
            ids.forEach(id ->
                    documents.row(id).values().forEach(document -> keys.put(id, ShardEvent.readKey(document, paths))));
            return Optional.of(keys);
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsRightDocumentOrRequestsScanAtEachSentinelEvent(long seed) {
        var model = createModel(seed);

        checkReplica(model, readEvents(model, new ModelLookup(model), seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsRightDocumentOrRequestsScanIfSnapshotsAreMissing(long seed) {
        var model = createModel(seed);
        var random = new Random(seed);
        var lookup = new ModelLookup(model) {
            @Override
            public Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
                    String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time) {
                return random.nextInt(4) == 0 ? Optional.empty() : super.readDocumentKeys(collection, ids, paths, time);
            }
        };

        checkReplica(model, readEvents(model, lookup, seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsRightDocumentAfterScanInWhichEventsOutrankChunk(long seed) {
        var model = createModel(seed);

        var result = ShardedScanChecker.checkScans(model, readEvents(model, new ModelLookup(model), seed), seed);

        assertThat(result.violations()).isEmpty();
        assertThat(result.touchedCount()).isPositive();
    }

    @Test
    void scanLosesDocumentIfCursorAssumesUniqueIds() {
        var model = createModel(0);
        var lookup = new ModelLookup(model) {
            @Override
            public Map<String, ShardKey> readShardKeys(Set<String> collections, BsonTimestamp minTime) {
                return Map.of("orders", new ShardKey(Set.of("_id"), new BsonTimestamp(0)));
            }
        };

        var result = ShardedScanChecker.checkScans(model, readEvents(model, lookup, 0), 0);

        assertThat(result.violations()).anyMatch(violation -> violation.startsWith("Wrong rows from a delete"));
    }

    @Test
    void checkFailsIfLookupReadsLaterSnapshot() {
        assertThatThrownBy(() -> listSeeds().forEach(seed -> {
                    var model = createModel(seed);
                    var lookup = new ModelLookup(model) {
                        @Override
                        public Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
                                String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time) {
                            return super.readDocumentKeys(
                                    collection, ids, paths, new BsonTimestamp(time.getValue() + 500));
                        }
                    };
                    checkReplica(model, readEvents(model, lookup, seed));
                }))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void marksInsertIfCollectionIsDroppedDuringLookup() {
        var lookup = new DocumentKeyLookup() {
            private boolean isDropped;

            @Override
            public Map<String, ShardKey> readShardKeys(Set<String> collections, BsonTimestamp minTime) {
                return isDropped
                        ? Map.of()
                        : Map.of("orders", new ShardKey(Set.of("_id", "region"), new BsonTimestamp(0)));
            }

            @Override
            public Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
                    String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time) {
                isDropped = true;
                return Optional.of(ArrayListMultimap.create());
            }
        };
        BsonDocument insert = BsonDocument.parse(
                        "{operationType: 'insert', ns: {coll: 'orders'}, documentKey: {_id: 1, region: 1}}")
                .append("clusterTime", new BsonTimestamp(1));

        assertThat(new DuplicateIdDetector(lookup).markEvents(List.of(RawBson.encodeDocument(insert))))
                .map(raw -> ShardEvent.parse(raw).operation().toUtf8())
                .containsExactly(ShardEvent.UNVERIFIED_ID);
    }

    private static ShardedOplogModel createModel(long seed) {
        return new ShardedOplogModel(seed, false, seed % 2 == 0, true);
    }

    private List<Bytes> readEvents(ShardedOplogModel model, DocumentKeyLookup lookup, long seed) {
        var random = new Random(seed);
        var detector = new DuplicateIdDetector(lookup);
        List<Bytes> events = new ArrayList<>();
        try (var buffer = new EventBuffer(directory, Long.MAX_VALUE)) {
            var assembler = new TransactionAssembler(FIRST_TOKEN, buffer, 1 << 20);
            for (List<Entry> batch : Lists.partition(model.mergeLogs(), 1 + random.nextInt(20))) {
                assembler.addEvents(Lists.transform(batch, entry -> RawBson.encodeDocument(entry.event())));
                events.addAll(detector.markEvents(assembler.takeEvents(random.nextInt(6000))));
            }
            events.addAll(detector.markEvents(assembler.takeEvents(Long.MAX_VALUE)));
        }
        return events;
    }

    /**
     * A mark or a repeated insert starts a scan. Here it covers only that {@code _id}, and ends at the first sentinel event without
     * a duplicate, so it hides fewer errors than a stream's. Every other {@code _id} must have the rows of a document that the commits up to
     * that event have left. It may have a second document only if the source has already committed the end of that duplicate.
     */
    private static void checkReplica(ShardedOplogModel model, List<Bytes> events) {
        List<Entry> log = model.mergeLogs();
        Iterator<ShardEvent> delivered = events.stream().map(ShardEvent::parse).iterator();
        Map<DocumentKey, Bytes> replica = new HashMap<>();
        Set<DocumentKey> scannedIds = new HashSet<>();
        Set<Commit> begunCommits = Sets.newIdentityHashSet();
        for (Entry entry : log) {
            if (entry.commit() != null) {
                begunCommits.add(entry.commit());
                continue;
            }
            for (ShardEvent event = delivered.next(); !event.isSentinelWrite(); event = delivered.next()) {
                boolean isMarked = !Set.of("insert", "update", "replace", "delete")
                        .contains(event.operation().toUtf8());
                if (isMarked || (event.isInsert() && replica.containsKey(event.getId()))) {
                    scannedIds.add(event.getId());
                }
                Bytes rows = event.isDelete() ? null : selectRows(event.postImage());
                replica.compute(event.getId(), (id, previous) -> rows);
            }
            var expected = computeDocuments(log, begunCommits::contains);
            var snapshot = computeDocuments(log, commit -> model.commitTimes.get(commit) <= entry.time());
            for (DocumentKey id : List.copyOf(scannedIds)) {
                Collection<Bytes> documents = expected.row(id).values();
                if (documents.size() <= 1) {
                    scannedIds.remove(id);
                    replica.compute(id, (key, previous) -> listRows(documents).get(0));
                }
            }
            for (DocumentKey id : Sets.difference(Sets.union(expected.rowKeySet(), replica.keySet()), scannedIds)) {
                Map<Integer, Bytes> documents = expected.row(id);
                assertThat(replica.get(id))
                        .as("%s at time=%d", id, entry.time())
                        .isIn(listRows(documents.values()));
                assertThat(Sets.intersection(
                                documents.keySet(), snapshot.row(id).keySet()))
                        .as("the source shards of %s at time=%d", id, entry.time())
                        .hasSizeLessThanOrEqualTo(1);
            }
        }
    }

    /** Returns the rows of each of {@code documents}, or those of an absent document if there is none. */
    static List<Bytes> listRows(Collection<Bytes> documents) {
        List<Bytes> rows = new ArrayList<>();
        documents.forEach(document -> rows.add(selectRows(document)));
        if (rows.isEmpty()) {
            rows.add(null);
        }
        return rows;
    }

    /** Returns null if the rules exclude {@code document}. */
    static Bytes selectRows(Bytes document) {
        return document != null
                        && RawBson.wrapDocument(document).getInt32("version").getValue() % 2 == 0
                ? document
                : null;
    }

    /** Returns the documents after the included commits, by {@code _id} and source shard. */
    static Table<DocumentKey, Integer, Bytes> computeDocuments(List<Entry> log, Predicate<Commit> isIncluded) {
        Table<DocumentKey, Integer, BsonDocument> documents = HashBasedTable.create();
        for (Entry entry : log) {
            if (entry.commit() != null && isIncluded.test(entry.commit())) {
                DocumentKey id = DocumentKey.fromBsonValue(
                        entry.event().getDocument("documentKey").get("_id"));
                if (entry.event().get("fullDocument") instanceof BsonDocument document) {
                    documents.put(id, entry.shard(), document);
                } else {
                    documents.remove(id, entry.shard());
                }
            }
        }
        return HashBasedTable.create(Tables.transformValues(documents, RawBson::encodeDocument));
    }
}
