package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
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
                founder = node.host()
                        .openLog(1L << 48, group.getMembers(0), true, new ListStateMachine(directory.resolve("state")));
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));

                tickPermits.release(3);

                await().during(Duration.ofSeconds(2))
                        .atMost(TestGroup.TIMEOUT)
                        .failFast(founder::isLeader)
                        .until(() -> !founder.isLeader());
            } finally {
                node.state().onLeaderTick = () -> {};
                tickPermits.release();
            }
            await().atMost(TestGroup.TIMEOUT).until(founder::isLeader);
        }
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
