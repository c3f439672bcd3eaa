package io.sentinelsync.gateway.sync;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.model.ModelStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parameterized test affects each of four shards in turn, so it covers the shards with and without the client's buckets. */
class ShardedStreamTest {
    private final Simulation simulation = new Simulation(1);
    private final List<ModelStream> shards = simulation.cluster.replaceStream(4).getShards();

    @BeforeEach
    void deliverRouting() {
        simulation.deliverMessages();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void withholdsTransactionUntilEveryShardHasItsCheckpoint(int shardIndex) {
        SimulatedClient ana = simulation.connectClient("ana");
        writeTransaction("first");
        shards.get(shardIndex).skipNextCheckpoint();

        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).isEmpty();

        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).isEqualTo(createRows("first"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void answersRequestThatOneShardDiscardedOnlyWithLaterBump(int shardIndex) {
        SimulatedClient ana = simulation.connectClient("ana");
        // Commits the cutover request of the new client, which would otherwise be the discarded one.
        simulation.publishCheckpoint();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        shards.get(shardIndex).discardNextRequest();

        long discardedId = simulation.publishCheckpoint();
        assertThat(answer).isNotDone();

        // The first bump carries a probe, which shows the loss, and the second the repeated request.
        simulation.publishCheckpoint();
        simulation.publishCheckpoint();
        assertThat(answer).isCompletedWithValueMatching(id -> id > discardedId);
        assertThat(ana.client.getWriteCheckpointId()).isGreaterThanOrEqualTo(answer.join());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void servesNewClientAtLastCommonCheckpointWhileOneShardScans(int shardIndex) {
        writeTransaction("first");
        long commonId = simulation.publishCheckpoint();
        shards.get(shardIndex).startResnapshot();
        for (int index = 0; index < 10; index++) {
            writeTransaction("later " + index);
            simulation.publishCheckpoint();
            shards.forEach(ModelStream::compactStorage);
        }

        SimulatedClient ana = simulation.connectClient("ana");
        simulation.deliverMessages();
        assertThat(ana.client.getCheckpointId()).isEqualTo(commonId);
        assertThat(ana.client.getRows()).isEqualTo(createRows("first"));

        shards.get(shardIndex).finishResnapshot();
        simulation.publishCheckpoint();
        simulation.deliverMessages();
        assertThat(ana.client.getRows()).isEqualTo(createRows("later 9"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void keepsEarlierRulesUntilEveryShardHasPublishedNewOnes(int shardIndex) {
        writeTransaction("first");
        simulation.publishCheckpoint();
        SimulatedClient ana = simulation.connectClient("ana");
        shards.get(0).changeRules();
        shards.stream().filter(shard -> shard != shards.get(shardIndex)).forEach(ModelStream::finishResnapshot);

        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).isEqualTo(createRows("first"));

        shards.get(shardIndex).finishResnapshot();
        simulation.publishCheckpoint();
        simulation.deliverMessages();
        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/job");
    }

    @Test
    void admitsClientOfStreamThatGatewaysMetadataLacks() {
        simulation.cluster.dropMetadataListeners();
        writeTransaction("first");
        ModelStream successor = simulation.cluster.replaceStream(2);

        SimulatedClient ana = simulation.connectClient("ana");
        simulation.publishCheckpoint();

        assertThat(ana.client.getStreamId()).isEqualTo(successor.getId());
        assertThat(ana.client.getRows()).isEqualTo(createRows("first"));
    }

    @Test
    void readsNoStorageForIdleClientWhileShardsAreAtDifferentCheckpoints() {
        writeTransaction("first");
        long commonId = simulation.publishCheckpoint();
        writeTransaction("second");
        shards.get(0).skipNextCheckpoint();
        simulation.publishCheckpoint();
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.advanceTime(10_000);
        checkState(ana.client.getCheckpointId() == commonId, "The client lacks commonId=%s.", commonId);
        int readCount = simulation.cluster.getStorageReadCount();

        simulation.advanceTime(10_000);

        assertThat(simulation.cluster.getStorageReadCount()).isEqualTo(readCount);
    }

    /** Writes to three buckets, and to the lookup that selects one of them. */
    private void writeTransaction(String content) {
        simulation.source.writeDocument("jobs", "job", "ana", content);
        simulation.source.writeDocument("memberships", "membership", "ana", content);
        simulation.source.writeDocument("shifts", "shift", content, content);
        simulation.source.writeDocument("notices", "notice", "bob", content);
    }

    private static Map<String, String> createRows(String content) {
        return Map.of("jobs/job", content, "shifts/shift", content, "notices/notice", content);
    }
}
