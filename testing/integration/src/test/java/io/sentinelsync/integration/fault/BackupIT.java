package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.control.backup.ClusterBackup;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's backup, of a cluster in which no storage node is a member of a stream's log. */
class BackupIT extends FaultClusterFixture {
    private static final int REPLICATOR_COUNT = 3;

    BackupIT() {
        super(REPLICATOR_COUNT + 1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory)
                .addConfigEditor((index, config) -> config.withObjectProperty("node")
                        .putArray("roles")
                        .add("gateway")
                        .add(index < REPLICATOR_COUNT ? "replicator" : "storage"));
    }

    @Override
    void deployInitialRules() {
        cluster.deployAndWait(RULES, Map.of("shardCount", 2));
    }

    @Test
    void restoresBackupThatWasWrittenDuringEditsWithoutDownloads(@TempDir Path backups) throws IOException {
        for (int index = 0; index < 50; index++) {
            writeNote("unchanged-" + index, "content");
        }
        String streamId = waitForState("streaming").required("id").asText();
        var isStopped = new AtomicBoolean();
        CompletableFuture<?> edits = CompletableFuture.runAsync(
                () -> {
                    while (!isStopped.get()) {
                        confirmEdit();
                    }
                },
                task -> new Thread(task).start());
        ClusterBackup.Result earlierBackup = createBackup();
        ClusterBackup.Result backup = createBackup();
        isStopped.set(true);
        edits.join();
        assertThat(backup.nodeIds()).containsExactlyInAnyOrderElementsOf(listNodes());
        for (NodeId nodeId : listNodes()) {
            Path dataDirectory = cluster.getDataDirectory(nodeId);
            assertThat(dataDirectory.resolve(earlierBackup.name())).doesNotExist();
            DiskFaults.copyDirectory(dataDirectory.resolve(backup.name()), backups.resolve(nodeId.value()));
        }
        Checkpoint last = confirmEdit();

        listNodes().forEach(cluster::killNode);
        for (NodeId nodeId : listNodes()) {
            Directories.deleteIfExists(cluster.getDataDirectory(nodeId));
            DiskFaults.copyDirectory(backups.resolve(nodeId.value()), cluster.getDataDirectory(nodeId));
        }
        startNodes(listNodes());

        assertThat(confirmEdit().id()).isGreaterThan(last.id());
        assertThat(waitForState("streaming").required("id").asText()).isEqualTo(streamId);
        assertThat(countResnapshots()).isZero();
        List<Checkpoint> checkpoints = syncClient.getCheckpoints();
        assertThat(checkpoints.stream().map(Checkpoint::id).toList()).isSorted();
        assertThat(checkpoints.get(checkpoints.size() - 1).operationCount() - last.operationCount())
                .as("the operations of the last edit")
                .isOne();
        assertThat(cluster.getAdmin().listEvents())
                .extracting(ClusterEvent::code)
                .doesNotContain("REPLICA_DISCARDED", "PARTITION_LOST", "STREAM_REBUILT");
    }

    @Test
    void keepsEarlierBackupIfNodeIsDown() {
        ClusterBackup.Result backup = createBackup();
        NodeId stopped = listNodes().get(0);
        cluster.stopNode(stopped);

        assertThatThrownBy(() -> cluster.getAdmin().createBackup()).hasMessageContaining("nodeId=" + stopped);

        for (NodeId nodeId : listNodes()) {
            assertThat(cluster.getDataDirectory(nodeId).resolve(backup.name())).isNotEmptyDirectory();
            assertThat(cluster.getDataDirectory(nodeId).resolve("incomplete-backup"))
                    .doesNotExist();
        }
        startNodes(List.of(stopped));
    }

    /** A new cluster's voters and partitions are still moving, for which the command fails. */
    private ClusterBackup.Result createBackup() {
        return await().atMost(TIMEOUT)
                .ignoreException(ServiceException.class)
                .until(() -> cluster.getAdmin().createBackup(), backup -> true);
    }
}
