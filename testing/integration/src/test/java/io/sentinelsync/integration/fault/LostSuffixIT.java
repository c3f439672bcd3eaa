package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.bench.fault.DiskFaults;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.simulator.Fault;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One old disk hides confirmed checkpoints: the first node misses an edit, all nodes stop, the second returns from a
 * backup, and the third stays down.
 */
class LostSuffixIT extends FaultClusterFixture {
    /** Exceeds the bumps that the restarted cluster issues before the assertions. */
    private static final int LOST_BUMP_COUNT = 1000;

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    LostSuffixIT() {
        super(3);
    }

    @AfterEach
    void startThirdNode() {
        simulator.clearFaults();
        startNodes(listNodes().subList(2, 3));
        cluster.waitUntilServing(TIMEOUT);
    }

    @Test
    void givesClientWithoutDataNoCheckpointFromBeforeItsConfirmedEdit(@TempDir Path backup) throws IOException {
        Checkpoint confirmed = confirmEditAndRestoreSecondNode(backup, 0);
        startWithoutBumps();
        waitForStream(stream -> stream.hasNonNull("leader"));

        try (RecordingClient emptyClient = connectClient()) {
            await().atMost(TIMEOUT).until(() -> !emptyClient.getCheckpoints().isEmpty() || isRefusedForLackOfHead());
            simulator.clearFaults();

            Checkpoint first = emptyClient.waitForCheckpoint(0);
            assertThat(first.id()).isGreaterThanOrEqualTo(confirmed.id());
            assertThat(first.rows()).isEqualTo(confirmed.rows());
        }
    }

    @Test
    void staysAboveLostCheckpointsAfterRestoreOfSourceToSameMoment(@TempDir Path backup) throws IOException {
        Checkpoint confirmed = confirmEditAndRestoreSecondNode(backup, LOST_BUMP_COUNT);
        simulator.injectFault(new Fault.RestoreBackup(true));
        startNodes(listNodes().subList(0, 2));
        requestNodeIndexes = List.of(0, 1);
        syncClient = connectClient();

        // A restored source can refuse the stream's position, which the third node's spool may still hold.
        JsonNode stream = waitForStream(status -> !syncClient.getCheckpoints().isEmpty()
                || status.path("reasonCode").asText().equals("SPOOL_AWAITED"));
        if (syncClient.getCheckpoints().isEmpty()) {
            sendStreamCommand(stream.required("id").asText(), "resnapshot");
        }

        assertThat(syncClient.waitForCheckpoint(0).id()).isGreaterThan(confirmed.id());
        confirmEdit();
    }

    @Test
    void staysAboveCheckpointsOfBypassedStreamAfterRestoreOfSource(@TempDir Path backup) throws IOException {
        String oldStreamId = waitForState("streaming").required("id").asText();
        cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("content FROM", "content, owner FROM"),
                        Map.of("manual", true, "migrationSeconds", 1));
        routeUsersToCandidate(100);
        routeUsersToCandidate(0);
        Checkpoint confirmed = confirmEditAndRestoreSecondNode(backup, LOST_BUMP_COUNT);
        simulator.injectFault(new Fault.RestoreBackup(true));
        startWithoutBumps();
        sendStreamCommand(oldStreamId, "pause");
        simulator.clearFaults();
        // The restored source refuses the candidate's position, which the third node's spool may still hold.
        sendStreamCommand(waitForStreamThatAwaitsSpool(), "resnapshot");
        routeUsersToCandidate(100);

        writeNote("edited", "after the restore");
        long answer = requestAnswer(RULE_SET, USER_ID).join();

        assertThat(answer)
                .as("answer for a client that holds the discarded checkpoint")
                .isGreaterThan(confirmed.id());
        syncClient = connectClient();
        assertThat(syncClient.waitForCheckpoint(0).id()).isGreaterThan(confirmed.id());
        checkAnswer(answer);

        sendStreamCommand(oldStreamId, "resume");
        sendStreamCommand(waitForStreamThatAwaitsSpool(), "resnapshot");
        routeUsersToCandidate(0);
        confirmEdit();
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "abort"));
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("streams").size() == 1);
        confirmEdit();
    }

    /** Leaves all nodes stopped. The source's backup is from the time of the second node's. */
    private Checkpoint confirmEditAndRestoreSecondNode(Path backup, int bumpCount) throws IOException {
        List<NodeId> nodes = listNodes();
        Path dataDirectory = cluster.getDataDirectory(nodes.get(1));
        cluster.killNode(nodes.get(0));
        requestNodeIndexes = List.of(1, 2);
        confirmEdit();
        cluster.pauseNode(nodes.get(1));
        DiskFaults.copyDirectory(dataDirectory, backup.resolve("node"));
        simulator.injectFault(new Fault.CreateBackup());
        cluster.resumeNode(nodes.get(1));
        for (int index = 0; index < bumpCount; index++) {
            requestAnswer(RULE_SET, "user-" + index).join();
        }
        Checkpoint confirmed = confirmEdit();
        syncClient.close();
        nodes.subList(1, 3).forEach(cluster::killNode);
        Directories.deleteIfExists(dataDirectory);
        DiskFaults.copyDirectory(backup.resolve("node"), dataDirectory);
        return confirmed;
    }

    /** Starts the first two nodes. No stream can publish a checkpoint until the faults are cleared. */
    private void startWithoutBumps() {
        simulator.injectFault(new Fault.FailCommands(List.of("findAndModify", "aggregate"), 262, 1, UNTIL_CLEARED));
        startNodes(listNodes().subList(0, 2));
        requestNodeIndexes = List.of(0, 1);
    }

    private String waitForStreamThatAwaitsSpool() {
        return await().atMost(TIMEOUT)
                .until(
                        () -> cluster.getAdmin()
                                .getStatus()
                                .path("streams")
                                .valueStream()
                                .filter(stream ->
                                        stream.path("reasonCode").asText().equals("SPOOL_AWAITED"))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow()
                .required("id")
                .asText();
    }

    private boolean isRefusedForLackOfHead() throws IOException, InterruptedException {
        HttpResponse<InputStream> response = httpClient.send(
                createRequest(RULE_SET, USER_ID, "sync/stream")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"raw_data\":true}"))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = response.body()) {
            return response.statusCode() == 503
                    && new String(body.readAllBytes(), StandardCharsets.UTF_8).contains("FEED_UNAVAILABLE");
        }
    }

    private void routeUsersToCandidate(int percent) {
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "set", "percent", percent));
        await().atMost(TIMEOUT).until(() -> readCandidatePermille() == 10 * percent);
    }

    private int readCandidatePermille() {
        JsonNode metadata = cluster.getAdmin().sendRequest("GET", AdminClient.formatPath("metadata"), null);
        return metadata.findValue("candidatePermille").asInt();
    }

    private void sendStreamCommand(String streamId, String action) {
        cluster.getAdmin().sendRequest("POST", AdminClient.formatPath("streams", streamId, action), null);
    }
}
