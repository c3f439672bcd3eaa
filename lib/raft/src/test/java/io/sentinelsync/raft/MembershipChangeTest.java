package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Changes of the voters while some of the members are down. */
@Execution(ExecutionMode.CONCURRENT)
class MembershipChangeTest {
    @TempDir
    Path directory;

    @Test
    void keepsRunningVoterUntilRemainingMajorityResponds() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int leader = group.awaitLeader();
            int stopped = (leader + 1) % 3;
            group.stopNodes(stopped);

            assertThat(group.getNode(leader).log().setMembers(group.getMembers(leader, stopped)))
                    .failsWithin(TestGroup.TIMEOUT);

            group.awaitConvergence();
            group.startNodes(stopped);
            group.callLeader(log -> log.transferLeadership(
                            group.getMembers(leader).get(0).id())
                    .thenCompose(transferred -> log.setMembers(group.getMembers(leader, stopped))));
            assertThat(group.getNode(leader).log().getMembers()).hasSize(2);
        }
    }

    @Test
    void addsLaterMemberAndRemovesNoneAfterFailedAddition() throws IOException {
        try (var group = new TestGroup(directory, 2)) {
            group.awaitConvergence();
            group.startNodes(3);

            await().atMost(TestGroup.TIMEOUT).untilAsserted(() -> {
                int leader = group.awaitLeader();
                ReplicatedLog log = group.getNode(leader).log();
                assertThat(log.setMembers(group.getMembers(leader, 2, 3))).failsWithin(TestGroup.TIMEOUT);
                assertThat(log.getMembers()).containsExactlyInAnyOrderElementsOf(group.getMembers(0, 1, 3));
            });
        }
    }
}
