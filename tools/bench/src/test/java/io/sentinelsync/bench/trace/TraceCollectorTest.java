package io.sentinelsync.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.measure.ClientConfirmation;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.trace.TailAttribution.Share;
import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.core.trace.TraceBatch;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.stream.ObservedRequest;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TraceCollectorTest {
    /** Each node's clock has its own origin, and the leader's also gains 100 parts per million. */
    private static final Map<String, Long> ORIGINS_MILLIS =
            Map.of("gateway", 5_000_000L, "writer", -70_000L, "reader", 37L, "leader", 900_000L);

    private final Map<String, TraceLog> logs = new TreeMap<>();
    private final Measurements measurements = new Measurements();
    private final TraceCollector collector = new TraceCollector();

    @Test
    void attributesSlowRaftStageToCollectorOfLeaderDespiteClockOffsets() {
        for (int index = 0; index < 100; index++) {
            recordConfirmation(index, index == 70 ? 43 : 3);
        }
        recordEvent("leader", TracePoint.COLLECTOR, 0, 38_000_000, 70_000 + 52);
        recordEvent("writer", TracePoint.HOST, 0, 38_000_000, 70_000 + 52);

        TailAttribution tail = evaluateTraces();

        assertThat(tail.tracedCount()).isEqualTo(100);
        assertThat(tail.thresholdMs()).isCloseTo(57, within(0.1));
        Share largest = tail.shares().get(0);
        assertThat(largest).isEqualTo(new Share(TraceStage.RAFT, "collector", "leader", largest.percent()));
        assertThat(largest.percent()).isGreaterThan(95);
        assertThat(getMedian("trace/spool_ms")).isCloseTo(2, within(0.5));
        assertThat(getMedian("trace/bump_wait_ms")).isCloseTo(1, within(0.1));
        assertThat(getMedian("trace/pacing_ms")).isCloseTo(1, within(0.1));
        assertThat(tail.formatLines()).anyMatch(line -> line.contains("raft/collector/leader"));
    }

    @Test
    void ownShareIsClientLatencyWithoutWaitsForSource() {
        recordConfirmation(1, 3);
        measurements.addConfirmation(new ClientConfirmation(1, "probe", 998_000, 20));
        measurements.addConfirmation(new ClientConfirmation(1, "probe", 3_000_000, 500));

        evaluateTraces();

        assertThat(getMedian(SeriesNames.forClientShare("probe"))).isCloseTo(3, within(0.1));
        assertThat(getMedian(SeriesNames.forOwnShare("probe"))).isCloseTo(14, within(0.1));
    }

    @Test
    void requestWithoutEventsOfWriterIsOmitted() {
        recordConfirmation(1, 3);
        logs.remove("writer");
        assertThat(evaluateTraces()).isEqualTo(TailAttribution.EMPTY);
    }

    @Test
    void attributesCatalogCheckToItsOwnStage() {
        recordConfirmation(1, 30, 3, true);

        evaluateTraces();

        assertThat(getMedian("trace/round_ms")).isCloseTo(1, within(0.1));
        assertThat(getMedian("trace/evaluation_ms")).isCloseTo(1, within(0.1));
        assertThat(getMedian("trace/check_ms")).isCloseTo(30, within(0.5));
        assertThat(getMedian("trace/raft_ms")).isCloseTo(3, within(0.1));
    }

    @Test
    void ignoresNextConfirmationIfCheckpointPrecededAnswer() {
        recordConfirmation(1, 0, 3, false);
        recordEvent("gateway", TracePoint.SENT, ObservedRequest.computeUserKey(Fleet.getUserId(1)), 2L << 16, 1900);

        evaluateTraces();

        assertThat(getMedian("trace/socket_ms")).isCloseTo(0, within(0.1));
    }

    @Test
    void attributesWaitsOutsideTracesToClientButNotRoundTripOfSlowLink() {
        for (int index = 0; index < 99; index++) {
            recordConfirmation(index, 3);
            measurements.addConfirmation(new ClientConfirmation(
                    index, index < 10 ? "mobile" : "probe", 1_000_000L * index - 1000, index < 10 ? 30_000 : 19));
        }
        measurements.addConfirmation(new ClientConfirmation(500, "probe", 50_000_000, 26_000));

        TailAttribution tail = evaluateTraces();

        assertThat(tail.thresholdMs()).isCloseTo(26_000, within(5.0));
        assertThat(tail.shares()).containsExactly(new Share(TraceStage.CLIENT, "other", "untraced", 100));
        assertThat(getPercentile(SeriesNames.forOwnShare("probe"), 100)).isGreaterThanOrEqualTo(26_000);
    }

    private void recordConfirmation(int index, int raftMillis) {
        recordConfirmation(index, 0, raftMillis, true);
    }

    private void recordConfirmation(int index, int checkMillis, int raftMillis, boolean isSentAfterAnswer) {
        long start = 1000L * index;
        long nonce = -1L - index;
        long checkpointId = (index + 1L) << 16;
        long userKey = ObservedRequest.computeUserKey(Fleet.getUserId(index));
        recordEvent("gateway", TracePoint.REQUESTED, nonce, userKey, start);
        recordEvent("writer", TracePoint.STAMP_RECEIVED, nonce, 0, start + 1);
        recordEvent("writer", TracePoint.BUMP_STARTED, checkpointId, toNanos("writer", start + 2), start + 3);
        recordEvent("writer", TracePoint.ROUND_ENDED, checkpointId, 0, start + 4);
        recordEvent("writer", TracePoint.BUMP_WRITTEN, checkpointId, 0, start + 6);
        recordEvent("reader", TracePoint.BUMP_READ, checkpointId, 0, start + 8);
        recordEvent("leader", TracePoint.FETCHED, nonce, checkpointId, start + 10);
        recordEvent("leader", TracePoint.EVALUATED, nonce, checkpointId, start + 11);
        recordEvent("leader", TracePoint.ANSWERED, nonce, checkpointId, start + 11 + checkMillis);
        long committed = start + 11 + checkMillis + raftMillis;
        recordEvent("leader", TracePoint.COMMITTED, nonce, checkpointId, committed);
        recordEvent("gateway", TracePoint.NOTIFIED, nonce, checkpointId, committed + 2);
        if (isSentAfterAnswer) {
            recordEvent("gateway", TracePoint.SENT, userKey, 0, committed + 3);
        }
    }

    private void recordEvent(String node, TracePoint point, long key, long value, long millis) {
        logs.computeIfAbsent(node, name -> new TraceLog()).recordEvent(point, key, value, toNanos(node, millis));
    }

    private static long toNanos(String node, long millis) {
        return ORIGINS_MILLIS.get(node) * 1_000_000 + millis * (node.equals("leader") ? 1_000_100 : 1_000_000);
    }

    /** Polls each node four times a second. Most requests or responses are delayed by 30 ms. */
    private TailAttribution evaluateTraces() {
        logs.forEach((node, log) -> {
            for (int poll = 0; poll <= 400; poll++) {
                TraceBatch batch = log.readEvents(poll == 400 ? 0 : Long.MAX_VALUE);
                long millis = 250L * poll;
                collector.addBatch(
                        node,
                        new TraceBatch(batch.processId(), toNanos(node, millis), 0, batch.points(), batch.events()),
                        1000 * (millis - (poll % 5 == 0 ? 1 : 30)),
                        1000 * (millis + (poll % 3 == 1 ? 1 : 30)));
            }
        });
        measurements.setMeasuredPeriod(-1_000_000, 200);
        return collector.evaluateTraces(measurements, 200);
    }

    private double getMedian(String series) {
        return getPercentile(series, 50);
    }

    private double getPercentile(String series, double percent) {
        return measurements.getSeries(series).mergeWindow(new Interval(0, 200)).getPercentile(percent);
    }
}
