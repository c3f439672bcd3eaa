package io.sentinelsync.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sentinelsync.cluster.Slowness;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Feeds a {@link SlowNodeDetector} with the delays of a timer, and publishes its result in {@link SlowNodes}. The timer is on the
 * liveness loop, because the delay of a data loop grows with the groups that the node leads, and would follow them to the next node.
 * It asks other replicators for their delays only while that timer is late. Thread-safe.
 */
final class SlowNodeMonitor implements AutoCloseable {
    /** Returns nanoseconds. Needs {@link FeatureLevel#LEVEL_6}. */
    private static final RpcMethod<Boolean, Long> GET_DELAY = new RpcMethod<>(
            "cluster.getDelay", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(Long.class));

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_ASKED_COUNT = 7;

    private final Rpc rpc;
    private final NodeId nodeId;
    private final Metadata metadata;
    private final Predicate<NodeId> isAlive;
    private final SlowNodeDetector detector = new SlowNodeDetector(System.nanoTime());
    private volatile boolean isClosed;

    /** Confined to the liveness loop. */
    private CompletableFuture<?> runningUpdate = completedFuture(null);

    SlowNodeMonitor(NodeId nodeId, Rpc rpc, Metadata metadata, Predicate<NodeId> isAlive) {
        this.rpc = rpc;
        this.nodeId = nodeId;
        this.metadata = metadata;
        this.isAlive = isAlive;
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
        PeriodicTasks.scheduleOnce(rpc.getLivenessLoop(), () -> recordSample(dueNanos), intervalNanos, NANOSECONDS);
    }

    private void recordSample(long dueNanos) {
        if (isClosed) {
            return;
        }
        long nowNanos = System.nanoTime();
        scheduleSample();
        MetadataView view = metadata.getView();
        if (detector.recordDelay(nowNanos - dueNanos, nowNanos) && view.isEnabled(FeatureLevel.LEVEL_6)) {
            compareWithPeers(view);
        }
        boolean isSlow = findSlowness().isPresent();
        if (isSlow != SlowNodes.isSlow(view, nodeId) && runningUpdate.isDone()) {
            runningUpdate = metadata.update((latest, changes) -> SlowNodes.setSlow(latest, changes, nodeId, isSlow));
        }
    }

    private void compareWithPeers(MetadataView view) {
        List<NodeRecord> candidates = view.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR) && !node.id().equals(nodeId) && isAlive.test(node.id()))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(candidates);
        int askedCount = Math.min(candidates.size(), MAX_ASKED_COUNT);
        Futures.onSuccess(
                Futures.collectResults(candidates.stream()
                        .limit(askedCount)
                        .map(peer -> rpc.call(peer.address(), GET_DELAY, true, TIMEOUT))),
                delaysNanos -> detector.recordPeerDelays(delaysNanos, askedCount, System.nanoTime()));
    }
}
