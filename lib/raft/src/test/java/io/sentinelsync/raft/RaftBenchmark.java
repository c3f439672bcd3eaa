package io.sentinelsync.raft;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of three benchmark processes on loopback. It appends to the groups that it leads and prints a line every five
 * seconds, and one for its first commit after each election.
 *
 * <p>Arguments: node index, base port, directory, group count, entry bytes, entries per second and group. A rate of 0
 * keeps sixteen entries in flight instead.
 */
public final class RaftBenchmark {
    record Group(BooleanSupplier isLeader, Function<Bytes, CompletableFuture<?>> appender) {}

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private RaftBenchmark() {}

    public static void main(String[] arguments) {
        int nodeIndex = Integer.parseInt(arguments[0]);
        int basePort = Integer.parseInt(arguments[1]);
        List<Member> members = IntStream.range(0, 3)
                .mapToObj(index -> new Member(new NodeId("n" + index), new Address("127.0.0.1", basePort + index)))
                .collect(Collectors.toCollection(ArrayList::new));
        RaftHost host = RaftHost.start(
                members.get(nodeIndex).id(),
                Path.of(arguments[2]),
                Rpc.start(RpcSettings.forLoopback(basePort + nodeIndex)),
                Throwable::printStackTrace);
        List<Group> groups = new ArrayList<>();
        for (int groupId = 1; groupId <= Integer.parseInt(arguments[3]); groupId++) {
            ReplicatedLog log = host.openLog(groupId, members, true, new DiscardingStateMachine());
            NodeId preferred = members.get(0).id();
            // Spreads the leaders evenly, whoever won the first election.
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(() -> log.transferLeadership(preferred));
            groups.add(new Group(log::isLeader, log::append));
            Collections.rotate(members, 1);
        }
        runLoad(groups, Integer.parseInt(arguments[4]), Integer.parseInt(arguments[5]));
    }

    static void runLoad(List<Group> groups, int entryBytes, int rate) {
        Bytes entry = TestGroup.createEntry(0, entryBytes);
        var latencies = new AtomicReference<>(new ConcurrentLinkedQueue<Long>());
        var window = new Semaphore(rate == 0 ? 16 : Integer.MAX_VALUE);
        boolean[] wasLeader = new boolean[groups.size()];
        long dueNanos = System.nanoTime();
        long reportNanos = dueNanos + REPORT_INTERVAL_NANOS;
        Duration reportedCpu = Duration.ZERO;
        for (int index = 0; ; index = (index + 1) % groups.size()) {
            dueNanos = rate == 0 ? System.nanoTime() : dueNanos + 1_000_000_000L / rate / groups.size();
            boolean isLeader = groups.get(index).isLeader.getAsBoolean();
            boolean isElected = isLeader && !wasLeader[index];
            wasLeader[index] = isLeader;
            if (isLeader || index == 0) {
                LockSupport.parkNanos(rate == 0 && !isLeader ? 10_000_000 : dueNanos - System.nanoTime());
            }
            if (isLeader) {
                window.acquireUninterruptibly();
                long startNanos = Math.min(dueNanos, System.nanoTime());
                groups.get(index)
                        .appender
                        .apply(entry)
                        .whenComplete((result, failure) -> window.release())
                        .thenRun(() -> {
                            latencies.get().add(System.nanoTime() - startNanos);
                            if (isElected) {
                                System.out.println("first commit at " + System.currentTimeMillis());
                            }
                        });
            }
            if (System.nanoTime() > reportNanos) {
                Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
                printReport(latencies.getAndSet(new ConcurrentLinkedQueue<>()), cpu.minus(reportedCpu));
                reportedCpu = cpu;
                reportNanos += REPORT_INTERVAL_NANOS;
            }
        }
    }

    private static void printReport(Collection<Long> latencyNanos, Duration cpu) {
        double[] millis = Stream.concat(Stream.of(0L), latencyNanos.stream())
                .mapToDouble(nanos -> nanos / 1e6)
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "entries=%d p50=%.2f p99=%.2f max=%.2f cpuMillis=%d%n",
                millis.length - 1,
                millis[millis.length / 2],
                millis[millis.length * 99 / 100],
                millis[millis.length - 1],
                cpu.toMillis());
    }

    private static final class DiscardingStateMachine implements LogStateMachine {
        private long index;

        @Override
        public long getDurableIndex() {
            return index;
        }

        @Override
        public Bytes apply(long entryIndex, Bytes entry) {
            index = entryIndex;
            return Bytes.EMPTY;
        }

        @Override
        public long flush() {
            return index;
        }

        @Override
        public long writeRaftSnapshot(Path directory) {
            return index;
        }

        @Override
        public void installRaftSnapshot(Path directory) {}

        @Override
        public void reset() {}
    }
}
