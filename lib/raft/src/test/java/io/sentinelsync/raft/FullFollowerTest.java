package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader whose only reachable follower lacks committed entries and refuses them, because its disk is full. */
@Execution(ExecutionMode.CONCURRENT)
class FullFollowerTest {
    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @Test
    void confirmsLeadershipButCommitsNoEntry() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();

            // An election would leave a leader that cannot become ready, so the whole scenario is repeated after one.
            await().atMost(TestGroup.TIMEOUT).untilAsserted(() -> {
                ReplicatedLog leader = leaveOnlyFullFollower(group);
                assertThat(leader.confirmLeadership()).succeedsWithin(Duration.ofSeconds(5));
                // The restart rule takes a committed no-op for a majority that holds every entry.
                assertThat(leader.commitNoOp()).failsWithin(Duration.ofSeconds(1));
            });
        }
    }

    @Test
    void doesNotConfirmLeadershipFromEarlierHeartbeats() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            ReplicatedLog leader = leaveOnlyFullFollower(group);

            network.dropsRequestSilently = request -> true;

            assertThat(leader.confirmLeadership()).failsWithin(TestGroup.TIMEOUT);
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "The follower refuses the new leader's first entry; see journal/bugs/cluster/bug-full-follower-blocks-connections.md",
            withExceptions = AssertionError.class)
    void leaderThatIsElectedWithOnlyFullFollowerBecomesReady() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            leaveOnlyFullFollower(group);

            group.stopNodes(2, 1);
            group.startNodes(1);

            RatisLog leader = (RatisLog) group.getNode(1).log();
            await().atMost(TestGroup.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> leader.isLeader() || hasFullFollower(leader));
            assertThatCode(() -> await().atMost(Duration.ofSeconds(3)).until(leader::isLeader))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void successorThatHasAppliedEveryEntryConfirmsLeadership() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            fillFollowerDisk(group);
            long lastIndex = group.commitEntries(1, 100);
            ReplicatedLog successor = group.getNode(2).log();
            await().atMost(TestGroup.TIMEOUT).until(() -> successor.getAppliedIndex() >= lastIndex);

            group.stopNodes(1);

            await().atMost(TestGroup.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(successor.confirmLeadership()).succeedsWithin(Duration.ofSeconds(5)));
            network.dropsRequestSilently = request -> true;
            assertThat(successor.confirmLeadership()).failsWithin(TestGroup.TIMEOUT);
        }
    }

    @Test
    void leaderWithUnappliedEntriesOfEarlierTermDoesNotConfirmLeadership() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.getNode(1).state().purgeHold = 0;
            group.awaitConvergence();
            fillFollowerDisk(group);

            group.stopNodes(2, 1);
            Files.deleteIfExists(group.getDirectory(1).resolve("state"));
            group.startNodes(1);

            RatisLog leader = (RatisLog) group.getNode(1).log();
            await().atMost(TestGroup.TIMEOUT).ignoreExceptions().until(() -> hasFullFollower(leader));
            assertThat(leader.confirmLeadership()).failsWithin(TestGroup.TIMEOUT);
        }
    }

    @Test
    void followerThatRefusesEntriesLearnsCommitIndex() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            // An election resets the match index of the follower, so the whole scenario is repeated after one.
            await().atMost(TestGroup.TIMEOUT.multipliedBy(2)).until(() -> {
                TestGroup.Node follower = group.getNode(0);
                follower.state().hasDiskSpace = true;
                group.callLeader(log -> log.transferLeadership(new NodeId("n1")));
                group.awaitConvergence();
                RatisLog leader = (RatisLog) group.getNode(1).log();
                EntryId previous = leader.getRunningMember().getLastEntry();
                long acceptedIndex = previous.index() + 1;
                BooleanSupplier isDeposed = () -> !leader.isLeader()
                        || leader.getRunningMember().getLastEntry().term() != previous.term();
                network.dropsRequestSilently = request -> request instanceof RaftProtocol.AppendRequest append
                        && append.header().receiver().equals(new NodeId("n0"))
                        && !append.durable();

                group.commitEntries(1, 100);
                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> isDeposed.getAsBoolean()
                                || leader.getRunningMember().getAppenders().stream()
                                        .allMatch(appender -> appender.getMatchIndex() >= acceptedIndex));
                follower.state().hasDiskSpace = false;
                group.commitEntries(1, 100);
                await().atMost(TestGroup.TIMEOUT).until(() -> isDeposed.getAsBoolean() || hasFullFollower(leader));
                network.dropsRequestSilently = request -> false;

                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> isDeposed.getAsBoolean() || follower.log().getAppliedIndex() >= acceptedIndex);
                return !isDeposed.getAsBoolean();
            });
        }
    }

    @Test
    void followersReportSizeOfAcceptedEntries() throws IOException {
        int entryBytes = 1_000_000;
        try (var group = new TestGroup(directory, 3)) {
            group.commitEntries(1, entryBytes);
            group.awaitConvergence();

            assertThat(IntStream.range(0, 3)
                            .mapToLong(index ->
                                    group.getNode(index).state().diskWriteBytes.get()))
                    .filteredOn(byteCount -> byteCount >= entryBytes)
                    .hasSizeGreaterThanOrEqualTo(2);
        }
    }

    private static boolean hasFullFollower(RatisLog leader) {
        return leader.getRunningMember().getAppenders().stream()
                .anyMatch(appender -> appender.getHealth().isDiskFull());
    }

    /** Makes n1 the leader, fills the disk of n0 and cuts off n2. */
    private ReplicatedLog leaveOnlyFullFollower(TestGroup group) {
        ReplicatedLog leader = fillFollowerDisk(group);
        network.dropsRequestSilently = request -> request instanceof RaftProtocol.AppendRequest append
                && append.header().receiver().equals(new NodeId("n2"));
        return leader;
    }

    /** Makes n1 the leader and fills the disk of n0. */
    private ReplicatedLog fillFollowerDisk(TestGroup group) {
        network.dropsRequestSilently = request -> false;
        group.getNode(0).state().hasDiskSpace = false;
        RatisLog leader = (RatisLog) group.getNode(1).log();
        await().atMost(TestGroup.TIMEOUT).until(() -> {
            group.callLeader(log -> log.transferLeadership(new NodeId("n1")));
            group.commitEntries(1, 100);
            return leader.isLeader() && hasFullFollower(leader);
        });
        return leader;
    }
}
