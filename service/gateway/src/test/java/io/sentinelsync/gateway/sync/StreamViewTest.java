package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamViewTest {
    @Test
    void keepsOtherBucketsInMemoryWhenRowWithManyReadersExceedsLimit() {
        var simulation = new Simulation(1);
        simulation.connectClient("ana");
        StreamView view = simulation.actors.get(0).getRouter().getView(simulation.firstStream.getId());
        Session session = Iterables.getOnlyElement(view.getSessions());
        List<BucketState> buckets = IntStream.range(0, 400)
                .mapToObj(index -> view.acquireBucket("bucket" + index, session))
                .toList();
        simulation.deliverMessages();

        long firstOpId = view.getHead().checkpointId() + 1;
        Bytes sharedRow = Bytes.wrap(new byte[50_000]);
        List<Operation> operations = IntStream.range(0, buckets.size())
                .mapToObj(index -> new Operation(
                        "bucket" + index,
                        firstOpId + index,
                        Operation.Kind.PUT,
                        1,
                        Bytes.EMPTY,
                        index == 0 ? Bytes.fromUtf8("edit") : sharedRow))
                .toList();
        view.onEntry(new FeedEntry(view.getHead(), operations, List.of()));
        assertThat(buckets.get(0).findLine(0, firstOpId)).isNotNull();
        assertThat(buckets.get(399).findLine(0, firstOpId + 399)).isNull();
    }
}
