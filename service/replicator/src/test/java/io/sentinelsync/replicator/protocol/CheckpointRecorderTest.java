package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.replicator.log.CheckpointHistory;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.StoredCheckpoints;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.ObservedRequest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the second shard's sequencer, gate and recorder, and reads their records back as a member does. */
class CheckpointRecorderTest {
    private static final StreamId STREAM_ID = new StreamId(100);
    private static final ShardId SHARD_ID = ShardId.of(STREAM_ID, 1, 4);
    private static final Stamp.Barrier SIBLING_BARRIER = new Stamp.Barrier(ShardId.of(STREAM_ID, 3, 4), 1);

    private final InMemoryIndex index = new InMemoryIndex();
    private final IndexOverlay overlay = new IndexOverlay(index);
    private final CheckpointHistory history = new CheckpointHistory(index);
    private final Sequencer sequencer = new Sequencer(
            SHARD_ID, "default", StreamProgress.INITIAL, overlay, bucket -> true, answer -> {}, request -> {});
    private boolean isRecoveryUnverified;
    private CheckpointRecorder recorder;
    private CheckpointGate gate;

    CheckpointRecorderTest() {
        startLeader();
    }

    @Test
    void createsCheckpointsOnlyAtCandidates() {
        observeSentinel(1, List.of(SIBLING_BARRIER));
        observeSentinel(2, List.of(new Stamp.Barrier(new ShardId(200), 1)), new Stamp.CheckpointRequest("other", 1, 1));
        observeSentinel(3, List.of(), createRequest(1));
        passCheck(3);

        assertThat(commitEntry().listCheckpoints()).containsExactly(createRecord(1), createRecord(3));
        assertThat(recorder.hasSkippedCandidate()).isFalse();
    }

    @Test
    void recordsOnlyCandidatesThatCheckHasCovered() {
        LongStream.rangeClosed(1, 4).forEach(counter -> observeSentinel(counter, List.of(SIBLING_BARRIER)));

        passCheck(2);

        assertThat(commitEntry().listCheckpoints()).containsExactly(createRecord(1), createRecord(2));
        passCheck(4);
        assertThat(commitEntry().listCheckpoints()).containsExactly(createRecord(3), createRecord(4));
    }

    @Test
    void publishesCheckedCandidateAfterBacklogThatExceedsQueue() {
        LongStream.rangeClosed(1, 20_000).forEach(counter -> observeSentinel(counter, List.of(SIBLING_BARRIER)));

        passCheck(1);

        assertThat(commitEntry().listCheckpoints()).containsExactly(createRecord(1));
        passCheck(20_000);
        assertThat(commitEntry().listCheckpoints()).endsWith(createRecord(20_000));
    }

    @Test
    void skipsCandidateAtWhichOperationIdsHaveOverflowed() {
        observeCandidates(1, 1);
        // Each of the four shards has 16,384 IDs between two sentinel events.
        List<Row> rows = IntStream.range(0, 17_500)
                .mapToObj(number -> new Row("bucket" + number, Bytes.EMPTY, Bytes.EMPTY, 0))
                .toList();
        sequencer.applyChange(
                new EvaluatedDocument("orders", Bytes.fromUtf8("key"), rows, IndexRecords.encodeRows(rows), 1));

        observeCandidates(2, 2);
        assertThat(recorder.hasSkippedCandidate()).isTrue();
        observeCandidates(3, 3);

        assertThat(commitEntry().listCheckpoints()).containsExactly(createRecord(1), createRecord(3));
    }

    @Test
    void discardsUnloggedRecordsWhenSnapshotBegins() {
        observeCandidates(1, 1);
        commitEntry();
        observeCandidates(2, 3);

        sequencer.beginSnapshot();

        assertThat(commitEntry().listCheckpoints()).isEmpty();
    }

    @Test
    void readsPagesAcrossUnappliedRecentAndStoredRecords() {
        observeCandidates(1, 600);
        commitEntry();
        observeCandidates(601, 1000);
        history.addEntry(finishEntry());

        for (long maxCounter : List.of(1000L, 620L, 360L, 64L)) {
            assertThat(history.readRecords(CheckpointIds.fromCounter(maxCounter), 64))
                    .isEqualTo(listRecords(maxCounter, maxCounter - 63));
        }
        history.reset();
        assertThat(history.readRecords(Long.MAX_VALUE, 2)).isEqualTo(listRecords(600, 599));
    }

    @Test
    void hidesRecordsBelowRetainedCheckpointAtOnceAndPurgesThemInBatches() {
        for (int first = 1; first < 3000; first += 1000) {
            observeCandidates(first, first + 999);
            commitEntry();
        }
        recorder.observeRetainedCheckpoint(CheckpointIds.fromCounter(2990));
        observeCandidates(3001, 3001);
        commitEntry();

        assertThat(history.readRecords(Long.MAX_VALUE, 5000)).isEqualTo(listRecords(3001, 2990));
        assertThat(readStoredRecords()).hasSizeGreaterThan(1000);

        startLeader();
        for (int counter = 3002; counter <= 3004; counter++) {
            observeCandidates(counter, counter);
            commitEntry();
        }
        assertThat(readStoredRecords()).isEqualTo(listRecords(3004, 2990));
    }

    @Test
    void deletesEarlierRecordsAtFirstCheckpointOfUnverifiedRecovery() {
        observeCandidates(1, 100);
        commitEntry();
        isRecoveryUnverified = true;
        startLeader();

        observeCandidates(200, 200);
        history.addEntry(finishEntry());

        assertThat(history.readRecords(Long.MAX_VALUE, 64)).containsExactly(createRecord(200));
    }

    /** A proof of the whole third bump would confirm the new request, for which no check has followed the scan. */
    @Test
    void provesWholeBumpOnlyIfItAnswersEveryRequest() {
        observeCandidates(1, 1);
        observeSentinel(2, List.of(), createRequest(1));
        sequencer.markCheckpointsIncomplete();
        assertThat(takeAnswers()).isEmpty();

        observeSentinel(3, List.of(), createRequest(1), createRequest(2));
        sequencer.markCheckpointsIncomplete();
        assertThat(takeAnswers()).containsExactly(new ObservedRequest(7, 1, CheckpointIds.fromCounter(3)));

        observeSentinel(4, List.of(), createRequest(2), createRequest(3));
        assertThat(takeAnswers()).containsExactly(ObservedRequest.forWholeBump(CheckpointIds.fromCounter(4)));
    }

    private void startLeader() {
        StreamEffects effects = Reflection.newProxy(StreamEffects.class, (proxy, method, arguments) -> {
            assertThat(method.getName()).isEqualTo("isRecoveryUnverified");
            return isRecoveryUnverified;
        });
        recorder = new CheckpointRecorder(SHARD_ID, "default", sequencer, index, effects);
        gate = new CheckpointGate(sequencer, recorder, new SuspectCounters(), Long.MAX_VALUE, 0);
    }

    private void observeCandidates(long firstCounter, long lastCounter) {
        LongStream.rangeClosed(firstCounter, lastCounter)
                .forEach(counter -> observeSentinel(counter, List.of(SIBLING_BARRIER)));
        passCheck(lastCounter);
    }

    private void observeSentinel(long counter, List<Stamp.Barrier> barriers, Stamp.CheckpointRequest... requests) {
        var sentinel = new SentinelDocument(1, counter, -counter, barriers, List.of(requests));
        sequencer.observeSentinel(sentinel);
        if (recorder.observeSentinel(sentinel) && sequencer.admitCheckpoint(0)) {
            gate.proposeCheckpoint(sentinel, 0, 0);
        }
    }

    private void passCheck(long counter) {
        sequencer.markChecked(counter);
        gate.publishProposals(0);
    }

    private List<ObservedRequest> takeAnswers() {
        passCheck(sequencer.getHighestCounter());
        return commitEntry().requests();
    }

    private LogEntry finishEntry() {
        recorder.logRecords(sequencer.getLoggedCheckpointId());
        return LogEntry.decode(sequencer.finishEntry(0, null).encode());
    }

    private LogEntry commitEntry() {
        LogEntry entry = finishEntry();
        history.addEntry(entry);
        index.applyChanges(entry.indexChanges());
        history.markApplied(entry.progress().checkpointId());
        overlay.releaseEntry();
        return entry;
    }

    private List<CheckpointRecord> readStoredRecords() {
        return StoredCheckpoints.readRecords(index, Long.MAX_VALUE, 0, Integer.MAX_VALUE);
    }

    private static List<CheckpointRecord> listRecords(long newestCounter, long oldestCounter) {
        return LongStream.iterate(newestCounter, counter -> counter >= oldestCounter, counter -> counter - 1)
                .mapToObj(CheckpointRecorderTest::createRecord)
                .toList();
    }

    private static CheckpointRecord createRecord(long counter) {
        return new CheckpointRecord(CheckpointIds.fromCounter(counter), -counter, 0);
    }

    private static Stamp.CheckpointRequest createRequest(long nonce) {
        return new Stamp.CheckpointRequest("default", 7, nonce);
    }
}
