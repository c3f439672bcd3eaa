package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On a source that violates A2, a sentinel event can carry the counter and the stamps of a later bump. Streams then
 * re-snapshot often, but a change between spools must not make an answer early.
 */
class ReadTimeImageTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);

    @ParameterizedTest(name = "hasSpools={0}, maxRequestIntervalMillis={1}")
    @CsvSource({"false, 20", "true, 20", "false, 100", "true, 100", "false, 500", "true, 500"})
    void answersNothingEarly(boolean hasSpools, long maxRequestIntervalMillis) {
        List<String> failures = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> "seed=%d: %s"
                        .formatted(seed, catchThrowable(() -> runSeed(seed, hasSpools, maxRequestIntervalMillis))))
                .filter(result -> !result.endsWith(": null"))
                .toList();

        assertThat(failures).as("%d failures", failures.size()).isEmpty();
    }

    private static void runSeed(long seed, boolean hasSpools, long maxRequestIntervalMillis) {
        var simulation = new Simulation(seed, Defect.NONE);
        if (hasSpools) {
            simulation.startSpools();
        }
        ModelStream stream = simulation.addStream(1);
        simulation.awaitConvergence();
        simulation.loop.runFor(Duration.ofSeconds(5));

        simulation.source.hasReadTimeImages = true;
        for (int count = 0; count < 200; count++) {
            simulation.source.putDocument("orders", count % 10, 1, false);
            stream.requestCheckpoint();
            simulation.loop.runFor(simulation.loop.drawDuration(maxRequestIntervalMillis));
        }
        simulation.source.hasReadTimeImages = false;

        simulation.awaitConvergence();
    }
}
