package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuorumTrackerTest {
    @TempDir
    Path directory;

    @Test
    void quorumIsAnyMajorityOfTheVoters() {
        assertThat(QuorumTracker.computeQuorumIndex(7)).isEqualTo(7);
        assertThat(QuorumTracker.computeQuorumIndex(7, 3)).isEqualTo(3);
        assertThat(QuorumTracker.computeQuorumIndex(1, 9, 8)).isEqualTo(8);
        assertThat(QuorumTracker.computeQuorumIndex(9, 1, 8, 2)).isEqualTo(2);
        assertThat(QuorumTracker.computeQuorumIndex(9, -1, 8, 2, 5)).isEqualTo(5);
    }

    @Test
    void announcesCommittedEntriesInOrderWhileApplyIsBlocked() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            TestGroup.Node leader = group.getNode(group.awaitLeader());
            List<Bytes> entries = IntStream.range(0, 20)
                    .mapToObj(seed -> TestGroup.createEntry(-seed, 100))
                    .toList();
            var applyEnd = new CompletableFuture<Boolean>();
            leader.state().beforeApply = applyEnd::join;
            try {
                entries.forEach(leader.log()::append);
                // The acknowledgements of this entry follow the registration of all earlier ones.
                leader.log().append(TestGroup.createEntry(-20, 100));

                await().atMost(TestGroup.TIMEOUT)
                        .untilAsserted(() -> assertThat(List.copyOf(leader.state().announcedHashes))
                                .containsSequence(Lists.transform(entries, Bytes::computeHash)));
            } finally {
                applyEnd.complete(true);
            }
            group.awaitConvergence();
        }
    }

    @Test
    void neverAnnouncesEntryThatNoFollowerHas() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int leaderIndex = group.awaitLeader();
            TestGroup.Node leader = group.getNode(leaderIndex);
            int[] followers =
                    IntStream.range(0, 3).filter(index -> index != leaderIndex).toArray();
            IntStream.of(followers).forEach(index -> group.getNode(index).rpc().close());
            Bytes entry = TestGroup.createEntry(-1, 100);

            assertThatThrownBy(leader.log().append(entry)::join)
                    .matches(failure -> ServiceException.hasCode(failure, RaftError.NOT_LEADER));

            assertThat(leader.state().announcedHashes).doesNotContain(entry.computeHash());
        }
    }
}
