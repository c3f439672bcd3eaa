package io.sentinelsync.stream.feed;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.FailureCounter;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.PartitionRead;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No timer runs here, so only subscriptions and entries cause pushes. Gateway {@code n} has port and user key {@code n}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketFanOutTest {
    private static final ShardId STREAM = new ShardId(7);
    private static final int GATEWAY_COUNT = 36;

    private final List<Push> pushes = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<Boolean> sendPermit = CompletableFuture.completedFuture(true);
    private final FeedPublisher publisher = new FeedPublisher(
            new NodeId("a"),
            (subscriber, push) -> {
                pushes.add(push);
                sendPermit.join();
            },
            new EmptyLog(),
            task -> new Thread(task).start(),
            Runnable::run,
            new FailureCounter(new SimpleMeterRegistry(), "failures", "A read failed"),
            () -> 64 << 20,
            new ByteBudget(64 << 20),
            closed -> {});

    @AfterEach
    void closePublisher() {
        sendPermit.complete(true);
        publisher.close();
    }

    @Test
    void servesPublishersAndStorageWhileFanOutIsBusy() {
        blockFanOut();

        publishEntry(1, List.of("x"), List.of());
        publisher.handleTick();
        CompletableFuture<Boolean> opened = openSubscription(2, 2, List.of("x"));
        var batch = publisher.readPartitions(
                new PartitionRead(STREAM, new BitSet(), createHead(0).position()), false);

        assertThat(batch.join().merged()).extracting(FeedEntry::head).isEqualTo(createHead(1));
        assertThat(opened).isNotDone();
        sendPermit.complete(true);
        await().untilAsserted(() -> assertThat(listRecipientsOfOperations()).containsExactly(1L, 2L));
    }

    @Test
    void buildsOnlyLastSubscriptionOfEachGatewayInResubscriptionStorm() {
        blockFanOut();
        List<List<String>> bucketsByGateway = IntStream.rangeClosed(0, GATEWAY_COUNT)
                .mapToObj(gateway -> IntStream.range(0, 10_000)
                        .mapToObj(index -> gateway + "/" + index)
                        .toList())
                .toList();
        for (int round = 1; round <= 50; round++) {
            for (int gateway = 1; gateway <= GATEWAY_COUNT; gateway++) {
                openSubscription(gateway, round * 100L + gateway, bucketsByGateway.get(gateway));
            }
        }
        publishEntry(1, List.of("3/9999", "36/0", "37/0"), List.of());

        sendPermit.complete(true);

        await().atMost(50, SECONDS)
                .untilAsserted(() -> assertThat(listRecipientsOfOperations()).containsExactly(5003L, 5036L));
        assertThat(pushes.stream().map(Push::subscriptionId).distinct())
                .hasSize(1 + GATEWAY_COUNT)
                .allMatch(subscriptionId -> subscriptionId == 1 || subscriptionId > 5000);
    }

    @Test
    void endsEarlierSubscriptionOfGatewayThatSubscribesAgain() {
        openSubscription(1, 10, List.of("x")).join();
        openSubscription(1, 11, List.of("x")).join();

        publishEntry(1, List.of("x"), List.of());

        await().untilAsserted(() -> assertThat(listRecipientsOfOperations()).containsExactly(11L));
        assertThat(publisher.getFanOut().updateSubscription(createFilter(1, 10, List.of())))
                .failsWithin(30, SECONDS)
                .withThrowableThat()
                .matches(failure -> ServiceException.hasCode(failure.getCause(), FeedError.FEED_UNAVAILABLE));
    }

    @Test
    void sendsEntryFirstToGatewaysThatAwaitConfirmation() {
        for (int gateway = 1; gateway <= 4; gateway++) {
            openSubscription(gateway, gateway, List.of("x")).join();
        }

        publishEntry(1, List.of("x"), List.of(new ObservedRequest(3, 1, 1)));

        await().untilAsserted(() -> assertThat(listRecipientsOfOperations()).containsExactly(3L, 1L, 2L, 4L));
    }

    @Test
    void deliversBucketThatIsAddedAfterSubscriptionWasIndexed() {
        openSubscription(1, 1, List.of("x")).join();
        publisher.handleTick();
        var update = new Update(STREAM, 1, 2, 0, List.of("y"), List.of(), List.of(), List.of());
        publisher.getFanOut().updateSubscription(update).join();

        publishEntry(1, List.of("y"), List.of());

        await().untilAsserted(() -> assertThat(listRecipientsOfOperations()).containsExactly(1L));
    }

    /** Stops the fan-out thread inside its first push to gateway 1. */
    private void blockFanOut() {
        sendPermit = new CompletableFuture<>();
        openSubscription(1, 1, List.of("x"));
        await().until(() -> !pushes.isEmpty());
    }

    private CompletableFuture<Boolean> openSubscription(int gateway, long subscriptionId, List<String> buckets) {
        return publisher
                .getFanOut()
                .openSubscription(new Open(
                        createFilter(gateway, subscriptionId, buckets),
                        new Address("127.0.0.1", gateway),
                        createHead(0)));
    }

    private void publishEntry(long index, List<String> buckets, List<ObservedRequest> requests) {
        publisher.publishEntry(new FeedEntry(
                createHead(index),
                buckets.stream()
                        .map(bucket -> new Operation(bucket, index, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.EMPTY))
                        .toList(),
                requests));
    }

    private List<Long> listRecipientsOfOperations() {
        return pushes.stream()
                .filter(push -> !push.entry().operations().isEmpty())
                .map(Push::subscriptionId)
                .toList();
    }

    private static Update createFilter(long userKey, long subscriptionId, List<String> buckets) {
        return new Update(STREAM, subscriptionId, 1, 0, buckets, List.of(), List.of(userKey), List.of());
    }

    private static StreamHead createHead(long index) {
        return new StreamHead(new LogPosition(index, index), index, index, index, StreamState.STREAMING);
    }

    /** All entries of these tests stay in the publisher's cache. */
    private static final class EmptyLog implements FeedSource {
        @Override
        public StreamHead getHead() {
            return createHead(0);
        }

        @Override
        public Optional<NodeId> getLeader() {
            return Optional.empty();
        }

        @Override
        public List<FeedEntry> readEntries(LogPosition after, int maxBytes) {
            return List.of();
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
