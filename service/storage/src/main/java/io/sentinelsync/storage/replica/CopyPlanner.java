package io.sentinelsync.storage.replica;

import io.sentinelsync.core.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Decides which peer to ask for which partitions. It has no I/O and no clock. */
final class CopyPlanner {
    /** A second session keeps a peer busy while the first one opens or ends. */
    static final int MAX_SESSIONS_PER_PEER = 2;

    /** A session to open. The peer can export fewer than the requested {@code partitions}. */
    record Request(NodeId source, BitSet partitions) {}

    private CopyPlanner() {}

    /**
     * Divides {@code missing} evenly over the free sessions of all peers. Peers with no session come first.
     *
     * @param peerCopies the complete partitions of each peer, in order of preference
     * @param activeSources the peer of each running session
     */
    static List<Request> planRequests(BitSet missing, Map<NodeId, BitSet> peerCopies, List<NodeId> activeSources) {
        List<Request> requests = new ArrayList<>();
        for (int round = 0; round < MAX_SESSIONS_PER_PEER; round++) {
            for (NodeId peer : peerCopies.keySet()) {
                if (Collections.frequency(activeSources, peer) <= round) {
                    requests.add(new Request(peer, new BitSet()));
                }
            }
        }
        missing.stream()
                .forEach(partition -> requests.stream()
                        .filter(request -> peerCopies
                                .getOrDefault(request.source(), new BitSet())
                                .get(partition))
                        .min(Comparator.comparingInt(
                                request -> request.partitions().cardinality()))
                        .ifPresent(request -> request.partitions().set(partition)));
        requests.removeIf(request -> request.partitions().isEmpty());
        return requests;
    }
}
