package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BucketFilterTest {
    private final AtomicInteger updateRequestCount = new AtomicInteger();
    private final BucketFilter filter = new BucketFilter(new ShardId(1), updateRequestCount::incrementAndGet);

    @Test
    void defersRemovalsUntilNextUpdate() {
        filter.addBuckets(List.of("x", "y"));
        filter.takeAll(1, 0);
        updateRequestCount.set(0);

        filter.removeBuckets(List.of("x", "y"));
        assertThat(updateRequestCount).hasValue(0);

        filter.addBuckets(List.of("y"));
        assertThat(updateRequestCount).hasValue(1);
        Update update = filter.takeChanges(1, 0);
        assertThat(update.removed()).containsExactly("x");
        assertThat(update.added()).containsExactly("y");
    }
}
