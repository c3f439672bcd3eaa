package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesReadiness;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.ProbePositions;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.StoredCheckpoints;
import io.sentinelsync.replicator.log.StoredReferenceKey;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.log.SuspectKey;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.EvaluatedDocument;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.plan.PrefixMatcher;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.storage.placement.ResumeFloor;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;

/** Pins the values that outlive a process, and on which nodes of different releases must agree. */
class StoredEncodingTest {
    private static final String DOCUMENT = """
            {"_id": "d1", "owner": "ana", "crew": 7, "region": "n\\"é", "rate": 2.5, "open": true, "tags": ["a", 3.0]}""";

    @Test
    void derivesSameBucketNamesAndRowKeys() throws IOException {
        List<String> lines = new ArrayList<>();
        for (String fileName : List.of("streams.yaml", "bucket-definitions.yaml")) {
            SyncRules rules = RulesCompiler.compileRules(StoredSamples.readText(fileName), fileName, "app");
            lines.addAll(describeRows(rules, "jobs", "members", "parts", "sites"));
        }

        StoredSamples.assertLinesUnchanged("rows.txt", lines);
    }

    @Test
    void derivesSameBucketNamesAndRowKeysInOtherDatabases() throws IOException {
        SyncRules rules = RulesCompiler.compileDeployedRules(
                StoredSamples.readText("other-databases-rows.yaml"), "default", "app");

        StoredSamples.assertLinesUnchanged(
                "rows-other-databases.txt", describeRows(rules, "parts", "$erp.parts", "$hr.members"));
    }

    /** The staged rules change a column of the sync stream own, and the lookup of the sync stream nested. */
    @Test
    void derivesSameBucketNamesForStagedRules() throws IOException {
        String servedText = StoredSamples.readText("streams.yaml");
        String stagedText = servedText
                .replace("id, rate FROM", "id, region FROM")
                .replace("SELECT crew FROM members", "SELECT rate FROM members");
        var stream = new StreamRecord(new StreamId(1), "default", 1, servedText, false);
        Map<String, String> renamedPrefixes = PrefixMatcher.matchIdenticalPrefixes(
                RulesCompiler.compileDeployedRules(servedText, "default", "app").getPlan(),
                RulesCompiler.compileDeployedRules(stagedText, "default", "app").getPlan(),
                5);
        var staging = new StreamRules.Staging(
                new StreamRules(new StreamId(2), 5, 2, stagedText, renamedPrefixes), false, false);

        SyncRules union =
                stream.compileSelection(stream.getLatestRules().createCopy(new StreamId(3), 4, staging), "app");

        StoredSamples.assertLinesUnchanged("rows-staged.txt", describeRows(union, "jobs", "members", "parts", "sites"));
    }

    @Test
    void encodesSameBytes() throws IOException {
        Bytes rowKey = new RowKey("jobs", "d1", "s").encode();
        Bytes data = Bytes.fromUtf8("{}");
        Bytes indexKey = IndexKeys.encodeDocumentKey("jobs", parseKey("""
                {a: 'x', b: -1.5, c: 20, d: {$oid: '0123456789abcdef01234567'}, e: {$date: 5}, f: [true, null],
                 g: {$uuid: '01234567-89ab-cdef-0123-456789abcdef'}}"""));
        var progress = new StreamProgress(
                StreamState.RESNAPSHOTTING,
                1,
                2,
                3,
                4,
                5,
                6,
                7,
                new ResumePosition(new ResumeToken(data), new SentinelId(8, 9, 10), 11, 12),
                RulesRevisions.INITIAL);
        var entry = new LogEntry(
                13,
                progress,
                List.of(new ObservedRequest(ObservedRequest.computeUserKey("ana"), 14, CheckpointIds.fromCounter(15))),
                List.of(
                        new Operation("a", 16, Operation.Kind.PUT, 17, rowKey, data),
                        new Operation("b", 18, Operation.Kind.PUT, 17, rowKey, data),
                        new Operation("c", 19, Operation.Kind.REMOVE, 20, rowKey, Bytes.EMPTY)),
                List.of(
                        new IndexChange(indexKey, IndexRecords.encodeRows(List.of(new Row("a", rowKey, data, 21)))),
                        new IndexChange(IndexKeys.toRejectionKey(indexKey), null)));
        var state =
                new AppliedState(new StreamHead(new LogPosition(22, 23), 24, 25, 26, StreamState.RETIRED), progress);
        var plan = new ScanPlan(
                new Reason("CODE", "message"),
                Map.of("jobs", "uuid"),
                List.of(new ScanPlan.PendingRange("jobs", KeyRange.ALL, 27, 31)),
                28,
                29,
                30);
        var sentinel = new SentinelDocument(
                1,
                2,
                3,
                List.of(new Stamp.Barrier(new ShardId(4), 5)),
                List.of(new Stamp.CheckpointRequest("default", 6, 7)));

        // Compressors may choose other bytes for the same entry, so this sample is only read.
        byte[] compressed = HexFormat.of()
                .parseHex(StoredSamples.readText("log-entry-2.txt").strip());
        assertThat(LogEntry.decode(Bytes.wrap(compressed))).isEqualTo(entry);
        StoredSamples.assertLinesUnchanged(
                "encodings.txt",
                List.of(
                        "logEntry " + entry.encode(),
                        "appliedState " + state.toIndexChange(),
                        "scanPlan2 " + plan.toIndexChange(),
                        "probePositions " + new ProbePositions(Map.of("jobs", DocumentKey.AFTER_ALL)).toIndexChange(),
                        "rejection " + IndexRecords.encodeRejection("cause"),
                        "sentinel " + sentinel.toBytes()));
    }

    @Test
    void encodesSameRoundOfSentinel() throws IOException {
        var expectation = new CatalogExpectation(
                CollectionFilter.of(List.of("jobs"), List.of("log_")),
                Map.of("jobs", "uuid"),
                Map.of("jobs", DocumentKey.fromBsonValue(new BsonInt32(1))));
        var sentinel = new SentinelDocument(
                1, 2, 0, 3, List.of(), List.of(Stamp.CheckpointRequest.createRoundRequest(new ShardId(4), 5)));
        var writer = new BinaryWriter();
        expectation.writeTo(writer);

        assertThat(SentinelDocument.parse(sentinel.toBytes())).isEqualTo(sentinel);
        assertThat(CatalogExpectation.readFrom(new BinaryReader(writer.toBytes()))
                        .getHash())
                .isEqualTo(expectation.getHash());
        StoredSamples.assertLinesUnchanged(
                "sentinel-round.txt", List.of("expectation " + writer.toBytes(), "sentinel " + sentinel.toBytes()));
    }

    @Test
    void readsScanPlanOfFirstVersion() throws IOException {
        Bytes stored = Bytes.wrap(HexFormat.of()
                .parseHex(StoredSamples.readText("scan-plan-1.txt").strip()));

        ScanPlan plan = ScanPlan.readFrom(Reflection.newProxy(IndexReader.class, (proxy, method, arguments) -> stored));

        var range = new ScanPlan.PendingRange(
                "jobs", KeyRange.ALL, 27, plan.ranges().get(0).channel());
        assertThat(plan)
                .isEqualTo(new ScanPlan(
                        new Reason("CODE", "message"), Map.of("jobs", "uuid"), List.of(range), 28, 29, 30));
    }

    @Test
    void encodesSameRevisionsOfRules() throws IOException {
        var revisions = new RulesRevisions(2, 1);
        var state = new AppliedState(
                new StreamHead(new LogPosition(3, 4), 5, 6, 7, StreamState.RESNAPSHOTTING, revisions),
                new StreamProgress(StreamState.RESNAPSHOTTING, 5, 6, 8, 0, 9, 10, 0, null, revisions));
        var rules = new StreamRules(new StreamId(11), 2, 3, "text", Map.of("jobs|0", "jobs|1"));
        StreamRecord stream = new StreamRecord(new StreamId(12), "default", 1, "first", false)
                .withHistory(
                        new RulesHistory(List.of(rules), "previous", new RulesHistory.HeldRules("held", "reason")));

        assertThat(StreamHead.CODEC.decode(StreamHead.CODEC.encode(state.head())))
                .isEqualTo(state.head());
        assertThat(Json.decode(Json.encode(stream), StreamRecord.class)).isEqualTo(stream);
        StoredSamples.assertLinesUnchanged(
                "rules-revisions.txt",
                List.of(
                        "appliedState " + state.toIndexChange(),
                        "stream " + Json.encode(stream).toUtf8()));
    }

    @Test
    void encodesSameCheckedRevisionsAndResumeFloor() throws IOException {
        var earlier = new StreamRules(new StreamId(11), 2, 3, "text", Map.of());
        RulesHistory history = new RulesHistory(List.of(earlier), null, null)
                .withRevision(new StreamRules(new StreamId(12), 9, 4, "next", Map.of("jobs|0", "jobs|0|r9")), false);

        assertThat(Json.decode(Json.encode(history), RulesHistory.class).getLastUncheckedRevision())
                .isEqualTo(2);
        StoredSamples.assertLinesUnchanged(
                "checked-revisions.txt",
                List.of(
                        "history " + Json.encode(history).toUtf8(),
                        "resumeFloor "
                                + Json.encode(new ResumeFloor(new StreamId(13), 5, 2))
                                        .toUtf8()));
    }

    @Test
    void encodesSameReferenceKey() throws IOException {
        var referenceKey = new StoredReferenceKey(IndexKeys.encodeDocumentKey("jobs", parseKey("'a'")));

        assertThat(StoredReferenceKey.decode(referenceKey.toIndexChange().value()))
                .isEqualTo(referenceKey);
        StoredSamples.assertLinesUnchanged(
                "reference-key.txt", List.of(referenceKey.toIndexChange().toString()));
    }

    @Test
    void encodesSameSuspectKeyAndMark() throws IOException {
        DocumentKey key = DocumentKey.fromBsonValue(new BsonString("job-1"));
        var suspect = new SuspectKey(IndexKeys.encodeDocumentKey("jobs", key), Set.of(SuspectKey.Cause.values()));
        var mark = new ChangeEvent.Discontinuity("A cause.", List.of("jobs")).withKey(key);

        assertThat(SuspectKey.decode(suspect.encode())).isEqualTo(suspect);
        assertThat(mark.findKey()).isEqualTo(key);
        StoredSamples.assertLinesUnchanged(
                "suspect-key.txt", List.of(suspect.toIndexChange().toString(), mark.reason()));
    }

    @Test
    void encodesSameReloadState() throws IOException {
        var state = new ReloadState(
                Map.of("jobs", 300L),
                Stream.of(ReloadState.Phase.values())
                        .map(phase -> new ReloadState.PostponedScan(phase.name(), phase, "uuid", 1, 2))
                        .toList(),
                Map.of("jobs", 3L),
                4,
                5,
                true);

        assertThat(ReloadState.decode(state.toIndexChange().value())).isEqualTo(state);
        StoredSamples.assertLinesUnchanged(
                "reload-state.txt", List.of(state.toIndexChange().toString()));
    }

    @Test
    void encodesSameIndexOfStreamShard() throws IOException {
        Bytes rowKey = new RowKey("jobs", "d1", "s").encode();
        List<Row> rows = List.of(new Row("a", rowKey, Bytes.EMPTY, 1, 0), new Row("b", rowKey, Bytes.EMPTY, 1, 1));
        var readiness =
                new RulesReadiness(List.of(new RulesReadiness.ReadyShard(ShardId.of(new StreamId(7), 1, 4), 8)));

        StoredSamples.assertLinesUnchanged(
                "stream-shard-index.txt",
                List.of(
                        StoredCheckpoints.toIndexChange(new CheckpointRecord(2, 3, 4))
                                .toString(),
                        new StoredCheckpoints.Bounds(6, 5).toIndexChange().toString(),
                        // Only release 0.6 writes and reads this record. Its key stays reserved.
                        new IndexChange(IndexKeys.REQUIRED_CHECK, Bytes.wrap(new byte[] {1, 9})).toString(),
                        IndexRecords.encodeRows(rows).toString(),
                        Json.encode(readiness).toUtf8(),
                        Json.encode(new RetainedCheckpoint(new StreamId(13), 5)).toUtf8()));
    }

    @Test
    void encodesSameEventsInSpools() throws IOException {
        Bytes data = Bytes.fromUtf8("{}");
        List<ChangeEvent> events = List.of(
                new ChangeEvent.SentinelChange(new ResumeToken(data), data),
                new ChangeEvent.DocumentChange("jobs", parseKey("1"), data),
                new ChangeEvent.DocumentChange("jobs", parseKey("2"), null),
                new ChangeEvent.DocumentChange("parts", parseKey("3"), data, true),
                new ChangeEvent.Discontinuity("drop", List.of("jobs")));
        var writer = new BinaryWriter();
        EventCodec.writeEvents(events, writer);

        assertThat(EventCodec.PLAIN.decoder().apply(new BinaryReader(writer.toBytes())))
                .isEqualTo(events);
        StoredSamples.assertLinesUnchanged(
                "spool-events.txt", List.of(writer.toBytes().toString()));
    }

    @Test
    void refusesStreamWithLaterBucketFormat() {
        Function<String, StreamRecord> decoder = json -> Json.decode(Bytes.fromUtf8(json), StreamRecord.class);

        assertThat(decoder.apply("{\"id\":\"a\"}").bucketFormatVersion()).isEqualTo(1);
        StreamRecord later = decoder.apply("{\"id\":\"a\",\"bucketFormatVersion\":2}");
        assertThatThrownBy(() -> later.compileRules(later.getLatestRules(), "app"))
                .matches(failure -> ServiceException.hasCode(failure, CoreError.UNKNOWN_FORMAT_VERSION));
    }

    /** Returns the name, partition, key and hash of each row that {@code DOCUMENT} has in one of {@code collections}. */
    private static List<String> describeRows(SyncRules rules, String... collections) {
        List<String> lines = new ArrayList<>();
        var evaluator =
                new DocumentEvaluator(rules::evaluateDocument, () -> SentinelEpoch.NONE, () -> SentinelEpoch.NONE);
        for (String collection : collections) {
            var change = new ChangeEvent.DocumentChange(
                    collection, parseKey("'d1'"), RawBson.encodeDocument(BsonDocument.parse(DOCUMENT)));
            var document = (EvaluatedDocument)
                    evaluator.evaluateEvents(List.of(change)).get(0);
            for (Row row : document.rows()) {
                lines.add("%s partition=%d %s hash=%x"
                        .formatted(
                                row.bucket(),
                                Buckets.getPartition(row.bucket()),
                                RowKey.decode(row.rowKey()),
                                row.hash()));
            }
        }
        return lines;
    }

    private static DocumentKey parseKey(String json) {
        return DocumentKey.fromBsonValue(
                BsonDocument.parse("{_id: %s}".formatted(json)).get("_id"));
    }
}
