package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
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

    private final DocumentEvaluator evaluator = new DocumentEvaluator(RULES::evaluateDocument, null, null);

    @Test
    void hashesRejectedDocumentLikeWriteThatCursorExcludes() {
        DocumentEvaluator current = evaluator.withRejectionsHashedAsDeletions(() -> true);
        assertThat(RULES.mayYieldRows("orders", DOCUMENT)).isTrue();
        assertThat(RULES.getScanFilter("orders")).containsOnlyKeys("status");

        EvaluatedDocument rejected = current.evaluateDocument("orders", KEY, DOCUMENT);

        assertThat(IndexRecords.isRejection(rejected.indexRecord())).isTrue();
        assertThat(rejected.contentHash())
                .isEqualTo(current.evaluateDocument("orders", KEY, null).contentHash());
    }

    @Test
    void keepsHashOfEarlierFeatureLevels() {
        long deletionHash = evaluator.evaluateDocument("orders", KEY, null).contentHash();

        assertThat(evaluator
                        .withRejectionsHashedAsDeletions(() -> false)
                        .evaluateDocument("orders", KEY, DOCUMENT)
                        .contentHash())
                .isEqualTo(DocumentEvaluator.combineHashes(deletionHash, DOCUMENT.computeHash()));
    }
}
