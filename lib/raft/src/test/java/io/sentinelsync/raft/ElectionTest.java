package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One member that cannot lead must not keep the others from electing a leader. */
@Execution(ExecutionMode.CONCURRENT)
class ElectionTest {
    @TempDir
    Path directory;

    @Test
    void leaderThatIsNotReadyStepsDownAtHandOver() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int blocked = (group.awaitLeader() + 1) % 3;
            RatisLog blockedLog = (RatisLog) group.getNode(blocked).log();
            var applyGate = new CompletableFuture<Boolean>();
            group.getNode(blocked).state().beforeApply = applyGate::join;
            try {
                group.callLeader(log -> log.append(Bytes.fromUtf8("entry")));
                await().atMost(TestGroup.TIMEOUT).until(() -> {
                    group.findLeader()
                            .ifPresent(leader ->
                                    group.getNode(leader).log().transferLeadership(new NodeId("n" + blocked)));
                    return blockedLog.getRunningMember().getDivision().getInfo().isLeader();
                });
                assertThat(blockedLog.isLeader()).isFalse();

                await().atMost(TestGroup.TIMEOUT).until(() -> {
                    blockedLog.handOverLeadership();
                    return group.findLeader().isPresent();
                });
            } finally {
                applyGate.complete(true);
            }
        }
    }

    @Test
    void electsLeaderDespiteFrequentPreVotesOfCandidateThatNeverWins() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            Member candidate = group.getMembers(2).get(0);
            // After a restart, only Ratis's timeout starts an election.
            group.stopNodes(0, 1, 2);
            group.startNodes(0, 1);

            await().atMost(TestGroup.TIMEOUT)
                    .pollInterval(Duration.ofMillis(10))
                    .ignoreExceptions()
                    .until(() -> {
                        requestPreVote(candidate, group.getNode(0));
                        requestPreVote(candidate, group.getNode(1));
                        return group.findLeader().isPresent();
                    });
        }
    }

    private static void requestPreVote(Member candidate, TestGroup.Node voter) {
        RatisLog log = (RatisLog) voter.log();
        RatisMember member = log.getRunningMember();
        RaftGroupMemberId voterId = member.getDivision().getMemberId();
        RaftProtocol.Header outgoing = member.createHeader(candidate);
        var header = new RaftProtocol.Header(
                outgoing.groupId(),
                outgoing.historyId(),
                candidate,
                outgoing.sender().id());
        RequestVoteRequestProto body = RequestVoteRequestProto.newBuilder()
                .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                        RaftGroupMemberId.valueOf(RatisPeers.toPeerId(candidate.id()), voterId.getGroupId()),
                        voterId.getPeerId()))
                .setPreVote(true)
                .setCandidateLastEntry(
                        new EntryId(Integer.MAX_VALUE, 1).toTermIndex().toProto())
                .build();
        log.getDispatcher()
                .handleVote(new RaftProtocol.VoteRequest(header, body))
                .join();
    }
}
