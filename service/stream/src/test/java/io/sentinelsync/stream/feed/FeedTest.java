package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.ThrottledEndpoint;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeedTest {
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private static final ShardId STREAM = new ShardId(7);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<FakeMember> members = List.of(new FakeMember("a"), new FakeMember("b"));
    private final Rpc clientRpc = Rpc.start(RpcSettings.forLoopback(0));
    private volatile boolean awaitsSecondVoter;
    private final List<Address> failedAddresses = new CopyOnWriteArrayList<>();
    private final ByteBudget batchBudget = new ByteBudget(1, Duration.ofDays(1));
    private final FeedClient client = new FeedClient(
            new NodeId("client"),
            clientRpc,
            id -> listAddresses(),
            failedAddresses::contains,
            id -> awaitsSecondVoter,
            () -> true,
            batchBudget,
            () -> 1 << 20,
            new SimpleMeterRegistry(),
            new TraceLog());
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final List<String> events = new CopyOnWriteArrayList<>();
    private final List<FeedEntry> receivedEntries = new CopyOnWriteArrayList<>();
    private volatile NodeId leader = new NodeId("a");

    @AfterEach
    void closeNodes() {
        clientRpc.close();
        members.forEach(member -> member.rpc.close());
        executor.shutdown();
    }

    @Test
    void deliversOnlySubscribedBucketsAfterAcknowledgement() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        commitEntry(StreamState.STREAMING, "y");
        commitEntry(StreamState.STREAMING, "x");

        waitForEvents("gap 1", "subscribed [x] 1", "x 3");
    }

    @Test
    void resumesBucketFeedWithoutGapAfterLeaderCrash() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        members.get(0).rpc.close();
        commitEntry(StreamState.STREAMING, "x");
        commitEntry(StreamState.STREAMING, "x");
        leader = new NodeId("b");

        waitForEvents("gap 1", "subscribed [x] 1", "x 2", "x 3");
        assertThat(client.readLatestHead(STREAM).join().position().index()).isEqualTo(3);
    }

    @Test
    void readsHeadAtLeaderThatBucketFeedHasFound() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        client.readLatestHead(STREAM).join();
        leader = new NodeId("b");
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2");

        assertThat(client.readLatestHead(STREAM).join().position().index()).isEqualTo(2);
    }

    @Test
    void reportsGapWhenNextMemberHasPurgedThePosition() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        members.get(1).firstIndex = 3;
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        // The member could deliver the entry from its cache until the next tick evicts it.
        members.get(1).publisher.handleTick();
        members.get(0).rpc.close();

        waitForEvents("gap 1", "subscribed [x] 1", "gap 2");
        assertThat(meters.counter("sentinelsync.feed.read.failures", "code", "FEED_PURGED")
                        .count())
                .isPositive();
    }

    @Test
    void replacesSnapshotOperationsWithGap() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        commitEntry(StreamState.RESNAPSHOTTING, "x");
        commitEntry(StreamState.STREAMING, "x");
        commitEntry(StreamState.STREAMING, "x");

        waitForEvents("gap 1", "subscribed [x] 1", "gap 3", "x 4");
    }

    @Test
    void deliversPartitionOperationsOnceAcrossLeaderCrash() {
        commitEntry(StreamState.SNAPSHOTTING, "x");
        commitEntry(StreamState.STREAMING, "y");
        subscribePartitionOf("x", LogPosition.START);
        waitForEvents("x 1");
        members.get(0).rpc.close();
        commitEntry(StreamState.STREAMING, "x");

        waitForEvents("x 1", "x 3");
    }

    @Test
    void deliversMoreThanTheWindowOfGateway() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        Bytes row = Bytes.wrap(new byte[1 << 20]);

        for (long index = 2; index <= 4; index++) {
            var entry = new FeedEntry(
                    new StreamHead(new LogPosition(index, index), index, index, index, StreamState.STREAMING),
                    List.of(new Operation("x", index, Operation.Kind.PUT, 1, Bytes.EMPTY, row)),
                    List.of());
            members.forEach(member -> member.appendEntry(entry));
            await().atMost(TIMEOUT)
                    .until(() -> events.contains("x " + entry.head().lastOpId()));
        }

        waitForEvents("gap 1", "subscribed [x] 1", "x 2", "x 3", "x 4");
    }

    @Test
    void readsOversizedBatchOnlyWithReservationAndReleasesIt() {
        Bytes row = Bytes.wrap(new byte[2 << 20]);
        var entry = new FeedEntry(
                new StreamHead(new LogPosition(1, 1), 1, 1, 1, StreamState.STREAMING),
                List.of(new Operation("x", 1, Operation.Kind.PUT, 1, Bytes.EMPTY, row)),
                List.of());
        members.forEach(member -> member.appendEntry(entry));
        try (var otherShard = batchBudget.reserveBytes(1)) {
            subscribePartitionOf("x", LogPosition.START);
            // A probe that would fit is granted at once, unless the feed is waiting before it.
            await().atMost(TIMEOUT).until(() -> {
                try (var probe = batchBudget.reserveBytes(0)) {
                    return !probe.getGrant().isDone();
                }
            });
            assertThat(otherShard.getGrant()).isDone();
            assertThat(events).isEmpty();
        }

        waitForEvents("x 1");
        assertThat(receivedEntries.get(0).operations().get(0).data().length()).isEqualTo(row.length());
        assertThat(batchBudget.reserveBytes(1).getGrant()).succeedsWithin(TIMEOUT);
    }

    @Test
    void readsPartitionsFromMemberThatHasNotPurged() {
        commitEntry(StreamState.STREAMING, "x");
        members.get(0).firstIndex = 2;
        subscribePartitionOf("x", LogPosition.START);
        waitForEvents("x 1");

        members.get(1).firstIndex = 2;
        subscribePartitionOf("x", LogPosition.START);
        waitForEvents("x 1", "FEED_PURGED");
    }

    @Test
    void waitsForRestartingMemberWhenAnotherHasPurgedThePosition() {
        commitEntry(StreamState.STREAMING, "x");
        commitEntry(StreamState.STREAMING, "x");
        members.get(0).firstIndex = 3;
        members.get(1).remainingFailureCount.set(3);

        subscribePartitionOf("x", new LogPosition(1, 1));

        waitForEvents("x 2");
    }

    @Test
    void stopsPartitionFeedWhoseHashDiffers() {
        commitEntry(StreamState.STREAMING, "x");
        subscribePartitionOf("x", new LogPosition(1, 99));

        waitForEvents("FEED_DIVERGED");
    }

    @Test
    void continuesPartitionFeedWhenOnlyOneMemberHasDiverged() {
        commitEntry(StreamState.STREAMING, "x");
        commitEntry(StreamState.STREAMING, "x");
        // A follower is preferred, so the first read goes to the diverged member.
        leader = new NodeId("b");
        members.get(0).isDiverged = true;
        members.get(0).publisher.handleTick();

        subscribePartitionOf("x", new LogPosition(1, 1));

        waitForEvents("x 2");
    }

    @Test
    void continuesPartitionFeedWhenSecondLeaderIsBehind() {
        commitEntry(StreamState.STREAMING, "x");
        client.readLatestHead(STREAM).join();
        members.get(1).ownLeader = new NodeId("b");
        members.get(1).appendEntry(StreamState.STREAMING, "x");

        subscribePartitionOf("x", new LogPosition(2, 2));

        await().during(Duration.ofSeconds(2)).atMost(TIMEOUT).until(events::isEmpty);
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("x 3");
    }

    @Test
    void keepsBucketFeedAtMemberThatIsAheadOfLeaderWithoutFollower() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2");
        events.clear();

        // The intact member awaits an election, while the founder leads alone from an old disk.
        resumeSecondMemberAlone(1, 2);

        assertThatCode(() -> await().during(TIMEOUT)
                        .atMost(TIMEOUT.multipliedBy(2))
                        .failFast(() -> assertThat(events).isEmpty())
                        .until(events::isEmpty))
                .doesNotThrowAnyException();
    }

    @Test
    void readsNoHeadFromForkThatIsAheadOfIntactMember() {
        commitEntry(StreamState.STREAMING, "x");
        members.get(1).appendEntry(StreamState.STREAMING, "x");

        resumeSecondMemberAlone(1, 2);

        assertThat(client.readLatestHead(STREAM).join().position().index()).isEqualTo(1);
    }

    @Test
    void readsNoHeadFromSoleVoterWhileNoOtherMemberAnswers() {
        commitEntry(StreamState.STREAMING, "x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        members.get(0).rpc.close();

        resumeSecondMemberAlone(1, 2);

        assertThatThrownBy(() -> client.readLatestHead(STREAM).join())
                .matches(failure -> ServiceException.hasCode(failure, FeedError.FEED_UNAVAILABLE));
    }

    @Test
    void ignoresCachedLeaderThatResumedAloneWhileNoOtherMemberAnswers() {
        var locator = new MemberLocator(clientRpc, id -> listAddresses(), address -> false, id -> false);
        locator.getLeaderCache(STREAM).recordLeader(members.get(1).rpc.getAddress());
        members.get(0).rpc.close();

        resumeSecondMemberAlone(1, 2);

        assertThatThrownBy(() -> locator.findMember(STREAM).join())
                .matches(failure -> ServiceException.hasCode(failure, FeedError.FEED_UNAVAILABLE));
        assertThat(locator.getLeaderCache(STREAM).findLeader()).isEmpty();
    }

    @Test
    void readsHeadFromSoleVoterWhoseJoiningMemberHasFailed() {
        commitEntry(StreamState.STREAMING, "x");
        failedAddresses.add(members.get(0).rpc.getAddress());
        members.get(0).rpc.close();

        resumeSecondMemberAlone(1, 0);

        assertThat(client.readLatestHead(STREAM).join().position().index()).isEqualTo(1);
    }

    @Test
    void readsHeadFromSoleVoterWhoseJoiningMemberNeverAnswered() {
        awaitsSecondVoter = true;
        members.get(0).rpc.close();
        members.get(1).appendEntry(StreamState.STREAMING, "x");

        resumeSecondMemberAlone(1, 0);

        assertThat(client.readLatestHead(STREAM).join().position().index()).isEqualTo(1);
    }

    @Test
    void findsLocalSoleVoterWhileJoiningMemberIsUnreachable() {
        Rpc localRpc = members.get(1).rpc;
        var locator = new MemberLocator(localRpc, id -> listAddresses(), address -> false, id -> false);
        members.get(0).rpc.close();

        resumeSecondMemberAlone(1, 0);

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> locator.findMember(STREAM).join().address(), localRpc.getAddress()::equals);
    }

    @Test
    void followsSoleVoterThatResumedAfterItsGroupShrank() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        members.get(1).appendEntry(StreamState.STREAMING, "x");

        resumeSecondMemberAlone(2, 1);

        waitForEvents("gap 1", "subscribed [x] 1", "x 2");
    }

    @Test
    void reportsStorageProgressToEveryMember() {
        var progress = new StorageProgress(5, 7, BitSet.valueOf(new long[] {6}));
        client.reportProgress(STREAM, progress);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(members)
                        .allSatisfy(member -> assertThat(member.publisher.getStorageProgress(new NodeId("client")))
                                .isEqualTo(progress)));
    }

    @Test
    void resetsGatewayAndStorageThatAreBeyondHeadOfRestoredLog() {
        commitEntry(StreamState.STREAMING, "x");
        subscribeBucket("x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2", "x 3");
        members.get(0).rpc.close();
        leader = new NodeId("b");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2", "x 3", "gap 1");
        events.clear();
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("x 2");
        subscribePartitionOf("x", new LogPosition(3, 3));
        waitForEvents("x 2", "FEED_DIVERGED");
    }

    @Test
    void waitsWithoutBeingLiveAtFollowerThatLags() {
        commitEntry(StreamState.STREAMING, "x");
        BucketFeed feed = subscribeBucket("x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2");
        members.get(0).rpc.close();
        await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> !feed.isLive());
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        members.get(1).appendEntry(StreamState.STREAMING, "x");
        waitForEvents("gap 1", "subscribed [x] 1", "x 2", "x 3");
    }

    @Test
    void deliversEntryWhoseTransferExceedsSilenceTimeout() throws IOException {
        commitEntry(StreamState.STREAMING, "y");
        try (var gateway = new ThrottledEndpoint();
                var slowClient = new FeedClient(
                        new NodeId("slow"),
                        gateway.getRpc(),
                        id -> listAddresses(),
                        address -> false,
                        id -> false,
                        () -> true,
                        batchBudget,
                        () -> 1 << 20,
                        meters,
                        new TraceLog())) {
            BucketFeed feed = slowClient.subscribeBuckets(STREAM, executor, new RecordingListener());
            executor.execute(() -> feed.addBuckets(List.of("x")));
            waitForEvents("gap 1", "subscribed [x] 1");
            Bytes row = Bytes.wrap(new byte[4 * ThrottledEndpoint.BYTES_PER_SECOND]);
            var entry = new FeedEntry(
                    new StreamHead(new LogPosition(2, 2), 2, 2, 2, StreamState.STREAMING),
                    List.of(new Operation("x", 2, Operation.Kind.PUT, 1, Bytes.EMPTY, row)),
                    List.of());

            members.forEach(member -> member.appendEntry(entry));

            waitForEvents("gap 1", "subscribed [x] 1", "x 2");
        }
    }

    @Test
    void sendsRowOfSeveralBucketsOnce() {
        commitEntry(StreamState.STREAMING, "y");
        subscribeBucket("x");
        subscribePartitionOf("x", new LogPosition(1, 1));
        List<Operation> operations = LongStream.rangeClosed(2, 4)
                .mapToObj(opId -> new Operation("x", opId, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.fromUtf8("row")))
                .toList();
        var entry = new FeedEntry(
                new StreamHead(new LogPosition(2, 2), 4, 4, 2, StreamState.STREAMING), operations, List.of());
        members.forEach(member -> member.appendEntry(entry));
        await().atMost(TIMEOUT)
                .until(() -> receivedEntries.stream()
                                .filter(received -> !received.operations().isEmpty())
                                .count()
                        == 2);
        assertThat(receivedEntries)
                .filteredOn(received -> !received.operations().isEmpty())
                .allSatisfy(received -> {
                    assertThat(received).isEqualTo(entry);
                    assertThat(received.operations().stream()
                                    .map(operation -> operation.data().offset())
                                    .distinct())
                            .hasSize(1);
                });
    }

    @Test
    void sendsCopiesOfRowsToSubscriberOnSameNode() {
        commitEntry(StreamState.STREAMING, "x");
        FakeMember member = members.get(0);
        var localClient = new FeedClient(
                leader,
                member.rpc,
                id -> List.of(member.rpc.getAddress()),
                failedAddresses::contains,
                id -> awaitsSecondVoter,
                () -> true,
                batchBudget,
                () -> 1 << 20,
                new SimpleMeterRegistry(),
                new TraceLog());
        BucketFeed feed = localClient.subscribeBuckets(STREAM, executor, new RecordingListener());
        executor.execute(() -> feed.addBuckets(List.of("x")));
        waitForEvents("gap 1", "subscribed [x] 1");
        Bytes logEntry = Bytes.fromUtf8("key{}" + "other rows".repeat(1_000));
        var operation = new Operation("x", 2, Operation.Kind.PUT, 1, logEntry.slice(0, 3), logEntry.slice(3, 2));

        member.appendEntry(new FeedEntry(
                new StreamHead(new LogPosition(2, 2), 2, 2, 2, StreamState.STREAMING), List.of(operation), List.of()));

        waitForEvents("gap 1", "subscribed [x] 1", "x 2");
        assertThat(receivedEntries)
                .flatMap(FeedEntry::operations)
                .singleElement()
                .satisfies(received -> {
                    assertThat(received).isEqualTo(operation);
                    assertThat(received.rowKey().array().length).isEqualTo(3);
                    assertThat(received.data().array().length).isEqualTo(2);
                });
    }

    @Test
    @ExpectedToFail(
            value =
                    "A storage node that reaches only a founder with an old disk trusts it after a timeout, and discards its copy.",
            withExceptions = AssertionError.class)
    void keepsPartitionFeedThatIsAheadOfOldFounderWhileNoOtherMemberAnswers() {
        commitEntry(StreamState.STREAMING, "x");
        members.get(0).appendEntry(StreamState.STREAMING, "x");
        failedAddresses.add(members.get(0).rpc.getAddress());
        members.get(0).rpc.close();
        resumeSecondMemberAlone(1, 2);

        subscribePartitionOf("x", new LogPosition(2, 2));

        assertThatCode(() -> await().during(TIMEOUT)
                        .atMost(TIMEOUT.multipliedBy(2))
                        .failFast(() -> assertThat(events).isEmpty())
                        .until(events::isEmpty))
                .doesNotThrowAnyException();
    }

    private List<Address> listAddresses() {
        return members.stream().map(member -> member.rpc.getAddress()).toList();
    }

    /** The first member has no leader, and has committed a configuration of several voters at {@code configurationIndex}. */
    private void resumeSecondMemberAlone(long resumeIndex, long configurationIndex) {
        members.get(0).voterHistory = decodeVoterHistory(new BinaryWriter()
                .writeBoolean(false)
                .writeBoolean(true)
                .writeLong(1)
                .writeLong(configurationIndex));
        members.get(1).voterHistory = decodeVoterHistory(new BinaryWriter()
                .writeBoolean(true)
                .writeLong(1)
                .writeLong(resumeIndex)
                .writeBoolean(false));
        leader = null;
        members.get(1).ownLeader = new NodeId("b");
    }

    private static VoterHistory decodeVoterHistory(BinaryWriter writer) {
        return VoterHistory.readFrom(new BinaryReader(writer.toBytes()));
    }

    private void commitEntry(StreamState state, String bucket) {
        members.forEach(member -> member.appendEntry(state, bucket));
    }

    private void waitForEvents(String... expected) {
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(events).containsExactly(expected));
    }

    private BucketFeed subscribeBucket(String bucket) {
        BucketFeed feed = client.subscribeBuckets(STREAM, executor, new RecordingListener());
        executor.execute(() -> feed.addBuckets(List.of(bucket)));
        await().atMost(TIMEOUT).until(() -> events.size() == 2);
        return feed;
    }

    private void subscribePartitionOf(String bucket, LogPosition after) {
        var partitions = new BitSet();
        partitions.set(Buckets.getPartition(bucket));
        client.subscribePartitions(STREAM, partitions, after, new RecordingListener());
    }

    private final class RecordingListener implements BucketListener, PartitionListener {
        @Override
        public void onGap(StreamHead head) {
            events.add("gap " + head.position().index());
        }

        @Override
        public void onSubscribed(List<String> buckets, StreamHead head) {
            events.add("subscribed " + buckets + " " + head.position().index());
        }

        @Override
        public void onEntry(FeedEntry entry) {
            receivedEntries.add(entry);
            entry.operations().forEach(operation -> events.add(operation.bucket() + " " + operation.opId()));
        }

        @Override
        public CompletableFuture<?> onBatch(FeedEntry merged) {
            onEntry(merged);
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public void onFailure(ServiceException failure) {
            events.add(failure.getCode());
        }
    }

    /** A member that caches only its last entry, until the next tick, so that most deliveries read its log. */
    private final class FakeMember implements FeedSource {
        final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));
        final List<FeedEntry> entries = new CopyOnWriteArrayList<>();
        final FeedPublisher publisher;
        final AtomicInteger remainingFailureCount = new AtomicInteger();
        volatile long firstIndex = 1;
        volatile boolean isDiverged;
        volatile VoterHistory voterHistory = VoterHistory.UNKNOWN;

        /** Replaces the shared leader in this member's answers, unless it is null. */
        volatile NodeId ownLeader;

        FakeMember(String name) {
            publisher =
                    new FeedServer(new NodeId(name), rpc, id -> voterHistory, () -> 0, meters).addStream(STREAM, this);
        }

        void appendEntry(StreamState state, String bucket) {
            long index = entries.size() + 1L;
            long checkpointId =
                    state == StreamState.STREAMING ? index : getHead().checkpointId();
            var entry = new FeedEntry(
                    new StreamHead(new LogPosition(index, index), index, checkpointId, checkpointId, state),
                    List.of(new Operation(bucket, index, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.EMPTY)),
                    List.of());
            appendEntry(entry);
        }

        void appendEntry(FeedEntry entry) {
            entries.add(entry);
            publisher.publishEntry(entry);
        }

        @Override
        public StreamHead getHead() {
            return entries.isEmpty()
                    ? StreamHead.INITIAL
                    : entries.get(entries.size() - 1).head();
        }

        @Override
        public Optional<NodeId> getLeader() {
            return Optional.ofNullable(ownLeader != null ? ownLeader : leader);
        }

        @Override
        public List<FeedEntry> readEntries(LogPosition after, int maxBytes) {
            if (remainingFailureCount.getAndDecrement() > 0) {
                throw new ServiceException(FeedError.FEED_UNAVAILABLE, "The log is not open.");
            }
            if (isDiverged) {
                throw new ServiceException(FeedError.FEED_DIVERGED, "The log has another entry at " + after);
            }
            if (after.index() + 1 < firstIndex) {
                throw new ServiceException(FeedError.FEED_PURGED, "firstIndex=" + firstIndex);
            }
            return entries.stream().skip(after.index()).toList();
        }

        @Override
        public List<CheckpointRecord> readCheckpoints(long maxId, int maxCount) {
            return List.of();
        }

        @Override
        public CompletableFuture<StreamHead> readLatestHead() {
            return CompletableFuture.completedFuture(getHead());
        }
    }
}
