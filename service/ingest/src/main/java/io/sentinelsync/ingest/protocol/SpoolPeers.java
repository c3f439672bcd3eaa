package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.SpoolMethods.PeerState;
import io.sentinelsync.rpc.RpcError;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What one spool knows of the others, and how far a counter is behind the highest one that it knows. Thread-safe. */
final class SpoolPeers {
    static final long TIMEOUT_NANOS = FailureTimeouts.scaleMillis(500).toNanos();

    private static final long MAX_LAG_NANOS = SECONDS.toNanos(2);

    /** With one entry for each heartbeat, a lag of up to twenty minutes is exact, and a longer one is reported as that. */
    private static final int MAX_HEAD_COUNT = 12_000;

    private record Heartbeat(PeerState state, long receivedAtNanos) {}

    private final NodeId nodeId;
    private final IngestEnvironment environment;
    private final Map<NodeId, Heartbeat> heartbeats = new ConcurrentHashMap<>();
    private final Set<NodeId> pendingHeartbeats = ConcurrentHashMap.newKeySet();

    @GuardedBy("this")
    private final NavigableMap<Long, Long> knownSinceNanosByCounter = new TreeMap<>();

    SpoolPeers(NodeId nodeId, IngestEnvironment environment) {
        this.nodeId = nodeId;
        this.environment = environment;
    }

    void sendHeartbeat(NodeId peer) {
        if (!peer.equals(nodeId) && pendingHeartbeats.add(peer)) {
            Futures.onCompletion(
                    environment.callNode(peer, SpoolMethods.GET_STATE, true, Duration.ofNanos(TIMEOUT_NANOS)),
                    (state, failure) -> {
                        // One late reply does not make a peer dead, because a stand-in's cursor slows a slow source
                        // further.
                        if (failure == null) {
                            heartbeats.put(peer, new Heartbeat(state, environment.getNanos()));
                        } else if (!ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT)) {
                            heartbeats.remove(peer);
                        }
                        pendingHeartbeats.remove(peer);
                    });
        }
    }

    /** Returns nothing unless {@code peer} has answered recently. */
    Optional<PeerState> findPeer(NodeId peer) {
        return Optional.ofNullable(heartbeats.get(peer))
                .filter(heartbeat -> environment.getNanos() - heartbeat.receivedAtNanos() < 2 * TIMEOUT_NANOS)
                .map(Heartbeat::state);
    }

    /** Returns the peers that answer: first the readers that are current, then the other live ones, then the rest. */
    List<NodeId> listPeers() {
        return environment.listSpools().stream()
                .flatMap(peer ->
                        findPeer(peer)
                                .map(state -> Map.entry(peer, isCurrent(state) ? 0 : state.isLive() ? 1 : 2))
                                .stream())
                .sorted(Comparator.comparing(Map.Entry::getValue))
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean hasCurrentReader() {
        return listStates().stream().anyMatch(this::isCurrent);
    }

    /** Returns those of {@code counters} that no peer other than {@code excluded} is known to hold. */
    RangeSet<Long> subtractHeldCounters(RangeSet<Long> counters, NodeId excluded) {
        RangeSet<Long> remainder = TreeRangeSet.create(counters);
        for (NodeId peer : environment.listSpools()) {
            findPeer(peer)
                    .filter(state -> !peer.equals(excluded))
                    .ifPresent(state -> state.heldCounters().forEach(held -> remainder.remove(held.toRange())));
        }
        return remainder;
    }

    /** Must be called periodically with the highest counter that this node has seen in the source. */
    synchronized void recordHead(long localCounter) {
        long counter = listStates().stream().mapToLong(PeerState::getCounter).reduce(localCounter, Math::max);
        // A restore from backup lowers the head.
        knownSinceNanosByCounter.tailMap(counter, false).clear();
        knownSinceNanosByCounter.putIfAbsent(counter, environment.getNanos());
        if (knownSinceNanosByCounter.size() > MAX_HEAD_COUNT) {
            knownSinceNanosByCounter.pollFirstEntry();
        }
    }

    /** Returns for how long this node has known of a bump above {@code counter}. */
    synchronized long getLagNanos(long counter) {
        Map.Entry<Long, Long> later = knownSinceNanosByCounter.higherEntry(counter);
        return later == null ? 0 : environment.getNanos() - later.getValue();
    }

    boolean isLagging(long counter) {
        return getLagNanos(counter) >= MAX_LAG_NANOS;
    }

    boolean isCurrent(PeerState state) {
        return state.isLive() && !isLagging(state.getCounter());
    }

    private List<PeerState> listStates() {
        return environment.listSpools().stream()
                .flatMap(peer -> findPeer(peer).stream())
                .toList();
    }
}
