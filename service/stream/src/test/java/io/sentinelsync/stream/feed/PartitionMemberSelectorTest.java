package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Address;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.MemberLocator.LocatedMember;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionMemberSelectorTest {
    private static final Address LEADER = Address.parse("127.0.0.1:1");
    private static final Address FOLLOWER = Address.parse("127.0.0.1:2");

    @Test
    void prefersLocalMemberToFollower() {
        assertThat(new PartitionMemberSelector(LEADER).selectMember(createResponses(5, 5)))
                .contains(LEADER);
    }

    @Test
    void avoidsLaggingFollowerUntilPenaltyEnds() {
        var selector = new PartitionMemberSelector(Address.parse("127.0.0.1:3"));
        assertThat(selector.selectMember(createResponses(10, 9))).contains(FOLLOWER);
        assertThat(selector.selectMember(createResponses(20, 9))).contains(LEADER);
        for (int round = 1; round < PartitionMemberSelector.PENALTY_ROUNDS; round++) {
            assertThat(selector.selectMember(createResponses(20, 20))).contains(LEADER);
        }

        assertThat(selector.selectMember(createResponses(20, 20))).contains(FOLLOWER);
    }

    private static List<LocatedMember> createResponses(long leaderIndex, long followerIndex) {
        return List.of(
                new LocatedMember(LEADER, new MemberRole(true, true), leaderIndex, VoterHistory.UNKNOWN),
                new LocatedMember(FOLLOWER, new MemberRole(true, false), followerIndex, VoterHistory.UNKNOWN));
    }
}
