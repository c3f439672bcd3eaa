package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.SourceError;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class TopologyTrackerTest {
    private static final String FIRST = "{_id: 's1', host: 'a/a1,a2', topologyTime: 1}";
    private static final String SECOND = "{_id: 's2', host: 'b/b1', topologyTime: 2}";
    private static final String FIRST_AFTER_REMOVAL = "{_id: 's1', host: 'a/a2,a3', topologyTime: 3}";

    private final TopologyTracker tracker = new TopologyTracker(parseList(FIRST, SECOND));

    @Test
    void acceptsRemovalNewNameAndChangedMembers() {
        SourceShardList changed = parseList(FIRST_AFTER_REMOVAL, "{_id: 's3', host: 'c/c1', topologyTime: 4}");
        assertThat(tracker.hasTopology(changed.computeHash())).isFalse();

        tracker.addList(changed);

        assertThat(tracker.hasTopology(changed.computeHash())).isTrue();
    }

    @Test
    void refusesNameOfShardThatItSawRemoved() {
        tracker.addList(parseList(FIRST_AFTER_REMOVAL));

        assertRefused("s2", FIRST_AFTER_REMOVAL, "{_id: 's2', host: 'b/b1', topologyTime: 4}");
    }

    @Test
    void refusesOtherServersUnderOneName() {
        assertRefused("s2", FIRST_AFTER_REMOVAL, "{_id: 's2', host: 'b/c1', topologyTime: 4}");
    }

    @Test
    void refusesConfigServerThatBecomesShard() {
        assertRefused("config", FIRST, SECOND, "{_id: 'config', host: 'c/c1', topologyTime: 4}");
    }

    private void assertRefused(String name, String... shards) {
        MongoSourceFixture.assertFailsWith(
                SourceError.RESUME_TOKEN_EXPIRED, "shard " + name, () -> tracker.addList(parseList(shards)));
    }

    private static SourceShardList parseList(String... shards) {
        return new SourceShardList(Stream.of(shards).map(BsonDocument::parse).toList());
    }
}
