package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TruncatedMetadataLogTest {
    @Test
    @ExpectedToFail(
            value = "No file shows the lost entry; see journal/bug-sole-voter-loses-synced-entries.md",
            withExceptions = AssertionError.class)
    void soleVoterRefusesDiskWhoseLogStateAndCopyLackConfirmedEntry(@TempDir Path directory) throws IOException {
        var streamId = new StreamId(1);
        try (var cluster = TestCluster.start(directory, 1)) {
            Path dataDirectory = cluster.getDataDirectory(0);
            Path backup = directory.resolve("backup");
            cluster.stopNodes(0);
            for (Path path : MoreFiles.fileTraverser().breadthFirst(dataDirectory)) {
                Files.copy(path, backup.resolve(dataDirectory.relativize(path)));
            }
            cluster.startNodes(0);
            cluster.getNode(0)
                    .getClient()
                    .metadata()
                    .update((view, changes) -> changes.put(
                            StreamRecord.TABLE.getKey(streamId), new StreamRecord(streamId, "default", 1, "", false)))
                    .join();
            cluster.stopNodes(0);
            Directories.deleteIfExists(dataDirectory);
            Files.move(backup, dataDirectory);

            assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining("but this node has applied index=");
        }
    }

    @Test
    void soleVoterRefusesLogThatEndsBeforeItsCopyUntilCopyIsDeleted(@TempDir Path directory) throws IOException {
        var streamId = new StreamId(1);
        MetadataKey<StreamRecord> key = StreamRecord.TABLE.getKey(streamId);
        try (var cluster = TestCluster.start(directory, 1)) {
            Path dataDirectory = cluster.getDataDirectory(0);
            Path logDirectory = dataDirectory.resolve("raft");
            Path backup = directory.resolve("backup");
            long clusterId = cluster.getNode(0).getClient().metadata().getClusterId();
            cluster.stopNodes(0);
            for (Path path : MoreFiles.fileTraverser().breadthFirst(logDirectory)) {
                Files.copy(path, backup.resolve(logDirectory.relativize(path)));
            }
            cluster.startNodes(0);
            cluster.getNode(0)
                    .getClient()
                    .metadata()
                    .update((view, changes) -> changes.put(key, new StreamRecord(streamId, "default", 1, "", false)))
                    .join();
            cluster.stopNodes(0);
            Directories.deleteIfExists(logDirectory);
            Files.move(backup, logDirectory);
            // The state is flushed only every few seconds, so the copy must suffice as evidence.
            Files.deleteIfExists(dataDirectory.resolve("metadata/state"));

            assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining("but this node has applied index=");

            Files.delete(dataDirectory.resolve("metadata/copy"));
            cluster.startNodes(0);
            assertThat(cluster.getNode(0).getClient().metadata().getClusterId()).isEqualTo(clusterId);
            assertThat(cluster.getNode(0)
                            .getClient()
                            .metadata()
                            .readLatest()
                            .join()
                            .get(key))
                    .isEmpty();
        }
    }
}
