package io.sentinelsync.core.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TraceLogTest {
    private final TraceLog log = new TraceLog();

    @Test
    void readContinuesAcrossTheEndOfTheRingAndSkipsOverwrittenEvents() {
        for (int index = 0; index <= TraceLog.CAPACITY; index++) {
            log.recordEvent(TracePoint.REQUESTED, index, 7, 9);
        }
        assertThat(log.readEvents(TraceLog.CAPACITY - 1).events())
                .containsExactly(0, TraceLog.CAPACITY - 1, 7, 9, 0, TraceLog.CAPACITY, 7, 9);
        TraceBatch all = log.readEvents(0);
        assertThat(all.events()).hasSize(4 * TraceLog.CAPACITY).startsWith(0, 1, 7, 9);
        assertThat(log.readEvents(all.nextSequence()).events()).isEmpty();
    }

    @Test
    void sequenceOutsideTheLogIsClamped() {
        log.recordEvent(TracePoint.REQUESTED, 1, 2, 3);
        assertThat(log.readEvents(Long.MAX_VALUE).events()).isEmpty();
        assertThat(log.readEvents(-5).events()).containsExactly(0, 1, 2, 3);
    }
}
