package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deposed leader that confirms its term with heartbeats to a follower whose disk has lost the successor's term. */
@Execution(ExecutionMode.CONCURRENT)
class DeposedLeaderTest {
    /** Exceeds the restart rule's grace period. */
    private static final Duration PARTITION_DURATION = Duration.ofMillis(3500);

    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @ParameterizedTest(name = "restoresBackup={0}")
    @ValueSource(booleans = {false, true})
    void followerWithEmptyOrOldDiskDoesNotConfirmDeposedLeader(boolean restoresBackup) throws IOException {
        // A pause of this JVM ends the leader's term too early. Only that repeats the scenario; a failed assertion does
        // not.
        for (int attemptCount = 1; !runScenario(restoresBackup); attemptCount++) {
            assertThat(attemptCount).isLessThan(20);
        }
    }

    /** Returns false if the first leader stepped down before the follower restarted. */
    private boolean runScenario(boolean restoresBackup) throws IOException {
        network.setConditions(FaultyNetwork.Conditions.HEALTHY);
        network.dropsRequestSilently = request -> false;
        var timerRelease = new CountDownLatch(1);
        try (var group =
                new TestGroup(Files.createTempDirectory(directory, "group"), 3, network, (index, entry) -> {})) {
            try {
                group.awaitConvergence();
                group.stopNodes(1);
                group.backUpDisk(1);
                group.startNodes(1);
                group.awaitConvergence();
                // Exceeds the limit of consecutive no-op entries, so that confirmLeadership uses heartbeats.
                for (int noOpCount = 0; noOpCount < 260; noOpCount++) {
                    group.callLeader(ReplicatedLog::commitNoOp);
                }
                group.callLeader(
                        log -> log.transferLeadership(group.getMembers(0).get(0).id()));
                RatisLog deposed = (RatisLog) group.getNode(0).log();
                if (group.awaitLeader() != 0) {
                    return false;
                }
                long deposedTerm = getTerm(deposed);
                suppressStepDown(group.getNode(0), timerRelease);

                cutLinks("n0-n1", "n0-n2");
                await().atMost(TestGroup.TIMEOUT)
                        .untilAsserted(() -> assertThat(List.of(1, 2))
                                .anySatisfy(index -> assertThat(
                                                group.getNode(index).log().append(TestGroup.createEntry(-1, 100)))
                                        .succeedsWithin(Duration.ofSeconds(5))));
                group.stopNodes(1);
                if (restoresBackup) {
                    group.restoreDisk(1);
                } else {
                    group.wipeDisk(1);
                }
                cutLinks("n0-n2", "n1-n2");
                if (!deposed.isLeader() || getTerm(deposed) != deposedTerm) {
                    return false;
                }
                group.startNodes(1);

                long partitionEndNanos = System.nanoTime() + PARTITION_DURATION.toNanos();
                await().atMost(TestGroup.TIMEOUT).until(() -> {
                    assertNotConfirmed(deposed, deposedTerm);
                    return System.nanoTime() - partitionEndNanos > 0;
                });
                // An empty follower starts only after it has compared its log with that of n2. Only the probe carries
                // the term.
                network.dropsRequestSilently = request -> request instanceof RaftProtocol.VoteRequest
                        || (request instanceof RaftProtocol.AppendRequest append
                                && group.getMembers(2).contains(append.header().sender()));
                cutLinks("n0-n2");
                await().atMost(TestGroup.TIMEOUT).until(() -> {
                    assertNotConfirmed(deposed, deposedTerm);
                    return !deposed.isLeader() || getTerm(deposed) > deposedTerm;
                });
                return true;
            } finally {
                timerRelease.countDown();
            }
        }
    }

    /** A follower with an old disk can elect {@code deposed} again. That term is unverified, so a stream serves no head in it. */
    private static void assertNotConfirmed(RatisLog deposed, long deposedTerm) {
        if (deposed.confirmLeadership()
                .handle((unused, failure) -> failure == null)
                .join()) {
            assertThat(getTerm(deposed)).as("confirmed term").isGreaterThan(deposedTerm);
            assertThat(deposed.isRecoveryUnverified()).isTrue();
        }
    }

    private static long getTerm(RatisLog log) {
        return log.getRunningMember().getDivision().getInfo().getCurrentTerm();
    }

    /** Blocks the timer of {@code node} and disables its quorum checks, so that only a message with a higher term deposes it. */
    private static void suppressStepDown(TestGroup.Node node, CountDownLatch timerRelease) {
        RatisMember member = ((RatisLog) node.log()).getRunningMember();
        node.state().onLeaderTick = () -> {
            while (!Uninterruptibles.awaitUninterruptibly(timerRelease, Duration.ofMillis(10))) {
                member.getAppenders().forEach(appender -> appender.getFollower().updateLastRpcResponseTime());
            }
        };
    }

    /** Cuts {@code links} in both directions and restores all others. */
    private void cutLinks(String... links) {
        List<String> cutLinks = List.of(links);
        network.setConditions(new FaultyNetwork.Conditions(
                0,
                0,
                (from, to) -> cutLinks.contains(from.value() + "-" + to.value())
                        || cutLinks.contains(to.value() + "-" + from.value()),
                FaultyNetwork.Conditions.NO_LINK));
    }
}
