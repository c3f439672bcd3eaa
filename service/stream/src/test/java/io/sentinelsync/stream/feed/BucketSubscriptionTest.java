package io.sentinelsync.stream.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BucketSubscriptionTest {
    private final List<String> messages = new ArrayList<>();
    private final BucketSubscription subscription = new BucketSubscription(
            new Open(
                    createUpdate(List.of("x"), List.of(3L)),
                    Address.parse("127.0.0.1:1"),
                    createHead(0, StreamState.STREAMING)),
            position -> MemberRole.ISOLATED,
            this::recordMessage,
            0);
    private long nowMillis;

    @Test
    void mergesEntriesUntilPrioritizedRequestOrEndOfPacing() {
        sendEntries(1, 5);
        releaseEntriesAt(44);
        assertThat(messages).containsExactly("[1] [1]", "[2, 3] [2, 3]");

        releaseEntriesAt(45);
        releaseEntriesAt(200);
        assertThat(messages).containsExactly("[1] [1]", "[2, 3] [2, 3]", "[4, 5] [4, 5]");
    }

    @Test
    void sendsEntriesAtCheckpointIntervalAtOnceAfterHeldEntry() {
        sendEntries(1, 1);
        nowMillis = 10;
        sendEntries(2, 2);
        releaseEntriesAt(50);
        nowMillis = 60;
        sendEntries(4, 4);
        nowMillis = 110;
        sendEntries(5, 5);

        assertThat(messages).containsExactly("[1] [1]", "[2] [2]", "[4] [4]", "[5] [5]");
    }

    @Test
    void sendsHeartbeatOnlyAfterSilentTickAndDoesNotPaceEntryAfterIt() {
        sendEntries(1, 1);
        subscription.handleTick();
        nowMillis = 200;
        subscription.handleTick();
        sendEntries(2, 2);

        assertThat(messages).containsExactly("[1] [1]", "[] []", "[2] [2]");
    }

    @Test
    void flushesPendingRequestWhenItsUserIsPrioritized() {
        sendEntries(1, 2);
        subscription.applyUpdate(createUpdate(List.of(), List.of(2L)));

        assertThat(messages).containsExactly("[1] [1]", "[2] [2]");
    }

    @Test
    void acknowledgesOnlyUpdatesThatAddBuckets() {
        changeBuckets(2, List.of(), List.of("x"));
        assertThat(messages).isEmpty();

        changeBuckets(3, List.of("y"), List.of());
        sendEntries(1, 1);

        assertThat(messages).containsExactly("[] []", "[] [1]");
    }

    @Test
    void sendsOtherUsersRequestsAtHeartbeatIntervalWithoutBuckets() {
        changeBuckets(2, List.of(), List.of("x"));
        messages.clear();
        sendEntries(1, 2);
        releaseEntriesAt(99);
        assertThat(messages).containsExactly("[] [1]");

        releaseEntriesAt(100);
        sendEntries(3, 3);

        assertThat(messages).containsExactly("[] [1]", "[] [2]", "[] [3]");
    }

    @Test
    void sendsCheckpointRecordsAtNormalIntervalWithoutBuckets() {
        changeBuckets(2, List.of(), List.of("x"));
        sendEntries(1, 1);
        messages.clear();
        nowMillis = 45;

        sendEntry(new FeedEntry(
                createHead(2, StreamState.STREAMING), List.of(), List.of(), List.of(new CheckpointRecord(2, 1, 0))));

        assertThat(messages).hasSize(1);
    }

    @Test
    void neverMergesAcrossStateChange() {
        sendEntries(1, 2);
        sendEntry(new FeedEntry(createHead(3, StreamState.RESNAPSHOTTING), List.of(), List.of()));

        assertThat(messages).containsExactly("[1] [1]", "[2] [2]", "[] []");
    }

    @Test
    void limitsUnconsumedBytesOfTwelveStreamsToFeedBudgetOfSmallHeap() {
        long maxBytesPerStream = MemoryBudget.FEEDS.computeBytes(512L << 20) / 12;
        Bytes row = Bytes.wrap(new byte[64 << 10]);
        long sentBytes = 0;
        long reportedBytes = FeedProtocol.computeReportedBytes(0, FeedProtocol.computeWindowBytes(maxBytesPerStream));
        var update = new Update(new ShardId(1), 1, 1, reportedBytes, List.of(), List.of(), List.of(), List.of());
        subscription.applyUpdate(FeedProtocol.UPDATE
                .requestCodec()
                .decode(FeedProtocol.UPDATE.requestCodec().encode(update)));

        for (long index = 1; subscription.hasWindow(); index++) {
            sendEntry(new FeedEntry(
                    createHead(index, StreamState.STREAMING),
                    List.of(new Operation("x", index, Operation.Kind.PUT, 1, Bytes.EMPTY, row)),
                    List.of()));
            sentBytes += row.length();
        }

        assertThat(sentBytes).isPositive().isLessThanOrEqualTo(maxBytesPerStream + row.length());
    }

    @Test
    @ExpectedToFail(
            value =
                    "An open window admits an entry of any size; see journal/bugs/storage/bug-buffers-outside-memory-budget.md",
            withExceptions = AssertionError.class)
    void sendsNoLargeRowIntoWindowOfOneShardOfMany() {
        long maxBytesPerShard = MemoryBudget.FEEDS.computeBytes(512L << 20) / 64;
        long reportedBytes = FeedProtocol.computeReportedBytes(0, FeedProtocol.computeWindowBytes(maxBytesPerShard));
        subscription.applyUpdate(
                new Update(new ShardId(1), 1, 1, reportedBytes, List.of(), List.of(), List.of(), List.of()));
        var put = new Operation("x", 1, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.wrap(new byte[12 << 20]));

        sendEntry(new FeedEntry(createHead(1, StreamState.STREAMING), List.of(put), List.of()));

        assertThat(messages)
                .as("messages beyond maxBytesPerShard=%d", maxBytesPerShard)
                .doesNotContain("[1] []");
    }

    /** Each entry's index is also its operation's ID and its request's user key. */
    private void sendEntries(long firstIndex, long lastIndex) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            sendEntry(new FeedEntry(
                    createHead(index, StreamState.STREAMING),
                    List.of(new Operation("x", index, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.EMPTY)),
                    List.of(new ObservedRequest(index, 1, index))));
        }
    }

    private void sendEntry(FeedEntry entry) {
        subscription.sendEntry(entry, entry.operations(), MILLISECONDS.toNanos(nowMillis));
    }

    private void changeBuckets(long filterVersion, List<String> added, List<String> removed) {
        subscription.applyUpdate(new Update(new ShardId(1), 1, filterVersion, 0, added, removed, List.of(), List.of()));
    }

    private void releaseEntriesAt(long millis) {
        nowMillis = millis;
        subscription.releasePacedEntries(MILLISECONDS.toNanos(millis));
    }

    private void recordMessage(Push push) {
        messages.add(push.entry().operations().stream().map(Operation::opId).toList() + " "
                + push.entry().requests().stream().map(ObservedRequest::userKey).toList());
    }

    private static StreamHead createHead(long index, StreamState state) {
        return new StreamHead(new LogPosition(index, index), index, index, index, state);
    }

    private static Update createUpdate(List<String> buckets, List<Long> userKeys) {
        return new Update(new ShardId(1), 1, 1, 0, buckets, List.of(), userKeys, List.of());
    }
}
