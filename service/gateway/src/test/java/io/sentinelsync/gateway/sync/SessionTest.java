package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSource;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
    private final Simulation simulation = new Simulation(1);
    private final ModelCluster cluster = simulation.cluster;
    private final ModelSource source = simulation.source;
    private final ModelStream stream = simulation.firstStream;

    @Test
    void completesCheckpointWhoseBucketsHaveLoadedAlthoughALaterOneAddsABucket() {
        SimulatedClient ana = simulation.connectClient("ana");
        ana.receivedWrites.clear();

        CompletableFuture<Void> earlierReplies = cluster.holdStorageReplies();
        source.writeDocument("memberships", "1", "ana", "first-crew");
        long firstCheckpointId = simulation.publishCheckpoint();
        source.writeDocument("memberships", "1", "ana", "second-crew");
        cluster.holdStorageReplies();
        simulation.publishCheckpoint();
        earlierReplies.complete(null);
        simulation.deliverMessages();

        assertThat(ana.receivedWrites).flatMap(lines -> lines).contains(new SyncLine.Complete(firstCheckpointId));
    }

    @Test
    void sendsOneWriteToAffectedClientsOnlyWithoutReadingStorage() {
        SimulatedClient ana = simulation.connectClient("ana");
        SimulatedClient ben = simulation.connectClient("ben");
        // A new client's second write has its first write checkpoint.
        simulation.publishCheckpoint();
        int readCount = cluster.getStorageReadCount();

        source.writeDocument("jobs", "1", "ana", "inspect");
        simulation.publishCheckpoint();

        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1");
        assertThat(ana.receivedWrites).hasSize(3);
        assertThat(ben.receivedWrites).hasSize(2);
        assertThat(cluster.getStorageReadCount()).isEqualTo(readCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"jobs[\"ana\"]", "12#jobs|0[\"ana\"]", "jobs|0.1.1[\"ana\"]"})
    void includesEarlierWritesInFirstCheckpointOfClientFromAnotherService(String foreignBucketName) {
        source.writeDocument("jobs", "1", "ana", "confirmed by the other service");
        var syncClient = new SimulatedClient(simulation, "ana");
        syncClient.client.addForeignBucket(foreignBucketName);

        syncClient.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
        assertThat(syncClient.receivedWrites).as("writes while the stream lags").isEmpty();

        simulation.publishCheckpoint();
        assertThat(syncClient.client.getRows()).containsOnlyKeys("jobs/1");

        syncClient.receivedWrites.clear();
        syncClient.connectTo(simulation.actors.get(0));
        simulation.deliverMessages();
        assertThat(syncClient.receivedWrites)
                .as("writes after a reconnect without a bump")
                .isNotEmpty();
    }

    @Test
    void sendsSupersededVersionsInMemoryOnlyToClientsThatHadTheBucket() {
        // The operations of a widely shared bucket stay in memory for 10 s.
        List<SimulatedClient> clients = IntStream.range(0, 32)
                .mapToObj(index -> simulation.connectClient("user" + index))
                .toList();
        source.writeDocument("notices", "1", "", "replaced text");
        source.writeDocument("notices", "2", "", "deleted text");
        source.writeDocument("notices", "1", "", "current text");
        source.writeDocument("notices", "2", "", null);
        simulation.publishCheckpoint();

        SimulatedClient ben = simulation.connectClient("ben");

        assertThat(cluster.countPageReads("notices")).isZero();
        assertThat(encodeReceivedLines(clients.get(0))).contains("replaced text", "deleted text", "current text");
        assertThat(encodeReceivedLines(ben)).contains("current text").doesNotContain("replaced text", "deleted text");
    }

    @Test
    void sendsNoSupersededVersionToStalledClientThatLostAndRegainedTheBucket() {
        IntStream.range(0, 33)
                .forEach(index -> source.writeDocument("memberships", "id" + index, "user" + index, "crew"));
        simulation.publishCheckpoint();
        List<SimulatedClient> clients = IntStream.range(0, 33)
                .mapToObj(index -> simulation.connectClient("user" + index))
                .toList();
        SimulatedClient stalled = clients.get(0);
        stalled.setPaused(true);
        source.writeDocument("jobs", "1", "user0", "fills the link");
        simulation.publishCheckpoint();

        source.writeDocument("memberships", "id0", "user0", null);
        source.writeDocument("shifts", "1", "crew", "replaced text");
        cluster.publishCheckpoint();
        source.writeDocument("shifts", "1", "crew", "current text");
        source.writeDocument("memberships", "id0", "user0", "crew");
        simulation.publishCheckpoint();
        stalled.setPaused(false);
        simulation.deliverMessages();

        assertThat(encodeReceivedLines(stalled)).contains("current text").doesNotContain("replaced text");
    }

    private static String encodeReceivedLines(SimulatedClient client) {
        return client.receivedWrites.stream()
                .flatMap(List::stream)
                .map(line -> line.encode(Encoding.NDJSON, new BinaryWriter()).toUtf8())
                .collect(Collectors.joining());
    }

    @Test
    void sharesPagesAndLiveLinesOfAGlobalBucket() {
        for (int index = 0; index < 9; index++) {
            source.writeDocument("notices", "id" + index, "", "text");
        }
        simulation.publishCheckpoint();
        List<SimulatedClient> clients = IntStream.range(0, 300)
                .mapToObj(index -> new SimulatedClient(simulation, "user" + index))
                .toList();
        clients.forEach(syncClient -> syncClient.connectTo(simulation.actors.get(0)));
        simulation.deliverMessages();
        source.writeDocument("notices", "id9", "", "text");
        simulation.publishCheckpoint();

        assertThat(cluster.countPageReads("notices")).as("reads of three pages").isEqualTo(3);
        Bytes encoded =
                Iterables.getLast(clients.get(0).receivedWrites).get(1).encode(Encoding.NDJSON, new BinaryWriter());
        assertThat(clients).allSatisfy(syncClient -> {
            assertThat(syncClient.client.getRows()).hasSize(10);
            assertThat(Iterables.getLast(syncClient.receivedWrites).get(1).encode(Encoding.NDJSON, new BinaryWriter()))
                    .isSameAs(encoded);
        });
    }

    @Test
    void readsLargeChangeOfAGlobalBucketOnceForClientsAtDifferentCheckpoints() {
        List<SimulatedClient> clients = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            simulation.publishCheckpoint();
            clients.add(simulation.connectClient("user" + index));
        }

        // The gateway keeps at most 16 MiB of a stream in memory.
        source.writeDocument("notices", "1", "", "x".repeat(9 << 20));
        source.writeDocument("notices", "2", "", "x".repeat(9 << 20));
        simulation.publishCheckpoint();

        assertThat(cluster.countPageReads("notices")).isEqualTo(1);
        assertThat(clients).allMatch(syncClient -> syncClient.client.getRows().size() == 2);
    }

    @Test
    void skipsQueuedReadsOfClosedSessions() {
        source.writeDocument("jobs", "1", "ana", "first");
        simulation.publishCheckpoint();
        List<SimulatedClient> clients = IntStream.range(0, 100)
                .mapToObj(index -> simulation.connectClient("ana"))
                .toList();
        // One connection keeps the buckets loaded, so that the others need only pages.
        simulation.connectClient("ana");
        clients.forEach(SimulatedClient::disconnect);
        source.writeDocument("jobs", "1", "ana", "second");
        simulation.publishCheckpoint();
        CompletableFuture<Void> storageGate = cluster.holdStorageReplies();
        int initialReadCount = cluster.getStorageReadCount();
        clients.forEach(syncClient -> syncClient.connectTo(simulation.actors.get(0)));
        simulation.deliverMessages();

        clients.forEach(SimulatedClient::disconnect);
        storageGate.complete(null);
        simulation.deliverMessages();

        assertThat(cluster.getStorageReadCount() - initialReadCount).isBetween(1, 16);
    }

    @Test
    void appliesCrewChangeInItsOwnCheckpoint() {
        source.writeDocument("shifts", "north", "crew1", "early");
        source.writeDocument("shifts", "south", "crew2", "late");
        source.writeDocument("memberships", "1", "ana", "crew1");
        simulation.publishCheckpoint();
        SimulatedClient ana = simulation.connectClient("ana");
        assertThat(ana.client.getRows()).containsOnlyKeys("shifts/north");

        source.writeDocument("memberships", "1", "ana", "crew2");

        assertThat(simulation.publishCheckpoint()).isEqualTo(ana.client.getCheckpointId());
        assertThat(ana.client.getRows()).containsOnlyKeys("shifts/south");
    }

    @Test
    void matchesChecksumWhenOperationsCommitBetweenStorageReadAndLiveDelivery() {
        source.writeDocument("jobs", "published", "ana", "text");
        simulation.publishCheckpoint();
        source.writeDocument("jobs", "unpublished", "ana", "text");
        stream.consumeEvents(1);
        simulation.deliverMessages();
        CompletableFuture<Void> storageGate = cluster.holdStorageReplies();
        SimulatedClient ana = simulation.connectClient("ana");
        // The lookup is read first, and the data buckets only after it.
        CompletableFuture<Void> secondGate = cluster.holdStorageReplies();
        storageGate.complete(null);
        simulation.deliverMessages();

        source.writeDocument("jobs", "concurrent", "ana", "text");
        simulation.publishCheckpoint();
        assertThat(ana.receivedWrites).isEmpty();
        secondGate.complete(null);
        simulation.deliverMessages();

        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/published", "jobs/unpublished", "jobs/concurrent");
    }

    @ParameterizedTest
    @ValueSource(strings = {"jobs", "memberships"})
    void stopsReadingStorageWhileOperationsStayUnpublished(String collection) {
        source.writeDocument("jobs", "1", "ana", "published");
        long checkpointId = simulation.publishCheckpoint();
        source.writeDocument(collection, "2", "ana", "unpublished");
        stream.consumeEvents(1);
        SimulatedClient ana = simulation.connectClient("ana");
        int readCount = cluster.getStorageReadCount();

        simulation.deliverMessages();

        assertThat(ana.client.getCheckpointId()).isEqualTo(checkpointId);
        assertThat(cluster.getStorageReadCount()).isEqualTo(readCount);
    }

    @Test
    void servesLastCheckpointToNewClientWhileOperationsAreUnpublished() {
        source.writeDocument("jobs", "1", "ana", "published");
        simulation.publishCheckpoint();
        source.writeDocument("jobs", "1", "ana", "unpublished");
        source.writeDocument("memberships", "1", "ana", "crew1");
        stream.consumeEvents(2);
        simulation.deliverMessages();

        SimulatedClient ana = simulation.connectClient("ana");
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "published");
        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).containsEntry("jobs/1", "unpublished");
    }

    @Test
    void answersOnlyAfterTheStreamCommitsTheNonceAndCompletesItOnAnotherGateway() {
        SimulatedClient ana = simulation.connectClient("ana");
        cluster.bumpSentinel();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        long expectedId = cluster.bumpSentinel();

        stream.consumeEvents(1);
        simulation.deliverMessages();
        assertThat(answer).isNotDone();
        stream.consumeEvents(1);
        simulation.deliverMessages();

        assertThat(answer).isCompletedWithValue(expectedId);
        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(expectedId);
    }

    @Test
    void dropsAbandonedRequest() {
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        simulation.advanceTime(200);
        assertThat(simulation.actors).anyMatch(actor -> actor.getStatus().pendingRequestCount() == 1);

        answer.cancel(false);
        simulation.advanceTime(200);

        assertThat(simulation.actors).allMatch(actor -> actor.getStatus().pendingRequestCount() == 0);
    }

    @Test
    void failsRequestAfterTimeout() {
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        simulation.advanceTime(19_000);
        assertThat(answer).isNotDone();

        simulation.advanceTime(2_000);

        assertThatThrownBy(() -> answer.getNow(0L))
                .matches(failure -> ServiceException.hasCode(failure, GatewayError.CHECKPOINT_REQUEST_TIMEOUT));
    }

    @Test
    void servesLastCheckpointDuringResnapshotAndOnlyDifferencesAfterIt() {
        source.writeDocument("jobs", "unchanged", "ana", "text");
        long lastCheckpointId = simulation.publishCheckpoint();
        stream.startResnapshot();
        source.writeDocument("jobs", "new", "ana", "text");
        simulation.publishCheckpoint();

        SimulatedClient ana = simulation.connectClient("ana");
        assertThat(ana.client.getCheckpointId()).isEqualTo(lastCheckpointId);
        CompletableFuture<Long> expiredAnswer = simulation.requestCheckpoint("ana");
        simulation.advanceTime(19_900);
        assertThat(expiredAnswer).isNotDone();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("ana");
        simulation.deliverMessages();
        assertThatThrownBy(() -> expiredAnswer.getNow(0L))
                .matches(failure -> ServiceException.hasCode(failure, GatewayError.SNAPSHOT_IN_PROGRESS));
        stream.finishResnapshot();
        simulation.publishCheckpoint();
        simulation.publishCheckpoint();
        assertThat(answer).isCompletedWithValueMatching(id -> id <= ana.client.getWriteCheckpointId());

        assertThat(ana.client.getRows()).hasSize(2);
        assertThat(ana.client.getOperationCount()).isEqualTo(2);
    }

    @Test
    void buffersNothingForSlowReaderAndResumesFromCompactedStorage() {
        SimulatedClient ana = simulation.connectClient("ana");
        ana.setPaused(true);
        for (int version = 0; version < 10; version++) {
            source.writeDocument("jobs", "1", "ana", "version " + version);
            simulation.publishCheckpoint();
        }
        stream.compactStorage();
        assertThat(ana.receivedWrites).hasSize(2);

        ana.setPaused(false);
        simulation.deliverMessages();

        assertThat(ana.client.getRows()).containsEntry("jobs/1", "version 9");
    }

    @Test
    void deliversTransactionLargerThanRetainedMemoryAsOneCheckpoint() {
        SimulatedClient ana = simulation.connectClient("ana");
        for (int index = 0; index < 20; index++) {
            source.writeDocument("jobs", "id" + index, "ana", "x".repeat(1 << 20));
            stream.consumeEvents(1);
        }
        simulation.deliverMessages();
        assertThat(ana.receivedWrites).hasSize(1);

        simulation.publishCheckpoint();

        assertThat(ana.client.getRows().keySet()).hasSize(20);
    }

    @Test
    void sendsOnlyConfirmationsWhileSendBudgetIsExhausted() {
        SimulatedClient ana = simulation.connectClient("ana");
        SimulatedClient ben = simulation.connectClient("ben");
        simulation.sendBudget.addBytes(1 << 20);
        source.writeDocument("notices", "1", "", "text");
        simulation.requestCheckpoint("ana");
        simulation.publishCheckpoint();
        assertThat(ana.client.getRows()).hasSize(1);
        assertThat(ben.client.getRows()).isEmpty();

        simulation.sendBudget.addBytes(-(1 << 20));
        simulation.deliverMessages();

        assertThat(ben.client.getRows()).hasSize(1);
    }
}
