package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts, disk losses, transfers and member replacements, drawn at random while entries are in flight. */
class RandomFaultTest {
    private static final long SEED = Long.getLong("raft.seed", 1);
    private static final int FAULT_COUNT = Integer.getInteger("raft.faults", 8);

    private final List<Integer> voters = new ArrayList<>(List.of(0, 1, 2));
    private final Map<Long, Long> acknowledgedHashes = new ConcurrentSkipListMap<>();
    private final AtomicInteger reusedIndexCount = new AtomicInteger();
    private final Semaphore window = new Semaphore(16);
    private int spareNode = 3;
    private long entrySeed;

    @Test
    void keepsEveryAcknowledgedEntry(@TempDir Path directory) throws IOException {
        var random = new Random(SEED);
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
        try (var group = new TestGroup(directory, 3)) {
            try {
                writer.scheduleWithFixedDelay(() -> appendEntry(group), 0, 5, TimeUnit.MILLISECONDS);
                for (int count = 0; count < FAULT_COUNT; count++) {
                    long index = group.callLeader(ReplicatedLog::commitNoOp);
                    await("catch-up before fault %d of seed=%d".formatted(count, SEED))
                            .atMost(TestGroup.TIMEOUT)
                            .until(() -> voters.stream()
                                    .allMatch(
                                            voter -> group.getNode(voter).log().getAppliedIndex() >= index));
                    Collections.shuffle(voters, random);
                    injectFault(group, random.nextInt(6));
                }
            } finally {
                MoreExecutors.shutdownAndAwaitTermination(writer, TestGroup.TIMEOUT);
            }
            group.acknowledgedHashes.addAll(acknowledgedHashes.values());
            group.awaitConvergence();
            assertThat(acknowledgedHashes).isNotEmpty();
            assertThat(reusedIndexCount).hasValue(0);
            await("completion of every append").until(() -> window.availablePermits() == 16);
        }
    }

    private void injectFault(TestGroup group, int kind) throws IOException {
        int target = voters.get(0);
        switch (kind) {
            case 0, 1, 2 -> {
                int[] restarted = voters.stream()
                        .limit(kind + 1L)
                        .mapToInt(Integer::intValue)
                        .toArray();
                group.stopNodes(restarted);
                group.startNodes(restarted);
            }
            case 3 -> {
                group.stopNodes(target);
                group.wipeDisk(target);
                group.startNodes(target);
            }
            case 4 -> group.callLeader(log -> log.transferLeadership(new NodeId("n" + target)));
            default -> {
                group.stopNodes(target);
                group.wipeDisk(target);
                group.startNodes(spareNode);
                spareNode = voters.set(0, spareNode);
                group.callLeader(log -> log.setMembers(group.getMembers(voters.get(0), voters.get(1), voters.get(2))));
            }
        }
    }

    private void appendEntry(TestGroup group) {
        Optional<TestGroup.Node> leader = group.findLeader().map(group::getNode);
        if (leader.isPresent() && window.tryAcquire()) {
            Bytes entry = TestGroup.createEntry(--entrySeed, entrySeed % 50 == 0 ? 2_500_000 : 200);
            leader.get()
                    .log()
                    .append(entry)
                    .thenAccept(index -> {
                        if (acknowledgedHashes.put(Long.parseLong(index.toUtf8()), entry.computeHash()) != null) {
                            reusedIndexCount.incrementAndGet();
                        }
                    })
                    .whenComplete((result, failure) -> window.release());
        }
    }
}
