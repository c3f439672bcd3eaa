package io.sentinelsync.replicator.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.LostCounters;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelError;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** All members have restarted, and their disks agree with each other. */
class RecoveryFenceTest {
    private static final long CLOCK_ID = CheckpointIds.fromCounter(1L << 42);
    private static final long HEAD_ID = CheckpointIds.fromCounter(50);

    private final FakeMetadata metadata = new FakeMetadata();

    private Optional<ServiceException> refusal = Optional.empty();

    private final RecoveryFence fence = createFence(metadata);

    private RecoveryFence createFence(FakeMetadata metadata) {
        return new RecoveryFence(
                metadata,
                Reflection.newProxy(
                        SentinelClient.class,
                        (proxy, method, arguments) ->
                                method.getName().equals("findRefusal") ? refusal : completedFuture(CLOCK_ID)),
                Reflection.newProxy(
                        ReplicatedLog.class,
                        (proxy, method, arguments) ->
                                method.getName().equals("proveLogComplete") ? completedFuture(true) : (Object) true),
                new ShardId(7));
    }

    @Test
    void publishesOnlyAboveClockAtLevelFour() {
        assertThat(createFence(new FakeMetadata(new FeatureLevel(4))).findLowerBoundId(true))
                .hasValue(CLOCK_ID);
    }

    @Test
    void publishesOnlyAboveClockAndAfterBarrier() {
        assertThat(fence.findLowerBoundId(false)).isEmpty();
        assertThat(fence.findLowerBoundId(true)).hasValue(CLOCK_ID);
    }

    @Test
    void servesNoOldCheckpointUntilSourceHasAnswered() {
        fence.findLowerBoundId(false);
        assertThat(fence.allowsProofByDisks(HEAD_ID, false, false)).isFalse();

        fence.findLowerBoundId(true);
        assertThat(fence.allowsProofByDisks(HEAD_ID, true, false)).isTrue();
    }

    @Test
    void servesNoOldCheckpointOfNodeWhoseMembershipIsOutdated() {
        refusal = Optional.of(new ServiceException(SentinelError.SOURCE_EMPTY, "Held."));
        assertThat(fence.allowsProofByDisks(HEAD_ID, false, true)).isTrue();

        refusal = Optional.of(new ServiceException(SentinelError.MEMBERSHIP_OUTDATED, "Outdated."));
        assertThat(fence.allowsProofByDisks(HEAD_ID, false, true)).isFalse();
    }

    @Test
    void servesNoOldCheckpointOnceSourceHasShownThatDisksAreOld() {
        metadata.update((metadataView, changes) -> changes.put(LostCounters.KEY, new LostCounters(1000)));
        fence.findLowerBoundId(true);

        assertThat(fence.allowsProofByDisks(HEAD_ID, true, true)).isFalse();
    }
}
