package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.node.EmbeddedSimulator;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.SeededDocuments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceStateMachineTest {
    @TempDir
    Path directory;

    @Test
    void letsMutationsOfOneEntrySeeEachOther() {
        try (SourceStateMachine machine = openMachine("first")) {
            List<Integer> counts = applyMutations(
                    machine,
                    1,
                    createMutation(Mutation.Kind.INSERT, "{_id: 1}", "{_id: 2}", "{_id: 3}"),
                    createMutation(Mutation.Kind.DELETE, "{q: {_id: 2}, limit: 1}"),
                    createMutation(Mutation.Kind.UPDATE, "{q: {}, u: {$set: {a: 1}}, multi: true}"),
                    createMutation(Mutation.Kind.DROP),
                    createMutation(Mutation.Kind.INSERT, "{_id: 1}"),
                    createMutation(Mutation.Kind.DELETE, "{q: {}, limit: 0}"));

            assertThat(counts).containsExactly(3, 1, 2, 0, 1, 1);
        }
    }

    @Test
    void continuesIdenticallyFromAnInstalledSnapshot() throws IOException {
        try (SourceStateMachine first = openMachine("first")) {
            for (int index = 1; index <= 10; index++) {
                applyMutations(first, index, createMutation(Mutation.Kind.INSERT, "{}"));
            }
            try (SourceStateMachine second = openMachine("second")) {
                assertThat(first.writeRaftSnapshot(directory.resolve("snapshot")))
                        .isEqualTo(10);
                second.installRaftSnapshot(directory.resolve("snapshot"));
            }

            try (SourceStateMachine second = openMachine("second")) {
                assertThat(second.getDurableIndex()).isEqualTo(10);
                for (SourceStateMachine machine : List.of(first, second)) {
                    assertThat(applyMutations(
                                    machine,
                                    11,
                                    createMutation(Mutation.Kind.INSERT, "{}"),
                                    createMutation(Mutation.Kind.DELETE, "{q: {}, limit: 0}")))
                            .containsExactly(1, 11);
                }
                assertThat(first.getHead().truncatedIndex()).isPositive();
                assertThat(second.getHead()).isEqualTo(first.getHead());
                assertThat(second.getStore().readCommits(0))
                        .isEqualTo(first.getStore().readCommits(0));
                second.reset();
                assertThat(second.getDurableIndex()).isZero();
            }
        }
    }

    @Test
    void raisesTheFormatVersionOfAnOlderDatabaseWithItsFirstEntry() {
        byte[] stateKey = Bytes.fromUtf8("state").toArray();
        try (SourceStateMachine machine = openMachine("first")) {
            applyMutations(machine, 1, createMutation(Mutation.Kind.INSERT, "{_id: 1}"));
            RocksStore rocks = machine.getStore().getRocks();
            byte[] state = requireNonNull(rocks.get(RocksFamily.DEFAULT, stateKey));
            state[0] = 1;
            try (RocksBatch batch = rocks.createBatch()) {
                batch.put(RocksFamily.DEFAULT, stateKey, state);
                batch.commit();
            }
            rocks.flush();
        }

        try (SourceStateMachine machine = openMachine("first")) {
            assertThat(applyMutations(machine, 2, createMutation(Mutation.Kind.DELETE, "{q: {_id: 1}, limit: 1}")))
                    .containsExactly(1);
            assertThat(machine.getStore().getRocks().get(RocksFamily.DEFAULT, stateKey))
                    .startsWith((byte) 2);
        }
    }

    private SourceStateMachine openMachine(String name) {
        List<SimulatorConfig.Node> nodes = EmbeddedSimulator.allocateNodes(1);
        var config = new SimulatorConfig(
                nodes.get(0).id(),
                nodes,
                1,
                name,
                "app",
                SourceBehavior.createDefault().withRetention(0, 1000),
                BaseData.EMPTY,
                List.of("a"));
        return new SourceStateMachine(
                config,
                SeededDocuments.createAll(BaseData.EMPTY),
                directory.resolve(name).resolve("database"),
                new HeadWaiters(),
                Runnable::run);
    }

    private static Mutation createMutation(Mutation.Kind kind, String... statements) {
        return new Mutation(
                kind,
                "app.items",
                false,
                true,
                Arrays.stream(statements)
                        .map(BsonDocument::parse)
                        .map(RawDocuments::encodeDocument)
                        .toList());
    }

    /** Returns the field {@code n} of each reply. */
    private static List<Integer> applyMutations(SourceStateMachine machine, long index, Mutation... mutations) {
        Bytes replies = machine.apply(index, SourceStateMachine.encodeEntry(List.of(mutations), Instant.EPOCH));
        return new BinaryReader(replies)
                .readList(reader -> RawDocuments.decodeDocument(reader.readBytes())
                        .getInt32("n", new BsonInt32(0))
                        .getValue());
    }
}
