package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Elections in which one member has a slow disk or cannot win. */
@Execution(ExecutionMode.CONCURRENT)
class ElectionTest {
    private final FaultyNetwork network = new FaultyNetwork(0);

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
    @ResourceLock("SegmentedRaftLogWorker.runWorker") // Ratis keeps one injection for each name in a JVM.
    void leaderWhoseFirstEntryIsNeverSyncedStepsDown() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            String blockedId = getMember(group, 0).getDivision().getMemberId().toString();
            group.callLeader(log -> log.transferLeadership(new NodeId("n0")));
            group.stopNodes(1, 2, 0);
            var syncGate = new CompletableFuture<Boolean>();
            CodeInjectionForTesting.put(
                    "SegmentedRaftLogWorker.runWorker",
                    (localId, remoteId, arguments) ->
                            Thread.currentThread().getName().startsWith(blockedId) && syncGate.join());
            try {
                admitOnlyFirstMemberAsCandidate();
                group.startNodes(0, 1, 2);
                await().atMost(TestGroup.TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> getMember(group, 0).getDivision().getInfo().isLeader());
                network.dropsRequestSilently = request -> false;

                await().atMost(TestGroup.TIMEOUT).until(() -> {
                    group.getNode(0).log().handOverLeadership();
                    return group.findLeader().isPresent();
                });
            } finally {
                syncGate.complete(true);
            }
        }
    }

    @Test
    void founderThatIsElectedWhileItAdoptsHistoryIdSharesItWithFollowers() throws IOException {
        network.dropsRequestSilently = request -> request instanceof RaftProtocol.VoteRequest;
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            RatisMember member = await().atMost(TestGroup.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> getMember(group, 0), Objects::nonNull);
            Member deposed = group.getMembers(1).get(0);
            AppendEntriesRequestProto body = AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(createRoute(deposed, member))
                    .setLeaderTerm(member.getDivision().getInfo().getCurrentTerm())
                    .setLeaderCommit(-1)
                    .build();
            var header = new RaftProtocol.Header(member.getGroup().getGroupId(), 7, deposed, new NodeId("n0"));
            CompletableFuture<?> reply;

            // The monitor stands for a slow write of the manifest.
            synchronized (member.getGroup().getDirectory()) {
                reply = ((RatisLog) group.getNode(0).log())
                        .getDispatcher()
                        .handleAppend(new RaftProtocol.AppendRequest(header, false, false, 0, body));
                admitOnlyFirstMemberAsCandidate();
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
            }

            await().atMost(TestGroup.TIMEOUT).until(reply::isDone);
            group.awaitConvergence();
            assertThat(IntStream.range(0, 3)
                            .mapToLong(index -> getMember(group, index)
                                    .getGroup()
                                    .getDirectory()
                                    .getManifest()
                                    .historyId())
                            .distinct())
                    .hasSize(1);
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

    @Test
    void followerWithoutLeaderProbesFormerLeader() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            int leader = group.awaitLeader();
            group.stopNodes((leader + 1) % 3);
            Member follower = group.getMembers((leader + 2) % 3).get(0);
            var probeCount = new AtomicInteger();

            network.dropsRequestSilently = request -> {
                if (request instanceof RaftProtocol.ProbeRequest probe
                        && probe.sender().equals(follower)) {
                    probeCount.incrementAndGet();
                }
                return true;
            };

            await().atMost(TestGroup.TIMEOUT).until(() -> probeCount.get() >= 10);
        }
    }

    private void admitOnlyFirstMemberAsCandidate() {
        network.dropsRequestSilently = request -> request instanceof RaftProtocol.VoteRequest vote
                && !vote.header().sender().id().equals(new NodeId("n0"));
    }

    private static RatisMember getMember(TestGroup group, int index) {
        return ((RatisLog) group.getNode(index).log()).getRunningMember();
    }

    private static RaftRpcRequestProto createRoute(Member sender, RatisMember receiver) {
        RaftGroupMemberId receiverId = receiver.getDivision().getMemberId();
        return ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                        RaftGroupMemberId.valueOf(RatisPeers.toPeerId(sender.id()), receiverId.getGroupId()),
                        receiverId.getPeerId())
                .build();
    }

    private static void requestPreVote(Member candidate, TestGroup.Node voter) {
        RatisLog log = (RatisLog) voter.log();
        RatisMember member = log.getRunningMember();
        RaftProtocol.Header outgoing = member.createHeader(candidate);
        var header = new RaftProtocol.Header(
                outgoing.groupId(),
                outgoing.historyId(),
                candidate,
                outgoing.sender().id());
        RequestVoteRequestProto body = RequestVoteRequestProto.newBuilder()
                .setServerRequest(createRoute(candidate, member))
                .setPreVote(true)
                .setCandidateLastEntry(
                        new EntryId(Integer.MAX_VALUE, 1).toTermIndex().toProto())
                .build();
        log.getDispatcher()
                .handleVote(new RaftProtocol.VoteRequest(header, body))
                .join();
    }
}
