package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorSupervisorTest {
    @ParameterizedTest
    @ValueSource(longs = {200, 3000, 1_000_000})
    void raisesTimeoutAboveLongestReadTimeout(long stallTimeoutMillis) {
        var supervisor = new CursorSupervisor(cursorId -> {}, () -> {}, MILLISECONDS.toNanos(stallTimeoutMillis), 0);
        long nowNanos = 0;
        for (int attempt = 0; attempt < 20; attempt++) {
            supervisor.openIfDue(nowNanos);
            supervisor.markOpen(nowNanos);
            nowNanos += SECONDS.toNanos(256);
            supervisor.closeIfSilent(nowNanos, nowNanos);
        }

        assertThat(supervisor.isOpen()).isTrue();
    }
}
