package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that gets no data, as that of a paused stream, while connecting clients confirm its leader. */
@Execution(ExecutionMode.CONCURRENT)
class NoOpLimitTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "memberCount={0}")
    @ValueSource(ints = {1, 3})
    void stopsAppendingNoOpEntries(int memberCount) throws IOException {
        try (var group = new TestGroup(directory, memberCount)) {
            long dataIndex = group.commitEntries(1, 100);

            confirmLeadership(group, 500);

            // The margin above the limit of 256 is for the entries of elections.
            long noOpIndex = group.callLeader(ReplicatedLog::commitNoOp);
            assertThat(noOpIndex - dataIndex).isLessThan(400);
            // The restart rule needs a committed entry, also beyond the limit.
            assertThat(group.<Long>callLeader(ReplicatedLog::commitNoOp)).isGreaterThan(noOpIndex);
        }
    }

    @Test
    void isolatedLeaderIsNotConfirmedBeyondLimit() throws IOException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            confirmLeadership(group, 300);
            ReplicatedLog leader = group.getNode(group.awaitLeader()).log();

            network.dropsRequestSilently = request -> true;

            assertThat(leader.confirmLeadership()).failsWithin(TestGroup.TIMEOUT);
        }
    }

    private static void confirmLeadership(TestGroup group, int callCount) {
        var remainingCount = new AtomicInteger(callCount);
        group.callLeader(log -> {
            while (remainingCount.get() > 0) {
                log.confirmLeadership().join();
                remainingCount.decrementAndGet();
            }
            return CompletableFuture.completedFuture(true);
        });
    }
}
