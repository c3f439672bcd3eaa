package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.SourceAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/** Selects the cluster's database from the nodes' views, when the metadata does not determine it. No I/O or clock. */
public final class SourceElection {
    private SourceElection() {}

    /**
     * Selects for a cluster that has never written a sentinel: the most common database name, then the most common
     * address, then the lowest node ID. Nothing has been replicated yet, so a later election may replace the result.
     */
    public static SourceAddress selectForNewCluster(NavigableMap<NodeId, SourceView> views) {
        Comparator<SourceAddress> support = Comparator.comparingLong(address -> views.values().stream()
                .filter(view -> view.address().database().equals(address.database()))
                .count());
        return views.values().stream()
                .map(SourceView::address)
                .max(support.thenComparingLong(address -> countVotes(views.values(), address)))
                .orElseThrow();
    }

    /**
     * Selects for a cluster whose earlier release recorded no database: the address with the cluster's highest sentinel,
     * and then the one that most nodes use. The result is empty if that is ambiguous, or while a node may be missing
     * from {@code views} that still writes the sentinel.
     *
     * @param liveNodes the nodes that are running, which includes those of an earlier release
     * @param dataNodes all nodes that hold data, running or not
     */
    public static Optional<SourceAddress> selectAfterUpgrade(
            NavigableMap<NodeId, SourceView> views, Set<NodeId> liveNodes, Set<NodeId> dataNodes) {
        if (!views.keySet().containsAll(liveNodes)
                || 2 * dataNodes.stream().filter(views::containsKey).count() <= dataNodes.size()) {
            return Optional.empty();
        }
        long highestCounter = views.values().stream()
                .mapToLong(SourceElection::getCounter)
                .max()
                .orElse(0);
        List<SourceAddress> candidates = views.values().stream()
                .filter(view -> highestCounter > 0 && getCounter(view) == highestCounter)
                .map(SourceView::address)
                .toList();
        return candidates.stream()
                .filter(address -> candidates.stream()
                        .allMatch(other -> other.namesSameDatabase(address)
                                || countVotes(views.values(), other) < countVotes(views.values(), address)))
                .findFirst();
    }

    private static long getCounter(SourceView view) {
        return view.sentinel() == null ? 0 : view.sentinel().counter();
    }

    private static long countVotes(Collection<SourceView> views, SourceAddress address) {
        return views.stream()
                .filter(view -> view.address().namesSameDatabase(address))
                .count();
    }
}
