package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.ratis.util.function.CheckedRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The restart rule (I9) with real disks. */
@Execution(ExecutionMode.CONCURRENT)
class RestartTest {
    @TempDir
    Path directory;

    @Test
    void emptyOldAndTornMembersCatchUpUnderLiveLeader() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int follower = (group.awaitLeader() + 1) % 3;
            List<CheckedRunnable<IOException>> diskFaults = List.of(
                    () -> group.backUpDisk(follower),
                    () -> group.restoreDisk(follower),
                    () -> group.wipeDisk(follower),
                    () -> overwriteBytes(
                            group.listSegments(follower).lastEntry().getValue(), 3000));
            for (CheckedRunnable<IOException> fault : diskFaults) {
                group.commitEntries(5, 1000);
                group.awaitConvergence();
                group.stopNodes(follower);
                fault.run();
                group.startNodes(follower);
                group.awaitConvergence();
            }
        }
    }

    @Test
    void keepsLogWhoseSegmentCannotBeOpened() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.awaitConvergence();
            LogDirectory files = ((RatisLog) group.getNode(0).log())
                    .getRunningMember()
                    .getGroup()
                    .getDirectory();
            ListStateMachine state = group.getNode(0).state();
            group.stopNodes(0);
            Path segment = files.listSegments().lastEntry().getValue();
            Path moved = Files.move(segment, directory.resolve("moved"));
            // Permissions would not stop a test that runs as root.
            Files.createSymbolicLink(segment, directory.resolve("absent"));

            assertThatThrownBy(() -> LogInspector.inspectLog(files, state, 0, 0, voters -> true))
                    .isInstanceOf(IOException.class);

            Files.move(moved, segment, StandardCopyOption.REPLACE_EXISTING);
            group.startNodes(0);
            group.awaitConvergence();
        }
    }

    @Test
    void emptyMemberDoesNotElectLaggingMember() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            group.commitEntries(10, 100);
            group.stopNodes(0, 1);
            group.wipeDisk(1);
            group.startNodes(1, 2);
            group.assertNoLeader();
            group.startNodes(0);
            group.awaitConvergence();
        }
    }

    @Test
    void twoWipedFoundersRecoverFromTheThirdInsteadOfFounding() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(0, 1, 2);
            group.wipeDisk(0);
            group.wipeDisk(1);
            group.startNodes(0, 1);
            group.assertNoLeader();
            group.startNodes(2);
            group.awaitConvergence();
        }
    }

    @Test
    void restartedMemberRestoresTwoWipedOnesBySnapshot() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.commitEntries(12, 1_000_000);
            group.awaitConvergence();
            await().atMost(TestGroup.TIMEOUT).until(() -> group.getNode(2).log().getFirstIndex() > 1);
            group.stopNodes(0, 1, 2);
            group.wipeDisk(0);
            group.wipeDisk(1);

            group.startNodes(0, 1, 2);
            group.awaitConvergence();
            assertThat(group.getNode(0).state().installCount).hasPositiveValue();
        }
    }

    @Test
    void wipedSoleFounderRejoinsGroupThatHasGrown() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.startNodes(1, 2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
            group.awaitConvergence();
            group.stopNodes(0);
            group.commitEntries(1, 100);
            group.wipeDisk(0);
            group.startNodes(0);
            group.awaitConvergence();
        }
    }

    @Test
    void diskFromBeforeGrowthDoesNotLeadAsSoleVoter() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.awaitConvergence();
            group.stopNodes(0);
            group.backUpDisk(0);
            group.startNodes(0, 1, 2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
            group.awaitConvergence();
            group.stopNodes(0, 1, 2);
            group.restoreDisk(0);
            group.startNodes(1, 0);
            group.assertNoLeader();
            group.startNodes(2);
            group.awaitConvergence();
        }
    }

    @Test
    void intactMajorityReplacesLogOfFounderThatResumedAlone() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            resumeFounderFromBeforeGrowth(group);
            group.startNodes(1, 2);

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.getNode(0).log().getMembers().size() == 3);
            group.awaitConvergence();
        }
    }

    @Test
    void founderThatResumedAloneCannotAddMemberWithLaterConfiguration() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            resumeFounderFromBeforeGrowth(group);
            group.startNodes(1);

            assertThat(group.getNode(0).log().setMembers(group.getMembers(0, 1)))
                    .failsWithin(TestGroup.TIMEOUT);

            // One returning member is no majority, so neither log is replaced.
            assertThat(group.getNode(0).log().getMembers()).hasSize(1);
            assertThat(group.getNode(1).log().getMembers()).hasSize(3);
        }
    }

    /** Its disk equals that of a group that never grew. The sentinel tells them apart, which OutdatedMetadataIT tests. */
    @Test
    void founderWithDiskFromBeforeGrowthLeadsAloneWhileItHearsNoPeer() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            resumeFounderFromBeforeGrowth(group);

            assertThat(group.getNode(0).log().getMembers()).hasSize(1);
        }
    }

    @Test
    void groupThatHasShrunkToOneVoterAddsFormerMember() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            group.callLeader(log -> log.transferLeadership(new NodeId("n0"))
                    .thenCompose(transferred -> log.setMembers(group.getMembers(0))));
            group.stopNodes(0, 1);
            group.startNodes(0);
            group.commitEntries(1, 100);

            group.startNodes(2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 2)));

            group.awaitConvergence();
        }
    }

    @Test
    void electsLeaderAfterOutageThatLeftNewMemberWithJointConfiguration() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.commitEntries(1, 100);
            group.startNodes(1);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1)));
            group.stopNodes(0, 1);
            removeFinalConfiguration(group, 1);
            group.startNodes(0, 1);
            group.awaitConvergence();
        }
    }

    @Test
    void newMemberWithJointConfigurationCampaignsWhenItHasTheOnlyLog() throws IOException {
        try (var group = new TestGroup(directory, 2)) {
            group.awaitConvergence();
            group.startNodes(2);
            interruptMembershipChange(group, 0, 1, 2);
            group.wipeDisk(0);
            group.wipeDisk(1);

            group.startNodes(0, 1, 2);
            group.awaitConvergence();
        }
    }

    @Test
    void removedMemberRejoinsAfterElectionInJointConfiguration() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            interruptMembershipChange(group, 0, 1);
            group.startNodes(0, 1);
            group.awaitConvergence();

            group.startNodes(2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
            group.awaitConvergence();
        }
    }

    @Test
    void electsLeaderAfterCrashDuringRemovalOfOnlyReachableFollower() throws IOException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(directory, 4, network, (index, entry) -> {})) {
            group.awaitConvergence();
            group.callLeader(log -> log.transferLeadership(new NodeId("n0")));
            group.awaitConvergence();
            // The remaining followers pass the leader's check, and fall silent when it appends the configuration.
            var isAppended = new AtomicBoolean();
            network.dropsRequestSilently = request -> {
                if (!(request instanceof RaftProtocol.AppendRequest append)) {
                    return isAppended.get();
                }
                if (append.body().getEntriesList().stream()
                        .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0)) {
                    isAppended.set(true);
                }
                return isAppended.get() && !append.header().receiver().equals(new NodeId("n3"));
            };
            await().atMost(TestGroup.TIMEOUT).until(() -> {
                group.callLeader(log -> log.transferLeadership(new NodeId("n0")));
                assertThat(group.getNode(0).log().setMembers(group.getMembers(0, 1, 2)))
                        .failsWithin(TestGroup.TIMEOUT);
                return isAppended.get();
            });
            group.stopNodes(0, 1, 2);

            network.dropsRequestSilently = request -> false;
            group.startNodes(1, 2);
            group.awaitConvergence();
        }
    }

    @Test
    void bareMajorityResumesUnverifiedWhenSecondMemberRestartsIntact() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            assertThat(group.getNode(group.awaitLeader()).log().isRecoveryUnverified())
                    .isFalse();
            group.stopNodes(0, 1);
            group.startNodes(1);
            group.awaitConvergence();
            ReplicatedLog leader = group.getNode(group.awaitLeader()).log();
            assertThat(leader.isRecoveryUnverified()).isTrue();
            // The metadata's log is never verified, and its leader must still leave a slow node.
            assertThat(leader.isReducingBacklog()).isFalse();
            leader.markRecoveryVerified();
            await().until(() -> !group.getNode(1).log().isRecoveryUnverified()
                    && !group.getNode(2).log().isRecoveryUnverified());
        }
    }

    @Test
    void bareMajorityResumesAfterFullOutageWithUnequalLogs() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            group.commitEntries(10, 100);
            group.stopNodes(0, 1);
            group.startNodes(2, 1);
            group.awaitConvergence();
        }
    }

    @Test
    void oldMajorityWaitsWhileObserverHasSeenMore() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            long lastIndex = leaveSuffixOnFirstMemberOnly(group);
            group.startNodes(1, 2);
            group.getNode(2).host().addSeenIndexSource(groupId -> lastIndex);
            group.assertNoLeader();
            group.startNodes(0);
            group.awaitConvergence();
        }
    }

    @Test
    void memberDiscardsSuffixThatUnobservedOldMajorityHasReplaced() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            leaveSuffixOnFirstMemberOnly(group);
            group.acknowledgedHashes.clear();
            group.startNodes(1, 2);
            group.awaitConvergence();
            assertThat(group.getNode(group.awaitLeader()).log().isRecoveryUnverified())
                    .isTrue();
            group.startNodes(0);
            group.awaitConvergence();
            assertThat(group.callLeader(ReplicatedLog::proveLogComplete)).isFalse();
            // The logs are equal now, so only the stored evidence shows the loss.
            group.stopNodes(0, 1, 2);
            group.startNodes(0, 1, 2);
            group.awaitConvergence();
            assertThat(group.callLeader(ReplicatedLog::proveLogComplete)).isFalse();
        }
    }

    @Test
    void provesLogCompleteOnceAbsentMemberHasReturned() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(0);
            group.awaitConvergence();
            for (int restartCount = 0; restartCount < 2; restartCount++) {
                group.stopNodes(1);
                group.startNodes(1);
                group.awaitConvergence();
                assertThat(group.callLeader(ReplicatedLog::proveLogComplete)).isFalse();
            }
            group.startNodes(0);
            group.awaitConvergence();
            await().atMost(TestGroup.TIMEOUT).until(() -> group.callLeader(ReplicatedLog::proveLogComplete));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void provesLogCompleteAfterFullOutageUnlessMostDisksAreEmpty(int emptyCount) throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(0, 1, 2);
            for (int index = 0; index < emptyCount; index++) {
                group.wipeDisk(index);
            }
            group.startNodes(0, 1, 2);
            group.awaitConvergence();
            assertThat(group.callLeader(ReplicatedLog::proveLogComplete)).isEqualTo(emptyCount == 1);
        }
    }

    /** Grows the group to three voters, stops them, and lets the founder lead alone, twice, from a backup. */
    private static void resumeFounderFromBeforeGrowth(TestGroup group) throws IOException {
        group.awaitConvergence();
        group.stopNodes(0);
        group.backUpDisk(0);
        group.startNodes(0, 1, 2);
        group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
        group.awaitConvergence();
        group.stopNodes(0, 1, 2);
        group.restoreDisk(0);
        group.startNodes(0);
        group.awaitLeader();
        group.stopNodes(0);
        group.startNodes(0);
        group.awaitLeader();
    }

    /** Stops all members, with member 1 restored from a backup and member 2 behind. Returns the last committed index. */
    private static long leaveSuffixOnFirstMemberOnly(TestGroup group) throws IOException {
        group.awaitConvergence();
        group.stopNodes(1);
        group.backUpDisk(1);
        group.startNodes(1);
        group.awaitConvergence();
        group.stopNodes(2);
        long lastIndex = group.commitEntries(10, 100);
        group.awaitConvergence();
        ListStateMachine state = group.getNode(0).state();
        group.stopNodes(0, 1);
        state.flush();
        group.restoreDisk(1);
        return lastIndex;
    }

    /** Changes the members to {@code indexes} and stops them with the joint configuration as their last entry. */
    private static void interruptMembershipChange(TestGroup group, int... indexes) throws IOException {
        long finalIndex = group.callLeader(
                log -> log.setMembers(group.getMembers(indexes)).thenApply(changed -> log.getAppliedIndex()));
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> IntStream.of(indexes)
                        .allMatch(index -> group.getNode(index).log().getAppliedIndex() >= finalIndex));
        group.stopNodes(indexes);
        for (int index : indexes) {
            removeFinalConfiguration(group, index);
        }
    }

    /** Removes the last log entry of a stopped member, and the applied copy of that configuration. */
    private static void removeFinalConfiguration(TestGroup group, int index) throws IOException {
        Path segment = group.listSegments(index).lastEntry().getValue();
        overwriteBytes(segment, Files.size(segment) - 8);
        Files.deleteIfExists(segment.resolveSibling("raft-meta.conf"));
    }

    private static void overwriteBytes(Path file, long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(TestGroup.createEntry(0, 512).toByteBuffer(), offset);
        }
    }
}
