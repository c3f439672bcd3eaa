package io.sentinelsync.gateway.service;

import io.sentinelsync.core.NodeId;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides in each round how many of this gateway's clients move, so that a gateway which has returned or joined gets its
 * share. No I/O or clock.
 *
 * <p>The load balancer chooses where a client goes, and may have reasons to prefer this gateway. An underloaded peer
 * therefore starts one episode, of at most twice this gateway's excess, and no other until it has had its share or has
 * been unavailable.
 */
final class RebalancePlanner {
    static final int ROUNDS_PER_EPISODE = 12;
    private static final int SETTLE_ROUNDS = 3;
    private static final double UNDERLOADED_SHARE = 0.8;
    private static final double BALANCED_SHARE = 0.9;
    private static final int MIN_DEFICIT = 50;

    private final Map<NodeId, Integer> underloadedRounds = new HashMap<>();
    private int countPerRound;
    private int remainingCount;

    /** {@code peerCounts} has the stream count of each other gateway that accepts clients. */
    int planRound(int ownCount, Map<NodeId, Integer> peerCounts) {
        double mean = (ownCount
                        + peerCounts.values().stream()
                                .mapToDouble(count -> count)
                                .sum())
                / (peerCounts.size() + 1);
        int excess = (int) Math.max(0, ownCount - mean);
        underloadedRounds.keySet().retainAll(peerCounts.keySet());
        peerCounts.forEach((peer, count) -> {
            if (count >= BALANCED_SHARE * mean) {
                underloadedRounds.remove(peer);
            } else if (count < UNDERLOADED_SHARE * mean
                    && mean - count >= MIN_DEFICIT
                    && underloadedRounds.merge(peer, 1, Integer::sum) == SETTLE_ROUNDS) {
                countPerRound = 1 + excess / ROUNDS_PER_EPISODE;
                remainingCount = 2 * excess;
            }
        });
        int count = Math.min(excess, Math.min(countPerRound, remainingCount));
        remainingCount = count == 0 ? 0 : remainingCount - count;
        return count;
    }
}
