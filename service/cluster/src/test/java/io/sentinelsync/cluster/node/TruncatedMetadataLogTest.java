package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TruncatedMetadataLogTest {
    /** No file shows the lost entry. The sentinel does, which OutdatedMetadataIT tests. */
    @Test
    void soleVoterHasLowerGenerationAfterItsLogStateAndCopyLoseDeployment(@TempDir Path directory) throws IOException {
        try (var cluster = TestCluster.start(directory, 1)) {
            Path dataDirectory = cluster.getDataDirectory(0);
            Path backup = directory.resolve("backup");
            cluster.stopNodes(0);
            for (Path path : MoreFiles.fileTraverser().breadthFirst(dataDirectory)) {
                Files.copy(path, backup.resolve(dataDirectory.relativize(path)));
            }
            cluster.startNodes(0);
            Metadata metadata = cluster.getNode(0).getClient().metadata();
            metadata.update(GenerationRecord::markRulesChanged).join();
            Generations confirmed = Generations.readFrom(metadata.update((view, changes) ->
                            changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(view)))
                    .join());
            cluster.stopNodes(0);
            Directories.deleteIfExists(dataDirectory);
            Files.move(backup, dataDirectory);

            cluster.startNodes(0);

            assertThat(Generations.readFrom(
                                    cluster.getNode(0).getClient().metadata().getView())
                            .rules())
                    .isLessThan(confirmed.rules());
        }
    }

    @Test
    void soleVoterRefusesLogThatEndsBeforeItsCopyUntilCopyIsDeleted(@TempDir Path directory) throws IOException {
        var shardId = new ShardId(1);
        MetadataKey<StreamRecord> key = StreamRecord.TABLE.getKey(shardId);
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
                    .update((view, changes) ->
                            changes.put(key, new StreamRecord(shardId.getStreamId(), "default", 1, "", false)))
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
