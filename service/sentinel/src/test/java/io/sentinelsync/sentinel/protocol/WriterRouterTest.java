package io.sentinelsync.sentinel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.WriterRouter.Submission;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriterRouterTest {
    private static final NodeId FIRST = new NodeId("a");
    private static final NodeId SECOND = new NodeId("b");
    private static final NodeId LOCAL = new NodeId("c");
    private static final Stamp STAMP = new Stamp.Barrier(new ShardId(1), 1);
    private final WriterRouter router = new WriterRouter(LOCAL, Duration.ofNanos(10));

    @BeforeEach
    void submitStamp() {
        router.setCandidates(List.of(FIRST, SECOND, LOCAL));
        router.addStamp(STAMP, 0);
    }

    @Test
    void keepsSlowWriterWhileItsHeartbeatsAreHealthy() {
        assertThat(router.startHeartbeats(9)).isEmpty();
        assertThat(router.startHeartbeats(10)).containsExactly(FIRST);
        assertThat(router.startHeartbeats(20)).isEmpty();
        assertThat(router.completeHeartbeat(FIRST, true)).isEmpty();
        assertThat(router.getWriter()).isEqualTo(FIRST);
    }

    @Test
    void resendsToNextNodeAndReturnsAfterHealthyHeartbeat() {
        assertThat(router.completeHeartbeat(FIRST, false)).hasValue(new Submission(SECOND, List.of(STAMP)));
        router.acknowledgeStamps(List.of(STAMP));

        assertThat(router.startHeartbeats(100)).containsExactly(FIRST);
        assertThat(router.completeHeartbeat(FIRST, true)).isEmpty();
        assertThat(router.getWriter()).isEqualTo(FIRST);
    }

    @Test
    void writesLocallyWhenEveryNodeIsSuspected() {
        router.suspectNode(LOCAL);
        router.suspectNode(FIRST);

        assertThat(router.suspectNode(SECOND)).hasValue(new Submission(LOCAL, List.of(STAMP)));
    }
}
