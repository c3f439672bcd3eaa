package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.source.RawBson;
import java.io.IOException;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** Pins the generations of feature level 6 in the metadata and in the sentinel. */
class StoredGenerationsTest {
    @Test
    void readsReleasedGenerationsAndHold() throws IOException {
        var generations = new Generations(7, 2);
        var record = new GenerationRecord(generations, true, true, 5, List.of(new NodeId("node-1")));
        var hold = new RulesHold(3, 5, List.of(new RulesHold.DeployedRules("rules", TokenPolicy.ofAudience("app"))));
        List<String> lines = StoredSamples.readText("generations.txt").lines().toList();

        assertThat(Json.decode(Bytes.fromUtf8(lines.get(0)), GenerationRecord.class))
                .isEqualTo(record);
        assertThat(Json.decode(Bytes.fromUtf8(lines.get(1)), RulesHold.class)).isEqualTo(hold);
        assertThat(SentinelGenerations.readFrom(RawBson.encodeDocument(BsonDocument.parse(lines.get(2)))))
                .isEqualTo(generations);
    }
}
