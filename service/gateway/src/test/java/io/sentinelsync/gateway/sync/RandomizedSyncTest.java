package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Set the system property {@code gateway.seedCount} for a longer run. A failure names its seed. */
class RandomizedSyncTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void keepsCheckpointsWholeAndMonotonicAndDeliversEveryAnswerUnderFaults(int shardCount) {
        int answerCount = IntStream.range(0, Integer.getInteger("gateway.seedCount", 500))
                .parallel()
                .map(seed -> {
                    try {
                        return new Scenario(seed, shardCount).runAndCountAnswers();
                    } catch (RuntimeException | AssertionError e) {
                        throw new AssertionError("The scenario failed with seed=" + seed, e);
                    }
                })
                .sum();

        assertThat(answerCount).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void keepsPartialCheckpointsCorrectUnderFaults(int shardCount) {
        int interruptionCount = IntStream.range(0, Integer.getInteger("gateway.seedCount", 150))
                .parallel()
                .map(seed -> {
                    try {
                        var scenario = new Scenario(seed, shardCount);
                        scenario.enablePartialCheckpoints();
                        scenario.runAndCountAnswers();
                        return scenario.clients.stream()
                                .mapToInt(syncClient -> syncClient.interruptionCount)
                                .sum();
                    } catch (RuntimeException | AssertionError e) {
                        throw new AssertionError("The scenario failed with seed=" + seed, e);
                    }
                })
                .sum();

        assertThat(interruptionCount).isGreaterThan(100);
    }

    private static final class Scenario {
        private record Edit(SimulatedClient syncClient, long precedingCheckpointId, CompletableFuture<Long> answer) {}

        private final Simulation simulation;
        private final Random random;
        private final List<SimulatedClient> clients = new ArrayList<>();
        private final List<Edit> edits = new ArrayList<>();
        /** The active stream, then the candidate if there is one. */
        private final List<ModelStream> streams = new ArrayList<>();

        /** With several shards, a migration's candidate has either that many or one. */
        private final int shardCount;

        Scenario(long seed, int shardCount) {
            this.shardCount = shardCount;
            simulation = new Simulation(seed);
            random = simulation.random;
            streams.add(shardCount == 1 ? simulation.firstStream : simulation.cluster.replaceStream(shardCount));
            for (int index = 0; index < 7; index++) {
                clients.add(new SimulatedClient(simulation, "user" + index % 6));
                clients.get(index).connectTo(selectRandom(simulation.actors));
            }
        }

        /** Also adds a download of several pages and slow links, so that newer checkpoints arrive during transfers. */
        void enablePartialCheckpoints() {
            simulation.enablePartialCheckpoints();
            IntStream.range(0, 20)
                    .forEach(index -> simulation.source.writeDocument("notices", "bulk" + index, "", "text"));
            clients.forEach(syncClient -> syncClient.lineDelayMillis = random.nextInt(60));
        }

        int runAndCountAnswers() {
            for (int round = 0; round < 5; round++) {
                simulation.cluster.setFaultProbability(selectRandom(List.of(0.0, 0.02, 0.1)));
                int maxPauseMillis = selectRandom(List.of(2, 20, 100));
                // A round omits some kinds of steps, because later writes and reconnects would hide a missing
                // checkpoint.
                int firstStepKind = selectRandom(List.of(0, 0, 6, 10));
                for (int remaining = random.nextInt(200); remaining > 0; remaining--) {
                    runStep(random.nextInt(firstStepKind, 24));
                    simulation.advanceTime(random.nextInt(maxPauseMillis));
                }
                endFaults();
                checkConvergence();
            }
            clients.forEach(SimulatedClient::disconnect);
            simulation.deliverMessages();
            assertThat(simulation.actors)
                    .allSatisfy(actor -> assertThat(actor.getStatus().bucketCount())
                            .as("leaked subscriptions")
                            .isZero());
            return (int) edits.stream()
                    .filter(edit -> !edit.answer().isCompletedExceptionally())
                    .count();
        }

        private void runStep(int kind) {
            SimulatedClient syncClient = selectRandom(clients);
            ModelStream stream = selectShard(selectRandom(streams));
            String crew = "crew" + random.nextInt(3);
            if (simulation.hasEnabledPartialCheckpoints && kind < 3 && random.nextInt(3) == 0) {
                simulation.cluster.setPartialCheckpoints(random.nextInt(10) > 0);
                for (int index = 0; index < 3; index++) {
                    writeDocument("notices", "", random.nextInt() + "x".repeat(PartialCheckpoints.MAX_LINE_BYTES / 2));
                }
            }
            switch (kind) {
                case 0, 1 -> writeDocument("jobs", syncClient.userId, "job " + random.nextInt());
                case 2, 3 -> writeDocument("shifts", crew, "shift " + random.nextInt());
                case 4, 5 -> writeDocument("memberships", syncClient.userId, crew);
                case 6 ->
                    writeDocument(
                            random.nextInt(4) == 0 ? "notices" : "jobs", syncClient.userId, "text " + random.nextInt());
                case 10, 13 ->
                    edits.add(new Edit(
                            syncClient,
                            simulation.source.getLastCheckpointId(),
                            selectRandom(simulation.actors)
                                    .requestCheckpoint(ObservedRequest.computeUserKey(syncClient.userId))));
                case 7 -> syncClient.connectTo(selectRandom(simulation.actors));
                case 8 -> syncClient.setPaused(random.nextInt(3) == 0);
                case 11 ->
                    selectRandom(List.<Runnable>of(
                                    stream::startResnapshot,
                                    stream::compactStorage,
                                    stream::compactStorage,
                                    syncClient::disconnect))
                            .run();
                case 12 -> stream.getShards().forEach(ModelStream::finishResnapshot);
                case 9 -> advanceMigration();
                case 14, 15, 16, 17 -> simulation.cluster.bumpSentinel();
                default -> consumeEvents(stream);
            }
        }

        private ModelStream selectShard(ModelStream stream) {
            return stream.getShards().size() == 1 ? stream : selectRandom(stream.getShards());
        }

        private void consumeEvents(ModelStream selected) {
            selected.consumeEvents(1 + random.nextInt(12));
            if (selected.getShards().size() > 1) {
                switch (random.nextInt(10)) {
                    case 0 -> selected.skipNextCheckpoint();
                    case 1 -> selected.discardNextRequest();
                    default -> selected.getShards().forEach(shard -> shard.consumeEvents(random.nextInt(12)));
                }
            }
        }

        private void writeDocument(String collection, String owner, String content) {
            simulation.source.writeDocument(
                    collection, "id" + random.nextInt(10), owner, random.nextInt(6) == 0 ? null : content);
        }

        private void advanceMigration() {
            int permille = simulation.cluster.getRouting().candidatePermille();
            if (streams.size() == 1) {
                streams.add(
                        simulation.cluster.createStream(shardCount == 1 || random.nextInt(3) == 0 ? 1 : shardCount));
                streams.get(1).getShards().forEach(shard -> shard.consumeEvents(Integer.MAX_VALUE));
                return;
            }
            ModelStream unrouted = streams.get(permille == 0 ? 1 : 0);
            if (unrouted.getHead().state() == StreamState.RETIRED) {
                streams.remove(unrouted);
                simulation.cluster.routeToStream(
                        streams.get(0),
                        Math.max(
                                unrouted.getShards().stream()
                                        .mapToLong(shard -> shard.getHead().checkpointId())
                                        .max()
                                        .orElseThrow(),
                                simulation.cluster.getRouting().checkpointLowerBound()));
                simulation.cluster.removeQuorum(unrouted);
            } else if (permille % 1000 == 0 && random.nextInt(3) == 0) {
                unrouted.getShards().forEach(ModelStream::sealLog);
            } else {
                simulation.cluster.routeToCandidate(streams.get(1), selectRandom(List.of(0, 500, 1000, 1000)));
            }
        }

        private void endFaults() {
            simulation.cluster.setFaultProbability(0);
            streams.forEach(stream -> stream.getShards().forEach(ModelStream::finishResnapshot));
            clients.forEach(syncClient -> syncClient.setPaused(false));
            for (int second = 0; second < 15; second++) {
                clients.stream()
                        .filter(syncClient -> !syncClient.isConnected())
                        .forEach(syncClient -> syncClient.connectTo(selectRandom(simulation.actors)));
                simulation.cluster.publishCheckpoint();
                simulation.advanceTime(1_000);
            }
        }

        private void checkConvergence() {
            for (SimulatedClient syncClient : clients) {
                assertThat(syncClient.client.getRows())
                        .isEqualTo(simulation.source.computeExpectedRows(
                                syncClient.userId, simulation.source.getLastCheckpointId()));
                assertThat(syncClient.client.getStreamId())
                        .isEqualTo(simulation
                                .cluster
                                .getRouting()
                                .getRoutedStream(ObservedRequest.computeUserKey(syncClient.userId)));
            }
            for (Edit edit : edits) {
                assertThat(edit.answer()).isDone();
                if (edit.answer().isCompletedExceptionally()) {
                    assertThatThrownBy(edit.answer()::join)
                            .matches(failure -> ServiceException.hasCode(failure, GatewayError.SNAPSHOT_IN_PROGRESS));
                } else {
                    assertThat(edit.answer().join())
                            .as("answer")
                            .isGreaterThan(edit.precedingCheckpointId())
                            .isLessThanOrEqualTo(edit.syncClient().client.getWriteCheckpointId());
                }
            }
        }

        private <T> T selectRandom(List<T> options) {
            return options.get(random.nextInt(options.size()));
        }
    }
}
