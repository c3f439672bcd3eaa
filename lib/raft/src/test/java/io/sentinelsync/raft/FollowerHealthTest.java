package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;

class FollowerHealthTest {
    @Test
    void followerThatCannotCallTheLeaderIsNotStable() {
        var health = new FollowerHealth();
        await().atMost(Duration.ofSeconds(60)).until(health::isStable);

        health.recordOutcome(
                new RaftProtocol.AppendRequest(null, false, false, 0, AppendEntriesRequestProto.getDefaultInstance()),
                System.nanoTime(),
                new RaftProtocol.AppendReply(true, false, AppendEntriesReplyProto.getDefaultInstance()),
                null);

        assertThat(health.isStable()).isFalse();
    }
}
