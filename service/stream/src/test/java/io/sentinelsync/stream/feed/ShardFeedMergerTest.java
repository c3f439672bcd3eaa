package io.sentinelsync.stream.feed;

import static io.sentinelsync.stream.StreamState.RESNAPSHOTTING;
import static io.sentinelsync.stream.StreamState.RETIRED;
import static io.sentinelsync.stream.StreamState.STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with two shards at the common checkpoint 99. */
class ShardFeedMergerTest implements StreamFeedListener {
    private static final StreamId STREAM_ID = new StreamId(1);

    private final List<String> events = new ArrayList<>();
    private final List<ObservedRequest> answers = new ArrayList<>();
    private final ShardFeedMerger merger = new ShardFeedMerger(STREAM_ID, 2, this, () -> {});

    @BeforeEach
    void startAtCommonCheckpoint() {
        sendGap(0, 99);
        assertThat(merger.startRead()).isFalse();
        sendGap(1, 99);
        readHead(99);
        assertThat(takeEvents()).containsExactly("gap of shard 0", "gap of shard 1", "gap at 99");
    }

    @Test
    void withholdsCheckpointThatAnotherShardSkipped() {
        var request = new ObservedRequest(7, 1, 100);
        publishCheckpoint(0, 100, request);
        publishCheckpoint(1, 102, ObservedRequest.forWholeBump(100));
        assertThat(takeEvents()).isEmpty();
        assertThat(answers).isEmpty();

        publishCheckpoint(0, 102);

        assertThat(takeEvents()).containsExactly("streaming at 102");
        assertThat(answers).containsExactly(request);
    }

    @Test
    void withholdsEqualIdsOfDifferentHistoriesOrRules() {
        sendEntry(0, STREAMING, new CheckpointRecord(110, 1, 0));
        sendEntry(1, STREAMING, new CheckpointRecord(110, 2, 0));
        sendEntry(0, STREAMING, new CheckpointRecord(111, 3, 0));
        sendEntry(1, STREAMING, new CheckpointRecord(111, 3, 1));

        assertThat(takeEvents()).isEmpty();
    }

    @Test
    void withholdsRequestsThatOneShardDiscarded() {
        var repeated = new ObservedRequest(7, 1, 101);
        var later = new ObservedRequest(8, 4, 102);
        publishCheckpoint(0, 100, new ObservedRequest(7, 1, 100));
        publishCheckpoint(0, 101, repeated, new ObservedRequest(8, 2, 101));
        publishCheckpoint(0, 102, later);

        publishCheckpoint(1, 100);
        publishCheckpoint(1, 101, repeated);
        publishCheckpoint(1, 102, ObservedRequest.forWholeBump(102));

        assertThat(answers).containsExactly(repeated, later);
    }

    @Test
    void acknowledgesBucketsOfShardThatIsAheadOfStalledOne() {
        publishCheckpoint(0, 100);

        merger.getShardListener(0).onSubscribed(List.of("bucket"), createHead(100, STREAMING));

        assertThat(takeEvents()).containsExactly("subscribed [bucket] at 100");
    }

    @Test
    void followsLaggingShardByReadsAfterRecordsOverflow() {
        long lastId = 200 + ShardFeedMerger.MAX_QUEUED_RECORDS;
        LongStream.rangeClosed(100, lastId).forEach(id -> publishCheckpoint(0, id));
        assertThat(merger.startRead()).isFalse();

        publishCheckpoint(1, 150);
        readHead(150);
        assertThat(merger.startRead()).isFalse();
        publishCheckpoint(1, lastId);

        assertThat(takeEvents()).containsExactly("streaming at 150", "streaming at " + lastId);
        assertThat(merger.startRead()).isFalse();
    }

    @Test
    void reportsGapOnceCheckpointCoversDroppedAnswers() {
        publishCheckpoint(0, 100, new ObservedRequest(7, 1, 100));
        publishCheckpoint(
                0,
                101,
                LongStream.range(0, ShardAnswers.MAX_QUEUED_ANSWERS)
                        .mapToObj(nonce -> new ObservedRequest(8, nonce, 101))
                        .toArray(ObservedRequest[]::new));

        publishCheckpoint(1, 100, ObservedRequest.forWholeBump(100));

        assertThat(takeEvents()).containsExactly("gap at 100");
    }

    @Test
    void reportsSecondGapOnceCheckpointCoversSkippedRequests() {
        sendGap(0, 105);
        readHead(99);
        publishCheckpoint(0, 106);
        publishCheckpoint(1, 106);

        assertThat(takeEvents()).containsExactly("gap of shard 0", "gap at 99", "gap at 106");
    }

    @Test
    void deliversNoHeadFromLostSuffixUntilShardsShareNewCheckpoint() {
        publishCheckpoint(0, 110);
        publishCheckpoint(1, 110);
        publishCheckpoint(1, 111, ObservedRequest.forWholeBump(111));
        takeEvents();

        sendGap(1, 100);
        assertThat(merger.startRead()).isTrue();
        merger.failRead();
        publishCheckpoint(0, 111, new ObservedRequest(7, 1, 111));
        publishCheckpoint(1, 200);
        assertThat(takeEvents()).containsExactly("gap of shard 1");

        publishCheckpoint(0, 200);

        assertThat(takeEvents()).containsExactly("gap at 200");
        assertThat(answers).isEmpty();
    }

    @Test
    void ignoresReadThatBeganBeforeGap() {
        sendGap(0, 99);
        assertThat(merger.startRead()).isTrue();
        sendGap(1, 200);
        merger.completeRead(createCommonHead(99));

        assertThat(takeEvents()).containsExactly("gap of shard 0", "gap of shard 1");
        assertThat(merger.startRead()).isTrue();
    }

    @Test
    void withholdsReadCheckpointUntilEveryFeedHasReachedIt() {
        sendGap(0, 105);
        readHead(105);
        assertThat(takeEvents()).containsExactly("gap of shard 0");

        publishCheckpoint(1, 105);

        assertThat(takeEvents()).containsExactly("gap at 105");
    }

    @Test
    void ignoresReadBelowCheckpointOfFeeds() {
        sendGap(0, 99);
        assertThat(merger.startRead()).isTrue();
        publishCheckpoint(0, 100);
        publishCheckpoint(1, 100);
        merger.completeRead(createCommonHead(99));

        assertThat(takeEvents()).containsExactly("gap of shard 0", "gap at 100");
    }

    @Test
    void treatsEntryThatEndsSnapshotAndStartsAnotherAsGap() {
        merger.getShardListener(1).onEntry(new FeedEntry(createHead(99, RESNAPSHOTTING), List.of(), List.of()));
        publishCheckpoint(0, 105);

        sendEntry(1, RESNAPSHOTTING, new CheckpointRecord(105, -105, 0));

        assertThat(takeEvents()).containsExactly("resnapshotting at 99", "gap of shard 1", "gap at 105");
    }

    @Test
    void reportsRetirementOnlyWithFinalCheckpoint() {
        merger.getShardListener(0).onGap(createHead(105, RETIRED));
        readHead(99);
        takeEvents();

        sendEntry(1, RETIRED, new CheckpointRecord(103, -103, 0));
        assertThat(takeEvents()).isEmpty();
        readHead(103);

        assertThat(takeEvents()).containsExactly("retired at 103");
    }

    @Override
    public void onShardGap(int shardIndex, StreamHead head) {
        events.add("gap of shard " + shardIndex);
    }

    @Override
    public void onSubscribed(int shardIndex, List<String> buckets, StreamHead head) {
        events.add("subscribed %s at %d".formatted(buckets, head.checkpointId()));
    }

    @Override
    public void onOperations(int shardIndex, List<Operation> operations, StreamHead head) {}

    @Override
    public void onHead(CommonHead head, List<ObservedRequest> requests) {
        events.add(head.state() + " at " + head.checkpointId());
        answers.addAll(requests);
    }

    @Override
    public void onGap(CommonHead head) {
        events.add("gap at " + head.checkpointId());
    }

    private List<String> takeEvents() {
        List<String> taken = List.copyOf(events);
        events.clear();
        return taken;
    }

    private void sendGap(int shardIndex, long checkpointId) {
        merger.getShardListener(shardIndex).onGap(createHead(checkpointId, STREAMING));
    }

    private void publishCheckpoint(int shardIndex, long id, ObservedRequest... requests) {
        sendEntry(shardIndex, STREAMING, new CheckpointRecord(id, -id, 0), requests);
    }

    private void sendEntry(int shardIndex, StreamState state, CheckpointRecord record, ObservedRequest... requests) {
        merger.getShardListener(shardIndex)
                .onEntry(new FeedEntry(createHead(record.id(), state), List.of(), List.of(requests), List.of(record)));
    }

    private void readHead(long checkpointId) {
        assertThat(merger.startRead()).isTrue();
        merger.completeRead(createCommonHead(checkpointId));
    }

    private static CommonHead createCommonHead(long checkpointId) {
        StreamHead head = createHead(checkpointId, STREAMING);
        return CommonHead.fromShards(STREAM_ID, checkpointId, 0, List.of(head, head));
    }

    private static StreamHead createHead(long checkpointId, StreamState state) {
        return new StreamHead(new LogPosition(checkpointId, 0), 0, checkpointId, checkpointId, state);
    }
}
