package io.sentinelsync.integration.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.mongodb.client.model.Filters;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replicated collection is dropped and loaded again, on a source that reports no drops. */
class ReloadIT extends FaultClusterFixture {
    private static final int NOTE_COUNT = 20;

    private final ScheduledExecutorService loader = Executors.newSingleThreadScheduledExecutor();
    private Future<?> load;

    ReloadIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory)
                .addConfigEditor((index, config) -> config.withObjectProperty("replicator")
                        .withArrayProperty("reload_exempt_collections")
                        .add("cache_%"));
    }

    @BeforeEach
    void writeNotes() {
        IntStream.range(0, NOTE_COUNT).forEach(index -> writeNote("note-" + index, "initial"));
    }

    @AfterEach
    void stopLoad() {
        load.cancel(false);
    }

    @AfterAll
    void stopLoader() {
        loader.shutdownNow();
    }

    @Test
    void keepsRowsThroughChangeOfLeaderAndSendsOnlyDifferences() {
        Checkpoint initial = confirmEdit();
        List<Document> dump = notes.find(Filters.eq("owner", USER_ID)).into(new ArrayList<>());
        dropAndStartLoad("notes");
        String leader = waitForReloadWait("");

        cluster.killNode(new NodeId(leader));
        waitForReloadWait(leader);
        notes.insertMany(dump);
        writeNote("note-0", "changed");
        stopLoad();
        startNodes(List.of(new NodeId(leader)));

        Checkpoint last = checkAnswer(requestAnswer(RULE_SET, USER_ID).join());
        assertThat(last.operationCount() - initial.operationCount()).isEqualTo(1);
        assertThat(syncClient.getCheckpoints())
                .filteredOn(checkpoint -> checkpoint.id() >= initial.id())
                .extracting(Checkpoint::rows)
                .hasSameElementsAs(List.of(initial.rows(), last.rows()));
    }

    @Test
    void publishesDuringLoadOnceOperatorEndsWait() {
        confirmEdit();
        dropAndStartLoad("notes");
        waitForReloadWait("");

        runStreamCommand("end-reload-wait");

        assertThat(checkAnswer(requestAnswer(RULE_SET, USER_ID).join()).rows()).isEmpty();
        assertThat(load).isNotDone();
    }

    /** Neither version selects a document of the load, so the checks find no loss. */
    @Test
    void holdsAChangeInPlaceDuringLoad() {
        confirmEdit();
        dropAndStartLoad("notes");
        waitForReloadWait("");

        JsonNode result = cluster.getAdmin().deployRules(RULE_SET, RULES.replace("owner", "onwer"), Map.of());

        assertThat(result.path("holdReason").asText()).contains("is reloading a dropped collection");
        cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "abort"));
        load.cancel(false);
        confirmEdit();
    }

    @Test
    void publishesDuringLoadOfExemptCollection() throws IOException {
        database.getCollection("cache_1")
                .insertOne(new Document("_id", "entry").append("owner", USER_ID).append("content", "cached"));
        cluster.deployAndWait(RULES + """
                  cache:
                    auto_subscribe: true
                    query: SELECT _id AS id, content FROM cache_1 WHERE owner = auth.user_id()
                """);
        Checkpoint loaded =
                syncClient.waitForCheckpoint(requestAnswer(RULE_SET, USER_ID).join());
        assertThat(loaded.rows()).containsKey("cache_1/entry");

        dropAndStartLoad("cache_1");

        assertThat(confirmEdit().rows()).doesNotContainKey("cache_1/entry");
        assertThat(countResnapshots()).isEqualTo(1);
        assertThat(load).isNotDone();
    }

    /** Loads documents that no rule selects, until the test stops it. */
    private void dropAndStartLoad(String name) {
        var collection = database.getCollection(name);
        collection.drop();
        load = loader.scheduleWithFixedDelay(
                () -> collection.insertMany(
                        Stream.generate(Document::new).limit(50).toList()),
                0,
                20,
                MILLISECONDS);
    }

    /** Returns the leader, once it is not {@code previousLeader} and reports the wait. */
    private String waitForReloadWait(String previousLeader) {
        return waitForStream(stream -> stream.path("reasonCode").asText().equals("RELOAD_PENDING")
                        && !stream.path("leader").asText().equals(previousLeader))
                .path("leader")
                .asText();
    }
}
