package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.mongo.ShardedOplogModel.Commit;
import io.sentinelsync.source.mongo.ShardedOplogModel.Entry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class TransactionAssemblerTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 20);
    private static final CollectionFilter FILTER = CollectionFilter.of(List.of("orders"), List.of());
    private static final long MAX_INDEX_BYTES = 1 << 20;
    private static final ShardedToken FIRST_TOKEN =
            new ShardedToken(RawBson.encodeDocument(BsonDocument.parse("{index: -1}")), 7, 0);

    @TempDir
    private Path directory;

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsWholeTransactionsAndLiveDocumentsAtEachSentinelEvent(long seed) {
        var model = new ShardedOplogModel(seed, false);

        checkSentinelStates(model, readUnmarkedEvents(model, seed));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void marksEachDeleteThatWouldRemoveLaterDocument(long seed) {
        var model = new ShardedOplogModel(seed, false, false);

        checkDeletes(model, readRawEvents(model.mergeLogs(), FIRST_TOKEN, 0, new Random(seed)));
    }

    @Test
    void checkOfDeletesFailsWithoutMarks() {
        assertThatThrownBy(() -> listSeeds().forEach(seed -> {
                    var model = new ShardedOplogModel(seed, false, false);
                    checkDeletes(
                            model,
                            Lists.transform(
                                    readRawEvents(model.mergeLogs(), FIRST_TOKEN, 0, new Random(seed)),
                                    TransactionAssemblerTest::removeMark));
                }))
                .isInstanceOf(AssertionError.class);
    }

    /** See {@link #deliverWrites} for the notation. */
    @ParameterizedTest
    @CsvSource({
        "insert:b delete:a, insert reorderedDelete",
        "insert:b update:a>a delete:a, insert update reorderedDelete",
        "insert: delete:a, insert reorderedDelete",
        "insert:b insert:a delete:a, insert insert reorderedDelete",
        "insert:b bump bump delete:a, insert reorderedDelete",
        "insert:b bump listing delete:a, insert delete",
        "delete:a insert:b delete:b, delete insert delete",
        "insert:b delete:b delete:a, insert delete delete",
        "insert:a update:a>b delete:b, insert update delete",
        "insert:a insert:b* delete:a* delete:b, insert replace delete",
        "insert:a* delete:a* insert:b*, insert",
        "insert:a* delete:a* insert:b* delete:b* other, update",
        "other* bump delete:a insert:b*, update reorderedInsert delete"
    })
    void marksOnlyWritesThatMayBeReversed(String writes, String expectedOperations) {
        assertThat(deliverWrites(createAssembler(), writes)).isEqualTo(expectedOperations);
    }

    @ParameterizedTest
    @CsvSource({"a, a, reorderedDelete", "a, '', reorderedDelete", "'', a, reorderedDelete", "'', '', delete"})
    void marksDeleteAfterMoreInsertsThanItKeepsUnlessNoneHasShardKey(
            String insertedRegion, String deletedRegion, String expectedOperation) {
        TransactionAssembler assembler = createAssembler();
        assembler.addEvents(IntStream.range(2, 50_000)
                .mapToObj(id -> RawBson.encodeDocument(createWrite("insert", id, insertedRegion)))
                .toList());
        assembler.takeEvents(Long.MAX_VALUE);

        assertThat(deliverWrites(assembler, "delete:" + deletedRegion)).isEqualTo(expectedOperation);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversSameEventsWhereverCursorOpens(long seed) {
        checkResumes(new ShardedOplogModel(seed, false).mergeLogs(), new Random(seed));
        checkResumes(new ShardedOplogModel(seed, false, false).mergeLogs(), new Random(seed));
    }

    private void checkResumes(List<Entry> log, Random random) {
        List<ChangeEvent> expected = readEvents(log, FIRST_TOKEN, 0, random);

        for (int index = 0; index < expected.size(); index++) {
            if (expected.get(index) instanceof SentinelChange sentinel && random.nextInt(8) == 0) {
                ShardedToken token = ShardedToken.parse(sentinel.token());
                int firstIndex = RawBson.wrapDocument(token.serverToken())
                                .getInt32("index")
                                .getValue()
                        + 1;
                assertThat(readEvents(log, token, firstIndex, random))
                        .isEqualTo(expected.subList(index + 1, expected.size()));
            }
        }
        for (int count = 0; count < 10; count++) {
            List<ChangeEvent> fromPresent = readEvents(log, null, random.nextInt(log.size() / 2), random);
            assertThat(fromPresent.get(0)).isInstanceOf(SentinelChange.class);
            assertThat(fromPresent).isEqualTo(expected.subList(expected.size() - fromPresent.size(), expected.size()));
        }
    }

    @Test
    void checkFailsOnOrderOfMongos() {
        var model = new ShardedOplogModel(0, false);
        List<ChangeEvent> events = model.mergeLogs().stream()
                .<ChangeEvent>mapMulti((entry, output) -> parseEvent(RawBson.encodeDocument(entry.event()), output))
                .toList();

        assertThatThrownBy(() -> checkSentinelStates(model, events)).isInstanceOf(AssertionError.class);
    }

    @Test
    void checkFailsIfListingPrecedesRound() {
        assertThatThrownBy(() -> listSeeds().forEach(seed -> {
                    var model = new ShardedOplogModel(seed, true);
                    checkSentinelStates(model, readUnmarkedEvents(model, seed));
                }))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void removesStampsOfBumpWithoutOwnRound() {
        BsonDocument stamped =
                BsonDocument.parse("{_id: 'sentinel', nonce: 1, barriers: [{nonce: 2}], requests: [{nonce: 3}]}");
        BsonDocument afterRound = new ShardRoundRecord(7, null).addTo(stamped);
        BsonDocument withEarlierRound = afterRound.clone().append("nonce", new BsonInt32(4));
        TransactionAssembler assembler = createAssembler();

        assembler.addEvents(Stream.of(stamped, afterRound, withEarlierRound)
                .map(TransactionAssemblerTest::encodeSentinelEvent)
                .toList());

        assertThat(assembler.takeEvents(Long.MAX_VALUE))
                .map(event -> RawBson.wrapDocument(event).getDocument("fullDocument"))
                .map(sentinel -> sentinel.getArray("barriers").size()
                        + sentinel.getArray("requests").size())
                .containsExactly(0, 2, 0);
    }

    @Test
    void needsBumpOnlyWhileSentinelEventFollowsTransaction() {
        TransactionAssembler assembler = createAssembler();
        assembler.addEvents(List.of(encodeBump(1, null), encodeTransactionWrite(1)));
        assertThat(assembler.needsBump()).isFalse();

        assembler.addEvents(List.of(encodeBump(2, 1L)));
        assertThat(assembler.needsBump()).isTrue();
        assertThat(assembler.takeEvents(Long.MAX_VALUE)).hasSize(1);

        assembler.addEvents(List.of(encodeBump(3, 2L)));
        assertThat(assembler.needsBump()).isFalse();
        assertThat(assembler.takeEvents(Long.MAX_VALUE)).hasSize(3);
    }

    @Test
    void deliversDropOfDatabaseWithoutWaitingForTransaction() {
        TransactionAssembler assembler = createAssembler();
        Bytes drop = RawBson.encodeDocument(BsonDocument.parse("{operationType: 'dropDatabase', ns: {db: 'app'}}"));

        assembler.addEvents(List.of(encodeTransactionWrite(1), drop));

        assertThat(assembler.takeEvents(Long.MAX_VALUE)).containsExactly(drop);
    }

    @Test
    void givesUpPositionWhenTooManyTransactionsAwaitListing() {
        TransactionAssembler assembler = createAssembler();

        MongoSourceFixture.assertFailsWith(
                SourceError.CHANGE_STREAM_INTERRUPTED,
                "maxIndexBytes=" + MAX_INDEX_BYTES,
                () -> assembler.addEvents(IntStream.range(0, 12_000)
                        .mapToObj(TransactionAssemblerTest::encodeTransactionWrite)
                        .toList()));
    }

    /** No bump ends the interval of an outage, and holding its whole backlog could exceed the disk. */
    @Test
    void holdsNoWriteBehindTransactionOfOtherCollections() {
        TransactionAssembler assembler = createAssembler();
        Bytes unselected = ShardEvent.parse(encodeTransactionWrite(1)).replaceOperation(ShardEvent.UNSELECTED);
        Bytes write = RawBson.encodeDocument(createWrite("update", 2, ""));
        Bytes heldWrite = RawBson.encodeDocument(createWrite("update", 1, ""));

        assembler.addEvents(List.of(unselected, write, encodeTransactionWrite(2), heldWrite, encodeBump(1, null)));

        assertThat(assembler.takeEvents(Long.MAX_VALUE)).containsExactly(write);
    }

    @Test
    void mergesMovesOfOneIntervalThatTogetherExceedLimitOfTransaction() {
        assertThat(deliverMoves(5, 600)).isEqualTo("replace ".repeat(3000).trim());
    }

    @Test
    void givesUpPositionWhenOneTransactionMovesTooManyDocuments() {
        MongoSourceFixture.assertFailsWith(
                SourceError.CHANGE_STREAM_INTERRUPTED, "1024 changes", () -> deliverMoves(1, 1025));
    }

    /** Each transaction logs all its inserts before its deletes, and moves other documents. */
    private String deliverMoves(int transactionCount, int moveCount) {
        TransactionAssembler assembler = createAssembler();
        for (int number = 0; number < transactionCount; number++) {
            BsonDocument transaction = BsonDocument.parse("{lsid: {id: 1}, txnNumber: %d}".formatted(number));
            for (String operation : List.of("insert", "delete")) {
                assembler.addEvents(IntStream.range(number * moveCount, (number + 1) * moveCount)
                        .mapToObj(id -> RawBson.replaceFields(
                                RawBson.encodeDocument(createWrite(operation, id, operation)), transaction))
                        .toList());
            }
        }
        return deliverWrites(assembler, "bump");
    }

    private TransactionAssembler createAssembler() {
        return new TransactionAssembler(FIRST_TOKEN, new EventBuffer(directory, Long.MAX_VALUE), MAX_INDEX_BYTES);
    }

    private static Bytes encodeBump(long nonce, Long followedNonce) {
        var listing = followedNonce == null ? null : new ShardRoundRecord.CommitListing(followedNonce, Set.of());
        return encodeSentinelEvent(
                new ShardRoundRecord(7, listing).addTo(new BsonDocument("nonce", new BsonInt64(nonce))));
    }

    private static Bytes encodeSentinelEvent(BsonDocument sentinel) {
        return RawBson.encodeDocument(ShardedOplogModel.createSentinelEvent(sentinel)
                .append("_id", new BsonDocument())
                .append("clusterTime", new BsonTimestamp(1)));
    }

    private static Bytes encodeTransactionWrite(int transactionNumber) {
        return RawBson.encodeDocument(BsonDocument.parse(
                "{operationType: 'update', ns: {coll: 'orders'}, documentKey: {_id: 1}, lsid: {id: 1}, txnNumber: %d}"
                        .formatted(transactionNumber)));
    }

    private static BsonDocument createWrite(String operation, int id, String region) {
        BsonDocument key = BsonDocument.parse("{_id: %d}".formatted(id));
        if (!region.isEmpty()) {
            key.put("region", new BsonString(region));
        }
        return BsonDocument.parse("{operationType: '%s', ns: {coll: 'orders'}}".formatted(operation))
                .append("documentKey", key)
                .append("clusterTime", new BsonTimestamp(1));
    }

    /**
     * Returns the operations that are delivered for {@code writes}. A write of {@code _id: 1} is OPERATION:REGION, with >REGION for its
     * post-image, and {@code other} updates another document. A star puts a write into the one transaction. A {@code listing} is a bump
     * that follows the previous one.
     */
    private static String deliverWrites(TransactionAssembler assembler, String writes) {
        long nonce = 0;
        for (String write : Splitter.on(' ').split(writes + " bump listing")) {
            if (write.equals("bump") || write.equals("listing")) {
                nonce++;
                assembler.addEvents(List.of(encodeBump(nonce, write.equals("bump") ? null : nonce - 1)));
                continue;
            }
            List<String> parts = Splitter.onPattern("[:>]").splitToList(write.replace("*", ""));
            BsonDocument event =
                    parts.size() == 1 ? createWrite("update", 2, "") : createWrite(parts.get(0), 1, parts.get(1));
            if (parts.size() == 3) {
                event.put("fullDocument", createWrite("", 1, parts.get(2)).get("documentKey"));
            }
            if (write.endsWith("*")) {
                event.putAll(BsonDocument.parse("{lsid: {id: 1}, txnNumber: 1}"));
            }
            assembler.addEvents(List.of(RawBson.encodeDocument(event)));
        }
        return assembler.takeEvents(Long.MAX_VALUE).stream()
                .map(ShardEvent::parse)
                .filter(event -> !event.isSentinelWrite())
                .map(event -> event.operation().toUtf8())
                .collect(Collectors.joining(" "));
    }

    /** Returns the write that a marked event stands for, because the scan that it would cause hides any wrong order. */
    private static Bytes removeMark(Bytes raw) {
        ShardEvent event = ShardEvent.parse(raw);
        return event.isReordered() ? event.replaceOperation(event.isDelete() ? "delete" : "replace") : raw;
    }

    private List<ChangeEvent> readUnmarkedEvents(ShardedOplogModel model, long seed) {
        return readRawEvents(model.mergeLogs(), FIRST_TOKEN, 0, new Random(seed)).stream()
                .map(TransactionAssemblerTest::removeMark)
                .mapMulti(TransactionAssemblerTest::parseEvent)
                .toList();
    }

    private List<ChangeEvent> readEvents(List<Entry> log, ShardedToken start, int firstIndex, Random random) {
        return readRawEvents(log, start, firstIndex, random).stream()
                .mapMulti(TransactionAssemblerTest::parseEvent)
                .toList();
    }

    private static void parseEvent(Bytes raw, Consumer<ChangeEvent> output) {
        List<ChangeEvent> events = new ArrayList<>();
        new ChangeEventParser(FILTER).parseEvent(raw, events);
        events.forEach(output);
    }

    /** Reads {@code log} from {@code firstIndex} with random batch sizes. Every other cursor keeps only a few events in memory. */
    private List<Bytes> readRawEvents(List<Entry> log, ShardedToken start, int firstIndex, Random random) {
        List<Bytes> events = new ArrayList<>();
        try (var buffer = new EventBuffer(directory, random.nextBoolean() ? 2000 : Long.MAX_VALUE)) {
            var assembler = new TransactionAssembler(start, buffer, MAX_INDEX_BYTES);
            for (List<Entry> batch : Lists.partition(log.subList(firstIndex, log.size()), 1 + random.nextInt(20))) {
                assembler.addEvents(batch.stream()
                        .map(entry -> RawBson.encodeDocument(entry.event()))
                        .toList());
                events.addAll(assembler.takeEvents(random.nextInt(4000)));
            }
            events.addAll(assembler.takeEvents(Long.MAX_VALUE));
        }
        return events;
    }

    /**
     * No unmarked delete may follow a later commit's version of its {@code _id}, unless a marked event lies between the two.
     * The scan after a marked event covers all writes that were committed before that event's.
     */
    private static void checkDeletes(ShardedOplogModel model, List<Bytes> events) {
        List<Entry> log = model.mergeLogs();
        var commitIndexes = new IdentityHashMap<Commit, Integer>();
        model.commits.forEach(commit -> commitIndexes.put(commit, commitIndexes.size()));
        Map<DocumentKey, Integer> latestIndexes = new HashMap<>();
        Set<DocumentKey> liveIds = new HashSet<>();
        Set<DocumentKey> lostIds = new HashSet<>();
        for (Bytes raw : events) {
            ShardEvent event = ShardEvent.parse(raw);
            if (event.isSentinelWrite()) {
                continue;
            }
            DocumentKey id = event.getId();
            int logIndex = RawBson.wrapDocument(event.token()).getInt32("index").getValue();
            int commitIndex = commitIndexes.get(log.get(logIndex).commit());
            boolean isLatest = commitIndex >= latestIndexes.getOrDefault(id, 0);
            latestIndexes.merge(id, commitIndex, Math::max);
            if (event.isReordered() || (isLatest && event.isDelete())) {
                liveIds.remove(id);
            } else if (isLatest) {
                liveIds.add(id);
            } else if (event.isDelete() && liveIds.contains(id)) {
                lostIds.add(id);
            }
        }
        assertThat(lostIds).isEmpty();
    }

    /** At each sentinel event, a replica by {@code _id} must have exactly the commits with any earlier event in the order of mongos. */
    private static void checkSentinelStates(ShardedOplogModel model, List<ChangeEvent> events) {
        Iterator<ChangeEvent> delivered = events.iterator();
        Map<DocumentKey, Bytes> replica = new HashMap<>();
        Set<Commit> begunCommits = Sets.newIdentityHashSet();
        for (Entry entry : model.mergeLogs()) {
            if (entry.commit() != null) {
                begunCommits.add(entry.commit());
                continue;
            }
            for (ChangeEvent event = delivered.next();
                    event instanceof DocumentChange change;
                    event = delivered.next()) {
                assertThat(change.isInsert() && replica.containsKey(change.key()))
                        .as("repeated insert of %s", change.key())
                        .isFalse();
                replica.compute(change.key(), (key, previous) -> change.document());
            }
            Map<DocumentKey, Bytes> expected = new HashMap<>();
            model.commits.stream()
                    .filter(begunCommits::contains)
                    .forEach(commit -> commit.documents()
                            .forEach((id, document) -> expected.compute(
                                    DocumentKey.fromBsonValue(new BsonInt32(id)),
                                    (key, previous) -> document == null ? null : RawBson.encodeDocument(document))));
            assertThat(replica).isEqualTo(expected);
        }
    }
}
