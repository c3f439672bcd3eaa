package io.sentinelsync.gateway.transport;

import static io.sentinelsync.gateway.transport.KeepaliveTimer.TICK_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeepaliveTimerTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Random random = new Random(1);
    private final Map<Client, Long> deadlinesByClient = new HashMap<>();
    private long nowNanos;
    private final KeepaliveTimer timer = new KeepaliveTimer(channel.eventLoop(), () -> nowNanos);
    private long maxEarlinessNanos;
    private int runCount;

    @Test
    void runsEachTaskAtTheLastTickBeforeItsDeadline() {
        channel.freezeTime();
        List<Client> clients = Stream.generate(Client::new).limit(200).toList();
        for (int tick = 0; tick < 2_000; tick++) {
            random.ints(5, 0, clients.size())
                    .forEach(index -> clients.get(index).scheduleOrCancel());
            advanceTick();
            assertThat(deadlinesByClient.values()).allMatch(deadline -> deadline >= nowNanos + TICK_NANOS);
        }
        assertThat(runCount).isGreaterThan(5_000);
        assertThat(maxEarlinessNanos).isLessThan(TICK_NANOS);

        clients.forEach(client -> client.entry.cancel());
        advanceTick();
        assertThat(channel.runScheduledPendingTasks())
                .as("the delay of the next tick")
                .isEqualTo(-1);
    }

    private void advanceTick() {
        nowNanos += TICK_NANOS;
        channel.advanceTimeBy(TICK_NANOS, NANOSECONDS);
        channel.runScheduledPendingTasks();
    }

    private final class Client {
        final KeepaliveTimer.Entry entry = timer.new Entry(this::runTask);

        void scheduleOrCancel() {
            if (random.nextInt(4) == 0) {
                entry.cancel();
                deadlinesByClient.remove(this);
            } else {
                long delayNanos = random.nextLong(TICK_NANOS, 30 * TICK_NANOS);
                entry.schedule(delayNanos);
                deadlinesByClient.put(this, nowNanos + delayNanos);
            }
        }

        private void runTask() {
            // The timer logs a task's exception, so a cancelled entry is reported as a very early one.
            maxEarlinessNanos =
                    Math.max(maxEarlinessNanos, deadlinesByClient.getOrDefault(this, Long.MAX_VALUE) - nowNanos);
            runCount++;
            scheduleOrCancel();
        }
    }
}
