package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundDeadlineTest {
    private final List<Runnable> timers = new ArrayList<>();
    private final List<CompletableFuture<String>> probes = new ArrayList<>();
    private final RoundDeadline deadline = new RoundDeadline(timers::add, () -> {
        var probe = new CompletableFuture<String>();
        probes.add(probe);
        return probe;
    });

    @Test
    void sendsNoProbeAfterTimelyRead() {
        deadline.applyTo(new CompletableFuture<String>()).complete("keys");

        runTimers();

        assertThat(probes).isEmpty();
    }

    @Test
    void awaitsReadsThroughStallOfWholeSourceWithOneProbe() {
        CompletableFuture<String> first = deadline.applyTo(new CompletableFuture<>());
        CompletableFuture<String> second = deadline.applyTo(new CompletableFuture<>());
        runTimers();
        runTimers();
        assertThat(probes).hasSize(1);

        probes.get(0).complete("sentinel");
        first.complete("first keys");
        second.complete("second keys");
        runTimers();

        assertThat(first).isCompletedWithValue("first keys");
        assertThat(second).isCompletedWithValue("second keys");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsWaitThatOutlastsProbe(boolean isProbeFailed) {
        CompletableFuture<String> wait = deadline.applyTo(new CompletableFuture<>());
        runTimers();

        if (isProbeFailed) {
            probes.get(0).completeExceptionally(new IllegalStateException());
        } else {
            probes.get(0).complete("sentinel");
        }
        assertThat(wait).isNotDone();
        runTimers();

        assertThat(wait).isCompletedExceptionally();
    }

    private void runTimers() {
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }
}
