package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Fails when Ratis changes behavior that this module relies on and that its API does not promise. */
class RatisInternalsTest {
    @TempDir
    Path directory;

    /** The classes whose behavior no test can fully check: the name, the start of its SHA-256, and what depends on it. */
    static Stream<Arguments> listReviewedClasses() {
        return Stream.of(
                Arguments.of(
                        "impl/RaftServerImpl",
                        "ac582de7a106",
                        "InboundHandler: a follower appends outside the server lock, a refusal needs no other thread, and STARTING ends only with a heartbeat"),
                Arguments.of(
                        "impl/LeaderStateImpl",
                        "71ba15c0a793",
                        "LeaderOperations and RemovalGate: the steps of a membership change, and the promotion of a joining member, and that each stop of a leader calls notifyNotLeader; PipelinedAppender: what a reply advances"),
                Arguments.of(
                        "impl/LeaderElection",
                        "3db2dcdb9351",
                        "RatisTransport: a candidate awaits its calls, ignores the vote of an empty member, and leads only if it is still a candidate under the server lock, where RatisMember checks its votes"),
                Arguments.of(
                        "impl/VoteContext",
                        "6ac1abcc18dd",
                        "ElectionTimer and InboundHandler: the conditions under which a vote or a pre-vote is granted, also to a request in the voter's own name"),
                Arguments.of(
                        "impl/FollowerState",
                        "484ae2ad2da3",
                        "ElectionTimer: the election timeout is sampled once for each random interval"),
                Arguments.of(
                        "impl/FollowerInfoImpl",
                        "2fea6be59b88",
                        "RatisQuorumCheck: lastRpcResponseTime decides whether the leader has a majority"),
                Arguments.of(
                        "impl/RaftServerProxy",
                        "8fa50b31f228",
                        "RatisSettings: the pause monitor reads the step-down wait time before the state machine registry is called"),
                Arguments.of(
                        "impl/StateMachineUpdater",
                        "d797d9d5fb78",
                        "StateMachineAdapter: one thread applies entries, also while the server closes"),
                Arguments.of(
                        "raftlog/segmented/SegmentedRaftLog",
                        "21df56cd448d",
                        "CacheEviction: close joins the eviction thread under the write lock"),
                Arguments.of(
                        "raftlog/segmented/SegmentedRaftLogWorker",
                        "8fb4faf651c9",
                        "QuorumTracker and InboundHandler: the flush index and the future of an append follow the sync; PipelinedAppender: each sync wakes the commit thread"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listReviewedClasses")
    void classIsUnchangedSinceItsReview(String className, String reviewedHash, String assumption) throws IOException {
        String hash = Resources.asByteSource(Resources.getResource("org/apache/ratis/server/" + className + ".class"))
                .hash(Hashing.sha256())
                .toString();

        assertThat(hash)
                .as("%s has changed. Before updating its hash, check the assumption of %s", className, assumption)
                .startsWith(reviewedHash);
    }

    @Test
    void logWorkerSyncsBeforeItAdvancesTheFlushIndex() {
        RaftProperties properties = RatisSettings.createProperties(directory, 1 << 20, false);

        assertThat(RaftServerConfigKeys.Log.unsafeFlushEnabled(properties)).isFalse();
        assertThat(RaftServerConfigKeys.Log.asyncFlushEnabled(properties)).isFalse();
    }

    /** {@link LeaderOperations} holds that monitor to keep other records out from between an entry's fragments. */
    @Test
    void leaderAppendsUnderTheMonitorOfTheDivision() throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            RatisMember member = getLeaderMember(group);
            RaftLog ratisLog = member.getDivision().getRaftLog();
            var caller = new Thread(() -> member.getLeaderOperations().commitNoOp());
            long nextIndex = ratisLog.getNextIndex();

            synchronized (member.getDivision()) {
                caller.start();
                await().atMost(TestGroup.TIMEOUT).until(() -> caller.getState() == Thread.State.BLOCKED);
                assertThat(ratisLog.getNextIndex()).isEqualTo(nextIndex);
            }

            caller.join();
            assertThat(ratisLog.getNextIndex()).isEqualTo(nextIndex + 1);
        }
    }

    /** {@link PipelinedAppender} needs this for a follower that returns with an old disk. */
    @Test
    void snapshotIndexLowersTheMatchIndex() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            PipelinedAppender appender = getLeaderMember(group).getAppenders().get(0);
            FollowerInfo follower = appender.getFollower();
            appender.stopAsync().join();
            await().atMost(TestGroup.TIMEOUT).untilAsserted(() -> {
                follower.updateMatchIndex(1);

                follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);

                assertThat(follower.getMatchIndex()).isEqualTo(RaftLog.INVALID_LOG_INDEX);
            });
        }
    }

    /** {@link ClosedSegmentReader} parses the files, and {@link LogMaintenance} predicts which of them a purge deletes. */
    @Test
    void segmentsHaveTheExpectedFormatAndArePurgedAtTheirLastIndex() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.getNode(0).state().purgeHold = 0;
            long lastIndex = group.commitEntries(5, 4 << 20);
            RatisMember member = getLeaderMember(group);
            List<Long> firstIndexes = List.copyOf(group.listSegments(0).keySet());
            var reader = new ClosedSegmentReader(member.getGroup().getDirectory());

            for (long index = 0; index < firstIndexes.get(2); index++) {
                assertThat(reader.readRecord(index, lastIndex)).isEqualTo(member.readRecord(index));
            }
            member.getDivision().getRaftLog().purge(firstIndexes.get(1) - 1).join();

            assertThat(group.listSegments(0).keySet())
                    .isEqualTo(Set.copyOf(firstIndexes.subList(1, firstIndexes.size())));
        }
    }

    /** Ratis drops the entries that are queued for the disk when it closes, so they must not count. */
    @Test
    @ResourceLock("SegmentedRaftLogWorker.runWorker") // Ratis keeps one injection for each name in a JVM.
    void wipedMemberIsCaughtUpOnlyOnceItsLogIsSynced() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            int follower = (group.awaitLeader() + 1) % 3;
            String memberId =
                    getMember(group, follower).getDivision().getMemberId().toString();
            group.stopNodes(follower);
            group.wipeDisk(follower);
            var workerStart = new CompletableFuture<Boolean>();
            CodeInjectionForTesting.put(
                    "SegmentedRaftLogWorker.runWorker",
                    (localId, remoteId, arguments) ->
                            Thread.currentThread().getName().contains(memberId) && workerStart.join());
            try {
                group.startNodes(follower);
                await().atMost(TestGroup.TIMEOUT)
                        .ignoreException(ServiceException.class)
                        .until(() -> getMember(group, follower).isCaughtUp());

                assertThat(group.getNode(follower).log().isCaughtUp()).isFalse();
                // What the member acknowledged before it lost its disk no longer counts towards a majority.
                assertThat(getLeaderMember(group).getAppenders())
                        .filteredOn(appender -> appender.getMember()
                                .equals(group.getMembers(follower).get(0)))
                        .extracting(PipelinedAppender::getMatchIndex)
                        .containsExactly(RaftLog.INVALID_LOG_INDEX);
            } finally {
                workerStart.complete(true);
            }
            await().atMost(TestGroup.TIMEOUT).until(group.getNode(follower).log()::isCaughtUp);
        }
    }

    @Test
    void entryOfOneFragmentIsNotCopied() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            Bytes entry = TestGroup.createEntry(1, 1000).slice(100, 900);
            long index =
                    Long.parseLong(group.callLeader(log -> log.append(entry)).toUtf8());

            Bytes stored = Fragments.joinEntry(
                    getLeaderMember(group).readRecord(index), unused -> LogEntryProto.getDefaultInstance());

            assertThat(stored).isEqualTo(entry);
            assertThat(stored.array()).isSameAs(entry.array());
        }
    }

    private static RatisMember getLeaderMember(TestGroup group) {
        return getMember(group, group.awaitLeader());
    }

    static RatisMember getMember(TestGroup group, int nodeIndex) {
        return ((RatisLog) group.getNode(nodeIndex).log()).getRunningMember();
    }
}
