package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RatisHostTest {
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
