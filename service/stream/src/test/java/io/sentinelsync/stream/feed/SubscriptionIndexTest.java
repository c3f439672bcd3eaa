package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionIndexTest {
    private static final int BUCKET_COUNT = 3_000;
    private static final List<Operation> OPERATIONS = IntStream.range(0, BUCKET_COUNT)
            .mapToObj(index ->
                    new Operation("user[" + index + "]", index, Operation.Kind.PUT, 1, Bytes.EMPTY, Bytes.EMPTY))
            .toList();

    private final SubscriptionIndex index = new SubscriptionIndex();
    private final List<BucketSubscription> subscriptions = new ArrayList<>();

    /** With 150 subscriptions, several share each of the 64 slots. */
    @ParameterizedTest
    @ValueSource(ints = {3, 36, 150})
    void omitsNoOperationWhileSubscriptionsAndBucketsChange(int maxSubscriptionCount) {
        var random = new Random(maxSubscriptionCount);
        for (int step = 0; step < 400; step++) {
            if (subscriptions.size() == maxSubscriptionCount) {
                index.removeSubscription(subscriptions.remove(random.nextInt(subscriptions.size())));
            }
            addSubscription(drawBuckets(random));
            BucketSubscription changed = subscriptions.get(random.nextInt(subscriptions.size()));
            List<String> added = drawBuckets(random);
            changed.getBuckets().removeIf(bucket -> random.nextBoolean());
            changed.getBuckets().addAll(added);
            index.addBuckets(changed, added);
            for (int count = random.nextInt(4); count > 0; count--) {
                index.rebuildNextSlot();
            }
            List<BucketSubscription> group = List.of(changed, subscriptions.get(random.nextInt(subscriptions.size())));
            Function<BucketSubscription, List<Operation>> candidates = index.findCandidates(OPERATIONS, group);
            for (BucketSubscription subscription : group) {
                assertThat(selectSubscribed(candidates.apply(subscription), subscription))
                        .isEqualTo(selectSubscribed(OPERATIONS, subscription));
            }
        }
    }

    @Test
    void clearsBitsOfEndedSubscriptionFromReusedSlot() {
        addSubscription(OPERATIONS.stream().map(Operation::bucket).toList());
        index.rebuildNextSlot();
        index.removeSubscription(subscriptions.remove(0));
        addSubscription(List.of("user[7]"));
        assertThat(index.findCandidates(OPERATIONS, subscriptions).apply(subscriptions.get(0)))
                .hasSize(BUCKET_COUNT);

        index.rebuildNextSlot();

        assertThat(index.findCandidates(OPERATIONS, subscriptions).apply(subscriptions.get(0)))
                .contains(OPERATIONS.get(7))
                .hasSizeLessThan(10);
    }

    @Test
    void clearsBitsOfRemovedBuckets() {
        addSubscription(OPERATIONS.stream().map(Operation::bucket).toList());
        index.rebuildNextSlot();
        subscriptions.get(0).getBuckets().retainAll(List.of("user[7]"));

        index.rebuildNextSlot();

        assertThat(index.findCandidates(OPERATIONS, subscriptions).apply(subscriptions.get(0)))
                .contains(OPERATIONS.get(7))
                .hasSizeLessThan(10);
    }

    private void addSubscription(List<String> buckets) {
        var filter = new Update(new ShardId(1), 1, 1, 0, buckets, List.of(), List.of(), List.of());
        var subscription = new BucketSubscription(
                new Open(filter, Address.parse("127.0.0.1:1"), null), position -> MemberRole.ISOLATED, push -> {}, 0);
        subscriptions.add(subscription);
        index.addSubscription(subscription);
    }

    private static List<String> drawBuckets(Random random) {
        return random.ints(random.nextInt(200), 0, BUCKET_COUNT)
                .mapToObj(index -> OPERATIONS.get(index).bucket())
                .toList();
    }

    private static List<Operation> selectSubscribed(List<Operation> operations, BucketSubscription subscription) {
        return operations.stream()
                .filter(operation -> subscription.getBuckets().contains(operation.bucket()))
                .toList();
    }
}
