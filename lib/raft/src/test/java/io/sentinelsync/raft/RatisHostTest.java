package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisHostTest {
    @Test
    void pauseDoesNotShortenFoundersWaitForContact(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            TestGroup.Node node = group.getNode(group.awaitLeader());
            var tickPermits = new Semaphore(0);
            node.state().onLeaderTick = tickPermits::acquireUninterruptibly;
            ReplicatedLog founder;
            try {
                await().atMost(TestGroup.TIMEOUT).until(tickPermits::hasQueuedThreads);
                // The wait of this log ends with the ticks after the pause, so its election shows that they have taken
                // effect.
                ReplicatedLog earlierFounder = openFounder(group, node, 2L << 48, directory.resolve("earlier"));
                runTicks(tickPermits, MemberSupervisor.CONTACT_WAIT_TICKS - 1);
                founder = openFounder(group, node, 1L << 48, directory.resolve("state"));
                // The pause of the host's timer, which is longer than the wait for contact.
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));

                runTicks(tickPermits, 3);

                await().atMost(TestGroup.TIMEOUT).until(earlierFounder::isLeader);
                assertThatThrownBy(() -> founder.readEntry(0))
                        .matches(failure -> ServiceException.hasCode(failure, RaftError.LOG_RECOVERING));
            } finally {
                node.state().onLeaderTick = () -> {};
                tickPermits.release();
            }
            await().atMost(TestGroup.TIMEOUT).until(founder::isLeader);
        }
    }

    private static ReplicatedLog openFounder(TestGroup group, TestGroup.Node node, long groupId, Path stateDirectory)
            throws IOException {
        return node.host().openLog(groupId, group.getMembers(0), true, new ListStateMachine(stateDirectory));
    }

    /** Returns when the timer has run {@code tickCount} ticks and is blocked again. */
    private static void runTicks(Semaphore tickPermits, int tickCount) {
        tickPermits.release(tickCount);
        await().atMost(TestGroup.TIMEOUT)
                .until(() -> tickPermits.availablePermits() == 0 && tickPermits.hasQueuedThreads());
    }

    @Test
    void poolQueuesTasksBeyondItsThreadLimit() {
        Executor pool = RatisHost.createPool(8);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        var release = new CompletableFuture<Boolean>();
        Runnable task = () -> {
            threads.add(Thread.currentThread());
            release.join();
        };

        List<CompletableFuture<Void>> results = Stream.generate(() -> CompletableFuture.runAsync(task, pool))
                .limit(100)
                .toList();
        await().atMost(TestGroup.TIMEOUT).until(() -> threads.size() >= 8);
        release.complete(true);

        results.forEach(CompletableFuture::join);
        assertThat(threads).hasSize(8);
    }
}
