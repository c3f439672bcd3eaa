package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.sentinelsync.core.ServiceException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    /** Its event loop runs tasks only on demand. */
    private final EmbeddedChannel channel = new EmbeddedChannel();

    private long nowNanos;
    private final RequestQueue queue = new RequestQueue(channel.eventLoop(), () -> nowNanos);

    @Test
    void refusesRequestsOnlyWhileLongQueueIsOld() {
        CompletableFuture<Void> first = queue.awaitStart(100);
        nowNanos += RequestQueue.MAX_WAIT_NANOS + 1;
        for (int count = 1; count < RequestQueue.MIN_OVERLOAD_LENGTH; count++) {
            assertThat(queue.awaitStart(100)).isNotDone();
        }
        assertRefused(queue.awaitStart(100));

        runQueue();
        assertThat(first).isCompleted();
        assertThat(queue.awaitStart(100)).isNotDone();
    }

    @Test
    void refusesRequestsOnlyWhileQueueIsLarge() {
        assertThat(queue.awaitStart(RequestQueue.MAX_QUEUED_BYTES)).isNotDone();
        assertRefused(queue.awaitStart(100));

        runQueue();
        assertThat(queue.awaitStart(100)).isNotDone();
    }

    private void runQueue() {
        while (queue.hasWork()) {
            channel.runPendingTasks();
        }
    }

    private static void assertRefused(CompletableFuture<Void> start) {
        assertThat(start.handle(
                        (ignored, failure) -> ServiceException.from(failure).getCode()))
                .isCompletedWithValue("LIMIT_EXCEEDED");
    }
}
