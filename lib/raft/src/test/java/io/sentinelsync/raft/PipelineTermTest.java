package io.sentinelsync.raft;

import static io.sentinelsync.raft.RatisInternalsTest.getMember;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A pipeline of 1000 appends must not end its leader's term. {@link ReplicatedLogTest} checks the order across elections. */
@Execution(ExecutionMode.CONCURRENT)
class PipelineTermTest {
    @TempDir
    Path directory;

    /** Runs one pipeline in the directory {@code arguments[0]}, with a failure timeout that the machine's load does not reach. */
    public static void main(String[] arguments) throws IOException {
        FailureTimeouts.applySetting(FailureTimeouts.MAX_SETTING);
        assertThat(commitPipeline(Path.of(arguments[0])))
                .as("one leader committed every entry")
                .isTrue();
        checkHeartbeatsBypassFullWindow(Path.of(arguments[0], "stalled"));
        checkHeartbeatsBypassUnsyncedEntries(Path.of(arguments[0], "unsynced"));
        System.exit(0);
    }

    /** Uses a child JVM, because the failure timeout applies to a whole process. */
    @Test
    void keepsLeaderWithMaxFailureTimeout() throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PipelineTermTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            boolean hasExited = process.waitFor(3 * TestGroup.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(hasExited && process.exitValue() == 0)
                    .as("output=%s", Files.readString(outputFile))
                    .isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /**
     * Load can cause an election in some of the groups. A pipeline that delays the heartbeats causes one in each, and so do
     * saturated cores. bin/test therefore runs this tag while no other test runs.
     */
    @Test
    @Tag("raft-on-idle-cores")
    void keepsLeaderWithDefaultFailureTimeout() throws IOException {
        for (int attemptCount = 1; !commitPipeline(directory.resolve("group" + attemptCount)); attemptCount++) {
            assertThat(attemptCount)
                    .as("pipelines that an election interrupted")
                    .isLessThan(10);
        }
    }

    @Test
    void sendsHeartbeatsOnConnectionWithoutEntries() {
        assertThat(RaftProtocol.HEARTBEAT.trafficClass())
                .isNotIn(RaftProtocol.APPEND.trafficClass(), RaftProtocol.APPEND_BULK.trafficClass());
    }

    /** One follower never syncs its entries, so it answers no heartbeat that waits for them, whatever the timeout. */
    private static void checkHeartbeatsBypassUnsyncedEntries(Path groupDirectory) throws IOException {
        try (var group = new TestGroup(groupDirectory, 3)) {
            group.awaitConvergence();
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            String memberId =
                    getMember(group, follower).getDivision().getMemberId().toString();
            group.stopNodes(follower);
            var syncGate = new CompletableFuture<Boolean>();
            CodeInjectionForTesting.put(
                    "SegmentedRaftLogWorker.runWorker",
                    (localId, remoteId, arguments) ->
                            Thread.currentThread().getName().contains(memberId) && syncGate.join());
            try {
                group.startNodes(follower);
                long lastIndex = group.commitEntries(10, 100_000);
                await().atMost(TestGroup.TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> getMember(group, follower)
                                        .getDivision()
                                        .getRaftLog()
                                        .getNextIndex()
                                > lastIndex);
                PipelinedAppender appender = getMember(group, leader).getAppenders().stream()
                        .filter(candidate -> candidate
                                .getMember()
                                .equals(group.getMembers(follower).get(0)))
                        .findFirst()
                        .orElseThrow();

                assertThat(appender.confirmTerm().join()).isTrue();
                assertThat(appender.getMatchIndex()).isLessThan(lastIndex);
            } finally {
                syncGate.complete(true);
            }
        }
    }

    /** The followers never answer a request with entries, so the window stays full, and only heartbeats can keep the term. */
    private static void checkHeartbeatsBypassFullWindow(Path groupDirectory) throws IOException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(groupDirectory, 3, network, (index, entry) -> {})) {
            group.commitEntries(1, 100);
            ReplicatedLog log = group.getNode(group.awaitLeader()).log();
            var heartbeatCount = new AtomicInteger();
            network.dropsRequestSilently = request -> request instanceof RaftProtocol.AppendRequest append
                    && append.body().getEntriesCount() > 0;
            List<CompletableFuture<Bytes>> results = IntStream.range(0, 40)
                    .mapToObj(seed -> log.append(TestGroup.createEntry(-seed, 400_000)))
                    .toList();
            network.dropsReplySilently = request -> {
                if (request instanceof RaftProtocol.AppendRequest) {
                    heartbeatCount.incrementAndGet();
                }
                return false;
            };

            await().atMost(TestGroup.TIMEOUT).until(() -> heartbeatCount.get() >= 100);

            assertThat(log.isLeader()).isTrue();
            assertThat(results).noneMatch(CompletableFuture::isDone);
        }
    }

    /** Returns false if the first leader of a new group loses its leadership before it has committed every entry. */
    private static boolean commitPipeline(Path groupDirectory) throws IOException {
        try (var group = new TestGroup(groupDirectory, 3)) {
            List<Bytes> entries = IntStream.range(0, 1000)
                    .mapToObj(seed -> TestGroup.createEntry(-seed, seed % 100 == 0 ? 400_000 : 100))
                    .toList();
            TestGroup.Node leader = group.getNode(group.awaitLeader());
            leader.state().purgeHold = 0;
            ReplicatedLog log = leader.log();
            List<CompletableFuture<Bytes>> results =
                    entries.stream().map(log::append).toList();
            try {
                for (int index = 0; index < entries.size(); index++) {
                    long logIndex = Long.parseLong(results.get(index).join().toUtf8());
                    assertThat(log.readEntry(logIndex)).isEqualTo(entries.get(index));
                    group.acknowledgedHashes.add(entries.get(index).computeHash());
                }
                assertThat(log.readEntry(log.commitNoOp().join())).isNull();
            } catch (CompletionException e) {
                assertThat(e).matches(failure -> ServiceException.hasCode(failure, RaftError.NOT_LEADER));
                return false;
            }
            group.awaitConvergence();
            return true;
        }
    }
}
