package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.model.ModelCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestResendTest {
    private final Simulation simulation = new Simulation(3);
    private final ModelCluster cluster = simulation.cluster;

    @Test
    void resendsNothingWhileLaggingStreamAdvances() {
        simulation.deliverMessages();
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        for (int user = 0; user < 50; user++) {
            cluster.bumpSentinel();
            answers.add(simulation.requestCheckpoint("user-" + user));
        }
        int stampCount = cluster.getStampCount();

        for (int second = 0; second < 5; second++) {
            simulation.firstStream.consumeEvents(2);
            simulation.advanceTime(1000);
        }

        assertThat(answers).anyMatch(CompletableFuture::isDone).anyMatch(answer -> !answer.isDone());
        assertThat(cluster.getStampCount() - stampCount).as("probes").isBetween(4, 6);
        simulation.publishCheckpoint();
        assertThat(answers).allMatch(answer -> answer.isDone() && !answer.isCompletedExceptionally());
    }

    @Test
    void probesStalledStreamWithOneRequestAndResendsAllOnceItAdvances() {
        simulation.deliverMessages();
        cluster.setFaultProbability(1);
        List<CompletableFuture<Long>> answers = IntStream.range(0, 50)
                .mapToObj(user -> simulation.requestCheckpoint("user-" + user))
                .toList();
        simulation.advanceTime(1000);
        cluster.setFaultProbability(0);
        simulation.deliverMessages();
        int stampCount = cluster.getStampCount();

        simulation.advanceTime(5000);
        assertThat(cluster.getStampCount() - stampCount).isBetween(4, 6);

        simulation.publishCheckpoint();
        simulation.publishCheckpoint();
        assertThat(answers).allMatch(answer -> answer.isDone() && !answer.isCompletedExceptionally());
    }
}
