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

    @Test
    void splitsCursorOfShardedSourceDespiteShortGapsInItsBacklog() {
        assertThat(isSplitAfterGaps(true, 600)).isTrue();
        assertThat(isSplitAfterGaps(false, 600)).isFalse();
        // A reopen right after the wait for a removed source shard would lose the position.
        assertThat(isSplitAfterGaps(true, 10_000)).isFalse();
    }

    /** Records five large batches, each followed by an empty one every 5 ms for {@code gapMillis}. */
    private static boolean isSplitAfterGaps(boolean isSharded, long gapMillis) {
        var gapPolicy = new SplitPolicy();
        if (isSharded) {
            gapPolicy.markSharded();
        }
        gapPolicy.beginCursor(true, 0);
        for (long millis = 0; millis < 5 * gapMillis; millis += 5) {
            gapPolicy.recordBatch(millis % gapMillis == 0 ? 8000 : 0, false, MILLISECONDS.toNanos(millis));
        }
        return gapPolicy.isSplit();
    }
}
