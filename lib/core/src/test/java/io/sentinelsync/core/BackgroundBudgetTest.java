package io.sentinelsync.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BackgroundBudget.Work;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates a node whose cores or disk serve one queue, which both the foreground and the background work fill. */
class BackgroundBudgetTest {
    private static final int CORE_COUNT = 8;
    private static final double CAPACITY_BYTES_PER_SECOND = 400e6;
    private static final long STEP_NANOS = MILLISECONDS.toNanos(1);
    private static final int CHUNK_BYTES = 512 << 10;

    enum Resource {
        CORES,
        DISK
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void neverThrottlesWorkThatWaitsForLaggingSource(long seed) {
        var node = new ModelNode(Resource.CORES, seed, Work.values());
        node.foregroundShare = 0.3;
        // With a lag of 1 s the source delivers 67 MB/s, so the node is half idle.
        for (long lagMillis : new long[] {1000, 6000, 2000, 86_000, 1000}) {
            node.sourceLagNanos = MILLISECONDS.toNanos(lagMillis);
            node.runSeconds(100);

            assertThat(node.deniedCount).isZero();
            assertThat(node.getRate(Work.FIRST_SNAPSHOT)).isPositive();
        }
    }

    @ParameterizedTest
    @EnumSource(Resource.class)
    void usesSpareCapacityWithShorterQueueThanUnlimitedWork(Resource resource) {
        var limited = new ModelNode(resource, 1, Work.REPAIR);
        var unlimited = new ModelNode(resource, 1, Work.REPAIR);
        unlimited.isUnlimited = true;
        for (ModelNode node : List.of(limited, unlimited)) {
            node.foregroundShare = 0.5;
            node.runSeconds(5);
            node.runSeconds(120);
        }

        assertThat(limited.getRate(Work.REPAIR)).isGreaterThan(0.7 * unlimited.getRate(Work.REPAIR));
        assertThat(limited.getMeanDelayMillis()).isLessThan(unlimited.getMeanDelayMillis() / 2);
    }

    @Test
    void dividesSpareCapacityByWeight() {
        var node = new ModelNode(Resource.CORES, 1, Work.values());
        node.foregroundShare = 0.3;
        node.runSeconds(5);
        node.runSeconds(120);

        double firstSnapshotRate = node.getRate(Work.FIRST_SNAPSHOT);
        assertThat(firstSnapshotRate).isGreaterThan(0.1 * CAPACITY_BYTES_PER_SECOND);
        assertThat(node.getRate(Work.REPAIR) / firstSnapshotRate).isBetween(1.3, 1.7);
        assertThat(node.getRate(Work.RESNAPSHOT) / firstSnapshotRate).isBetween(1.7, 2.3);
    }

    @ParameterizedTest
    @EnumSource(Resource.class)
    void keepsMinimumRatesUnderContentionFromOtherProgramsAndThenRecovers(Resource resource) {
        var node = new ModelNode(resource, 1, Work.values());
        node.externalDelayNanos = MILLISECONDS.toNanos(40);
        node.runSeconds(5);
        node.runSeconds(60);

        assertThat(node.getRate(Work.RESNAPSHOT)).isBetween(31e6, 33e6);
        assertThat(node.getRate(Work.REPAIR)).isBetween(23e6, 25e6);
        assertThat(node.getRate(Work.FIRST_SNAPSHOT)).isBetween(15e6, 17e6);

        node.externalDelayNanos = 0;
        node.runSeconds(6);
        node.runSeconds(10);
        assertThat(Arrays.stream(Work.values()).mapToDouble(node::getRate).sum())
                .isGreaterThan(CAPACITY_BYTES_PER_SECOND / 2);
    }

    /** The work needs 67 MB/s, which leaves the node mostly idle. */
    @ParameterizedTest
    @ValueSource(ints = {50, 150, 400, 1000})
    void doesNotThrottleAfterSingleSlowSyncs(int syncMillis) {
        var node = new ModelNode(Resource.DISK, 1, Work.FIRST_SNAPSHOT);
        node.sourceLagNanos = MILLISECONDS.toNanos(250);
        node.runSeconds(5);
        for (int index = 0; index < 10; index++) {
            node.externalDelayNanos = MILLISECONDS.toNanos(syncMillis);
            node.runMillis(syncMillis);
            node.externalDelayNanos = 0;
            node.runSeconds(5);

            assertThat(node.getRate(Work.FIRST_SNAPSHOT)).isGreaterThan(60e6);
        }
        assertThat(node.budget.getBytesPerSecond()).isGreaterThan(CAPACITY_BYTES_PER_SECOND);
    }

    @Test
    void ignoresDelaysWithoutBackgroundWork() {
        var node = new ModelNode(Resource.DISK, 1);
        double initialRate = node.budget.getBytesPerSecond();
        node.externalDelayNanos = MILLISECONDS.toNanos(100);

        node.runSeconds(10);

        assertThat(node.budget.getBytesPerSecond()).isEqualTo(initialRate);
    }

    /** Each kind of work has 32 chunks in flight. A chunk waits for the source, and then joins the node's queue. */
    private static final class ModelNode {
        private static final int CONCURRENT_CHUNK_COUNT = 32;

        private final BackgroundBudget budget = new BackgroundBudget(CORE_COUNT, 0);
        private final Resource resource;
        private final SplittableRandom random;
        private final List<Work> works;
        private final List<Deque<Long>> replyNanos = new ArrayList<>();
        private final List<Deque<Long>> finishNanos = new ArrayList<>();
        private long[] admittedBytes = new long[0];
        private long nowNanos;
        private long queueEndNanos;
        private long runNanos;
        private long delaySumNanos;

        double foregroundShare;
        long sourceLagNanos;
        long externalDelayNanos;
        boolean isUnlimited;
        long deniedCount;

        ModelNode(Resource resource, long seed, Work... works) {
            this.resource = resource;
            this.works = List.of(works);
            random = new SplittableRandom(seed);
            for (int index = 0; index < works.length; index++) {
                replyNanos.add(new ArrayDeque<>());
                finishNanos.add(new ArrayDeque<>());
            }
        }

        double getRate(Work work) {
            return admittedBytes[works.indexOf(work)] * 1e9 / runNanos;
        }

        double getMeanDelayMillis() {
            return delaySumNanos / 1e6 * STEP_NANOS / runNanos;
        }

        void runSeconds(int seconds) {
            runMillis(SECONDS.toMillis(seconds));
        }

        /** Resets the statistics and runs. */
        void runMillis(long millis) {
            admittedBytes = new long[works.size()];
            delaySumNanos = 0;
            runNanos = MILLISECONDS.toNanos(millis);
            for (long endNanos = nowNanos + runNanos; nowNanos < endNanos; nowNanos += STEP_NANOS) {
                long delayNanos = Math.max(0, queueEndNanos - nowNanos) + externalDelayNanos;
                delaySumNanos += delayNanos;
                if (nowNanos % BackgroundBudget.SAMPLE_PERIOD_NANOS == 0) {
                    budget.recordDelays(
                            resource == Resource.CORES ? delayNanos : 0,
                            resource == Resource.DISK ? delayNanos : 0,
                            nowNanos);
                }
                enqueueWork((long) (2 * random.nextDouble() * foregroundShare * STEP_NANOS));
                for (int index = 0; index < works.size(); index++) {
                    advanceChunks(index);
                }
            }
        }

        private void advanceChunks(int index) {
            Deque<Long> replies = replyNanos.get(index);
            Deque<Long> finishes = finishNanos.get(index);
            finishes.removeIf(nanos -> nanos <= nowNanos);
            if (!replies.isEmpty() && replies.getFirst() <= nowNanos) {
                replies.removeFirst();
                finishes.add(enqueueWork((long) (CHUNK_BYTES * 1e9 / CAPACITY_BYTES_PER_SECOND)));
            }
            if (replies.size() + finishes.size() >= CONCURRENT_CHUNK_COUNT) {
                return;
            }
            if (!isUnlimited && budget.getWaitNanos(works.get(index), nowNanos) > 0) {
                deniedCount++;
                return;
            }
            budget.chargeBytes(works.get(index), CHUNK_BYTES, nowNanos);
            admittedBytes[index] += CHUNK_BYTES;
            // The source serves the requests of one kind in order, at the rate that its lag allows.
            long serviceNanos = (long) (2 * random.nextDouble() * sourceLagNanos / CONCURRENT_CHUNK_COUNT);
            replies.add(Math.max(nowNanos, replies.isEmpty() ? 0 : replies.getLast()) + serviceNanos);
        }

        private long enqueueWork(long durationNanos) {
            queueEndNanos = Math.max(queueEndNanos, nowNanos) + durationNanos;
            return queueEndNanos;
        }
    }
}
