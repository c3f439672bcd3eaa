package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartRuleTest {
    private static final int SEED_COUNT = Integer.getInteger("restart.seeds", 1000);

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void losesNothingWhileMinorityOfDisksIsEmptyOrOld(int memberCount) {
        var scenario = new RestartModel.Scenario(memberCount, memberCount / 2, false, true);
        assertSafeAndLive(scenario);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void losesNothingWhenBareMajoritiesResumeWithIntactDisks(int memberCount) {
        var scenario = new RestartModel.Scenario(memberCount, 0, true, true);
        assertSafeAndLive(scenario);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void neverLosesAnEntryWithoutAnUnverifiedResume(int memberCount) {
        var scenario = new RestartModel.Scenario(memberCount, memberCount, true, true);
        assertThat(findSeed(scenario, model -> model.lostSilently)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void modelLosesEntriesWithoutTheRule(int memberCount) {
        var scenario = new RestartModel.Scenario(memberCount, 1, false, false);
        assertThat(findSeed(scenario, model -> model.lostSilently)).isPresent();
    }

    @Test
    void majorityFoundsOnlyGroupThatMetadataRecordsAsNew() {
        List<MemberReport> others = List.of(createEmptyReport(1, true));
        assertThat(RestartRule.decideRestart(
                                createEmptyReport(0, true), others, new RestartRule.Evidence(0, true, false))
                        .verdict())
                .isEqualTo(RestartRule.Verdict.WAIT);
        assertThat(RestartRule.decideRestart(
                                createEmptyReport(0, true), others, new RestartRule.Evidence(0, true, true))
                        .verdict())
                .isEqualTo(RestartRule.Verdict.FOUND);
    }

    @Test
    void reportsLossWhenAllMembersAreEmptyAndNoneIsFounding() {
        List<MemberReport> others = List.of(createEmptyReport(1, false), createEmptyReport(2, false));
        assertThat(RestartRule.decideRestart(
                                createEmptyReport(0, false), others, new RestartRule.Evidence(0, true, false))
                        .verdict())
                .isEqualTo(RestartRule.Verdict.LOST);
    }

    private static void assertSafeAndLive(RestartModel.Scenario scenario) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            RestartModel model = runModel(scenario, seed);
            assertThat(model.commitsWithoutFaults())
                    .as("commits after the faults of seed=%d", seed)
                    .isTrue();
            assertThat(model.lostCommittedEntry)
                    .as("lost an entry with seed=%d", seed)
                    .isFalse();
        }
    }

    private static OptionalLong findSeed(RestartModel.Scenario scenario, Predicate<RestartModel> outcome) {
        return LongStream.range(0, SEED_COUNT)
                .filter(seed -> outcome.test(runModel(scenario, seed)))
                .findFirst();
    }

    private static RestartModel runModel(RestartModel.Scenario scenario, long seed) {
        var model = new RestartModel(scenario, seed);
        model.runWithFaults(1500);
        return model;
    }

    private static MemberReport createEmptyReport(int index, boolean founding) {
        List<Member> voters = IntStream.range(0, 3)
                .mapToObj(id -> new Member(new NodeId("n" + id), new Address("model", id)))
                .toList();
        return new MemberReport(voters.get(index).id(), false, false, founding, 0, 0, EntryId.NONE, -1, voters, false);
    }
}
