package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Elections among member 3, which has replaced member 2, and members whose logs end before that replacement. */
@Execution(ExecutionMode.CONCURRENT)
class MissedReplacementTest {
    @TempDir
    Path directory;

    @Test
    void electsLeaderWithVoteOfMemberThatMissedReplacement() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(1);
            group.startNodes(3);
            replaceMember(group);
            group.stopNodes(0);

            group.startNodes(1);

            assertElectionOfAddedMember(group);
        }
    }

    @Test
    void electsLeaderWhenOnlyAddedMemberHasLatestConfiguration() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            restoreDisksFromBeforeReplacement(group);

            group.startNodes(3, 0, 1);

            assertElectionOfAddedMember(group);
        }
    }

    @Test
    void recoversFromAddedMemberWhenOlderDisksAreEmptied() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            restoreDisksFromBeforeReplacement(group);
            group.wipeDisk(0);
            group.wipeDisk(1);

            group.startNodes(3, 0, 1);

            group.awaitConvergence();
            assertThat(group.getNode(0).log().getMembers())
                    .containsExactlyInAnyOrderElementsOf(group.getMembers(0, 1, 3));
        }
    }

    @Test
    void grantsOneVoteInEachTermToCandidatesOutsideConfiguration() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int leaderIndex = group.awaitLeader();
            int voterIndex = (leaderIndex + 1) % 3;
            group.stopNodes(leaderIndex, (leaderIndex + 2) % 3);
            RatisMember voter = ((RatisLog) group.getNode(voterIndex).log()).getRunningMember();
            long term = voter.getDivision().getInfo().getCurrentTerm() + 10;
            var laterEntry = new EntryId(term - 1, 1000);

            assertThat(requestVote(voter, "n3", term, voter.getLastEntry())).isFalse();
            assertThat(requestVote(voter, "n3", term, laterEntry)).isTrue();
            assertThat(requestVote(voter, "n4", term, laterEntry)).isFalse();
            assertThat(requestVote(voter, "n" + leaderIndex, term, laterEntry)).isFalse();
            assertThat(voter.getGroup().getDirectory().readTerm()).isEqualTo(term);

            assertThat(requestVote(voter, "n" + leaderIndex, term + 1, laterEntry))
                    .isTrue();
            assertThat(requestVote(voter, "n3", term + 1, laterEntry)).isFalse();
        }
    }

    /** With one member stopped, a candidate has a majority only if it counts its own vote. */
    @Test
    void refusesElectionThatNeedsSurrenderedVote() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(2);
            List<RatisMember> voters = Stream.of(0, 1)
                    .map(index -> ((RatisLog) group.getNode(index).log()).getRunningMember())
                    .toList();
            assertThat(voters).allMatch(voter -> voter.surrenderOwnVote(1_000_000));

            await().atMost(TestGroup.TIMEOUT).until(() -> {
                voters.stream()
                        .filter(voter -> voter.getDivision().getInfo().isLeader())
                        .forEach(leader -> Futures.ignoreResult(
                                leader.getLeaderOperations().stepDown(Duration.ZERO)));
                return voters.stream().anyMatch(RatisMember::isElectedWithoutMajority);
            });
        }
    }

    @Test
    void soleVoterGrantsNoVote() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.awaitConvergence();
            RatisMember voter = ((RatisLog) group.getNode(0).log()).getRunningMember();

            assertThat(requestVote(voter, "n3", 1_000_000, new EntryId(999_999, 1000)))
                    .isFalse();
        }
    }

    private static boolean requestVote(RatisMember voter, String candidate, long term, EntryId lastEntry)
            throws IOException {
        RaftGroupMemberId voterId = voter.getDivision().getMemberId();
        return voter.getInboundHandler()
                .handleVote(RequestVoteRequestProto.newBuilder()
                        .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                                RaftGroupMemberId.valueOf(RaftPeerId.valueOf(candidate), voterId.getGroupId()),
                                voterId.getPeerId()))
                        .setCandidateTerm(term)
                        .setCandidateLastEntry(lastEntry.toTermIndex().toProto())
                        .build())
                .body()
                .getServerReply()
                .getSuccess();
    }

    /** Leaves all members stopped. */
    private void restoreDisksFromBeforeReplacement(TestGroup group) throws IOException {
        group.awaitConvergence();
        group.stopNodes(0, 1);
        for (int index = 0; index < 2; index++) {
            group.backUpDisk(index);
            Files.move(directory.resolve("backup"), directory.resolve("backup-" + index));
        }
        group.startNodes(0, 1, 3);
        replaceMember(group);
        group.stopNodes(0, 1, 3);
        for (int index = 0; index < 2; index++) {
            group.wipeDisk(index);
            Files.move(directory.resolve("backup-" + index), group.getDirectory(index));
        }
    }

    private static void replaceMember(TestGroup group) {
        group.callLeader(log -> log.transferLeadership(new NodeId("n0"))
                .thenCompose(transferred -> log.setMembers(group.getMembers(0, 1, 3))));
        group.stopNodes(2);
        group.awaitConvergence();
    }

    private static void assertElectionOfAddedMember(TestGroup group) {
        assertThatCode(() -> await().atMost(Duration.ofSeconds(10))
                        .until(() -> group.findLeader().equals(Optional.of(3))))
                .as("election of the member with the latest log")
                .doesNotThrowAnyException();
    }
}
