package io.sentinelsync.raft;

import static io.sentinelsync.raft.RatisInternalsTest.getMember;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.raft.FaultyNetwork.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A group changes its leader only if another member can do better. */
@Execution(ExecutionMode.CONCURRENT)
class OverloadedGroupTest {
    /** Exceeds the fixed timeouts of the election timer, the watchdog and Ratis's own quorum check. */
    private static final Duration SILENCE = Duration.ofMillis(1600);

    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @Test
    void keepsItsLeaderThroughSilenceThatEveryMemberHasHadItself() throws IOException {
        try (var group = startGroup()) {
            IntStream.range(0, 3).forEach(index -> recordLocalDelay(group, index));

            assertThatLeaderOutlastsSilence(group);
        }
    }

    @Test
    void keepsItsLeaderWhileTheOtherVotersCannotFormMajority() throws IOException {
        try (var group = startGroup()) {
            // Only a node that has connected to the leader can count as disconnected.
            for (Member member : group.getMembers(2, 0)) {
                group.callLeader(log -> log.transferLeadership(member.id()));
                group.awaitConvergence();
            }
            group.stopNodes(2);
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.callLeader(
                        log -> log.transferLeadership(group.getMembers(0).get(0).id()));
                return group.getNode(0)
                        .rpc()
                        .isDisconnected(group.getMembers(2).get(0).address());
            });

            assertThatLeaderOutlastsSilence(group);
        }
    }

    @Test
    void replacesSilentLeaderAlthoughEveryMemberHasHadDelays() throws IOException {
        try (var group = startGroup()) {
            IntStream.range(0, 3).forEach(index -> recordLocalDelay(group, index));
            int silentIndex = group.awaitLeader();
            var silentId = group.getMembers(silentIndex).get(0).id();

            network.setConditions(new Conditions(
                    0, 0, (from, to) -> from.equals(silentId) || to.equals(silentId), Conditions.NO_LINK));

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.awaitLeader() != silentIndex
                            && !group.getNode(silentIndex).log().isLeader());
        }
    }

    @Test
    void toleranceEndsWhenAnotherFollowerCampaigns() throws IOException {
        try (var group = startGroup()) {
            IntStream.range(0, 3).forEach(index -> recordLocalDelay(group, index));
            group.awaitConvergence();
            ElectionTimer timer =
                    getMember(group, (group.awaitLeader() + 1) % 3).getElectionTimer();
            await().atMost(TestGroup.TIMEOUT).until(timer::toleratesSilence);

            // The monitor keeps the leader's next heartbeat from resetting the timer.
            synchronized (timer) {
                timer.recordPeerCampaign();

                assertThat(timer.toleratesSilence()).isFalse();
            }
        }
    }

    private TestGroup startGroup() throws IOException {
        var group = new TestGroup(directory, 3, network, (index, entry) -> {});
        group.awaitConvergence();
        return group;
    }

    private void assertThatLeaderOutlastsSilence(TestGroup group) {
        group.awaitConvergence();
        RatisMember member = getMember(group, group.awaitLeader());
        var leaderId = member.getHost().self().id();
        var leader = member.getDivision().getInfo();
        long term = leader.getCurrentTerm();

        network.setConditions(
                new Conditions(0, 0, Conditions.NO_LINK, (from, to) -> from.equals(leaderId) || to.equals(leaderId)));
        await().pollDelay(SILENCE).atMost(TestGroup.TIMEOUT).until(() -> true);
        network.setConditions(Conditions.HEALTHY);
        group.awaitConvergence();

        assertThat(leader.isLeader()).isTrue();
        assertThat(leader.getCurrentTerm()).isEqualTo(term);
    }

    /** Backdates the node's last tick, which its next one then takes for a delay. */
    private static void recordLocalDelay(TestGroup group, int nodeIndex) {
        HostContext host = getMember(group, nodeIndex).getHost();
        CompletableFuture.runAsync(
                        () -> host.localDelays()
                                .recordTick(System.nanoTime() - LocalDelayTracker.MAX_TOLERATED_SILENCE.toNanos()),
                        host.rpc().getLivenessLoop())
                .join();
    }
}
