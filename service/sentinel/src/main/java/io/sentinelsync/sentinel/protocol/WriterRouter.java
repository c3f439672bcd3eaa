package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which node receives this node's stamps: the first candidate that is not suspected, or this node if all are. A
 * node is suspected from a failed heartbeat until a healthy one. Slow bumps alone cause heartbeats but no switch, because
 * a second writer makes a hot document slower still. A stamp that takes twice as long as usual also goes to the next
 * candidate, the standby, which writes only a few bumps a second. Not thread-safe.
 */
public final class WriterRouter {
    /** Beyond this, the oldest stamps are left to their callers' resends. */
    private static final int MAX_UNACKNOWLEDGED = 1 << 15;

    private static final long MIN_OVERDUE_NANOS = Duration.ofMillis(8).toNanos();

    /** Stamps to send to {@code writer}. */
    public record Submission(NodeId writer, List<Stamp> stamps) {}

    private final NodeId localNode;
    private final long heartbeatIntervalNanos;
    private final Set<NodeId> suspects = new TreeSet<>();
    private final Set<NodeId> awaitedHeartbeats = new HashSet<>();

    /** Maps each stamp to the time of its first submission, in ascending order. */
    private final Map<Stamp, Long> unacknowledged = new LinkedHashMap<>();

    private List<NodeId> candidates = List.of();
    private NodeId writer;
    private long usualLatencyNanos;

    public WriterRouter(NodeId localNode, Duration heartbeatInterval) {
        this.localNode = localNode;
        this.heartbeatIntervalNanos = heartbeatInterval.toNanos();
        this.writer = localNode;
        this.usualLatencyNanos = heartbeatIntervalNanos / 2;
    }

    public NodeId getWriter() {
        return writer;
    }

    /** Sets the candidates, in the order on which all nodes agree. Returns what to resend if the writer changes. */
    public Optional<Submission> setCandidates(List<NodeId> orderedNodes) {
        candidates = List.copyOf(orderedNodes);
        suspects.retainAll(candidates);
        return selectWriter();
    }

    public Submission addStamp(Stamp stamp, long nowNanos) {
        unacknowledged.putIfAbsent(stamp, nowNanos);
        if (unacknowledged.size() > MAX_UNACKNOWLEDGED) {
            unacknowledged.remove(unacknowledged.keySet().iterator().next());
        }
        return new Submission(writer, List.of(stamp));
    }

    public void acknowledgeStamps(List<Stamp> stamps) {
        stamps.forEach(unacknowledged::remove);
    }

    /** Records the time that the writer took to acknowledge a submission. One pause moves the average only a little. */
    public void recordLatency(long latencyNanos) {
        usualLatencyNanos += (Math.min(latencyNanos, getOverdueNanos()) - usualLatencyNanos) / 8;
    }

    /** Returns the age at which a stamp should be passed to {@link #selectStandby}. */
    public long getOverdueNanos() {
        return Math.max(MIN_OVERDUE_NANOS, 2 * usualLatencyNanos);
    }

    /**
     * Returns what to send to the standby, unless {@code stamp} is acknowledged or there is no other candidate. The
     * caller must not report the standby's acknowledgement: only an unacknowledged stamp starts heartbeats to the writer.
     */
    public Optional<Submission> selectStandby(Stamp stamp) {
        return findStandby()
                .filter(node -> unacknowledged.containsKey(stamp))
                .map(node -> new Submission(node, List.of(stamp)));
    }

    /** Returns the nodes that bump for this node: the writer and the standby. */
    public List<NodeId> listBumpingNodes() {
        return findStandby().map(standby -> List.of(writer, standby)).orElse(List.of(writer));
    }

    private Optional<NodeId> findStandby() {
        return candidates.stream()
                .filter(node -> !node.equals(writer) && !suspects.contains(node))
                .findFirst();
    }

    /**
     * Returns the nodes that need a heartbeat: the suspects, and the writer if a stamp is overdue. Call it once per
     * heartbeat interval, and {@link #completeHeartbeat} for each node.
     */
    public List<NodeId> startHeartbeats(long nowNanos) {
        Set<NodeId> targets = new TreeSet<>(suspects);
        if (!unacknowledged.isEmpty()
                && nowNanos - unacknowledged.values().iterator().next() >= heartbeatIntervalNanos) {
            targets.add(writer);
        }
        targets.removeAll(awaitedHeartbeats);
        awaitedHeartbeats.addAll(targets);
        return List.copyOf(targets);
    }

    /**
     * Returns what to resend if the writer changes.
     *
     * @param isHealthy whether {@code node} answered in time that it can write to the source
     */
    public Optional<Submission> completeHeartbeat(NodeId node, boolean isHealthy) {
        awaitedHeartbeats.remove(node);
        if (!isHealthy) {
            return suspectNode(node);
        }
        suspects.remove(node);
        return selectWriter();
    }

    /** Records that {@code node} refused or lost a submission. Returns what to resend if the writer changes. */
    public Optional<Submission> suspectNode(NodeId node) {
        if (candidates.contains(node)) {
            suspects.add(node);
        }
        return selectWriter();
    }

    private Optional<Submission> selectWriter() {
        NodeId previousWriter = writer;
        writer = candidates.stream()
                .filter(node -> !suspects.contains(node))
                .findFirst()
                .orElse(localNode);
        return writer.equals(previousWriter) || unacknowledged.isEmpty()
                ? Optional.empty()
                : Optional.of(new Submission(writer, List.copyOf(unacknowledged.keySet())));
    }
}
