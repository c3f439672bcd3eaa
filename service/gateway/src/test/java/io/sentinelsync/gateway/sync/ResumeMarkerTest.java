package io.sentinelsync.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.storage.DownloadState;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResumeMarkerTest {
    private static final int ROW_COUNT = 30;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedClient ana = new SimulatedClient(simulation, "ana");

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8, 9})
    void completesDownloadBelowResumeFloorAcrossDisconnectsAndGateways(int linesPerConnection) {
        writeRows();
        simulation.firstStream.expireHistory();

        for (int attempt = 0; attempt < ROW_COUNT && ana.client.getCheckpointId() == 0; attempt++) {
            receiveLines(simulation.actors.get(attempt % 2), linesPerConnection);
        }

        assertThat(ana.client.getRows()).hasSize(ROW_COUNT);
        assertThat(ana.client.createRequest()).doesNotContain("]~");
    }

    /** The page with CLEAR ends at the position that the client already has. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void removesRowWhoseRemoveHasExpiredWhereverTheRestartIsInterrupted(int lineCount) {
        writeRows();
        receiveLines(simulation.actors.get(0), 3);
        assertThat(ana.client.getOperationCount()).isPositive();
        simulation.source.writeDocument("jobs", "0", "ana", null);
        simulation.publishCheckpoint();
        simulation.firstStream.expireHistory();

        receiveLines(simulation.actors.get(0), lineCount);
        receiveLines(simulation.actors.get(1), Integer.MAX_VALUE);

        assertThat(ana.client.getRows()).hasSize(ROW_COUNT - 1).doesNotContainKey("jobs/0");
    }

    /** Only the marker shows storage that a restore has undone an operation on which the page with CLEAR relied. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 10})
    void reportsMarkerOrEmptyBucketWhereverTheRestartIsInterrupted(int lineCount) {
        writeRows();
        receiveLines(simulation.actors.get(0), Integer.MAX_VALUE);
        long previousCheckpointId = ana.client.getCheckpointId();
        simulation.source.writeDocument("jobs", "0", "ana", null);
        simulation.publishCheckpoint();
        simulation.firstStream.expireHistory();

        receiveLines(simulation.actors.get(1), lineCount);

        Map<String, Long> positions = RequestParser.parseStreamRequest(
                        RequestParser.parseJson(ana.client.createRequest().getBytes(UTF_8)), "{}")
                .positions();
        String bucket = positions.keySet().stream()
                .filter(name -> name.endsWith("[\"ana\"]"))
                .collect(MoreCollectors.onlyElement());
        ResumeMarker marker = ResumeMarker.findReportedMarkers(positions).get(bucket);
        if (marker == null) {
            assertThat(positions.get(bucket)).isIn(previousCheckpointId, 1L);
        }
        receiveLines(simulation.actors.get(1), Integer.MAX_VALUE);
        assertThat(ana.client.getRows()).hasSize(ROW_COUNT - 1);
    }

    @Test
    void ignoresMalformedMarkersAndThoseOfAnotherPosition() {
        var current = new ResumeMarker("jobs[\"~\"]", new DownloadState(7, 1, 90, true, 95, 3, false));
        var ahead = new ResumeMarker(current.bucketName(), new DownloadState(9, 2, 90, true, 95, 3, false));
        var orphaned = new ResumeMarker("notices[]", current.state());

        assertThat(ResumeMarker.findReportedMarkers(Map.of(
                        current.bucketName(),
                        7L,
                        current.getName(),
                        7L,
                        ahead.getName(),
                        9L,
                        orphaned.getName(),
                        7L,
                        current.bucketName() + "~",
                        7L,
                        current.bucketName() + "~0107",
                        7L,
                        current.bucketName() + "~text",
                        7L)))
                .isEqualTo(Map.of(current.bucketName(), current));
    }

    private void writeRows() {
        IntStream.range(0, ROW_COUNT)
                .forEach(id -> simulation.source.writeDocument("jobs", Integer.toString(id), "ana", "inspect"));
        simulation.publishCheckpoint();
    }

    private void receiveLines(RuleSetActor actor, int lineCount) {
        ana.remainingLineCount = lineCount;
        ana.connectTo(actor);
        IntStream.range(0, 3).forEach(round -> simulation.deliverMessages());
        ana.disconnect();
        simulation.deliverMessages();
    }
}
