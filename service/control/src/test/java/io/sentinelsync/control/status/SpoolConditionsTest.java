package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.control.status.ClusterStatus.SpoolView;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.CounterRange;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.ingest.protocol.SpoolStatus.Backlog;
import io.sentinelsync.replicator.StreamStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpoolConditionsTest {
    private static final StreamId STREAM_ID = new StreamId(1);

    /** A new leader of a paused stream has opened no cursor, so it does not report that it reads the spools. */
    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            readsSpools, isReaderHealthy, spoolSeconds, tokenSeconds, expectedSeconds
            true,        true,            9000,         0,            9000
            true,        true,            0,            60,           60
            true,        true,            ,             60,
            true,        false,           9000,         60,           60
            false,       true,            9000,         60,           9000
            """)
    void countsSpoolsOnlyWhileTheyContinueStream(
            boolean readsSpools, boolean isReaderHealthy, Long spoolSeconds, Long tokenSeconds, Long expectedSeconds) {
        SpoolView spool = createSpool(isReaderHealthy, 1, spoolSeconds, 1, 100);

        assertThat(SpoolConditions.computeResumableSeconds(createStream(readsSpools), tokenSeconds, List.of(spool)))
                .isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            counter, spoolSeconds, tokenSeconds, expectedSeconds
            1,       9000,         60,           60
            1,       ,             60,           60
            1,       9000,         ,             0
            0,       9000,         60,           60
            0,       9000,         ,
            """)
    void ignoresSpoolThatLacksPosition(long counter, Long spoolSeconds, Long tokenSeconds, Long expectedSeconds) {
        SpoolView incomplete = createSpool(true, counter, spoolSeconds, 50, 100);

        assertThat(SpoolConditions.computeResumableSeconds(createStream(true), tokenSeconds, List.of(incomplete)))
                .isEqualTo(expectedSeconds);
    }

    @ParameterizedTest
    @CsvSource({"50, 300", "49, 60"})
    void countsUnionOfSpoolsAtRateOfReaderThatHasMeasuredOne(long endOfRestartedSpool, long expectedSeconds) {
        List<SpoolView> spools =
                List.of(createSpool(true, 1, null, 1, endOfRestartedSpool), createSpool(true, 1, 300L, 50, 100));

        assertThat(SpoolConditions.computeResumableSeconds(createStream(true), 60L, spools))
                .isEqualTo(expectedSeconds);
    }

    @Test
    void reportsLaggingReaderAndSingleCopy() {
        var status = new SpoolStatus(true, true, null, 100, 0, 0, 0, 0, 86_000, 7, List.of(), List.of());
        List<SpoolView> spools =
                List.of(new SpoolView(new NodeId("node-2"), status), createSpool(true, 1, 300L, 1, 100));

        assertThat(SpoolConditions.listConditions(spools, true))
                .extracting(Condition::code)
                .containsExactly(Condition.Code.READER_LAGGING, Condition.Code.SPOOL_SINGLE_COPY);
    }

    private static StreamStatus createStream(boolean readsSpools) {
        return Json.MAPPER.convertValue(
                Map.of("id", STREAM_ID, "leader", "node-1", "readsSpools", readsSpools), StreamStatus.class);
    }

    /** The spool holds {@code first} to {@code end}, and grows by one byte a second unless {@code seconds} is null. */
    private static SpoolView createSpool(boolean isReaderHealthy, long counter, Long seconds, long first, long end) {
        var backlog = new Backlog(STREAM_ID.getOnlyShard(), counter, first <= counter, 0, seconds);
        return new SpoolView(
                new NodeId("node-1"),
                new SpoolStatus(
                        true,
                        isReaderHealthy,
                        null,
                        end,
                        0,
                        seconds == null ? 0 : seconds,
                        seconds == null ? 0 : 1,
                        0,
                        0,
                        0,
                        List.of(new CounterRange(first, end)),
                        List.of(backlog)));
    }
}
