package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An operator pauses the stream, deletes and loads a collection, and resumes the stream. Other streams keep bumping meanwhile. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class PausedLoadTest extends ScenarioTestBase {
    PausedLoadTest(long seed) {
        super(seed);
    }

    @ParameterizedTest(name = "hasSilentChanges={0}, changesLeader={1}")
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void publishesNoCheckpointOfPause(boolean hasSilentChanges, boolean changesLeader) {
        source.hasSilentChanges = hasSilentChanges;
        pauseStream();
        int entryCount = stream.entries.size();
        long checkpointId = stream.getProgress().checkpointId();
        long loadedId = reloadOrders();

        stream.getLeader().protocol.setSuspension(null);
        if (changesLeader) {
            simulation.runUntil(() -> stream.entries.size() > entryCount);
            stream.getLeader().crashLeader();
            stream.electLeader();
        }
        simulation.awaitConvergenceWithoutRequest();

        assertThat(stream.entries.subList(entryCount, stream.entries.size()))
                .map(entry -> entry.progress().checkpointId())
                .allMatch(id -> id == checkpointId || id > loadedId);
        assertConvergesWithoutResnapshot();
        assertThat(stream.readValue(IndexKeys.PAUSE_MARKER)).isNull();
    }

    @Test
    void countsResnapshotIfPositionIsLostDuringPause() {
        pauseStream();
        source.invalidateTokens();

        stream.getLeader().protocol.setSuspension(null);
        simulation.awaitConvergence();

        assertThat(stream.getProgress().resnapshotCount()).isOne();
    }

    private void pauseStream() {
        loop.runFor(Duration.ofSeconds(2));
        StreamProtocol protocol = stream.getLeader().protocol;
        protocol.setSuspension(Reason.of(ReplicatorError.STREAM_PAUSED, "An operator has paused the stream."));
        protocol.observePause(loop.getNanos());
        loop.runFor(Duration.ofSeconds(2));
    }

    /** Returns the checkpoint ID of the last bump before the end of the load. */
    private long reloadOrders() {
        for (int step = 0; step < 2 * DOCUMENT_COUNT; step++) {
            simulation.sendStamp(new Stamp.CheckpointRequest(Simulation.RULE_SET, 1, step));
            loop.runFor(Duration.ofMillis(20));
            if (step < DOCUMENT_COUNT) {
                source.deleteDocument(ORDERS, step);
            } else {
                source.putDocument(ORDERS, step - DOCUMENT_COUNT, FIRST_OWNER, false);
            }
        }
        return ((SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel)).getCheckpointId();
    }
}
