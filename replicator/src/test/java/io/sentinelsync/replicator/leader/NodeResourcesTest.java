package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class NodeResourcesTest {
    @Test
    void givesEveryStreamAScanTurnWithinTheLimitsOfTheNode() {
        ReplicatorSettings settings = ReplicatorSettings.createDefault(Path.of("unused"), "app");
        List<StreamId> streams =
                LongStream.rangeClosed(1, 12).mapToObj(StreamId::new).toList();
        Set<StreamId> scannedStreams = new HashSet<>();
        try (var resources = new NodeResources(settings)) {
            streams.forEach(streamId -> resources.updateShare(streamId, true, 0));
            for (int second = -12; second < 12; second++) {
                long scanBytes = 0;
                int readCount = 0;
                for (StreamId streamId : streams) {
                    ResourceLimits limits = resources.updateShare(streamId, true, SECONDS.toNanos(second));
                    if (limits.scanBytes() > 0) {
                        scannedStreams.add(streamId);
                        scanBytes += limits.scanBytes();
                        readCount += limits.readCount();
                    }
                }
                assertThat(scanBytes).isBetween(1L, settings.memoryBytes() / 3);
                assertThat(readCount).isBetween(1, settings.threadCount());
            }
        }

        assertThat(scannedStreams).hasSameElementsAs(streams);
    }
}
