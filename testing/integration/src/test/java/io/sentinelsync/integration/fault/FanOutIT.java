package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** One large document that many users read. */
class FanOutIT extends FaultClusterFixture {
    private static final int READER_COUNT = 2000;
    private static final int CONTENT_BYTES = 50_000;
    private static final int UPDATE_COUNT = 20;

    private final Random random = new Random(1);

    FanOutIT() {
        super(3);
    }

    @Test
    void storesEachVersionOnceAndServesNewClient() throws IOException {
        String firstContent = writeBulletin(List.of(USER_ID));
        cluster.getAdmin().deployRules(RULE_SET, RULES + """
                  bulletins:
                    auto_subscribe: true
                    query: SELECT _id AS id, content FROM bulletins WHERE auth.user_id() IN readers
                """, Map.of("migrate", true));
        cluster.waitUntilServing(TIMEOUT);
        await().atMost(TIMEOUT)
                .until(() ->
                        Iterables.getLast(syncClient.getCheckpoints()).rows().containsValue(firstContent));

        List<String> readers = IntStream.range(0, READER_COUNT)
                .mapToObj(index -> index == 0 ? USER_ID : "user-" + index)
                .toList();
        String lastContent = "";
        for (int count = 0; count < UPDATE_COUNT; count++) {
            lastContent = writeBulletin(readers);
        }
        long answer = requestAnswer(RULE_SET, USER_ID).join();
        try (RecordingClient newClient = connectClient()) {
            assertThat(newClient.waitForCheckpoint(answer).rows()).containsEntry("bulletins/1", lastContent);
        }
        assertThat(syncClient.waitForCheckpoint(answer).rows()).containsEntry("bulletins/1", lastContent);

        // A node that stops flushes its storage, so its files hold every version that it has applied.
        NodeId nodeId = listNodes().get(0);
        cluster.stopNode(nodeId);
        long storedBytes = 0;
        for (Path path : MoreFiles.fileTraverser()
                .breadthFirst(cluster.getDataDirectory(nodeId).resolve("storage"))) {
            storedBytes += path.toFile().length();
        }
        assertThat(storedBytes).isBetween((long) CONTENT_BYTES, (long) READER_COUNT * CONTENT_BYTES / 4);
    }

    private String writeBulletin(List<String> readers) {
        var bytes = new byte[CONTENT_BYTES / 2];
        random.nextBytes(bytes);
        String content = HexFormat.of().formatHex(bytes);
        database.getCollection("bulletins")
                .replaceOne(
                        Filters.eq("1"),
                        new Document("readers", readers).append("content", content),
                        new ReplaceOptions().upsert(true));
        return content;
    }
}
