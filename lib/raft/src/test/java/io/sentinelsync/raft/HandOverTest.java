package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The hand-over of a host that prepares to stop, or has a fault. */
@Execution(ExecutionMode.CONCURRENT)
class HandOverTest {
    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @Test
    void repeatsFailedTransfer() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            TestGroup.Node leader = group.getNode(group.awaitLeader());
            var isFirstRequest = new AtomicBoolean(true);
            network.dropsRequestSilently =
                    request -> request instanceof RaftProtocol.ElectionRequest && isFirstRequest.getAndSet(false);

            leader.host().handOverLeadership().join();

            assertThat(group.getNode(group.awaitLeader())).isNotSameAs(leader);
            assertThat(isRatisLeader(leader)).isFalse();
        }
    }

    @Test
    void campaignsAfterHandOverOnlyWhenElectionIsOverdue() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            group.getNode(0).host().handOverLeadership().join();
            group.awaitConvergence();
            ElectionTimer timer = getElectionTimer(group.getNode(0));
            var isOverdueAtFirstRequest = new CompletableFuture<Boolean>();

            network.dropsRequestSilently = request -> {
                if (isVoteRequestOfFirstMember(request)) {
                    isOverdueAtFirstRequest.complete(timer.isElectionOverdue());
                }
                return true;
            };

            assertThat(isOverdueAtFirstRequest)
                    .succeedsWithin(TestGroup.TIMEOUT)
                    .isEqualTo(true);
        }
    }

    @Test
    void winnerOfOverdueElectionResetsElectionTimer() throws IOException {
        network.dropsRequestSilently = request -> request instanceof RaftProtocol.VoteRequest;
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            ElectionTimer timer = await().atMost(TestGroup.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> getElectionTimer(group.getNode(0)), ElectionTimer::isElectionOverdue);

            network.dropsRequestSilently =
                    request -> request instanceof RaftProtocol.VoteRequest && !isVoteRequestOfFirstMember(request);

            assertThat(group.awaitLeader()).isZero();
            await().atMost(TestGroup.TIMEOUT).until(() -> !timer.isElectionOverdue());
        }
    }

    @Test
    void doesNotWaitForFollowersThatDecline() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            IntStream.range(0, 3).forEach(index -> group.getNode(index).state().canLead = false);

            await().atMost(TestGroup.TIMEOUT).until(() -> {
                TestGroup.Node leader = group.getNode(group.awaitLeader());
                CompletableFuture<Void> handOver = ((RatisLog) leader.log()).handOverBeforeStop();
                return handOver.isDone() && isRatisLeader(leader);
            });
        }
    }

    @Test
    void handsOverToTheOnlyFollowerThatIsNotSlow() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.slowIndexes.addAll(List.of(0, 1));
            var fastId = new NodeId("n2");
            ReplicatedLog firstLog = group.getNode(0).log();

            // The fast follower is never stable, so only the slowness of the other one ranks it first.
            group.isSuspected = (from, to) -> from.equals(fastId) && to.equals(new NodeId("n0"));

            await().atMost(TestGroup.TIMEOUT)
                    .ignoreException(CompletionException.class)
                    .until(() -> {
                        group.callLeader(log -> log.transferLeadership(new NodeId("n0")));
                        if (!firstLog.canFollowerTakeOver(fastId) || !firstLog.isFollowerStable(new NodeId("n1"))) {
                            return false;
                        }
                        firstLog.handOverLeadership().join();
                        return group.awaitLeader() == 2;
                    });
        }
    }

    @Test
    void leaderThatNobodyCanCallHandsOverToSlowFollower() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int faultyIndex = group.awaitLeader();
            group.slowIndexes.addAll(List.of((faultyIndex + 1) % 3, (faultyIndex + 2) % 3));

            group.isSuspected = (from, to) -> to.equals(new NodeId("n" + faultyIndex));

            await().atMost(TestGroup.TIMEOUT).until(() -> group.awaitLeader() != faultyIndex);
        }
    }

    @Test
    void followerThatCannotCallItsPeersCannotTakeOver() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            var isolatedId = new NodeId("n" + (group.awaitLeader() + 1) % 3);

            group.isSuspected = (from, to) -> from.equals(isolatedId);

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> ((RatisLog) group.getNode(group.awaitLeader()).log())
                            .listAppenders()
                            .filter(appender -> appender.getHealth().declinesLeadership())
                            .map(appender -> appender.getMember().id())
                            .toList()
                            .equals(List.of(isolatedId)));
        }
    }

    @Test
    void leaderWithStalledDataLoopsLosesLeadership() throws IOException {
        var loopPermit = new CompletableFuture<Boolean>();
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            TestGroup.Node stalled = group.getNode(group.awaitLeader());
            try {
                stalled.rpc().getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
                Futures.ignoreResult(stalled.log().append(TestGroup.createEntry(-1, 16)));

                await().atMost(TestGroup.TIMEOUT).until(() -> !isRatisLeader(stalled));
                group.commitEntries(1, 16);
            } finally {
                loopPermit.complete(true);
            }
        }
    }

    @Test
    void heartbeatsReachFollowersWhileDataLoopsOfAllNodesAreStalled() throws IOException {
        var loopPermit = new CompletableFuture<Boolean>();
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            // Connections are accepted on the data loops, so every node leads once, which opens all of them.
            for (Member member : group.getMembers(0, 1, 2)) {
                group.callLeader(log -> log.transferLeadership(member.id()));
                await().atMost(TestGroup.TIMEOUT).until(() -> confirmsAllFollowers(group));
            }
            try {
                for (int index = 0; index < 3; index++) {
                    group.getNode(index).rpc().getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
                }

                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> group.getNode(0).rpc().hasStalledLoop() && confirmsAllFollowers(group));
            } finally {
                loopPermit.complete(true);
            }
        }
    }

    @Test
    void slowNodesElectLeader() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.slowIndexes.addAll(List.of(0, 1, 2));

            group.stopNodes(group.awaitLeader());

            group.awaitConvergence();
        }
    }

    private static boolean confirmsAllFollowers(TestGroup group) {
        return IntStream.range(0, 3)
                        .mapToObj(index -> (RatisLog) group.getNode(index).log())
                        .flatMap(RatisLog::listAppenders)
                        .filter(appender -> appender.confirmTerm()
                                .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                                .join())
                        .count()
                == 2;
    }

    private static ElectionTimer getElectionTimer(TestGroup.Node node) {
        return ((RatisLog) node.log()).getRunningMember().getElectionTimer();
    }

    private static boolean isVoteRequestOfFirstMember(Object request) {
        return request instanceof RaftProtocol.VoteRequest vote
                && vote.header().sender().id().equals(new NodeId("n0"));
    }

    /** Unlike {@link ReplicatedLog#isLeader}, this also holds during a transfer. */
    private static boolean isRatisLeader(TestGroup.Node node) {
        return ((RatisLog) node.log())
                .getRunningMember()
                .getDivision()
                .getInfo()
                .isLeader();
    }
}
