package io.sentinelsync.integration.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.UpdateOneModel;
import io.sentinelsync.bench.access.MongoCommitLog;
import io.sentinelsync.bench.access.MongoLoader;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.workload.Overrides;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.source.MongoServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MongoCommitLogIT {
    private static final String ORDERS = "work_orders";

    @Test
    void restoresUnchangedFieldsOfUpdatesAndContinuesAfterRestart(@TempDir Path directory) throws IOException {
        String text = BenchWorkloads.extendLightLoad("duration_s: 1\n");
        var fleet = new Fleet(new WorkloadFile("light-load.yaml", text, Overrides.NONE).parseWorkload());
        String crews = Memberships.getCollectionName(OwnerScope.CREW);
        List<Commit> commits = new ArrayList<>();
        try (MongoServer server = MongoServer.startReplicaSet(directory);
                var log = new MongoCommitLog(fleet, server.getUri(), "bench")) {
            server.getCollection("bench", MongoLoader.SENTINEL_COLLECTION).insertOne(new BsonDocument());
            MongoLoader.loadBaseData(fleet, server.getUri(), "bench");
            MongoCollection<BsonDocument> orders = server.getCollection("bench", ORDERS);
            MongoCollection<BsonDocument> memberships = server.getCollection("bench", crews);
            // Each client owns ten orders, so order 25 starts with owner 2.
            orders.bulkWrite(List.of(createUpdate(25, "_write_tag: 11"), createUpdate(25, "_write_tag: 11, owner: 3")));
            memberships.insertOne(BsonDocument.parse(
                    "{_id: 1, owner: 4, version: 0, %s: 8, _write_tag: 12}".formatted(Memberships.TARGET_FIELD)));
            log.readNewCommits(commits::add);

            server.restartProcess();
            orders.bulkWrite(List.of(createUpdate(25, "_write_tag: 13"), createUpdate(25, "_write_tag: 14, owner: 2")));
            memberships.bulkWrite(List.of(createUpdate(1, "_write_tag: 15")));
            orders.deleteOne(BsonDocument.parse("{_id: 25}"));
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .ignoreExceptionsInstanceOf(MongoException.class)
                    .untilAsserted(() -> log.readNewCommits(commits::add));
        }

        assertThat(commits)
                .containsExactly(
                        new Commit(1, ORDERS, 25, false, 2, 1, 0, 11),
                        new Commit(2, ORDERS, 25, false, 3, 2, 0, 11),
                        new Commit(3, crews, 1, false, 4, 0, 8, 12),
                        new Commit(4, ORDERS, 25, false, 3, 3, 0, 13),
                        new Commit(5, ORDERS, 25, false, 2, 4, 0, 14),
                        new Commit(6, crews, 1, false, 4, 1, 8, 15),
                        new Commit(7, ORDERS, 25, true, 0, 0, 0, 0));
    }

    private static UpdateOneModel<BsonDocument> createUpdate(int id, String fields) {
        return new UpdateOneModel<>(
                BsonDocument.parse("{_id: %d}".formatted(id)),
                BsonDocument.parse("{$set: {%s}, $inc: {version: 1}}".formatted(fields)));
    }
}
