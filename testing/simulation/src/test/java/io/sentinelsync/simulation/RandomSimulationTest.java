package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableMap;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reproduce a failure with {@code -Dsimulation.firstSeed=SEED -Dsimulation.seedCount=1}. */
class RandomSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 2000);
    private static final int SEEDS_PER_DEFECT = 200;
    private static final int RENAME_SEED_COUNT = 400;

    private static final Map<Defect, String> VIOLATED_PROMISES = ImmutableMap.<Defect, String>builder()
            .put(Defect.REQUEST_JOINS_BUMP_IN_FLIGHT, "P3: the answer .* precedes the write .*")
            .put(Defect.ANSWER_ON_ACKNOWLEDGEMENT, "P3: .* before the stream has reached it")
            .put(Defect.ANSWER_WITHOUT_CATALOG_CHECK, "P2: .*")
            .put(Defect.CHECK_IGNORES_REFERENCE_KEYS, "P2: .*")
            .put(Defect.CHECK_PRECEDES_BUMP, "P2: .*")
            .put(Defect.DAMAGE_IS_CONFIRMED_BY_STALE_READ, "P5: .* has no cause")
            .put(Defect.HEAD_IS_READ_FROM_FOLLOWER, "P4: a client receives .*")
            .put(Defect.COMMON_CHECKPOINT_IGNORES_REVISION, "P2: the common checkpointId.*")
            .put(Defect.RETAINED_CHECKPOINT_IS_NOT_COMMON, "P5: .* can no longer be read: .*")
            .put(Defect.TOKEN_SAVED_BEFORE_EVENTS, "P[12]: .*")
            .put(Defect.EVENT_APPLIED_TWICE, "P1: .*")
            .put(Defect.MISSING_REMOVE, "P[12]: .*")
            .put(Defect.SCOPE_NAMES_OTHER_COLLECTION, "P2: .*")
            .put(Defect.COMPARISON_IGNORES_HASHES, "P2: .*")
            .put(Defect.WORKER_HIDES_STALE_READ, "P[12]: .*")
            .put(Defect.WORKER_USES_RULES_OF_FIRST_STREAM, "P[12]: .*")
            .put(Defect.WORKER_KEEPS_FIRST_RULES, "P[12]: .*")
            .put(Defect.RULES_CHANGE_KEEPS_BUCKET_NAMES, "I11: .*")
            .put(Defect.RULES_CHANGE_HAS_NO_SCOPE, "P2: .*")
            .put(Defect.STAGED_SCAN_HAS_NO_RANGES, "P2: .*")
            .put(Defect.SPOOL_KEEPS_FIRST_RULES, "P[12]: .*")
            .put(Defect.SPOOL_OMITS_EVENT, "P[12]: .*")
            .put(Defect.SPOOL_CLAIMS_WIDER_COVERAGE, "P[12]: .*")
            .put(Defect.CHANGEOVER_IS_NOT_VERIFIED, "P1: .*")
            .buildOrThrow();

    /** The only other violations that may precede a defect's expected one. */
    private static final Map<Defect, String> SIDE_EFFECTS = Map.of(
            // A stale spool can cause just a re-snapshot.
            Defect.SPOOL_KEEPS_FIRST_RULES, "P5: .* has no cause",
            // A repeated insert starts a rescan, during which ChangeCountChecker skips its comparison.
            Defect.EVENT_APPLIED_TWICE, "P5: .* has no cause",
            Defect.CHANGEOVER_IS_NOT_VERIFIED, "P5: .* has no cause",
            // If the shards switch at the same checkpoint, clients only never see the new revision.
            Defect.COMMON_CHECKPOINT_IGNORES_REVISION, "(?s)Liveness: .*",
            // The worker's rows can be in a bucket whose rules do not select them.
            Defect.WORKER_USES_RULES_OF_FIRST_STREAM, "I11: .*",
            Defect.WORKER_KEEPS_FIRST_RULES, "I11: .*");

    private record Failure(long seed, Throwable cause) {}

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesUnderRandomFaults(boolean hasSpools) {
        runSeeds(SEED_COUNT, hasSpools, UnaryOperator.identity());
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWhileRulesChangeInPlace(boolean hasSpools) {
        runSeeds(Math.max(1, SEED_COUNT / 4), hasSpools, RandomScenario::withRulesChanges);
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWhileCollectionsChangeWithoutEvents(boolean hasSpools) {
        runSeeds(Math.max(1, SEED_COUNT / (hasSpools ? 20 : 5)), hasSpools, RandomScenario::withUnreportedChanges);
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWhileRulesAreStaged(boolean hasSpools) {
        runSeeds(Math.max(1, SEED_COUNT / (hasSpools ? 25 : 8)), hasSpools, RandomScenario::withStagedRules);
    }

    @Test
    void keepsPromisesWhileRulesAreStagedAndCollectionsChangeWithoutEvents() {
        runSeeds(
                Math.max(1, SEED_COUNT / 10),
                false,
                scenario -> scenario.withStagedRules().withUnreportedChanges());
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWithShardsWhileRulesAreStaged(boolean hasSpools) {
        runSeeds(
                Math.max(1, SEED_COUNT / (hasSpools ? 200 : 40)),
                hasSpools,
                scenario -> scenario.withShards().withStagedRules());
    }

    @Test
    void keepsPromisesWhileRenamesFollowOut() {
        runSeeds(RENAME_SEED_COUNT, false, RandomScenario::withRenamesAfterOut);
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesToClientsDuringCommandsAndRestores(boolean hasSpools) {
        runSeeds(Math.max(1, SEED_COUNT / (hasSpools ? 50 : 8)), hasSpools, RandomScenario::withClients);
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWithShards(boolean hasSpools) {
        long seedCount = Math.max(1, SEED_COUNT / (hasSpools ? 100 : 25));
        runSeeds(seedCount, hasSpools, RandomScenario::withShards);
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWithShardsWhileRulesChangeInPlace(boolean hasSpools) {
        long seedCount = Math.max(1, SEED_COUNT / (hasSpools ? 100 : 25));
        runSeeds(seedCount, hasSpools, scenario -> scenario.withShards().withRulesChanges());
    }

    @Test
    void keepsPromisesWithShardsWhileCollectionsChangeWithoutEvents() {
        runSeeds(
                Math.max(1, SEED_COUNT / 25),
                false,
                scenario -> scenario.withShards().withUnreportedChanges());
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesToClientsWithShards(boolean hasSpools) {
        long seedCount = Math.max(1, SEED_COUNT / (hasSpools ? 200 : 40));
        runSeeds(seedCount, hasSpools, scenario -> scenario.withShards().withClients());
    }

    @ParameterizedTest(name = "hasSpools={0}")
    @ValueSource(booleans = {false, true})
    void keepsPromisesWhileKeysAreRepaired(boolean hasSpools) {
        long seedCount = Math.max(1, SEED_COUNT / (hasSpools ? 100 : 10));
        runSeeds(2 * seedCount, hasSpools, RandomScenario::withMarks);
        runSeeds(
                Math.max(1, seedCount / 4),
                hasSpools,
                scenario -> scenario.withShards().withMarks());
    }

    @Test
    void keepsPromisesWhileKeysAreRepairedDuringOtherChanges() {
        long seedCount = Math.max(1, SEED_COUNT / 40);
        runSeeds(seedCount, false, scenario -> scenario.withRulesChanges().withMarks());
        runSeeds(seedCount, false, scenario -> scenario.withStagedRules().withMarks());
        runSeeds(seedCount, false, scenario -> scenario.withUnreportedChanges().withMarks());
        runSeeds(seedCount, false, scenario -> scenario.withClients().withMarks());
    }

    private static void runSeeds(long seedCount, boolean hasSpools, UnaryOperator<RandomScenario> variant) {
        List<Failure> failures = ParallelSeeds.collectFailures(
                LongStream.range(FIRST_SEED, FIRST_SEED + seedCount),
                seed -> runSeed(seed, Defect.NONE, hasSpools, variant));

        if (!failures.isEmpty()) {
            List<Long> seeds = failures.stream().map(Failure::seed).limit(20).toList();
            throw new AssertionError(
                    "%d seeds failed, among them %s. Reproduce with -Dsimulation.firstSeed=%d -Dsimulation.seedCount=1."
                            .formatted(failures.size(), seeds, seeds.get(0)),
                    failures.get(0).cause());
        }
    }

    /** Random faults rarely undo a chunk's read, restore replaced rules, make shards diverge or fall between the reads of a round, so the scenario tests have the defects that need that. */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "NONE",
                "REOPEN_IS_NOT_REPORTED",
                "WORKER_REUSES_EARLIER_READ",
                "GATEWAY_IGNORES_HOLD",
                "RECOVERY_IGNORES_CLOCK",
                "COMMON_CHECKPOINT_IS_MINIMUM",
                "COMMON_CHECKPOINT_IGNORES_NONCE",
                "RECOVERY_IGNORES_SIBLING_SCAN",
                "RECOVERY_IGNORES_SIBLING_CHECKPOINT",
                "RECOVERY_KEEPS_EARLIER_RECORDS",
                "FIRST_SHARD_ANSWERS_ALONE",
                "REPORT_NAMES_BUMP_DURING_ROUND",
                "ROUND_IS_NOT_ORDERED",
                "ROUND_SURVIVES_RECONNECTION",
                "UNSOUND_EXPECTATION_IS_ACCEPTED"
            })
    void findsIntroducedDefect(Defect defect) {
        for (long seed = 1; seed <= SEEDS_PER_DEFECT; seed++) {
            Optional<Failure> failure = runSeed(seed, defect, defect.needsSpools(), selectVariant(defect));
            if (failure.isPresent()) {
                Throwable cause = failure.orElseThrow().cause();
                assertThat(cause).as("seed=%d", seed).isInstanceOf(PromiseChecker.Violation.class);
                if (!SIDE_EFFECTS.containsKey(defect) || !cause.getMessage().matches(SIDE_EFFECTS.get(defect))) {
                    assertThat(cause).as("seed=%d", seed).hasMessageMatching(VIOLATED_PROMISES.get(defect));
                    return;
                }
            }
        }
        throw new AssertionError("No seed has a violation that matches " + VIOLATED_PROMISES.get(defect));
    }

    @Test
    void producesSameLogForSameSeed() {
        assertThat(computeFinalHead(7)).isEqualTo(computeFinalHead(7)).isNotEqualTo(computeFinalHead(8));
    }

    /** Gateways, coroutines and restores must add no dependency on threads, real time or identity hash codes. */
    @Test
    void producesSameLogsForSameSeedWithClients() {
        LongStream.rangeClosed(1, 10)
                .parallel()
                .forEach(seed -> assertThat(computeFinalHead(seed, false, RandomScenario::withClients))
                        .as("seed=%d", seed)
                        .isEqualTo(computeFinalHead(seed, false, RandomScenario::withClients)));
    }

    private static StreamHead computeFinalHead(long seed) {
        return computeFinalHead(seed, true, UnaryOperator.identity());
    }

    private static StreamHead computeFinalHead(long seed, boolean hasSpools, UnaryOperator<RandomScenario> variant) {
        return variant.apply(new RandomScenario(seed, Defect.NONE, hasSpools))
                .runScenario()
                .streams
                .get(0)
                .getState()
                .head();
    }

    private static UnaryOperator<RandomScenario> selectVariant(Defect defect) {

        if (defect.needsClients()) {
            return RandomScenario::withClients;
        }
        if (defect == Defect.STAGED_SCAN_HAS_NO_RANGES) {
            return RandomScenario::withStagedRules;
        }
        if (defect.needsRulesChanges()) {
            return RandomScenario::withRulesChanges;
        }
        return defect.needsUnreportedChanges() ? RandomScenario::withUnreportedChanges : UnaryOperator.identity();
    }

    private static Optional<Failure> runSeed(
            long seed, Defect defect, boolean hasSpools, UnaryOperator<RandomScenario> variant) {
        var scenario = new RandomScenario(seed, defect, hasSpools);
        if (defect.needsShards()) {
            scenario.withShards();
        }
        return Optional.ofNullable(catchThrowable(variant.apply(scenario)::runScenario))
                .map(cause -> new Failure(seed, cause));
    }
}
