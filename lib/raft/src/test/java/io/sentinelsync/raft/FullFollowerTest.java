package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A leader whose only running follower lacks committed entries and refuses them, because its disk is full. */
@Execution(ExecutionMode.CONCURRENT)
class FullFollowerTest {
    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @Test
    void confirmsLeadershipButCommitsNoEntry() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            ReplicatedLog leader = leaveOnlyFullFollower(group);

            await().atMost(TestGroup.TIMEOUT)
                    .untilAsserted(() -> assertThat(leader.confirmLeadership()).succeedsWithin(Duration.ofSeconds(1)));

            // The restart rule takes a committed no-op for a majority that holds every entry.
            assertThat(leader.commitNoOp()).failsWithin(Duration.ofSeconds(1));
        }
    }

    @Test
    void doesNotConfirmLeadershipFromEarlierHeartbeats() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            ReplicatedLog leader = leaveOnlyFullFollower(group);

            network.dropsRequestSilently = request -> true;

            assertThat(leader.confirmLeadership()).failsWithin(TestGroup.TIMEOUT);
        }
    }

    private static ReplicatedLog leaveOnlyFullFollower(TestGroup group) {
        group.awaitConvergence();
        int full = (group.awaitLeader() + 1) % 3;
        group.getNode(full).state().hasDiskSpace = false;
        group.commitEntries(2, 100);
        int leader = group.awaitLeader();
        RatisLog log = (RatisLog) group.getNode(leader).log();
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> log.getRunningMember().getAppenders().stream()
                        .anyMatch(appender -> appender.getHealth().isDiskFull()));
        group.stopNodes(3 - leader - full);
        return log;
    }
}
