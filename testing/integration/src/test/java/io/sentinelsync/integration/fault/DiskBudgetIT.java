package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Five nodes, each with a file system of 256 MiB, of which 32 MiB are the reserve. The test that writes most runs last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DiskBudgetIT extends FaultClusterFixture {
    private static final int NODE_COUNT = 5;
    private static final long MIB = 1 << 20;
    private static final long DISK_BYTES = 256 * MIB;

    private final Random random = new Random(1);
    private SmallDisks disks;

    DiskBudgetIT() {
        super(NODE_COUNT);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        disks = new SmallDisks(directory.resolve("disks"), NODE_COUNT, DISK_BYTES);
        var options = new ProcessOptions(
                disks.getCommandPrefix(), List.of("-Xmx512m", "-XX:ActiveProcessorCount=2"), Map.of());
        return super.createSettings(directory.resolve("cluster"))
                .setNodeOptions(index -> options)
                .addConfigEditor((index, config) -> {
                    config.withObjectProperty("node")
                            .put("data_directory", disks.getMountPoint(index).toString());
                    config.withObjectProperty("cluster")
                            .put("replacement_timeout", "10s")
                            .put("settle_time", "2s");
                    config.withObjectProperty("storage")
                            .put("flush_interval", "1s")
                            .put("compaction_delay", "1s");
                });
    }

    @AfterEach
    void freeDisks() throws IOException {
        for (int index = 0; index < NODE_COUNT; index++) {
            disks.deleteFiller(index);
        }
        startNodes(listStoppedNodes());
        cluster.getAdmin().waitForStatus(TIMEOUT, JsonAdminClient::hasRecovered);
    }

    @AfterAll
    void removeDisks() {
        Optional.ofNullable(disks).ifPresent(SmallDisks::close);
    }

    @Test
    @Order(1)
    void stallsBeforeAllDisksAreFullAndStartsOnFullDisks() throws IOException {
        RecordingClient.Checkpoint confirmed = confirmEdit();
        fillAllDisks(40 * MIB);
        for (int index = 0; index < 160; index++) {
            writeLargeNote("growing-" + index);
        }
        waitForStream(DiskBudgetIT::isStalledByDisks);
        assertThat(listStoppedNodes()).isEmpty();
        try (RecordingClient newClient = connectClient()) {
            assertThat(newClient.waitForCheckpoint(0).rows()).isEqualTo(confirmed.rows());
        }

        listNodes().forEach(cluster::killNode);
        fillAllDisks(0);
        startNodes(listNodes());
        waitForStream(DiskBudgetIT::isStalledByDisks);
        assertThat(listStoppedNodes()).isEmpty();

        freeDisks();
        notes.deleteMany(Filters.regex("_id", "^growing-"));
        confirmEdit();
        assertThat(countResnapshots()).isZero();
    }

    @Test
    @Order(2)
    void confirmsEditsWhileLeaderHasNoRoom() {
        String leader = waitForState("streaming").path("leader").asText();
        disks.fillDisk(listNodes().indexOf(new NodeId(leader)), 12 * MIB);

        writeAndConfirm(40);

        assertThat(listStoppedNodes()).isEmpty();
        assertThat(waitForState("streaming").path("leader").asText()).isNotEqualTo(leader);
        assertThat(countResnapshots()).isZero();
    }

    @Test
    @Order(3)
    void keepsNoLogForNodeThatWasReplacedAfterItsDiskFilled() {
        fillAllDisks(DISK_BYTES * 6 / 10);
        var fullNode = new NodeId(waitForState("streaming").path("leader").asText());
        disks.fillDisk(listNodes().indexOf(fullNode), 0);
        cluster.killNode(fullNode);
        await().atMost(TIMEOUT)
                .until(() ->
                        !waitForState("streaming").path("members").toString().contains(fullNode.value()));

        writeAndConfirm(200);

        assertThat(listStoppedNodes()).containsExactly(fullNode);
        assertThat(countResnapshots()).isZero();
        startNodes(List.of(fullNode));
    }

    private static boolean isStalledByDisks(JsonNode stream) {
        return stream.path("reasonCode").asText().equals("DISK_FULL");
    }

    private void fillAllDisks(long freeBytes) {
        for (int index = 0; index < NODE_COUNT; index++) {
            disks.fillDisk(index, freeBytes);
        }
    }

    /** Overwrites one document, so the logs receive {@code mebibyteCount} and storage needs to keep almost none of it. */
    private void writeAndConfirm(int mebibyteCount) {
        for (int index = 1; index <= 4 * mebibyteCount; index++) {
            writeLargeNote("overwritten");
            if (index % 8 == 0) {
                confirmEdit();
            }
        }
    }

    /** Writes 256 KiB for a user who has no client. */
    private void writeLargeNote(String id) {
        var content = new byte[192 << 10];
        random.nextBytes(content);
        notes.replaceOne(
                Filters.eq(id),
                new Document("owner", "offline")
                        .append("content", Base64.getEncoder().encodeToString(content)),
                new ReplaceOptions().upsert(true));
    }
}
