package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On a source that violates A2, a sentinel event can carry the counter and the stamps of a later bump. Streams then
 * re-snapshot often, but a change between spools must not make an answer early.
 */
class ReadTimeImageTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);

    /** With {@code lagsByOneBump}, most events carry the next bump's counter, so the counters are consecutive. */
    @ParameterizedTest(name = "hasSpools={0}, maxRequestIntervalMillis={1}, lagsByOneBump={2}")
    @CsvSource({
        "false, 20, false",
        "true, 20, false",
        "false, 100, false",
        "true, 100, false",
        "false, 500, false",
        "true, 500, false",
        "false, 500, true",
        "true, 500, true"
    })
    void answersNothingEarly(boolean hasSpools, long maxRequestIntervalMillis, boolean lagsByOneBump) {
        List<String> failures = ParallelSeeds.collectFailures(
                LongStream.rangeClosed(1, SEED_COUNT),
                seed -> Optional.ofNullable(
                                catchThrowable(() -> runSeed(seed, hasSpools, maxRequestIntervalMillis, lagsByOneBump)))
                        .map(failure -> "seed=%d: %s".formatted(seed, failure)));

        assertThat(failures).as("%d failures", failures.size()).isEmpty();
    }

    private static void runSeed(long seed, boolean hasSpools, long maxRequestIntervalMillis, boolean lagsByOneBump) {
        var simulation = new Simulation(seed, Defect.NONE);
        if (hasSpools) {
            simulation.startSpools();
        }
        ModelStream stream = simulation.addStream(1);
        simulation.awaitConvergence();
        simulation.loop.runFor(Duration.ofSeconds(5));

        simulation.source.hasReadTimeImages = true;
        simulation.source.lagsByOneBump = lagsByOneBump;
        for (int count = 0; count < 200; count++) {
            simulation.source.putDocument("orders", count % 10, 1, false);
            stream.requestCheckpoint();
            simulation.loop.runFor(simulation.loop.drawDuration(maxRequestIntervalMillis));
        }
        simulation.source.hasReadTimeImages = false;
        simulation.source.lagsByOneBump = false;

        simulation.awaitConvergence();
        simulation.loop.coroutines.cancelCoroutines();
    }
}
