package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.source.RawBson;
import java.io.IOException;
import java.util.HexFormat;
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

    /** A cluster that takes over the source compares its own digest with the one that an earlier release has written. */
    @Test
    void writesAndReadsSameProgressAndRulesDigestInSentinel() throws IOException {
        var active = new StreamRecord(new StreamId(1), "default", 1, "active", false);
        var candidate = new StreamRecord(new StreamId(2), "default", 2, "candidate", false);
        var changes = new MetadataChanges();
        changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_6);
        changes.put(ProgressGeneration.KEY, new ProgressGeneration(9));
        changes.put(StreamRecord.TABLE.getKey(active.id()), active);
        changes.put(StreamRecord.TABLE.getKey(candidate.id()), candidate);
        var policy = new TokenPolicy(List.of("app", "web"), "role=field");
        changes.put(
                RuleSetRecord.TABLE.getKey("default"),
                new RuleSetRecord("default", policy, active.id(), candidate.id(), 3, 4, 5));
        changes.put(
                GenerationRecord.KEY, GenerationRecord.incrementPending(MetadataView.EMPTY.applyChanges(1, changes)));
        MetadataView metadata = MetadataView.EMPTY.applyChanges(2, changes);
        var fields = new BsonDocument();
        SentinelGenerations.addBumpFields(fields, metadata);

        StoredSamples.assertLinesUnchanged(
                "sentinel-generations.txt",
                List.of(RawBson.encodeDocument(fields).toString()));
        Bytes released = Bytes.wrap(HexFormat.of()
                .parseHex(StoredSamples.readText("sentinel-generations.txt").strip()));
        assertThat(SentinelGenerations.readProgress(released)).isEqualTo(9);
        assertThat(SentinelGenerations.hasSameRules(released, metadata)).isTrue();
    }
}
