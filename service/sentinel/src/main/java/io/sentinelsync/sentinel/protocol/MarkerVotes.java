package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides from the peers' searches for a node's marker whether that node reaches the cluster's database. No I/O or clock.
 *
 * @param voters the replicators, running or not, that the metadata does not mark as failed. Other nodes need no route to the source
 * @param tieBreakers the members of the metadata group. Half of the voters suffice if most of these agree with them
 * @param votes the results so far, with that of the marker's own node
 */
public record MarkerVotes(Set<NodeId> voters, Set<NodeId> tieBreakers, Map<NodeId, Vote> votes) {
    /** {@code isVerified} tells that the voter has passed this check itself since it last connected to the source. */
    public record Vote(boolean hasMarker, boolean isVerified, boolean abstains) {
        /** The vote of a node that is configured for an unrelated database. It does not count as a voter. */
        public static final Vote ABSTENTION = new Vote(false, false, true);

        public Vote(boolean hasMarker, boolean isVerified) {
            this(hasMarker, isVerified, false);
        }
    }

    /** A verified node stands for the majority that it has obtained, unless a majority now disagrees. */
    public boolean isSameDatabase() {
        return hasMajority(true) || (hasVerifiedVote(true) && !hasMajority(false));
    }

    /** Returns the nodes that lack the marker, if they prove that it is in another database. Otherwise the result is empty. */
    public List<NodeId> listContradictingNodes() {
        return !isSameDatabase() && (hasMajority(false) || hasVerifiedVote(false)) ? listNodes(false) : List.of();
    }

    private boolean hasMajority(boolean hasMarker) {
        long margin = computeMargin(voters, hasMarker);
        return margin > 0 || (margin == 0 && computeMargin(tieBreakers, hasMarker) > 0);
    }

    private long computeMargin(Set<NodeId> nodes, boolean hasMarker) {
        long voterCount = nodes.stream()
                .filter(node -> !Vote.ABSTENTION.equals(votes.get(node)))
                .count();
        return 2 * listNodes(hasMarker).stream().filter(nodes::contains).count() - voterCount;
    }

    private boolean hasVerifiedVote(boolean hasMarker) {
        return votes.containsValue(new Vote(hasMarker, true));
    }

    private List<NodeId> listNodes(boolean hasMarker) {
        return votes.entrySet().stream()
                .filter(vote -> !vote.getValue().abstains() && vote.getValue().hasMarker() == hasMarker)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
