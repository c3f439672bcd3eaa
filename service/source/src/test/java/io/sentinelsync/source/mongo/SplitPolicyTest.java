package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SplitPolicyTest {
    private final SplitPolicy policy = new SplitPolicy();
    private long nowNanos;
    private boolean isLagging;
    private boolean hasSentinelEvents = true;

    @Test
    void ignoresBacklogsThatEndWithinWindow() {
        for (int count = 0; count < 10; count++) {
            recordBatches(15, 2500);
            recordBatches(1, 100);
        }
        assertThat(policy.isSplit()).isFalse();
    }

    @Test
    void splitsDuringBacklogAndJoinsBelowHalfOfItsRate() {
        recordBatches(20, 2500);
        assertThat(policy.beginCursor(true, nowNanos)).isTrue();
        recordBatches(50, 0);
        recordBatches(150, 2000);
        recordBatches(200, 1300);
        assertThat(policy.isSplit()).isTrue();
        recordBatches(200, 1200);
        assertThat(policy.isSplit()).isFalse();
    }

    @Test
    void staysSplitUntilBacklogEndsWithNewSentinelEvent() {
        hasSentinelEvents = false;
        recordBatches(20, 2500);
        assertThat(policy.beginCursor(true, nowNanos)).isTrue();
        recordBatches(1000, 0);
        assertThat(policy.isSplit()).isTrue();

        policy.recordProgress(nowNanos);
        assertThat(policy.isSplit()).isFalse();
    }

    @Test
    void staysSplitWhileSlowedSourceHasBacklog() {
        isLagging = true;
        recordBatches(20, 2500);
        assertThat(policy.beginCursor(true, nowNanos)).isTrue();
        recordBatches(1000, 300);
        assertThat(policy.isSplit()).isTrue();

        isLagging = false;
        recordBatches(200, 300);
        assertThat(policy.isSplit()).isFalse();
    }

    @Test
    void opensUnsplitCursorWithoutToken() {
        recordBatches(20, 2500);
        assertThat(policy.beginCursor(false, nowNanos)).isFalse();
    }

    private void recordBatches(int batchCount, int eventCount) {
        for (int count = 0; count < batchCount; count++) {
            nowNanos += MILLISECONDS.toNanos(100);
            policy.recordBatch(eventCount, isLagging, nowNanos);
            if (hasSentinelEvents) {
                policy.recordProgress(nowNanos);
            }
        }
    }
}
