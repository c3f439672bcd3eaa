package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

        checkSentinelStates(model, readEvents(model.mergeLogs(), FIRST_TOKEN, 0, new Random(seed)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversSameEventsWhereverCursorOpens(long seed) {
        var random = new Random(seed);
        List<Entry> log = new ShardedOplogModel(seed, false).mergeLogs();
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
        var parser = new ChangeEventParser(FILTER);
        List<ChangeEvent> events = model.mergeLogs().stream()
                .map(entry -> parser.parseEvent(RawBson.encodeDocument(entry.event())))
                .toList();

        assertThatThrownBy(() -> checkSentinelStates(model, events)).isInstanceOf(AssertionError.class);
    }

    @Test
    void checkFailsIfListingPrecedesRound() {
        assertThatThrownBy(() -> listSeeds().forEach(seed -> {
                    var model = new ShardedOplogModel(seed, true);
                    checkSentinelStates(model, readEvents(model.mergeLogs(), FIRST_TOKEN, 0, new Random(seed)));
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

    private TransactionAssembler createAssembler() {
        return new TransactionAssembler(FIRST_TOKEN, new EventBuffer(directory, Long.MAX_VALUE), MAX_INDEX_BYTES);
    }

    private static Bytes encodeBump(long nonce, Long followedNonce) {
        var listing = followedNonce == null ? null : new ShardRoundRecord.CommitListing(followedNonce, Set.of());
        return encodeSentinelEvent(
                new ShardRoundRecord(7, listing).addTo(new BsonDocument("nonce", new BsonInt64(nonce))));
    }

    private static Bytes encodeSentinelEvent(BsonDocument sentinel) {
        return RawBson.encodeDocument(
                ShardedOplogModel.createSentinelEvent(sentinel).append("_id", new BsonDocument()));
    }

    private static Bytes encodeTransactionWrite(int transactionNumber) {
        return RawBson.encodeDocument(BsonDocument.parse(
                "{operationType: 'update', ns: {coll: 'orders'}, documentKey: {_id: 1}, lsid: {id: 1}, txnNumber: %d}"
                        .formatted(transactionNumber)));
    }

    /** Reads {@code log} from {@code firstIndex} with random batch sizes. Every other cursor keeps only a few events in memory. */
    private List<ChangeEvent> readEvents(List<Entry> log, ShardedToken start, int firstIndex, Random random) {
        List<ChangeEvent> events = new ArrayList<>();
        var parser = new ChangeEventParser(FILTER);
        try (var buffer = new EventBuffer(directory, random.nextBoolean() ? 2000 : Long.MAX_VALUE)) {
            var assembler = new TransactionAssembler(start, buffer, MAX_INDEX_BYTES);
            for (List<Entry> batch : Lists.partition(log.subList(firstIndex, log.size()), 1 + random.nextInt(20))) {
                assembler.addEvents(batch.stream()
                        .map(entry -> RawBson.encodeDocument(entry.event()))
                        .toList());
                assembler.takeEvents(random.nextInt(4000)).forEach(raw -> events.add(parser.parseEvent(raw)));
            }
            assembler.takeEvents(Long.MAX_VALUE).forEach(raw -> events.add(parser.parseEvent(raw)));
        }
        return events;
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
