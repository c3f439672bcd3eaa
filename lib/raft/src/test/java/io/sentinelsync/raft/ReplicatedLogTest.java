package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ReplicatedLogTest {
    @TempDir
    Path directory;

    /** A loaded machine can cause an election at any time. The entries that it discards form the next pipeline. */
    @ParameterizedTest(name = "forcesElection={0}")
    @ValueSource(booleans = {false, true})
    void appliesPipelinedEntriesInCallOrder(boolean forcesElection) throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            List<TestGroup.Node> nodes =
                    IntStream.range(0, 3).mapToObj(group::getNode).toList();
            nodes.forEach(node -> node.state().purgeHold = 0);
            List<Bytes> pendingEntries = IntStream.range(0, 1000)
                    .mapToObj(seed -> TestGroup.createEntry(-seed, seed % 100 == 0 ? 400_000 : 100))
                    .toList();
            Map<Long, Bytes> acknowledgedEntries = new HashMap<>();
            for (int round = 0; !pendingEntries.isEmpty(); round++) {
                assertThat(round).as("pipelines that an election interrupted").isLessThan(10);
                var log = (RatisLog) group.getNode(group.awaitLeader()).log();
                List<CompletableFuture<Bytes>> results = new ArrayList<>();
                for (Bytes entry : pendingEntries) {
                    results.add(log.append(entry));
                    if (forcesElection && round == 0 && results.size() == 500) {
                        log.getRunningMember()
                                .getLeaderOperations()
                                .stepDown()
                                .exceptionally(deposed -> null)
                                .join();
                        awaitLeadershipLosses(nodes, 1);
                    }
                }
                for (int index = 0; index < results.size(); index++) {
                    try {
                        long logIndex = Long.parseLong(results.get(index).join().toUtf8());
                        assertThat(acknowledgedEntries.put(logIndex, pendingEntries.get(index)))
                                .isNull();
                    } catch (CompletionException e) {
                        assertThat(e).matches(failure -> ServiceException.hasCode(failure, RaftError.NOT_LEADER));
                    }
                }
                if (results.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
                    awaitLeadershipLosses(nodes, round + 1);
                }

                // An entry that is not applied before this no-op can never commit.
                long noOpIndex = group.callLeader(ReplicatedLog::commitNoOp);
                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> nodes.stream().allMatch(node -> node.log().getAppliedIndex() >= noOpIndex));
                assertThat(log.readEntry(noOpIndex)).isNull();
                acknowledgedEntries.forEach(
                        (index, entry) -> assertThat(log.readEntry(index)).isEqualTo(entry));
                List<Long> appliedHashes = nodes.get(0).state().getHashes();
                List<Bytes> discardedEntries = new ArrayList<>();
                for (int index = 0; index < results.size(); index++) {
                    Bytes entry = pendingEntries.get(index);
                    if (results.get(index).isCompletedExceptionally() && !appliedHashes.contains(entry.computeHash())) {
                        discardedEntries.add(entry);
                    } else {
                        group.acknowledgedHashes.add(entry.computeHash());
                    }
                }
                assertThat(appliedHashes).isEqualTo(group.acknowledgedHashes);
                pendingEntries = discardedEntries;
            }
            group.awaitConvergence();
        }
    }

    private static void awaitLeadershipLosses(List<TestGroup.Node> nodes, int minLossCount) {
        await().atMost(TestGroup.TIMEOUT)
                .untilAsserted(() -> assertThat(nodes.stream()
                                .flatMap(node -> node.state().leadershipEvents.stream())
                                .filter("lost"::equals))
                        .hasSizeGreaterThanOrEqualTo(minLossCount));
    }

    @Test
    void electsMemberThatCannotLeadOnlyIfNoOtherCan() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            for (int round = 0; round < 6; round++) {
                group.awaitConvergence();
                int leader = group.awaitLeader();
                int declining = (leader + 1 + round / 3) % 3;
                group.getNode(declining).state().canLead = false;

                group.stopNodes(leader);

                assertThat(group.awaitLeader()).as("leader in round=%d", round).isNotEqualTo(declining);
                group.getNode(declining).state().canLead = true;
                group.startNodes(leader);
            }
            group.awaitConvergence();
            IntStream.range(0, 3).forEach(index -> group.getNode(index).state().canLead = false);
            group.stopNodes(group.awaitLeader());
            group.awaitConvergence();
        }
    }

    @Test
    void replicatesEntryOfMaximumSizeAndRefusesLargerOne() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.commitEntries(1, ReplicatedLog.MAX_ENTRY_BYTES);
            group.awaitConvergence();
            ReplicatedLog log = group.getNode(group.awaitLeader()).log();
            assertThatThrownBy(() -> log.append(Bytes.wrap(new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1]))
                            .join())
                    .matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_LIMIT_EXCEEDED));
        }
    }

    @Test
    void purgesExactlyTheReleasedSegmentsInSeveralBatches() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            TestGroup.Node node = group.getNode(0);
            node.state().purgeHold = 0;
            long releasedIndex = group.commitEntries(36, 8 << 20);
            group.commitEntries(2, 8 << 20);
            // The entry at releasedIndex stays in the log.
            long keptIndex = group.listSegments(0).floorKey(releasedIndex);

            node.state().purgeHold = releasedIndex;

            await().atMost(TestGroup.TIMEOUT).until(() -> group.listSegments(0).firstKey() >= keptIndex);
            assertThat(node.log().getFirstIndex()).isEqualTo(keptIndex);
        }
    }

    @Test
    void keepsOnlyRetainedEntryCountForAbsentMember() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            long firstMissedIndex = group.commitEntries(1, 100);
            group.commitEntries(3, 8 << 20);
            group.commitEntries(10, 100);
            RatisMember member = ((RatisLog) group.getNode(0).log()).getRunningMember();

            new LogMaintenance().purgeLog(member, 1000);
            assertThat(member.getFirstIndex()).isLessThanOrEqualTo(firstMissedIndex);
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                new LogMaintenance().purgeLog(member, 10);
                return member.getFirstIndex() > firstMissedIndex;
            });

            group.startNodes(2);
            group.awaitConvergence();
        }
    }

    @Test
    void keepsAcknowledgedEntriesAcrossLeaderFailures() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            for (int round = 0; round < 3; round++) {
                group.awaitConvergence();
                group.commitEntries(5, 100);
                int leader = group.awaitLeader();
                group.stopNodes(leader);
                group.commitEntries(5, 100);
                group.startNodes(leader);
            }
            group.awaitConvergence();
        }
    }

    @Test
    void busyLeaderWithoutQuorumFailsNoOpAndStepsDown() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int leader = group.awaitLeader();
            TestGroup.Node node = group.getNode(leader);
            group.stopNodes((leader + 1) % 3, (leader + 2) % 3);
            CompletableFuture<Long> noOp = node.log().commitNoOp();
            await().atMost(TestGroup.TIMEOUT)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> node.log().append(Bytes.fromUtf8("x")).isCompletedExceptionally());
            assertThatThrownBy(noOp::join).matches(failure -> ServiceException.hasCode(failure, RaftError.NOT_LEADER));
            await().untilAsserted(
                            () -> assertThat(node.state().leadershipEvents).endsWith("ready", "lost"));
        }
    }

    @Test
    void growsFromOneMemberBySnapshotAndReplacesTheFounder() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            TestGroup.Node founder = group.getNode(0);
            founder.state().purgeHold = 0;
            long heldIndex = group.commitEntries(12, 1_000_000);
            long firstHeldEntryIndex = group.commitEntries(1, 1_000_000);
            group.commitEntries(12, 1_000_000);
            founder.state().purgeHold = heldIndex;
            await().atMost(TestGroup.TIMEOUT).until(() -> founder.log().getFirstIndex() > 1);
            assertThat(founder.log().readEntry(firstHeldEntryIndex)).isNotNull();
            assertThatThrownBy(() -> founder.log().readEntry(1))
                    .matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_PURGED));

            group.startNodes(1, 2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
            group.awaitConvergence();
            assertThat(group.getNode(1).state().installCount).hasValue(1);

            group.startNodes(3);
            group.callLeader(log -> log.transferLeadership(new NodeId("n1")));
            group.stopNodes(0);
            group.callLeader(log -> log.setMembers(group.getMembers(1, 2, 3)));
            group.awaitConvergence();

            group.stopNodes(1, 2, 3);
            group.startNodes(1, 2, 3);
            group.awaitConvergence();
            assertThat(group.getNode(3).log().getMembers()).isEqualTo(group.getMembers(1, 2, 3));
        }
    }

    @Test
    void replacesMemberByAddingAndThenRemovingWhileItKeepsRunning() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.startNodes(3);
            long initialIndex = group.commitEntries(1, 16);
            group.callLeader(log -> log.transferLeadership(new NodeId("n0"))
                    .thenCompose(transferred -> log.setMembers(group.getMembers(0, 1, 3))));

            // Each of the two steps logs a joint and a final configuration.
            assertThat(group.commitEntries(1, 16)).isGreaterThan(initialIndex + 4);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2, 3)));
            group.awaitConvergence();
        }
    }

    @Test
    void reportsStateMachineFailureAsFatal() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            TestGroup.Node node = group.getNode(group.awaitLeader());
            node.state().failsApply = true;
            assertThat(node.log().append(Bytes.fromUtf8("x"))).failsWithin(TestGroup.TIMEOUT);
            assertThat(group.fatalErrors.remove(0)).hasMessageContaining("No space left on device");
        }
    }

    @Test
    void reportsLogWriteFailureAsFatal() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.commitEntries(1, 100);
            Directories.deleteIfExists(
                    group.listSegments(0).firstEntry().getValue().getParent());
            CompletableFuture<Bytes> append = group.getNode(0).log().append(TestGroup.createEntry(0, 20_000_000));
            // The failure closes the log, so Ratis's thread that advances the commit index can end with an exception.
            await().dontCatchUncaughtExceptions().atMost(TestGroup.TIMEOUT).until(() -> !group.fatalErrors.isEmpty());
            assertThat(ServiceException.hasCode(group.fatalErrors.remove(0), RaftError.LOG_FAILED))
                    .isTrue();
            assertThat(append).failsWithin(TestGroup.TIMEOUT);
        }
    }
}
