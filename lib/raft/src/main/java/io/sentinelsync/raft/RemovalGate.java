package io.sentinelsync.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;

/** Delays the entries for a follower that is being removed from the voters. Not thread-safe. */
final class RemovalGate {
    private final RatisMember member;
    private final RaftPeerId followerId;
    private List<RaftPeerId> remainingVoters = List.of();

    RemovalGate(RatisMember member, RaftPeerId followerId) {
        this.member = member;
        this.followerId = followerId;
    }

    /** Forgets the entries seen so far. Call it when replication restarts at another index. */
    void reset() {
        remainingVoters = List.of();
    }

    /**
     * Returns whether the next {@code entry} must wait for a majority of the voters that remain after this follower's removal.
     * Ratis does not let a leaving member campaign, so with the best log it would refuse all candidates forever.
     */
    boolean isWithheld(LogEntryProto entry) {
        if (entry.hasConfigurationEntry()) {
            List<RaftPeerId> voters = entry.getConfigurationEntry().getPeersList().stream()
                    .map(peer -> RaftPeerId.valueOf(peer.getId()))
                    .toList();
            remainingVoters = voters.contains(followerId) ? List.of() : voters;
        }
        if (remainingVoters.isEmpty()
                || entry.getIndex() <= member.getDivision().getRaftLog().getLastCommittedIndex()) {
            return false;
        }
        long followerCopyCount = member.getAppenders().stream()
                .filter(other ->
                        remainingVoters.contains(other.getFollowerId()) && other.getMatchIndex() >= entry.getIndex())
                .count();
        return followerCopyCount < remainingVoters.size() / 2;
    }
}
