package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The index has documents that release 0.5 rejected for invalid UTF-8, and for which the rules now yield rows. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class OutdatedRejectionTest extends ScenarioTestBase {
    private static final Bytes OUTDATED_REJECTION = IndexRecords.encodeRejection(
            "A document of collection 'orders' failed in rule 's' (line 3): a string is not valid UTF-8. It is in no bucket until a write corrects it.");

    /** With the outdated rejections, these fill more than one page. */
    private static final int INVALID_DOCUMENT_COUNT = 100;

    OutdatedRejectionTest(long seed) {
        super(seed);
    }

    @Test
    void deliversExactlyThoseDocumentsWithoutResnapshotAcrossLeaderChange() {
        IntStream.range(0, INVALID_DOCUMENT_COUNT).forEach(id -> source.putDocument("invoices", id, FIRST_OWNER, true));
        simulation.awaitConvergence();
        stream.getLeader().crashLeader();
        List<Bytes> indexKeys = List.copyOf(stream.readRange(
                        IndexKeys.encodeDocumentKey(ORDERS, DocumentKey.BEFORE_ALL),
                        IndexKeys.encodeDocumentKey(ORDERS, DocumentKey.AFTER_ALL),
                        DOCUMENT_COUNT)
                .keySet());
        List<Integer> rejectedIds = IntStream.range(0, DOCUMENT_COUNT)
                .filter(id -> id % 2 == 0)
                .boxed()
                .toList();
        stream.checker.unreportedChanges.exemptsAllChanges = true;
        for (int id : rejectedIds) {
            // The earlier release has consumed this write's event, and stored the rejection instead of its row.
            source.putDocument(ORDERS, id, FIRST_OWNER, false);
            source.getLastCommit().dataEvent = null;
            simulation.exemptCollection(ORDERS);
        }
        List<IndexChange> changes = rejectedIds.stream()
                .map(indexKeys::get)
                .flatMap(key -> Stream.of(key, IndexKeys.toRejectionKey(key)))
                .sorted()
                .map(key -> new IndexChange(key, OUTDATED_REJECTION))
                .toList();
        long predecessorHash = stream.getState().head().position().hash();
        stream.commitEntry(new LogEntry(predecessorHash, stream.getProgress(), List.of(), List.of(), changes).encode());

        stream.electLeader();
        loop.runFor(loop.drawDuration(3000));
        stream.getLeader().crashLeader();
        stream.electLeader();
        simulation.awaitConvergenceWithoutRequest();

        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations())
                .containsExactlyInAnyOrderElementsOf(
                        rejectedIds.stream().map(id -> "PUT owner0 " + id).toList());
        assertThat(stream.readRange(IndexKeys.REJECTIONS_START, IndexKeys.REJECTIONS_END, Integer.MAX_VALUE))
                .hasSize(INVALID_DOCUMENT_COUNT);
    }
}
