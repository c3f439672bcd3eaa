package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ServerAddress;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberLagTest {
    private static final ServerAddress PRIMARY = new ServerAddress("primary");
    private static final ServerAddress SECONDARY = new ServerAddress("secondary");

    private final MemberLag lag = new MemberLag();
    private long nowMillis;

    @ParameterizedTest
    @CsvSource({"0, false", "200, false", "900, false", "1500, true", "30000, true"})
    void classifiesConstantDelayWithoutFlapping(long delayMillis, boolean expected) {
        for (int heartbeat = 0; heartbeat < 500; heartbeat++) {
            recordHeartbeats(1, time -> time, time -> time - delayMillis);
            if (heartbeat > 4) {
                assertThat(lag.isLagging(SECONDARY)).as("at %d ms", nowMillis).isEqualTo(expected);
            }
        }
        assertThat(lag.getLag(PRIMARY)).isZero();
    }

    @Test
    void measuresStallUntilMemberReachesHead() {
        recordHeartbeats(41, time -> time, time -> 0);
        assertThat(lag.getLag(SECONDARY)).hasSeconds(10);

        recordHeartbeats(1, time -> time, time -> time);
        assertThat(lag.getLag(SECONDARY)).isZero();
    }

    @Test
    void ignoresHeartbeatsThatQueuedDuringPause() {
        recordHeartbeats(1, time -> time, time -> time);
        nowMillis += 5000;
        lag.recordPosition(PRIMARY, nowMillis, MILLISECONDS.toNanos(nowMillis));
        for (long position = 500; position <= nowMillis; position += 250) {
            lag.recordPosition(SECONDARY, position, MILLISECONDS.toNanos(nowMillis));
            assertThat(lag.isLagging(SECONDARY)).isFalse();
        }
    }

    @Test
    void followsHeadThatRestoreMovedBack() {
        recordHeartbeats(10, time -> 1_000_000 + time, time -> 0);
        recordHeartbeats(10, time -> time, time -> time - 100);

        assertThat(lag.isLagging(SECONDARY)).isFalse();
    }

    /** The operators map the time in milliseconds to each member's position. */
    private void recordHeartbeats(int count, LongUnaryOperator primary, LongUnaryOperator secondary) {
        for (int index = 0; index < count; index++) {
            nowMillis += ServerHealth.HEARTBEAT_INTERVAL.toMillis();
            lag.recordPosition(PRIMARY, primary.applyAsLong(nowMillis), MILLISECONDS.toNanos(nowMillis));
            lag.recordPosition(SECONDARY, secondary.applyAsLong(nowMillis), MILLISECONDS.toNanos(nowMillis));
        }
    }
}
