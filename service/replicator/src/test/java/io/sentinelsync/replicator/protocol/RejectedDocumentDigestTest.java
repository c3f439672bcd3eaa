package io.sentinelsync.replicator.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.log.ResumePosition;
import io.sentinelsync.replicator.protocol.PositionTracker.Action;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

/** A spool delivers a document whose first condition fails to evaluate. The stream's own cursor omits its body. */
class RejectedDocumentDigestTest {
    private static final SyncRules RULES = RulesCompiler.compileRules("""
            config: {edition: 3}
            streams:
              orders:
                auto_subscribe: true
                query: SELECT _id AS id FROM orders WHERE details ->> 'kind' = 'repair' AND status = 'open'
            """, "rules.yaml", "app");
    private static final DocumentKey KEY = DocumentKey.fromBsonValue(new BsonInt32(1));
    private static final Bytes DOCUMENT =
            RawBson.encodeDocument(BsonDocument.parse("{_id: 1, details: 'not JSON', status: 'closed'}"));
    private static final ResumeToken TOKEN = new ResumeToken(Bytes.EMPTY);
    private static final SentinelDocument SENTINEL = new SentinelDocument(1, 2, 3, List.of(), List.of());

    private final DocumentEvaluator evaluator = new DocumentEvaluator(RULES::evaluateDocument, null, null);
    private final EvaluatedDocument rejected = evaluator.evaluateDocument("orders", KEY, DOCUMENT);
    private final EvaluatedDocument deleted = evaluator.evaluateDocument("orders", KEY, null);

    @Test
    void resumesOnCursorThatExcludesRejectedDocument() {
        assertThat(RULES.mayYieldRows("orders", DOCUMENT)).isTrue();
        assertThat(RULES.getScanFilter("orders")).containsOnlyKeys("status");
        assertThat(IndexRecords.isRejection(rejected.indexRecord())).isTrue();

        assertThat(observeChange(resumeAt(applyRejectedDocument()), deleted)).isEqualTo(Action.DISCARD);
    }

    @Test
    void resumesFromPositionStoredBelowLevel5AndConvertsIt() {
        long contentHash = DocumentEvaluator.combineHashes(deleted.contentHash(), DOCUMENT.computeHash());
        var logged = new ResumePosition(TOKEN, SENTINEL.getId(), 1, DocumentEvaluator.combineHashes(0, contentHash));
        PositionTracker tracker = resumeAt(logged);

        assertThat(observeChange(tracker, rejected)).isEqualTo(Action.DISCARD);
        assertThat(tracker.getPosition()).isEqualTo(applyRejectedDocument()).isNotEqualTo(logged);
    }

    @Test
    void sharesPositionWithReleaseThatRejectsInvalidUtf8() {
        String valid = new String(
                RawBson.encodeDocument(
                                BsonDocument.parse("{_id: 1, details: {kind: 'repair', note: '~'}, status: 'open'}"))
                        .toArray(),
                ISO_8859_1);
        EvaluatedDocument delivered = evaluator.evaluateDocument(
                "orders", KEY, Bytes.wrap(valid.replace('~', (char) 0xE9).getBytes(ISO_8859_1)));
        assertThat(delivered.rows()).hasSize(1);

        assertThat(observeChange(resumeAt(applyRejectedDocument()), delivered.asInsert()))
                .isEqualTo(Action.DISCARD);
        PositionTracker tracker = resumeAt(new ResumePosition(TOKEN, SENTINEL.getId(), 0, 0));
        observeChange(tracker, delivered);
        assertThat(tracker.getPosition()).isEqualTo(applyRejectedDocument());
    }

    @Test
    void refusesReplayWithAnotherKey() {
        EvaluatedDocument other =
                evaluator.evaluateDocument("orders", DocumentKey.fromBsonValue(new BsonInt32(2)), null);

        assertThat(observeChange(resumeAt(applyRejectedDocument()), other)).isEqualTo(Action.RESNAPSHOT);
    }

    private ResumePosition applyRejectedDocument() {
        PositionTracker tracker = resumeAt(new ResumePosition(TOKEN, SENTINEL.getId(), 0, 0));
        assertThat(observeChange(tracker, rejected)).isEqualTo(Action.APPLY);
        return tracker.getPosition();
    }

    private PositionTracker resumeAt(ResumePosition position) {
        var tracker = new PositionTracker(position, 0);
        tracker.beginCursor();
        tracker.observeSentinel(new StreamEvent.Sentinel(TOKEN, SENTINEL, null), false, 0);
        return tracker;
    }

    private static Action observeChange(PositionTracker tracker, EvaluatedDocument document) {
        return tracker.observeChange(document.contentHash(), document.computeCursorIndependentHash());
    }
}
