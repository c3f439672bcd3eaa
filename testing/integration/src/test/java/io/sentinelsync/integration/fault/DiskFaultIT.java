package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.JsonAdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultIT extends FaultClusterFixture {
    /** Leaves room for the node's text log. */
    private static final int MAX_FILE_BYTES = 256 << 10;

    private final Random random = new Random(1);

    DiskFaultIT() {
        super(3);
    }

    @Test
    void survivesSecondFailureAsSoonAsStatusShowsThatWipedNodeHasRecovered() throws IOException {
        NodeId wipedNode = listNodes().get(0);
        cluster.killNode(wipedNode);
        MoreFiles.deleteRecursively(cluster.getDataDirectory(wipedNode));
        startNodes(List.of(wipedNode));
        JsonNode status = cluster.getAdmin().waitForStatus(TIMEOUT, JsonAdminClient::hasRecovered);
        assertThat(status.findValuesAsText("recoveringLogCount")).containsExactly("0", "0", "0");

        var leader = new NodeId(status.at("/streams/0/leader").asText());
        cluster.killNode(leader);
        try (RecordingClient newClient = connectClient()) {
            newClient.waitForCheckpoint(0);
            confirmEdit();
        }
        startNodes(List.of(leader));
    }

    /** Emulates a full disk with a file size limit, which needs no privileges and also makes writes short, then fail. */
    @ParameterizedTest(name = "affectsAllNodes={0}")
    @ValueSource(booleans = {false, true})
    void stopsWithRemedyAndResumesWithoutLossOnceSpaceIsFreed(boolean affectsAllNodes) throws Exception {
        cluster.getAdmin().waitForStatus(TIMEOUT, JsonAdminClient::hasRecovered);
        Checkpoint initial = confirmEdit();
        List<NodeId> nodeIds = affectsAllNodes
                ? listNodes()
                : List.of(new NodeId(waitForState("streaming").path("leader").asText()));
        for (NodeId nodeId : nodeIds) {
            long pid = cluster.findProcess(nodeId).orElseThrow().pid();
            assertThat(new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + MAX_FILE_BYTES)
                            .start()
                            .waitFor())
                    .isZero();
        }

        int writeCount = 0;
        // The last node may lose its quorum before it fails a write.
        while (listStoppedNodes().size() <= nodeIds.size() / 2) {
            assertThat(writeCount).as("writes without a stop").isLessThan(500);
            byte[] content = new byte[16 << 10];
            random.nextBytes(content);
            writeNote(UUID.randomUUID().toString(), HexFormat.of().formatHex(content));
            writeCount++;
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        for (NodeId nodeId : listStoppedNodes()) {
            assertThat(Files.readString(cluster.getLogFile(nodeId)))
                    .containsPattern("The node stops: .*File too large.*Remedy");
        }
        if (!affectsAllNodes) {
            checkAnswer(requestAnswer(RULE_SET, USER_ID).join());
        }

        nodeIds.forEach(cluster::killNode);
        startNodes(nodeIds);
        assertThat(confirmEdit().operationCount() - initial.operationCount()).isEqualTo(writeCount + 1);
        assertThat(countResnapshots()).isZero();
    }
}
