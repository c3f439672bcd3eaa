package io.sentinelsync.stream.feed;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.feed.MemberLocator.LocatedMember;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Selects the member that serves a storage node, from periodic probes. Among members that do not lag it prefers the
 * local one, then a follower, because the leader's network carries confirmations. No I/O or clock. Not thread-safe.
 */
final class PartitionMemberSelector {
    /** The number of rounds for which a member is avoided after it lagged. */
    static final int PENALTY_ROUNDS = 10;

    private final Address localAddress;
    private final Map<Address, Long> penaltyEndRounds = new HashMap<>();
    private long round;
    private long previousHeadIndex;

    PartitionMemberSelector(Address localAddress) {
        this.localAddress = localAddress;
    }

    /** Takes the {@code responses} of one round. A member lags if another had a higher index in the previous round. */
    Optional<Address> selectMember(List<LocatedMember> responses) {
        round++;
        long headIndex =
                responses.stream().mapToLong(LocatedMember::headIndex).max().orElse(previousHeadIndex);
        for (LocatedMember member : responses) {
            if (member.headIndex() < Math.min(previousHeadIndex, headIndex)) {
                penaltyEndRounds.put(member.address(), round + PENALTY_ROUNDS);
            }
        }
        previousHeadIndex = headIndex;
        penaltyEndRounds.values().removeIf(endRound -> endRound <= round);
        return responses.stream()
                .min(Comparator.comparing((LocatedMember member) -> penaltyEndRounds.getOrDefault(member.address(), 0L))
                        .thenComparing(member -> !member.address().equals(localAddress))
                        .thenComparing(member -> member.role().isLeader())
                        .thenComparing(member -> Bytes.fromUtf8(localAddress + "/" + member.address())
                                .computeHash()))
                .map(LocatedMember::address);
    }
}
