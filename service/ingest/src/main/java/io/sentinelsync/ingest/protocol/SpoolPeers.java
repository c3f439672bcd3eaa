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
import io.sentinelsync.source.CollectionFilter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** What one spool knows of the others, and how far a counter is behind the highest one that it knows. Thread-safe. */
final class SpoolPeers {
    private static final Duration TIMEOUT = FailureTimeouts.scaleMillis(1000);
    private static final long MAX_LAG_NANOS = SECONDS.toNanos(2);

    /** With one entry for each heartbeat, a lag of up to twenty minutes is exact, and a longer one is reported as that. */
    private static final int MAX_HEAD_COUNT = 12_000;

    /** The last answer of a peer. */
    record Peer(NodeId node, PeerState state, long receivedAtNanos) {}

    private final NodeId nodeId;
    private final IngestEnvironment environment;
    private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final NavigableMap<Long, Long> knownSinceNanosByCounter = new TreeMap<>();

    /** Until its first heartbeat has failed, a peer counts as a live reader. */
    SpoolPeers(NodeId nodeId, IngestEnvironment environment) {
        this.nodeId = nodeId;
        this.environment = environment;
        listOtherSpools().forEach(node -> recordState(node, new PeerState(true, null, false, List.of(), null)));
    }

    void sendHeartbeats() {
        for (NodeId node : listOtherSpools()) {
            Futures.onCompletion(
                    environment.callNode(node, SpoolMethods.GET_STATE, true, TIMEOUT), (state, failure) -> {
                        // One late reply does not make a peer dead, because a stand-in's cursor slows the source
                        // further.
                        if (failure == null) {
                            recordState(node, state);
                        } else if (!ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT)) {
                            peers.remove(node);
                        }
                    });
        }
    }

    /** Returns the peers that have answered recently: first the current readers, then the other live ones, then the rest. */
    List<Peer> listPeers() {
        return environment.listSpools().stream()
                .map(peers::get)
                .filter(peer -> peer != null && environment.getNanos() - peer.receivedAtNanos() < TIMEOUT.toNanos())
                .sorted(Comparator.comparing((Peer peer) -> !isCurrent(peer.state()))
                        .thenComparing(peer -> !peer.state().isLive()))
                .toList();
    }

    /** Returns how many of {@code nodes} have answered recently with a state that satisfies {@code condition}. */
    long countPeers(List<NodeId> nodes, Predicate<PeerState> condition) {
        return listPeers().stream()
                .filter(peer -> nodes.contains(peer.node()) && condition.test(peer.state()))
                .count();
    }

    /** Returns those of {@code counters} that no peer other than {@code excluded} is known to hold for {@code collections}. */
    RangeSet<Long> subtractHeldCounters(RangeSet<Long> counters, CollectionFilter collections, NodeId excluded) {
        RangeSet<Long> remainder = TreeRangeSet.create(counters);
        listPeers().stream()
                .filter(peer -> !peer.node().equals(excluded))
                .forEach(peer -> remainder.removeAll(peer.state().selectCounters(collections)));
        return remainder;
    }

    /** Returns 0 if no peer that has answered recently knows its position. */
    long getHighestCounter() {
        return listPeers().stream().mapToLong(peer -> peer.state().getCounter()).reduce(0, Math::max);
    }

    /** Must be called periodically with the highest counter that this node has seen in the source. */
    synchronized void recordHead(long localCounter) {
        long counter = Math.max(localCounter, getHighestCounter());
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

    /** Returns whether {@code counter} would be lagging if {@code laterCounter} were the highest one. */
    synchronized boolean isFarBehind(long counter, long laterCounter) {
        return getLagNanos(counter) - getLagNanos(laterCounter) >= MAX_LAG_NANOS;
    }

    boolean isCurrent(PeerState state) {
        return state.isLive() && !isLagging(state.getCounter());
    }

    private void recordState(NodeId node, PeerState state) {
        peers.put(node, new Peer(node, state, environment.getNanos()));
    }

    List<NodeId> listOtherSpools() {
        return environment.listSpools().stream()
                .filter(node -> !node.equals(nodeId))
                .toList();
    }
}
