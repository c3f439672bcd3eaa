package io.sentinelsync.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.Slowness;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes in virtual time, whose timers are delayed by CPU quotas, load and pauses. */
class SlowNodeDetectorTest {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
    private static final LongUnaryOperator NO_DELAY = createQuota(100);

    private static final class ModelNode {
        final SlowNodeDetector detector = new SlowNodeDetector(0);

        /** From the time at which a timer is due to its delay. */
        LongUnaryOperator delayModel = NO_DELAY;

        long dueNanos;
        long runNanos;
        boolean hasBeenSlow;
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ModelNode> nodes =
            Stream.generate(ModelNode::new).limit(3).toList();
    private final ModelNode first = nodes.get(0);
    private long nowNanos;

    @Test
    void findsNodeWithQuotaOfOneFifthWithinFourSeconds() {
        for (int trial = 0; trial < 100; trial++) {
            first.delayModel = NO_DELAY;
            advanceTime(Duration.ofMinutes(10));
            assertThat(findSlowness()).isEmpty();

            first.delayModel = createQuota(20);
            advanceTime(Duration.ofSeconds(4));

            assertThat(findSlowness()).map(Slowness::isCurrent).contains(true);
        }
        assertThat(nodes.subList(1, 3)).noneMatch(node -> node.hasBeenSlow);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20, 40, 50, 60})
    void findsNoNodeWhileAllShareOneQuotaThatStartsAndEnds(int runMillis) {
        for (int trial = 0; trial < 20; trial++) {
            nodes.forEach(node -> node.delayModel = NO_DELAY);
            advanceTime(Duration.ofSeconds(10));
            nodes.forEach(node -> node.delayModel = createQuota(runMillis));
            advanceTime(Duration.ofSeconds(30));
        }

        assertThat(nodes).noneMatch(node -> node.hasBeenSlow);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 15, 50})
    void findsNoNodeOnBusyMachine(int meanDelayMillis) {
        nodes.forEach(node -> node.delayModel =
                dueNanos -> (long) (random.nextExponential() * MILLISECONDS.toNanos(meanDelayMillis)));

        advanceTime(Duration.ofMinutes(30));

        assertThat(nodes).noneMatch(node -> node.hasBeenSlow);
    }

    @Test
    void ignoresPauses() {
        first.delayModel = dueNanos -> random.nextInt(20) == 0 ? MILLISECONDS.toNanos(5000) : 0;

        advanceTime(Duration.ofMinutes(30));

        assertThat(first.hasBeenSlow).isFalse();
    }

    @Test
    void doublesHoldOfNodeThatIsSlowAgainUpToLimit() {
        for (int holdSeconds : List.of(30, 60, 120, 240, 480, 480)) {
            first.delayModel = createQuota(10);
            advanceTime(Duration.ofSeconds(10));
            first.delayModel = NO_DELAY;

            advanceTime(Duration.ofSeconds(holdSeconds - 3));
            assertThat(findSlowness()).map(Slowness::isCurrent).contains(false);
            advanceTime(Duration.ofSeconds(6));
            assertThat(findSlowness()).isEmpty();
        }
    }

    @Test
    void countsPeerWithoutAnswerAsNotFaster() {
        nodes.forEach(node -> node.delayModel = createQuota(10));
        advanceTime(Duration.ofSeconds(10));

        first.detector.recordPeerDelays(List.of(0L), 2, nowNanos);
        assertThat(findSlowness()).isEmpty();
        first.detector.recordPeerDelays(List.of(0L, 0L), 3, nowNanos);
        assertThat(findSlowness()).isPresent();
    }

    private Optional<Slowness> findSlowness() {
        return first.detector.findSlowness(nowNanos);
    }

    /** The process runs for the first {@code runMillis} of each period. */
    private static LongUnaryOperator createQuota(int runMillis) {
        return dueNanos ->
                dueNanos % PERIOD_NANOS < MILLISECONDS.toNanos(runMillis) ? 0 : PERIOD_NANOS - dueNanos % PERIOD_NANOS;
    }

    private void advanceTime(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (nowNanos < endNanos) {
            ModelNode node = nodes.stream()
                    .min(Comparator.comparingLong(candidate -> candidate.runNanos))
                    .orElseThrow();
            nowNanos = node.runNanos;
            if (node.detector.recordDelay(nowNanos - node.dueNanos, nowNanos)) {
                List<Long> peerDelaysNanos = nodes.stream()
                        .filter(peer -> !peer.equals(node))
                        .map(peer -> peer.detector.findReportedDelayNanos().orElse(Long.MAX_VALUE))
                        .toList();
                node.detector.recordPeerDelays(peerDelaysNanos, peerDelaysNanos.size(), nowNanos);
                node.hasBeenSlow |= node.detector.findSlowness(nowNanos).isPresent();
            }
            node.dueNanos = nowNanos + SlowNodeDetector.drawSampleIntervalNanos(random);
            node.runNanos = node.dueNanos + node.delayModel.applyAsLong(node.dueNanos);
        }
    }
}
