package io.sentinelsync.simulator.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.FieldType;
import io.sentinelsync.simulator.RandomValue;
import io.sentinelsync.simulator.SeededCollection;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.simulator.query.KeyBounds;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.SeededDocuments;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Preparing statements and compacting documents must change nothing that a driver can observe. */
class PreparedStatementTest {
    private static final int DOCUMENT_BYTES = 1000;
    private static final int SEEDED_COUNT = 10;
    private static final BaseData BASE_DATA = new BaseData(
            1,
            List.of(new SeededCollection(
                    "items",
                    List.of(1),
                    SEEDED_COUNT,
                    RandomValue.createConstant(DOCUMENT_BYTES),
                    Map.of("notes", FieldType.TEXT),
                    2.2)));
    private static final DocumentGenerator GENERATOR = BASE_DATA.createGenerator("items");
    private static final PaddingCodec CODEC = new PaddingCodec(BASE_DATA);
    private static final List<String> UPDATES = List.of(
            "{q: {_id: %s}, u: {$inc: {version: 1}}}",
            "{q: {_id: %s}, u: {$inc: {added: 1}}, upsert: true}",
            "{q: {_id: %s, version: 1}, u: {$set: {version: 0}}}",
            "{q: {_id: %s}, u: {$set: {owner: 0}}}",
            "{q: {_id: %s}, u: {$set: {notes: 'replaced'}}}",
            "{q: {_id: %s}, u: {$currentDate: {changed: true}}}",
            "{q: {_id: %s}, u: {$inc: {notes: 1}}}",
            "{q: {_id: {$gte: %s}}, u: {$inc: {version: 1}}, multi: true}");

    @TempDir
    Path directory;

    @Test
    void appliesStatementsPreparedOnAnEarlierStateLikeUnpreparedOnes() {
        var random = new Random(1);
        try (SourceStateMachine prepared = openPrimary("prepared");
                SourceStateMachine unprepared = openPrimary("unprepared")) {
            Deque<List<Mutation>> entriesInFlight = new ArrayDeque<>();
            for (int index = 1; index <= 2000; index++) {
                while (entriesInFlight.size() < 3) {
                    entriesInFlight.add(
                            Stream.generate(() -> drawMutation(random)).limit(2).toList());
                    prepared.prepareStatements(entriesInFlight.getLast());
                }
                Bytes entry = SourceStateMachine.encodeEntry(entriesInFlight.remove(), Instant.ofEpochMilli(index));
                assertThat(prepared.apply(index, entry)).isEqualTo(unprepared.apply(index, entry));
            }

            assertThat(readEvents(prepared)).hasSizeGreaterThan(1000).isEqualTo(readEvents(unprepared));
            assertThat(prepared.getStore().readCommits(0))
                    .isEqualTo(unprepared.getStore().readCommits(0));
            assertThat(prepared.getStore().readCounters())
                    .isEqualTo(unprepared.getStore().readCounters());
        }
    }

    @Test
    void storesAReferenceToThePaddingAndRetainsByTheExpandedSize() {
        try (SourceStateMachine machine = openPrimary("compact")) {
            Mutation update = createMutation(Mutation.Kind.UPDATE, encodeJson("{q: {_id: 3}, u: {$set: {added: 7}}}"));
            machine.apply(1, SourceStateMachine.encodeEntry(List.of(update), Instant.EPOCH));

            BsonDocument expected = RawDocuments.decodeDocument(Bytes.wrap(GENERATOR.generateBytes(3, 0, 0)))
                    .append("added", new BsonInt32(7));
            assertThat(readEvents(machine).get(0).getDocument("fullDocument")).isEqualTo(expected);
            assertThat(machine.getStore()
                            .readPage(1, List.of(KeyBounds.ALL_KEYS.span()))
                            .entries()
                            .get(0)
                            .document())
                    .isEqualTo(RawDocuments.encodeDocument(expected));
            assertThat(machine.getStore().readEvents(0).get(0).events().length())
                    .isLessThan(DOCUMENT_BYTES / 3);
            assertThat(machine.getStore().readCounters().get(Counters.RETAINED_BYTES))
                    .isGreaterThan(DOCUMENT_BYTES);
        }
    }

    private static Mutation drawMutation(Random random) {
        int id = random.nextInt(2 * SEEDED_COUNT);
        return switch (random.nextInt(5)) {
            case 0 -> createMutation(Mutation.Kind.INSERT, Bytes.wrap(GENERATOR.generateBytes(id, 0, 0)));
            case 1 -> createMutation(Mutation.Kind.DELETE, encodeJson("{q: {_id: %d}, limit: 1}".formatted(id)));
            default ->
                createMutation(
                        Mutation.Kind.UPDATE,
                        encodeJson(UPDATES.get(random.nextInt(UPDATES.size())).formatted(id)));
        };
    }

    private static Mutation createMutation(Mutation.Kind kind, Bytes statement) {
        return new Mutation(kind, "app.items", false, true, List.of(statement));
    }

    private static Bytes encodeJson(String json) {
        return RawDocuments.encodeDocument(BsonDocument.parse(json));
    }

    private static List<BsonDocument> readEvents(SourceStateMachine machine) {
        List<BsonDocument> events = new ArrayList<>();
        for (EventBatch batch : machine.getStore().readEvents(0)) {
            for (var reader = new BinaryReader(batch.events()); reader.hasRemaining(); ) {
                reader.readString();
                events.add(RawDocuments.decodeDocument(CODEC.expandValue(reader.readBytes())));
            }
        }
        return events;
    }

    private SourceStateMachine openPrimary(String name) {
        List<SimulatorConfig.Node> nodes = EmbeddedSimulator.allocateNodes(1);
        var config = new SimulatorConfig(
                nodes.get(0).id(),
                nodes,
                1,
                name,
                "app",
                SourceBehavior.createDefault(),
                BASE_DATA,
                List.of("version"));
        var machine = new SourceStateMachine(
                config,
                SeededDocuments.createAll(BASE_DATA),
                directory.resolve(name),
                new HeadWaiters(),
                Runnable::run);
        machine.onLeaderReady();
        return machine;
    }
}
