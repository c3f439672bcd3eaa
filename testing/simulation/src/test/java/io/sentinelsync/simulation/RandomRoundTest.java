package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sentinelsync.source.CollectionFilter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bursts of writes, requests and changes without events on so few keys, and so close together, that they fall between the steps
 * of rounds and checks. The faults of {@link RandomSimulationTest} are too far apart for that.
 */
class RandomRoundTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 2000) / 2;

    /** At most the default of {@link #SEED_COUNT}, so that the run without a defect is shown to be long enough. */
    private static final int SEEDS_PER_DEFECT = 1000;

    @ParameterizedTest(name = "featureLevel={0}")
    @ValueSource(ints = {5, 6, 7})
    void answersNoRequestEarly(int featureLevel) {
        assertThat(findFailures(
                                LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                                        .parallel(),
                                Defect.NONE,
                                featureLevel)
                        .toList())
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "CHECK_PRECEDES_BUMP",
                "REPORT_NAMES_BUMP_DURING_ROUND",
                "ROUND_IS_NOT_ORDERED",
                "UNSOUND_EXPECTATION_IS_ACCEPTED"
            })
    void findsIntroducedDefect(Defect defect) {
        assertThat(findFailures(LongStream.rangeClosed(1, SEEDS_PER_DEFECT), defect, 7)
                        .filter(failure -> failure.matches("seed=.*P2: .*"))
                        .findFirst())
                .isPresent();
    }

    private static Stream<String> findFailures(LongStream seeds, Defect defect, int featureLevel) {
        return seeds.mapToObj(seed -> {
                    var simulation = new Simulation(seed, defect);
                    simulation.hasFeatureLevel6 = featureLevel >= 6;
                    simulation.hasFeatureLevel7 = featureLevel >= 7;
                    Throwable failure = catchThrowable(new Bursts(simulation)::runBursts);
                    simulation.loop.coroutines.cancelCoroutines();
                    return failure == null ? null : "seed=%d: %s".formatted(seed, failure);
                })
                .filter(Objects::nonNull);
    }

    private static final class Bursts {
        private static final List<String> COLLECTIONS = List.of("orders", "parts");
        private static final String STAGING = "staging";
        private static final int KEY_COUNT = 3;
        private static final int BURST_COUNT = 10;

        private final Simulation simulation;
        private final EventLoop loop;
        private final ModelSource source;

        Bursts(Simulation simulation) {
            this.simulation = simulation;
            loop = simulation.loop;
            source = simulation.source;
        }

        void runBursts() {
            source.maxReadLagCommits = loop.drawElement(List.of(0, 0, 5));
            double messageFaultProbability = loop.drawElement(List.of(0.0, 0.1));
            // Without a wildcard or an absent collection, a round's listing runs beside its bump.
            simulation.addStream(
                    ModelDocument.ALL_OWNERS,
                    loop.drawElement(List.of(
                            ModelSource.ALL_COLLECTIONS,
                            CollectionFilter.of(COLLECTIONS, List.of()),
                            CollectionFilter.of(COLLECTIONS, List.of()))));
            for (int burst = 0; burst < BURST_COUNT; burst++) {
                String collection = loop.drawElement(COLLECTIONS);
                // The writer then keeps an earlier expectation.
                simulation.dropsRegistrations = loop.drawChance(0.3);
                for (int count = loop.getRandom().nextInt(1, 6); count > 0; count--) {
                    writeDocument(collection);
                }
                simulation.awaitConvergence();
                loop.runFor(loop.drawDuration(1500));
                // A held cursor lets the source run ahead of the stream's expectation.
                source.holdsCursors = loop.drawChance(0.3);
                simulation.messageFaultProbability = messageFaultProbability;
                for (int count = loop.getRandom().nextInt(3, 10); count > 0; count--) {
                    runStep(collection);
                    loop.runFor(loop.drawDuration(loop.drawChance(0.8) ? 3 : 30));
                }
                source.holdsCursors = false;
                // Two lost scan requests in a row would outlast the time that the checker allows for a detection.
                simulation.messageFaultProbability = 0;
                simulation.awaitConvergence();
                source.beforeCheck = () -> {};
            }
        }

        private void runStep(String collection) {
            Runnable request = () -> simulation.streams.forEach(ModelStream::requestCheckpoint);
            List<Runnable> steps = List.of(
                    () -> writeDocument(collection),
                    () -> writeDocument(collection),
                    () -> writeDocument(collection),
                    request,
                    () -> {
                        simulation.truncateCollection(collection);
                        request.run();
                    },
                    () -> renameOver(collection),
                    () -> {
                        simulation.truncateCollection(collection);
                        source.putDocument(COLLECTIONS.get(1 - COLLECTIONS.indexOf(collection)), 0, 1, false);
                        renameOverBeforeLaterRead(collection);
                    },
                    () -> simulation.moveCollectionSilently(collection, null));
            loop.drawElement(steps).run();
        }

        private void writeDocument(String collection) {
            int id = loop.getRandom().nextInt(KEY_COUNT);
            if (loop.drawChance(0.4)) {
                source.deleteDocument(collection, id);
            } else {
                source.putDocument(collection, id, 1, false);
            }
        }

        private void renameOverBeforeLaterRead(String collection) {
            var remainingReadCount = new AtomicInteger(loop.getRandom().nextInt(1, 7));
            source.beforeCheck = () -> {
                if (remainingReadCount.decrementAndGet() == 0) {
                    renameOver(collection);
                }
            };
        }

        /** The renamed collection is from outside the rules, so the stream has had no event of it. */
        private void renameOver(String collection) {
            for (int id = loop.getRandom().nextInt(2); id < KEY_COUNT; id++) {
                source.putDocument(STAGING, id, 1, false);
                source.getLastCommit().dataEvent = null;
            }
            simulation.moveCollectionSilently(STAGING, collection);
        }
    }
}
