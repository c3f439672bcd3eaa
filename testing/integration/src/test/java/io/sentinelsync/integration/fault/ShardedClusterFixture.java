package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.integration.fault.RecordingClient.Checkpoint;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;

/** Three nodes on MongoDB, and a user whose notes have one bucket each, so that the user reads every shard. */
abstract class ShardedClusterFixture extends FaultClusterFixture {
    static final String SHARDED_RULES = """
        config: {edition: 3}
        streams:
          notes:
            auto_subscribe: true
            query: SELECT _id AS id, content FROM notes WHERE _id IN (SELECT _id FROM notes WHERE owner = auth.user_id())
        """;
    static final int LINKED_NOTE_COUNT = 32;

    Path clusterDirectory;

    private final int initialShardCount;
    private MongoServer server;

    ShardedClusterFixture(int initialShardCount) {
        super(3);
        this.initialShardCount = initialShardCount;
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        server = MongoServer.startReplicaSet(directory.resolve("source"));
        clusterDirectory = directory.resolve("cluster");
        return new LocalClusterSettings(clusterDirectory).setSourceUri(server.getUri());
    }

    @Override
    @AfterEach
    void endFaults() throws IOException {
        syncClient.close();
    }

    @Override
    @AfterAll
    void stopCluster() {
        super.stopCluster();
        Optional.ofNullable(server).ifPresent(MongoServer::close);
    }

    @Override
    void deployInitialRules() {
        IntStream.range(0, LINKED_NOTE_COUNT).forEach(index -> writeNote("linked-" + index, "0"));
        cluster.deployAndWait(SHARDED_RULES, Map.of("shardCount", initialShardCount));
    }

    /** Runs {@code step} while transactions update all linked notes, and requires that no checkpoint shows a part of one. */
    void runDuringTransactions(Runnable step) {
        var isStopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int version = 1; version == 1 || !isStopped.get(); version++) {
                updateLinkedNotes(Integer.toString(version));
            }
        });
        try {
            step.run();
        } finally {
            isStopped.set(true);
            writer.join();
        }
        confirmEdit();
        List<Checkpoint> checkpoints = syncClient.getCheckpoints();
        assertThat(checkpoints).map(Checkpoint::id).isSorted();
        for (Checkpoint checkpoint : checkpoints) {
            Collection<String> contents = Maps.filterKeys(checkpoint.rows(), key -> key.startsWith("notes/linked-"))
                    .values();
            assertThat(contents)
                    .as("checkpointId=%d", checkpoint.id())
                    .hasSize(LINKED_NOTE_COUNT)
                    .containsOnly(contents.iterator().next());
        }
    }

    /** Like {@link #confirmEdit}, but checks only a new note, because other rows change meanwhile. */
    void confirmNewNote(String id) {
        writeNote(id, "new");
        long answer = requestAnswer(RULE_SET, USER_ID).join();
        assertThat(syncClient.waitForCheckpoint(answer).rows()).containsEntry("notes/" + id, "new");
    }

    String runOnCluster(String command) {
        try {
            return CommandResult.runCommand(command + " --directory " + clusterDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonNode waitForOnlyStream(int shardCount) {
        return cluster.getAdmin()
                .waitForStatus(
                        TIMEOUT,
                        status -> status.path("streams").size() == 1
                                && status.at("/streams/0/shards").size() == shardCount
                                && cluster.isServing(status))
                .at("/streams/0");
    }

    private void updateLinkedNotes(String content) {
        try (var session = sourceClient.startSession()) {
            session.withTransaction(() -> {
                for (int index = 0; index < LINKED_NOTE_COUNT; index++) {
                    notes.updateOne(session, Filters.eq("linked-" + index), Updates.set("content", content));
                }
                return true;
            });
        }
    }
}
