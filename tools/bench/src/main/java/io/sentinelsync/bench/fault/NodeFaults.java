package io.sentinelsync.bench.fault;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.Action.Peer;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;

/** Applies faults to the processes of a local cluster. Each method blocks until its fault has ended. Thread-safe. */
public final class NodeFaults {
    /** Blocks the traffic between the generator's tablets and a node. */
    public interface TabletNetwork {
        void blockNode(String nodeId, Action.Direction direction, long untilMicros);
    }

    private final LocalCluster cluster;
    private final Instrumentation instrumentation;
    private final TabletNetwork tablets;
    /** Held while a fault has stopped or paused the node. */
    private final Map<NodeId, ReentrantLock> processLocks = new ConcurrentHashMap<>();

    private final Set<NodeId> permanentlyStoppedNodes = ConcurrentHashMap.newKeySet();

    public NodeFaults(LocalCluster cluster, Instrumentation instrumentation, TabletNetwork tablets) {
        this.cluster = cluster;
        this.instrumentation = instrumentation;
        this.tablets = tablets;
    }

    List<NodeId> listServiceNodes() {
        return cluster.getDescriptor().nodes().stream()
                .map(ClusterDescriptor.ServiceNode::id)
                .toList();
    }

    boolean isUnderFault(NodeId node) {
        return getProcessLock(node).isLocked() || permanentlyStoppedNodes.contains(node);
    }

    private ReentrantLock getProcessLock(NodeId node) {
        return processLocks.computeIfAbsent(node, key -> new ReentrantLock());
    }

    /** Restarts, as a supervisor would, the nodes that exited without a fault, and returns them. */
    public List<NodeId> restartExitedNodes() {
        List<NodeId> exitedNodes = new ArrayList<>();
        for (NodeId node : cluster.getDescriptor().listPids().keySet()) {
            ReentrantLock lock = getProcessLock(node);
            if (hasExited(node) && lock.tryLock()) {
                try {
                    if (hasExited(node) && !permanentlyStoppedNodes.contains(node)) {
                        exitedNodes.add(node);
                        cluster.startNode(node);
                    }
                } finally {
                    lock.unlock();
                }
            }
        }
        return exitedNodes;
    }

    private boolean hasExited(NodeId node) {
        return ProcessHandle.of(cluster.getDescriptor().listPids().getOrDefault(node, 0L))
                .isEmpty();
    }

    /** Applies {@code action} for {@code seconds}, and returns details for the report. */
    String applyFault(Action action, NodeId node, double seconds) throws IOException, InterruptedException {
        switch (action.kind()) {
            case PARTITION -> partitionNode((Action.Partition) action.parameters(), node, seconds);
            case SLOW_DISK ->
                applyTemporarily(getShim(node)::addSyncDelay, Math.round(action.getMagnitude() * 1000), seconds);
            case CLOCK_OFFSET ->
                applyTemporarily(getShim(node)::addClockOffset, Math.round(action.getMagnitude()), seconds);
            default -> {
                ReentrantLock lock = getProcessLock(node);
                lock.lockInterruptibly();
                try {
                    return interruptProcess(action, node, seconds);
                } finally {
                    lock.unlock();
                }
            }
        }
        return "";
    }

    private void partitionNode(Action.Partition partition, NodeId node, double seconds) throws InterruptedException {
        boolean hasExternalSource = cluster.getDescriptor().sourceNodes().isEmpty();
        if (!listServiceNodes().contains(node)
                || (hasExternalSource && partition.peers().contains(Peer.SOURCE))) {
            throw new ServiceException(
                    BenchError.UNSUPPORTED_ACTION,
                    "Only a service node can be partitioned, and from no source but the simulator.");
        }
        long untilMicros = EpochClock.getMicros() + EpochClock.toMicros(seconds);
        for (Peer peer : partition.peers()) {
            if (peer == Peer.TABLETS) {
                tablets.blockNode(node.value(), partition.direction(), untilMicros);
            } else {
                instrumentation.getProxy().blockTraffic(node, peer, partition.direction(), untilMicros);
            }
        }
        EpochClock.sleepUntil(untilMicros);
    }

    private static void applyTemporarily(LongConsumer addValue, long value, double seconds)
            throws InterruptedException {
        addValue.accept(value);
        EpochClock.sleepSeconds(seconds);
        addValue.accept(-value);
    }

    private String interruptProcess(Action action, NodeId node, double seconds)
            throws IOException, InterruptedException {
        if (action.kind() == ActionKind.PAUSE) {
            cluster.pauseNode(node);
            EpochClock.sleepSeconds(seconds);
            cluster.resumeNode(node);
            return "";
        }
        long restartMicros = EpochClock.getMicros() + EpochClock.toMicros(seconds);
        String details = stopProcess(action, node, seconds);
        instrumentation.findShim(node).ifPresent(FaultShim::markWritesDurable);
        if (Double.isInfinite(action.durationSeconds()) && action.kind() != ActionKind.ROLLING_RESTART) {
            permanentlyStoppedNodes.add(node);
            return details;
        }
        EpochClock.sleepUntil(restartMicros);
        cluster.startNode(node);
        permanentlyStoppedNodes.remove(node);
        if (action.kind() == ActionKind.ROLLING_RESTART) {
            cluster.waitUntilJoined(List.of(node));
        }
        // A later fault finds the process by its command line, which is unreadable for a moment after the start.
        EpochClock.waitUntil(() -> cluster.findProcess(node).isPresent() || hasExited(node), Long.MAX_VALUE);
        return details;
    }

    private String stopProcess(Action action, NodeId node, double seconds) throws IOException, InterruptedException {
        Path dataDirectory = cluster.getDataDirectory(node);
        switch (action.kind()) {
            case ROLLING_RESTART -> cluster.stopNode(node);
            case CRASH -> cluster.killNode(node);
            case POWER_LOSS -> {
                FaultShim shim = getShim(node);
                killSilently(node, seconds);
                return "dropped %d unsynced bytes".formatted(shim.dropUnsyncedWrites(dataDirectory));
            }
            case DESTROY_NODE -> {
                killSilently(node, seconds);
                Directories.deleteIfExists(dataDirectory);
            }
            case TORN_LOG_TAIL -> {
                cluster.killNode(node);
                return "tore %d log segments"
                        .formatted(DiskFaults.tearLogTails(dataDirectory, new SplittableRandom(action.seed())));
            }
            case RESTORE_OLD_DISK -> restoreOldDisk(node, dataDirectory, seconds);
            default -> throw new IllegalArgumentException("action=%s does not stop a process".formatted(action.kind()));
        }
        return "";
    }

    /** Freezes the process and kills it only after {@code seconds}, so that its peers see silence instead of resets. */
    private void killSilently(NodeId node, double seconds) throws InterruptedException {
        cluster.pauseNode(node);
        EpochClock.sleepSeconds(seconds);
        cluster.killNode(node);
    }

    /** Copies the disk, lets the node run for {@code seconds}, then kills it and puts the copy back. */
    private void restoreOldDisk(NodeId node, Path dataDirectory, double seconds)
            throws IOException, InterruptedException {
        Path copy = dataDirectory.resolveSibling("old-data");
        cluster.pauseNode(node);
        try {
            // SIGSTOP lets each thread finish its current system call.
            EpochClock.sleepSeconds(0.1);
            DiskFaults.copyDirectory(dataDirectory, copy);
        } finally {
            cluster.resumeNode(node);
        }
        EpochClock.sleepSeconds(seconds);
        cluster.killNode(node);
        Directories.deleteIfExists(dataDirectory);
        Files.move(copy, dataDirectory);
    }

    private FaultShim getShim(NodeId node) {
        return instrumentation
                .findShim(node)
                .orElseThrow(() -> new ServiceException(
                        BenchError.UNSUPPORTED_ACTION, "This fault needs Linux with glibc and a C compiler named cc."));
    }
}
