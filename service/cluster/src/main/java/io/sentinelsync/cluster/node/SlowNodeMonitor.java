package io.sentinelsync.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.cluster.Slowness;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Feeds a {@link SlowNodeDetector} with the delays of a timer on the control loop. It sends messages only while that timer is
 * late. Thread-safe.
 */
final class SlowNodeMonitor implements AutoCloseable {
    /** Returns nanoseconds. Needs {@link FeatureLevel#LEVEL_6}. */
    private static final RpcMethod<Boolean, Long> GET_DELAY = new RpcMethod<>(
            "cluster.getDelay", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(Long.class));

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_ASKED_COUNT = 7;

    private final Rpc rpc;
    private final Supplier<List<NodeRecord>> peers;
    private final SlowNodeDetector detector = new SlowNodeDetector(System.nanoTime());
    private volatile boolean isClosed;

    /** {@code peers} lists the nodes with which this one can compare itself. */
    SlowNodeMonitor(Rpc rpc, Supplier<List<NodeRecord>> peers) {
        this.rpc = rpc;
        this.peers = peers;
        rpc.register(
                GET_DELAY,
                unused -> completedFuture(detector.findReportedDelayNanos().orElse(Long.MAX_VALUE)));
        scheduleSample();
    }

    Optional<Slowness> findSlowness() {
        return detector.findSlowness(System.nanoTime());
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void scheduleSample() {
        long intervalNanos = SlowNodeDetector.drawSampleIntervalNanos(ThreadLocalRandom.current());
        long dueNanos = System.nanoTime() + intervalNanos;
        PeriodicTasks.scheduleOnce(rpc.getControlLoop(), () -> recordSample(dueNanos), intervalNanos, NANOSECONDS);
    }

    private void recordSample(long dueNanos) {
        if (isClosed) {
            return;
        }
        long nowNanos = System.nanoTime();
        scheduleSample();
        if (detector.recordDelay(nowNanos - dueNanos, nowNanos)) {
            compareWithPeers();
        }
    }

    private void compareWithPeers() {
        List<NodeRecord> candidates = new ArrayList<>(peers.get());
        Collections.shuffle(candidates);
        int askedCount = Math.min(candidates.size(), MAX_ASKED_COUNT);
        Futures.onSuccess(
                Futures.collectResults(candidates.stream()
                        .limit(askedCount)
                        .map(peer -> rpc.call(peer.address(), GET_DELAY, true, TIMEOUT))),
                delaysNanos -> detector.recordPeerDelays(delaysNanos, askedCount, System.nanoTime()));
    }
}
