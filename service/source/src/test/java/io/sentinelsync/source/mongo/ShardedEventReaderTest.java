package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.pollInSameThread;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.junit.jupiter.api.Test;

class ShardedEventReaderTest {
    private static final SourceShardList SHARDS =
            new SourceShardList(List.of(BsonDocument.parse("{_id: 's1', host: 'a/a1'}")));

    private final Queue<Bytes> serverEvents = new ArrayDeque<>();

    @Test
    void repeatsSlowLookupWithoutFailingAndBatchesEventsThatArriveMeanwhile() {
        List<Bytes> inserts = IntStream.range(0, 10)
                .mapToObj(id -> RawBson.encodeDocument(BsonDocument.parse(
                        "{operationType: 'insert', ns: {coll: 'orders'}, documentKey: {_id: %d}}".formatted(id))))
                .toList();
        serverEvents.addAll(inserts);
        var firstLookupEnd = new CompletableFuture<Boolean>();
        List<Integer> lookupSizes = new CopyOnWriteArrayList<>();
        var lookups = new LookupQueue(
                events -> {
                    lookupSizes.add(events.size());
                    if (lookupSizes.size() == 1 && firstLookupEnd.join()) {
                        throw new SourceException(SourceError.SOURCE_TIMEOUT, "A prepared transaction has the ID.");
                    }
                    return events;
                },
                task -> new Thread(task).start());
        List<Bytes> delivered = new ArrayList<>();

        try (ShardedEventReader reader = openReader(lookups)) {
            pollInSameThread().until(() -> {
                assertThat(reader.readBatch(1 << 20)).isEmpty();
                assertThat(reader.hasAdvanced()).isTrue();
                return serverEvents.isEmpty();
            });
            firstLookupEnd.complete(true);
            pollInSameThread().until(() -> delivered.addAll(reader.readBatch(1 << 20)) && delivered.size() >= 10);
        }

        assertThat(delivered).isEqualTo(inserts);
        assertThat(lookupSizes).containsExactly(1, 1, 9);
    }

    /** The server returns one event in each reply. */
    private ShardedEventReader openReader(LookupQueue lookups) {
        RawEventReader server =
                Reflection.newProxy(RawEventReader.class, (proxy, method, arguments) -> switch (method.getName()) {
                    case "readBatch" -> Stream.ofNullable(serverEvents.poll()).toList();
                    case "hasAdvanced" -> false;
                    default -> null;
                });
        var reader = new ShardedEventReader(
                server,
                () -> SHARDS,
                lookups,
                () -> false,
                new ImportedCollections(() -> null, CollectionFilter.NONE),
                ShardedSourceHost.STANDALONE,
                Duration.ZERO);
        var token = new ShardedToken(RawBson.encodeDocument(new BsonDocument()), SHARDS.computeHash(), 0);
        reader.openCursor(
                "admin",
                BsonDocument.parse("{pipeline: [{$changeStream: {resumeAfter: %s}}]}"
                        .formatted(token.toBsonDocument()
                                .toJson(JsonWriterSettings.builder()
                                        .outputMode(JsonMode.EXTENDED)
                                        .build()))));
        return reader;
    }
}
