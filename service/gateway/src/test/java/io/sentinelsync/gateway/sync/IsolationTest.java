package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.model.ModelSource;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work for some clients must neither multiply nor hold up the others. The clock is virtual. */
class IsolationTest {
    private final Simulation simulation = new Simulation(1);
    private final ModelSource source = simulation.source;

    @Test
    void sendsSameLinesFromMemoryToClientsThatFallBehindAtDifferentCheckpoints() {
        List<SimulatedClient> clients = connectClients(40);
        simulation.deliverMessages();
        int readCount = simulation.cluster.getStorageReadCount();

        for (int index = 0; index < 8; index++) {
            clients.get(index).setPaused(true);
            source.writeDocument("notices", "id" + index, "", "text");
            simulation.cluster.publishCheckpoint();
            simulation.advanceTime(700);
        }
        clients.forEach(client -> client.setPaused(false));
        simulation.deliverMessages();

        assertThat(clients).allMatch(client -> client.client.getRows().size() == 8);
        assertThat(simulation.cluster.getStorageReadCount()).isEqualTo(readCount);
        assertThat(collectDataLines(clients)).hasSize(8);
    }

    @Test
    void mergesFurtherChangesOfWidelySharedBucketUntilNextTick() {
        SimulatedClient client = connectClients(40).get(0);
        simulation.deliverMessages();
        RuleSetActor actor = simulation.actors.get(0);
        StreamView view = actor.getRouter().getView(simulation.firstStream.getId());
        String bucket = view.getSessions().iterator().next().describeConnection(true).buckets().stream()
                .filter(name -> name.contains("notices"))
                .map(name -> name.substring(name.indexOf('#') + 1))
                .collect(MoreCollectors.onlyElement());
        client.receivedWrites.clear();

        for (int index = 0; index < 3; index++) {
            // The entries bypass the model's feed, whose delays are random. A MOVE changes no row.
            StreamHead head = view.getHead().shardHeads().get(0);
            long opId = head.checkpointId() + 1;
            var next = new StreamHead(head.position(), opId, opId, head.checkpointIndex(), head.state());
            actor.getScheduler().execute(() -> {
                view.onOperations(
                        0,
                        List.of(new Operation(bucket, opId, Operation.Kind.MOVE, 1, Bytes.EMPTY, Bytes.EMPTY)),
                        next);
                view.onHead(CommonHead.fromOnlyShard(view.getStreamId(), next), List.of());
            });
            simulation.advanceTime(20);
        }
        assertThat(client.receivedWrites).hasSize(1);
        simulation.advanceTime(RuleSetActor.TICK_INTERVAL.toMillis());

        assertThat(client.receivedWrites).hasSize(2);
        assertThat(client.client.getOperationCount()).isEqualTo(3);
    }

    @Test
    void spreadsWriteToAllClientsOverTicksWithoutDelayingConfirmationOrStarvingAnyClient() {
        List<SimulatedClient> clients = connectClients(1_200);
        SimulatedClient last = simulation.connectClient("last");
        simulation.deliverMessages();
        CompletableFuture<Long> answer = simulation.requestCheckpoint("last");

        int updatedCount = 0;
        for (int tick = 0; tick < 40; tick++) {
            source.writeDocument("notices", "id" + tick, "", "text");
            simulation.cluster.publishCheckpoint();
            simulation.advanceTime(RuleSetActor.TICK_INTERVAL.toMillis());
            int previousCount = updatedCount;
            updatedCount = (int) clients.stream()
                    .filter(client -> client.client.getRows().containsKey("notices/id0"))
                    .count();
            assertThat(updatedCount - previousCount).isLessThan(clients.size() / 4);
            if (tick == 15) {
                assertThat(answer).isDone();
                assertThat(last.client.getRows()).containsKey("notices/id0");
                assertThat(updatedCount).isLessThan(clients.size());
            }
        }

        assertThat(updatedCount).isEqualTo(clients.size());
        simulation.deliverMessages();
        assertThat(clients).allMatch(client -> client.client.getRows().size() == 40);
    }

    @Test
    void splitsLargeChangeIntoSharedLines() {
        List<SimulatedClient> clients = connectClients(3);
        simulation.deliverMessages();

        for (int index = 0; index < 20; index++) {
            source.writeDocument("notices", "id" + index, "", "x".repeat(100_000));
        }
        simulation.publishCheckpoint();

        assertThat(clients).allMatch(client -> client.client.getRows().size() == 20);
        assertThat(simulation.cluster.countPageReads("notices")).isZero();
        assertThat(collectDataLines(clients)).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"800, 0", "4000, 1"})
    void readsStorageOnlyAfterLongWaitForSendBudget(int waitMillis, int expectedReadCount) {
        SimulatedClient ana = simulation.connectClient("ana");
        int readCount = simulation.cluster.getStorageReadCount();
        simulation.sendBudget.addBytes(1 << 20);

        source.writeDocument("jobs", "1", "ana", "inspect");
        simulation.cluster.publishCheckpoint();
        simulation.advanceTime(waitMillis);
        assertThat(ana.client.getRows()).isEmpty();
        simulation.sendBudget.addBytes(-(1 << 20));
        simulation.deliverMessages();

        assertThat(ana.client.getRows()).containsOnlyKeys("jobs/1");
        assertThat(simulation.cluster.getStorageReadCount()).isEqualTo(readCount + expectedReadCount);
    }

    @Test
    void confirmsEditWhileWorkerResolvesLargeRequestOfAnotherUser() {
        for (int index = 0; index < 300; index++) {
            source.writeDocument("memberships", "id" + index, "ben", "crew" + index);
        }
        source.writeDocument("shifts", "1", "crew299", "early");
        simulation.publishCheckpoint();
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.resolutionMillis = 60_000;
        SimulatedClient ben = simulation.connectClient("ben");

        source.writeDocument("jobs", "1", "ana", "inspect");
        var answer = simulation.requestCheckpoint("ana");
        simulation.deliverMessages();
        simulation.publishCheckpoint();

        assertThat(ana.client.getWriteCheckpointId()).isEqualTo(answer.getNow(null));
        assertThat(ben.receivedWrites).isEmpty();
        simulation.advanceTime(70_000);
        assertThat(ben.client.getRows()).containsOnlyKeys("shifts/1");
    }

    @Test
    void startsLimitedNumberOfConnectsAtEachTick() {
        int clientCount = 4 * AdmissionQueue.MAX_CONNECTS_PER_TICK;
        StreamView view = simulation
                .actors
                .get(0)
                .getRouter()
                .getView(simulation.connectClient("ana").client.getStreamId());
        List<SimulatedClient> clients = connectClients(clientCount);

        simulation.advanceTime(RuleSetActor.TICK_INTERVAL.toMillis() + 90);
        assertThat(view.getSessions()).hasSizeBetween(2, AdmissionQueue.MAX_CONNECTS_PER_TICK + 3);
        simulation.deliverMessages();
        assertThat(clients).allMatch(client -> client.client.getCheckpointId() > 0);
    }

    private List<SimulatedClient> connectClients(int count) {
        List<SimulatedClient> clients = IntStream.range(0, count)
                .mapToObj(index -> new SimulatedClient(simulation, "user" + index))
                .toList();
        clients.forEach(client -> client.connectTo(simulation.actors.get(0)));
        return clients;
    }

    /** Lines are compared by identity. Each instance is encoded by itself. */
    private static Set<DataLine> collectDataLines(List<SimulatedClient> clients) {
        return clients.stream()
                .flatMap(client -> client.receivedWrites.stream())
                .flatMap(List::stream)
                .filter(DataLine.class::isInstance)
                .map(DataLine.class::cast)
                .filter(line -> !OriginMarkers.isMarker(line.getBucket()))
                .collect(Collectors.toSet());
    }
}
