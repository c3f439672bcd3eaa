package io.sentinelsync.stream.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderSearchTest {
    @ParameterizedTest
    @CsvSource({"200,true,false", "300,true,true", "10,false,true", "5000,false,false"})
    void probesOnlyWhileAnElectionCanEnd(long silenceMillis, boolean isAtLeader, boolean expected) {
        assertThat(LeaderSearch.isProbeDue(MILLISECONDS.toNanos(silenceMillis), isAtLeader))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"300,true,true", "300,false,false", "100,true,false"})
    void leavesLeaderOnlyIfItIsSilentAndAnotherLeads(long silenceMillis, boolean isOtherLeader, boolean expected) {
        assertThat(LeaderSearch.shouldMove(
                        new MemberRole(true, true),
                        MILLISECONDS.toNanos(silenceMillis),
                        new MemberRole(true, isOtherLeader)))
                .isEqualTo(expected);
    }
}
