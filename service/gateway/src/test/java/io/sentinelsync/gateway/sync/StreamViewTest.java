package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.stream.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamViewTest {
    private final Simulation simulation = new Simulation(1);

    /** A slice has at most 1,024 steps, so each bucket is acquired in another one. */
    @Test
    void readsBucketsOfConsecutiveSlicesInOneBatch() {
        simulation.connectClient("ana");
        // A long delay of the model's feed also merges subscriptions, so one round can pass by chance.
        for (int round = 0; round < 10; round++) {
            int readCount = simulation.cluster.getStorageReadCount();

            List<BucketState> buckets = acquireBucketsInBackground(50, 1_024);
            simulation.deliverMessages();

            assertThat(buckets).hasSize(50).allMatch(BucketState::isLoaded);
            assertThat(simulation.cluster.getStorageReadCount()).isEqualTo(readCount + 1);
        }
    }

    @Test
    void loadsBucketsWhileSchedulerIsNeverIdle() {
        simulation.connectClient("ana");
        List<BucketState> buckets = acquireBucketsInBackground(1, 1);
        keepSchedulerBusy();

        simulation.deliverMessages();

        assertThat(buckets).hasSize(1).allMatch(BucketState::isLoaded);
    }

    @Test
    void keepsOtherBucketsInMemoryWhenRowWithManyReadersExceedsLimit() {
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
        view.onOperations(0, operations, simulation.firstStream.getHead());
        assertThat(buckets.get(0).findLine(0, firstOpId)).isNotNull();
        assertThat(buckets.get(399).findLine(0, firstOpId + 399)).isNull();
    }

    @Test
    void retainsCopiesOfRowsInsteadOfTheirMessage() {
        simulation.connectClient("ana");
        List<BucketState> buckets = acquireBucketsInBackground(2, 1);
        simulation.deliverMessages();
        StreamView view = buckets.get(0).getView();
        Bytes message = Bytes.fromUtf8("key{}" + "other rows".repeat(1_000));
        List<Operation> operations = IntStream.range(0, buckets.size())
                .mapToObj(index -> new Operation(
                        buckets.get(index).getName(),
                        view.getHead().checkpointId() + 1 + index,
                        Operation.Kind.PUT,
                        1,
                        message.slice(0, 3),
                        message.slice(3, 2)))
                .toList();

        view.onOperations(0, operations, simulation.firstStream.getHead());

        List<Operation> retained =
                buckets.stream().map(BucketState::getOldestOperation).toList();
        assertThat(retained).isEqualTo(operations);
        assertThat(retained.get(0).rowKey().array().length).isEqualTo(3);
        assertThat(retained.get(0).data().array().length).isEqualTo(2);
        assertThat(retained.get(1).data())
                .as("a repeated row")
                .isSameAs(retained.get(0).data());
    }

    /** The reloaded buckets can be from a log that has lost the earlier checkpoint. */
    @Test
    void announcesNoCheckpointFromBeforeGap() {
        simulation.source.writeDocument("jobs", "job", "ana", "first");
        simulation.publishCheckpoint();
        CompletableFuture<Void> storageReplies = simulation.cluster.holdStorageReplies();
        SimulatedClient ana = simulation.connectClient("ana");
        simulation.firstStream.startResnapshot();
        simulation.deliverMessages();
        // With an unchanged lookup, the session would move to the new checkpoint in any case.
        simulation.source.writeDocument("memberships", "membership", "ana", "crew");
        simulation.firstStream.finishResnapshot();
        long checkpointId = simulation.publishCheckpoint();

        storageReplies.complete(null);
        simulation.deliverMessages();

        assertThat(ana.receivedWrites.stream().flatMap(List::stream).filter(SyncLine.Complete.class::isInstance))
                .containsExactly(new SyncLine.Complete(checkpointId));
    }

    private List<BucketState> acquireBucketsInBackground(int bucketCount, int stepsPerBucket) {
        RuleSetActor actor = simulation.actors.get(0);
        StreamView view = actor.getRouter().getView(simulation.firstStream.getId());
        Session session = Iterables.getOnlyElement(view.getSessions());
        List<BucketState> buckets = new ArrayList<>();
        for (int step = 0; step < bucketCount * stepsPerBucket; step++) {
            actor.getScheduler()
                    .executeInBackground(
                            step % stepsPerBucket == 0
                                    ? () -> buckets.add(view.acquireBucket("bucket" + view.getBucketCount(), session))
                                    : () -> {});
        }
        return buckets;
    }

    private void keepSchedulerBusy() {
        simulation.actors.get(0).getScheduler().executeInBackground(this::keepSchedulerBusy);
    }
}
