package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.AdminMessages.Takeover;
import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts after which a stream's log may lack a suffix. Three nodes hold data, and clients use a fourth. */
class RecoveryIT extends FaultClusterFixture {
    private static final int GATEWAY_INDEX = 3;

    RecoveryIT() {
        super(GATEWAY_INDEX + 1);
        requestNodeIndexes = List.of(GATEWAY_INDEX);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory).addConfigEditor((index, config) -> {
            if (index == GATEWAY_INDEX) {
                config.withObjectProperty("node").putArray("roles").add("gateway");
            }
        });
    }

    @Test
    void servesLastCheckpointDuringResnapshotAfterBareMajorityResumed() throws IOException {
        List<NodeId> members = listNodes().subList(0, GATEWAY_INDEX);
        cluster.killNode(members.get(0));
        Checkpoint initial = confirmEdit();
        cluster.killNode(members.get(1));
        // A snapshot begins by counting documents, so it cannot end before this fault does.
        simulator.injectFault(new Fault.FailCommands(List.of("count"), 262, 1, UNTIL_CLEARED));
        simulator.injectFault(new Fault.InvalidateStream(ALL_STREAMS));
        startNodes(members.subList(1, 2));
        // The stopped node's spool may hold the position, so only the operator can start the re-snapshot.
        JsonNode stalled =
                waitForStream(stream -> stream.path("reasonCode").asText().equals("SPOOL_AWAITED"));
        assertThat(countResnapshots(stalled)).isZero();
        cluster.getAdmin()
                .sendRequest(
                        "POST",
                        AdminClient.formatPath("streams", stalled.required("id").asText(), "resnapshot"),
                        null);
        waitForStream(stream -> countResnapshots(stream) > 0);

        cluster.killNode(listNodes().get(GATEWAY_INDEX));
        int checkpointCount = syncClient.getCheckpoints().size();
        startNodes(List.of(members.get(0), listNodes().get(GATEWAY_INDEX)));
        await().atMost(TIMEOUT).until(() -> syncClient.getCheckpoints().size() > checkpointCount);
        assertThat(syncClient.getCheckpoints().get(checkpointCount).rows()).isEqualTo(initial.rows());
        try (RecordingClient emptyClient = connectClient()) {
            assertThat(emptyClient.waitForCheckpoint(initial.id()).rows()).isEqualTo(initial.rows());
        }
        assertThat(requestCheckpoint(RULE_SET, USER_ID).join().body()).contains("SNAPSHOT_IN_PROGRESS");
        simulator.clearFaults();
        confirmEdit();
    }

    @Test
    void stopsWaitingForSpoolOnceEpochOfPositionHasEnded() {
        List<NodeId> stopped = listNodes().subList(0, 1);
        stopped.forEach(cluster::killNode);
        confirmEdit();
        simulator.injectFault(new Fault.InvalidateStream(ALL_STREAMS));
        waitForStream(stream -> stream.path("reasonCode").asText().equals("SPOOL_AWAITED"));

        cluster.getAdmin().takeOverSource(new Takeover(true));

        confirmEdit();
        assertThat(countResnapshots()).isPositive();
        startNodes(stopped);
        cluster.waitUntilServing(TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmsEditsThroughGatewayThatOutlivedRestoreOfAllMembers(boolean changesRows, @TempDir Path backups)
            throws IOException {
        List<NodeId> members = listNodes().subList(0, GATEWAY_INDEX);
        members.forEach(cluster::killNode);
        for (NodeId member : members) {
            DiskFaults.copyDirectory(cluster.getDataDirectory(member), backups.resolve(member.value()));
        }
        startNodes(members);
        // The restored log must not reach the gateway's index by itself within the timeout.
        long backupIndex =
                waitForState("streaming").requiredAt("/counters/logIndex").asLong();
        while (waitForState("streaming").requiredAt("/counters/logIndex").asLong()
                < backupIndex + 10 * TIMEOUT.toSeconds()) {
            for (int count = 0; count < 100; count++) {
                requestAnswer(RULE_SET, "user-" + count).join();
            }
        }
        // The restore loses this change in place, which the gateway has compiled.
        String lostRules = changesRows
                ? RULES.replace("content FROM", "content, owner FROM")
                : RULES.replace("  notes:", "  renamed:");
        cluster.getAdmin().deployRules(RULE_SET, lostRules, Map.of());
        waitForStream(stream -> stream.path("version").asInt() == 2);
        Checkpoint last = confirmEdit();
        members.forEach(cluster::killNode);
        for (NodeId member : members) {
            Directories.deleteIfExists(cluster.getDataDirectory(member));
            DiskFaults.copyDirectory(backups.resolve(member.value()), cluster.getDataDirectory(member));
        }
        if (changesRows) {
            // The client has operations that the restored log lacks, and only the checksum can remove them.
            syncClient.allowChecksumFailure();
        }
        int checkpointCount = syncClient.getCheckpoints().size();
        startNodes(members);

        await().atMost(TIMEOUT)
                .until(() -> requestCheckpoint(RULE_SET, USER_ID).join().body().contains("RULES_OUTDATED"));
        assertThat(syncClient.getCheckpoints()).hasSize(checkpointCount);
        cluster.getAdmin().confirmRestore(RULE_SET);
        assertThat(confirmEdit().id()).isGreaterThan(last.id());
        assertThat(syncClient.getCheckpoints().stream().map(Checkpoint::id).toList())
                .isSorted();
    }
}
