package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.scan.ScanMethods;
import io.sentinelsync.replicator.scan.ScanMethods.ReadRequest;
import io.sentinelsync.replicator.scan.WorkerLimits;
import io.sentinelsync.source.KeyRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerExpiryTest extends ScenarioTestBase {
    @Test
    void discardsUnreleasedRowsAlthoughTheirStreamKeepsAskingForChunks() {
        simulation.workerLimits = new WorkerLimits(100, 1, 0);
        var worker = new ModelWorker(simulation, new NodeId("small"));
        assertThat(requestChunk(worker, 0)).isTrue();

        // Nobody releases the first chunk's rows, which fill the worker's memory.
        assertThat(requestChunk(worker, 1)).isFalse();
        assertThat(IntStream.range(0, 4).anyMatch(unused -> requestChunk(worker, 1)))
                .isTrue();
    }

    /** Returns whether the worker has served a chunk within three seconds. */
    private boolean requestChunk(ModelWorker worker, int channel) {
        var request = new ChunkRequest(
                List.of(new PendingRange(ORDERS, KeyRange.ALL, DOCUMENT_COUNT, channel)),
                1,
                true,
                ChunkRequest.Priority.BACKGROUND);
        var response = worker.handleRequest(ScanMethods.READ_CHUNK, new ReadRequest(stream.id.getOnlyShard(), request));
        loop.runFor(Duration.ofSeconds(3));
        return response.getNow(Optional.empty()).isPresent();
    }
}
