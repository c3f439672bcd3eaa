package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final Stamp.CheckpointRequest REQUEST = new Stamp.CheckpointRequest("default", 1, 2);
    private static final StreamFence LIFTED_FENCE = new StreamFence(new ShardId(1), 100, 1, true);
    private static final IndexReader EMPTY_INDEX = new IndexReader() {
        @Override
        public Bytes readValue(Bytes key) {
            return null;
        }

        @Override
        public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
            return new TreeMap<>();
        }
    };

    private final Sequencer sequencer = new Sequencer(
            new ShardId(100),
            "default",
            StreamProgress.INITIAL,
            new IndexOverlay(EMPTY_INDEX),
            bucket -> !bucket.equals("staged"),
            answer -> {},
            request -> {});

    @BeforeEach
    void publishFirstCheckpoint() {
        observeSentinel(10);
        createCheckpoint(0);
    }

    @Test
    void defersCheckpointAndAnswerUntilCounterCoversEveryOperation() {
        for (int count = 0; count < 65_537; count++) {
            sequencer.applyChange(createDocument("version " + count, "bucket"));
        }

        observeSentinel(11, REQUEST);
        assertThat(createCheckpoint(0)).isFalse();
        assertThat(takeAnswers()).isEmpty();

        observeSentinel(12);
        assertThat(createCheckpoint(0)).isTrue();
        assertThat(takeAnswers()).containsExactly(new ObservedRequest(1, 2, CheckpointIds.fromCounter(11)));
    }

    @Test
    void neverAnswersWithIdAtOrBelowLowerBoundOfRuleSet() {
        long checkpointLowerBound = CheckpointIds.fromCounter(11);

        observeSentinel(11, REQUEST);
        assertThat(createCheckpoint(checkpointLowerBound)).isFalse();
        observeSentinel(12);
        assertThat(createCheckpoint(checkpointLowerBound)).isTrue();

        assertThat(takeAnswers()).isEmpty();
    }

    @Test
    void neverAnswersWithIdBelowLowerBoundThatBecomesKnownAfterRequest() {
        observeSentinel(11, REQUEST);
        observeSentinel(1000);

        assertThat(createCheckpoint(CheckpointIds.fromCounter(999))).isTrue();

        assertThat(takeAnswers()).isEmpty();
    }

    @Test
    void givesDifferentBucketChecksumsToReorderedWrites() {
        assertThat(computeBucketChecksum("open", "closed")).isNotEqualTo(computeBucketChecksum("closed", "open"));
        assertThat(computeBucketChecksum("open", "closed")).isEqualTo(computeBucketChecksum("open", "closed"));
    }

    @Test
    void logsNothingForWriteThatChangesNoRowButReportsItsKey() {
        sequencer.applyChange(createDocument("content", "first", "second"));
        sequencer.finishEntry(0, null);

        assertThat(sequencer.applyChange(createDocument("content", "first", "second")))
                .isTrue();
        assertThat(sequencer.finishEntry(0, null).operations()).isEmpty();

        sequencer.applyChange(createDocument("content", "second", "first"));
        assertThat(sequencer.finishEntry(0, null).operations()).isEmpty();
    }

    @Test
    void logsOnlyTheStagedVersionOfRowUnlessAServedOneChanges() {
        sequencer.applyChange(createDocument(createRow("first", "narrow"), createRow("second", "wide")));
        sequencer.finishEntry(0, null);

        EvaluatedDocument scanned =
                createDocument(createRow("first", "narrow"), createRow("second", "wide"), createRow("staged", "wider"));
        sequencer.applyDifference(
                scanned.indexKey(),
                createDocument(createRow("first", "narrow"), createRow("second", "wide"))
                        .indexRecord(),
                scanned.indexRecord(),
                scanned.rows());
        assertThat(sequencer.finishEntry(0, null).operations())
                .extracting(Operation::bucket)
                .containsExactly("staged");

        EvaluatedDocument changed = createDocument(
                createRow("first", "changed"), createRow("second", "wide"), createRow("staged", "wider"));
        assertThat(sequencer.applyVerifiedDifference(new ChunkComparison.Difference(
                        changed.indexKey(), scanned.indexRecord(), changed.indexRecord(), changed.rows())))
                .isFalse();
        sequencer.applyDifference(changed.indexKey(), scanned.indexRecord(), changed.indexRecord(), changed.rows());
        assertThat(sequencer.finishEntry(0, null).operations())
                .extracting(Operation::bucket)
                .containsExactly("first", "second", "staged");
    }

    @Test
    void logsAllVersionsOfRowIfOnlyTheirOrderChanges() {
        sequencer.applyChange(createDocument(createRow("first", "narrow"), createRow("second", "wide")));
        sequencer.finishEntry(0, null);

        sequencer.applyChange(createDocument(createRow("second", "wide"), createRow("first", "narrow")));

        assertThat(sequencer.finishEntry(0, null).operations())
                .extracting(Operation::bucket)
                .containsExactly("second", "first");
    }

    @Test
    void logsRowOfManyBucketsOnce() {
        String content = "x".repeat(10_000);
        sequencer.applyChange(createDocument(content, "first", "second", "third"));

        assertThat(sequencer.finishEntry(0, null).encode().length()).isLessThan(2 * content.length());
    }

    @Test
    void repeatsDataLossCheckAfterDropBeforePublication() {
        DataLossGate gate = passDataLossCheck(100);

        sequencer.beginSnapshot();

        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isFalse();
        gate.recordPassedCheck(gate.getDueCheck(), 100);
        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isTrue();
    }

    @Test
    void repeatsDataLossCheckAfterMoreDeletionsThanItCovers() {
        sequencer.applyChange(createDocument("content", "bucket"));
        DataLossGate gate = passDataLossCheck(0);

        sequencer.applyChange(new EvaluatedDocument("orders", Bytes.fromUtf8("key"), List.of(), null, 1));

        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isFalse();
    }

    @Test
    void needsNoDataLossCheckAfterFirstCheckpointAboveFence() {
        DataLossGate gate = passDataLossCheck(0);
        createCheckpoint(0);
        sequencer.finishEntry(0, null);

        sequencer.beginSnapshot();

        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isTrue();
    }

    /** A client that has both buckets shows the row of the later operation. */
    @Test
    void keepsPrecedenceOfBucketsThatGiveOneRowDifferentColumns() {
        Row detail = createRow("detail", "all columns");
        List<Row> previous = List.of(createRow("list", "title"), detail);
        List<Row> current = List.of(createRow("list", "title and date"), detail);

        assertThat(listResentBuckets(previous, current)).containsExactly("list", "detail");
        assertThat(listResentBuckets(Lists.reverse(current), current)).containsExactly("list", "detail");
    }

    @Test
    void resendsNoUnchangedRowWhenAnotherBucketGainsIt() {
        Row row = createRow("first", "content");

        assertThat(listResentBuckets(List.of(row), List.of(createRow("second", "content"), row)))
                .containsExactly("second");
    }

    /** Of two versions of a row, a client shows the one with the higher operation ID. */
    @Test
    void ordersDocumentsWithSameRowIdByTheirWritesInOneShard() {
        sequencer.applyChange(createDocument("earlier", "first"));
        long earlierOpId = sequencer.getLastOpId();
        List<Row> rows = List.of(createRow("second", "later"));

        sequencer.applyChange(
                new EvaluatedDocument("orders", Bytes.fromUtf8("other key"), rows, IndexRecords.encodeRows(rows), 1));

        assertThat(sequencer.getLastOpId()).isGreaterThan(earlierOpId);
    }

    /** Equal IDs would let two clients with the same buckets show different versions of a row. */
    @Test
    void givesNoTwoShardsTheSameOperationId() {
        List<Long> opIds = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
            Sequencer shard = createSequencer(ShardId.of(new StreamId(100), shardIndex, 4));
            for (long counter = 10; counter < 12; counter++) {
                shard.observeSentinel(new SentinelDocument(1, counter, counter, List.of(), List.of()));
                shard.applyChange(createDocument("first of " + counter, "bucket"));
                shard.applyChange(createDocument("second of " + counter, "bucket"));
            }
            shard.finishEntry(0, null).operations().forEach(operation -> opIds.add(operation.opId()));
        }

        assertThat(opIds).hasSize(16).doesNotHaveDuplicates();
    }

    private List<String> listResentBuckets(List<Row> previous, List<Row> current) {
        sequencer.applyDifference(
                Bytes.fromUtf8("key"), IndexRecords.encodeRows(previous), IndexRecords.encodeRows(current), current);
        return sequencer.finishEntry(0, null).operations().stream()
                .map(Operation::bucket)
                .toList();
    }

    private static Row createRow(String bucket, String content) {
        Bytes data = Bytes.fromUtf8(content);
        return new Row(bucket, Bytes.fromUtf8("key"), data, data.computeHash());
    }

    /** The gate of a new leader requires a check although the previous leader has lifted the fence. */
    private DataLossGate passDataLossCheck(long spareDocumentCount) {
        var gate = new DataLossGate(sequencer);
        sequencer.beginSnapshot();
        observeSentinel(LIFTED_FENCE.ceiling() + 1);
        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isFalse();
        gate.recordPassedCheck(gate.getDueCheck(), spareDocumentCount);
        assertThat(gate.admitCheckpoint(LIFTED_FENCE)).isTrue();
        return gate;
    }

    private static Sequencer createSequencer(ShardId shardId) {
        return new Sequencer(
                shardId,
                "default",
                StreamProgress.INITIAL,
                new IndexOverlay(EMPTY_INDEX),
                bucket -> true,
                answer -> {},
                request -> {});
    }

    private static int computeBucketChecksum(String... contents) {
        Sequencer newSequencer = createSequencer(new ShardId(100));
        List.of(contents).forEach(content -> newSequencer.applyChange(createDocument(content, "bucket")));
        return newSequencer.finishEntry(0, null).operations().stream()
                .mapToInt(Operation::checksum)
                .sum();
    }

    private static EvaluatedDocument createDocument(String content, String... buckets) {
        return createDocument(
                Stream.of(buckets).map(bucket -> createRow(bucket, content)).toArray(Row[]::new));
    }

    private static EvaluatedDocument createDocument(Row... rows) {
        return new EvaluatedDocument(
                "orders", Bytes.fromUtf8("key"), List.of(rows), IndexRecords.encodeRows(List.of(rows)), 1);
    }

    private boolean createCheckpoint(long checkpointLowerBound) {
        boolean isAdmitted = sequencer.admitCheckpoint(checkpointLowerBound);
        if (isAdmitted) {
            sequencer.markChecked(sequencer.getHighestCounter());
            sequencer.createCheckpoint(sequencer.getHighestCounter(), sequencer.getLastOpId(), checkpointLowerBound);
        }
        return isAdmitted;
    }

    private List<ObservedRequest> takeAnswers() {
        return sequencer.finishEntry(0, null).requests();
    }

    private void observeSentinel(long counter, Stamp.CheckpointRequest... requests) {
        sequencer.observeSentinel(new SentinelDocument(1, counter, counter, List.of(), List.of(requests)));
    }
}
