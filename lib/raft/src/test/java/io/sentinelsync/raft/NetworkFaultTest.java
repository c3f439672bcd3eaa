package io.sentinelsync.raft;

import static io.sentinelsync.raft.FaultyNetwork.Conditions.NO_LINK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.FaultyNetwork.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Appends entries and no-op entries on every member that claims to lead, while the network fails. No index may ever be reported
 * with two different entries, no no-op entry may precede an acknowledged entry, and the members must converge afterwards.
 */
@Execution(ExecutionMode.CONCURRENT)
class NetworkFaultTest {
    private static final int MEMBER_COUNT = 3;

    private static final int MAX_PENDING_CALLS = 8;

    private enum Fault {
        LOSS,
        DELAY,
        ISOLATED_LEADER,
        LEADER_CANNOT_RECEIVE,
        LEADER_CANNOT_SEND,
        ONE_LINK_CUT,
        PAUSED_LEADER,
        RESTART_DURING_LOSS
    }

    @TempDir
    Path directory;

    /** The hash of every entry that a member has acknowledged, announced or applied, by its index. */
    private final Map<Long, Long> committedHashes = new ConcurrentSkipListMap<>();

    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicLong acknowledgedIndex = new AtomicLong();
    private final Multiset<Integer> pendingAppends = ConcurrentHashMultiset.create();
    private final Multiset<Integer> pendingNoOps = ConcurrentHashMultiset.create();
    private long entrySeed;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("raft.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("raft.seeds", 5));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void agreesOnEveryCommittedEntry(long seed) throws IOException {
        var random = new Random(seed);
        var network = new FaultyNetwork(seed);
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        try (var group = new TestGroup(directory, MEMBER_COUNT, network, this::recordCommit)) {
            ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
            try {
                ScheduledFuture<?> load =
                        writer.scheduleWithFixedDelay(() -> callLeaders(group), 0, 5, TimeUnit.MILLISECONDS);
                for (Fault fault : faults) {
                    injectFault(group, network, fault, random);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300 + random.nextInt(1500)));
                }
                assertThat(load.isDone()).as("the load has failed").isFalse();
            } finally {
                network.setConditions(Conditions.HEALTHY);
                MoreExecutors.shutdownAndAwaitTermination(writer, TestGroup.TIMEOUT);
            }

            assertThat(acknowledgedIndex).hasPositiveValue();
            group.acknowledgedHashes.addAll(committedHashes.values());
            group.awaitConvergence();
            assertThat(violations).isEmpty();
            await("completion of every call")
                    .atMost(TestGroup.TIMEOUT)
                    .until(() -> pendingAppends.isEmpty() && pendingNoOps.isEmpty());
        }
    }

    @Test
    void detectsAcknowledgementOfEntriesThatNoFollowerStored() throws IOException {
        var network = new FaultyNetwork(1);
        network.acknowledgesLostAppends = true;
        try (var group = new TestGroup(directory, MEMBER_COUNT, network, this::recordCommit)) {
            group.awaitConvergence();
            injectFault(group, network, Fault.ISOLATED_LEADER, new Random(1));

            await().atMost(TestGroup.TIMEOUT).untilAsserted(() -> {
                callLeaders(group);
                assertThat(violations)
                        .anyMatch(violation -> violation.startsWith("index="))
                        .anyMatch(violation -> violation.startsWith("noOpIndex="));
            });
        }
    }

    private static void injectFault(TestGroup group, FaultyNetwork network, Fault fault, Random random)
            throws IOException {
        int randomIndex = random.nextInt(MEMBER_COUNT);
        int leaderIndex = group.findLeader().orElse(randomIndex);
        NodeId leader = group.getMembers(leaderIndex).get(0).id();
        NodeId follower =
                group.getMembers((leaderIndex + 1) % MEMBER_COUNT).get(0).id();
        BiPredicate<NodeId, NodeId> fromLeader = (from, to) -> from.equals(leader);
        BiPredicate<NodeId, NodeId> toLeader = (from, to) -> to.equals(leader);
        network.setConditions(
                switch (fault) {
                    case LOSS, RESTART_DURING_LOSS -> new Conditions(0.2 * random.nextDouble(), 10, NO_LINK, NO_LINK);
                    case DELAY -> new Conditions(0.01, 20 + random.nextInt(400), NO_LINK, NO_LINK);
                    case ISOLATED_LEADER -> new Conditions(0, 0, fromLeader.or(toLeader), NO_LINK);
                    case LEADER_CANNOT_RECEIVE -> new Conditions(0, 0, toLeader, NO_LINK);
                    case LEADER_CANNOT_SEND -> new Conditions(0, 0, fromLeader, NO_LINK);
                    case ONE_LINK_CUT ->
                        new Conditions(0, 5, fromLeader.and((from, to) -> to.equals(follower)), NO_LINK);
                    case PAUSED_LEADER -> new Conditions(0, 0, NO_LINK, fromLeader.or(toLeader));
                });
        if (fault == Fault.RESTART_DURING_LOSS) {
            group.stopNodes(randomIndex);
            group.startNodes(randomIndex);
        }
    }

    /** No-op entries have a limit of their own, so that they continue on a deposed leader whose appends are stuck. */
    private void callLeaders(TestGroup group) {
        for (int nodeIndex = 0; nodeIndex < MEMBER_COUNT; nodeIndex++) {
            TestGroup.Node node = group.getNode(nodeIndex);
            if (node != null && node.log().isLeader()) {
                callWithinLimit(pendingNoOps, nodeIndex, () -> checkNoOp(node.log()));
                callWithinLimit(pendingAppends, nodeIndex, () -> appendEntry(node.log()));
            }
        }
    }

    private static void callWithinLimit(
            Multiset<Integer> pendingCalls, int nodeIndex, Supplier<CompletableFuture<?>> call) {
        if (pendingCalls.count(nodeIndex) < MAX_PENDING_CALLS) {
            pendingCalls.add(nodeIndex);
            call.get().whenComplete((result, failure) -> pendingCalls.remove(nodeIndex));
        }
    }

    private CompletableFuture<?> checkNoOp(ReplicatedLog log) {
        long minIndex = acknowledgedIndex.get();
        return log.commitNoOp().thenAccept(noOpIndex -> {
            if (noOpIndex < minIndex) {
                violations.add("noOpIndex=%d precedes acknowledgedIndex=%d".formatted(noOpIndex, minIndex));
            }
        });
    }

    private CompletableFuture<?> appendEntry(ReplicatedLog log) {
        Bytes entry = TestGroup.createEntry(--entrySeed, entrySeed % 40 == 0 ? 700_000 : 200);
        return log.append(entry).thenAccept(result -> {
            long index = Long.parseLong(result.toUtf8());
            recordCommit(index, entry);
            acknowledgedIndex.accumulateAndGet(index, Math::max);
        });
    }

    private void recordCommit(long index, Bytes entry) {
        long hash = entry.computeHash();
        Long earlierHash = committedHashes.putIfAbsent(index, hash);
        if (earlierHash != null && earlierHash != hash) {
            violations.add("index=%d was committed with hash=%x and hash=%x".formatted(index, earlierHash, hash));
        }
    }
}
