package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One stream with a backlog of sentinel events. A step is one bump. */
class FenceTrackerTest {
    private static final ShardId STREAM_ID = new ShardId(1);

    private final List<Stamp.Barrier> pendingBarriers = new ArrayList<>();
    private final BarrierScheduler barriers = new BarrierScheduler(
            STREAM_ID, new Random(1), Reflection.newProxy(StreamEffects.class, (proxy, method, arguments) -> {
                pendingBarriers.add(new Stamp.Barrier(STREAM_ID, (long) arguments[0]));
                return null;
            }));
    private final Queue<SentinelDocument> backlog = new ArrayDeque<>();
    private FenceTracker tracker = new FenceTracker(STREAM_ID, barriers);
    private SentinelEpoch epoch = new SentinelEpoch(1, 1, 1000, true);
    private long counter;

    @Test
    void publishesOnlyThroughCeilingWhileFenceIsNotLifted() {
        writeBump();
        epoch = epoch.addFence(STREAM_ID);
        assertThat(consumeEvent()).isTrue();
        assertThat(tracker.getFenceToLift()).isNull();

        for (int step = 0; step < 5; step++) {
            writeBump();
            assertThat(consumeEvent()).isFalse();
        }
        assertThat(tracker.getFenceToLift()).isEqualTo(new StreamFence(STREAM_ID, 1000, 1, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesNoEventFromBeforeLift(boolean changesLeader) {
        epoch = epoch.addFence(STREAM_ID);
        writeBump();
        consumeEvent();
        for (int step = 0; step < 5; step++) {
            writeBump();
        }
        epoch = epoch.liftFence(tracker.getFenceToLift());
        if (changesLeader) {
            tracker = new FenceTracker(STREAM_ID, barriers);
        }

        while (!backlog.isEmpty()) {
            assertThat(consumeEvent()).isFalse();
        }
        writeBump();
        assertThat(consumeEvent()).isTrue();
    }

    /** Gateways fence the stream again 5 steps after each lift, and its own users must still get checkpoints. */
    @ParameterizedTest
    @ValueSource(ints = {6, 20, 100})
    void keepsPublishingWhileLagCausesRepeatedFences(int lagSteps) {
        int liftStep = 0;
        int publicationStep = 0;
        for (int step = 0; step < 50 * lagSteps; step++) {
            if (step - liftStep >= 5 && epoch.findMaxCheckpointId(STREAM_ID).isEmpty()) {
                epoch = epoch.addFence(STREAM_ID);
            }
            writeBump();
            if (backlog.size() > lagSteps && consumeEvent()) {
                publicationStep = step;
            }
            StreamFence fence = tracker.getFenceToLift();
            if (fence != null) {
                epoch = epoch.liftFence(fence);
                liftStep = step;
            }
            assertThat(step - publicationStep).as("steps without a checkpoint").isLessThanOrEqualTo(lagSteps + 5);
        }
        assertThat(epoch.findFence(STREAM_ID).orElseThrow().generation()).isGreaterThan(10);
    }

    private void writeBump() {
        epoch = epoch.reserveAboveFences();
        counter = Math.max(counter + 1, epoch.computeCounterAboveFences());
        backlog.add(new SentinelDocument(1, counter, 0, List.copyOf(pendingBarriers), List.of()));
        pendingBarriers.clear();
    }

    /** Returns whether the oldest event becomes a checkpoint. */
    private boolean consumeEvent() {
        SentinelDocument event = backlog.remove();
        if (barriers.isCarriedBy(event)) {
            barriers.markObserved(0);
        }
        boolean isPublished = tracker.admitCheckpoint(epoch, event.counter(), 0);
        barriers.sendBarrier(0, 0);
        return isPublished;
    }
}
