package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gateways answer requests without a fenced stream. Its first checkpoint above the fence can complete such an answer, so that
 * checkpoint must include every change that preceded the lift, although the stream has received no request (P3).
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class FencedStreamTest extends ScenarioTestBase {
    enum Change {
        DROP,
        RENAME_INTO_RULES,
        TRUNCATION
    }

    private static final String PARTS = "parts";

    private FenceCommands fences;

    FencedStreamTest(long seed) {
        super(seed);
    }

    @BeforeEach
    void startSupervision() {
        fences = new FenceCommands(simulation, stream);
        fences.superviseLeader();
    }

    @ParameterizedTest
    @EnumSource
    void publishesAboveFenceOnlyWithChangeThatPrecedesLift(Change change) {
        StreamFence fence = fences.addFence();

        applyChange(change);

        assertFirstCheckpointEqualsSource(fence);
    }

    @ParameterizedTest
    @EnumSource
    void endsSnapshotAboveFenceOnlyWithChangeThatPrecedesLift(Change change) {
        StreamFence fence = fences.addFence();
        source.invalidateStreams();
        simulation.runUntil(() -> stream.getState().head().hasIncompleteSnapshot());
        loop.runFor(Duration.ofSeconds(10));

        applyChange(change);

        assertFirstCheckpointEqualsSource(fence);
    }

    @Test
    void checksAgainUnderLeaderThatStartsAfterLift() {
        StreamFence fence = fences.addFence();
        applyChange(Change.TRUNCATION);
        source.beforeCheck = () -> {
            source.beforeCheck = () -> {};
            stream.getLeader().crashLeader();
            stream.electLeader();
        };

        assertFirstCheckpointEqualsSource(fence);
    }

    @Test
    void publishesAboveFenceWithoutCheckIfSourceReportsAllChanges() {
        source.hasSilentChanges = false;
        loop.runFor(Duration.ofSeconds(30));
        StreamFence fence = fences.addFence();
        failChecks();
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);

        assertFirstCheckpointEqualsSource(fence);
    }

    @Test
    void publishesAfterCheckUnderLeaderThatStartsAboveFence() {
        assertFirstCheckpointEqualsSource(fences.addFence());
        failChecks();
        stream.getLeader().crashLeader();
        stream.electLeader();

        source.putDocument(ORDERS, 0, SECOND_OWNER, false);
        loop.runFor(Duration.ofSeconds(5));
        assertThat(stream.checker.hasConverged()).isFalse();
        source.beforeCheck = () -> {};
        loop.runFor(Duration.ofSeconds(5));

        assertThat(stream.checker.hasConverged()).isTrue();
    }

    @Test
    void reportsScanThatDelaysFirstCheckpointOfNewLeader() {
        StreamFence fence = fences.addFence();
        stream.getLeader().crashLeader();
        stream.electLeader();
        stream.getLeader().protocol.setScansPaused(true);
        applyChange(Change.RENAME_INTO_RULES);
        fences.liftsFences = true;
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);

        loop.runFor(Simulation.SETTINGS.stallTimeout().plusSeconds(5));

        assertThat(stream.getLeader().protocol.getHealth(loop.getNanos()).stall())
                .matches(stall -> stall != null && stall.hasCode(ReplicatorError.COLLECTION_SCAN_PENDING));
        stream.getLeader().protocol.setScansPaused(false);
        assertFirstCheckpointEqualsSource(fence);
    }

    /** After a partial rollback, the other stream's users fence a stream whose checks take longer than the gateways wait. */
    @Test
    void answersRequestsAlthoughStreamIsFencedAgainDuringEachCheck() {
        fences.addFence();
        fences.liftsFences = true;
        source.beforeCheck = () -> {
            if (fences.getFence().lifted()) {
                fences.replaceFence();
            }
        };

        for (int id = 0; id < 10; id++) {
            source.putDocument(ORDERS, id, SECOND_OWNER, false);
            long nonce = stream.requestCheckpoint();

            assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofSeconds(10)))
                    .as("the request after the write of id=%d is answered", id)
                    .isTrue();
        }
        assertThat(fences.getFence().generation()).isGreaterThan(5);
    }

    /** A stream that learns of a lift late has no time for a check and a further bump below the next fence. */
    @Test
    void answersRequestsAlthoughStreamLagsAndIsFencedAgainAfterEachLift() {
        simulation.startSpools();
        loop.runFor(Duration.ofSeconds(10));
        fences.addFence();
        fences.liftsFences = true;
        simulation.spools.forEach(spool -> spool.setLag(Duration.ofSeconds(1)));
        replaceFenceAfterEachLift();

        for (int id = 0; id < 5; id++) {
            source.putDocument(ORDERS, id, SECOND_OWNER, false);
            long nonce = stream.requestCheckpoint();

            assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofSeconds(30)))
                    .as("the request after the write of id=%d is answered", id)
                    .isTrue();
        }
        assertThat(fences.getFence().generation()).isGreaterThan(5);
    }

    /** Also keeps the sentinel busy, as the other stream's users do. */
    private void replaceFenceAfterEachLift() {
        simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, loop.getNanos()));
        if (fences.getFence().lifted()) {
            loop.scheduleTask(Duration.ofMillis(500), fences::replaceFence);
            loop.scheduleTask(Duration.ofSeconds(1), this::replaceFenceAfterEachLift);
        } else {
            loop.scheduleTask(Duration.ofMillis(50), this::replaceFenceAfterEachLift);
        }
    }

    private void applyChange(Change change) {
        switch (change) {
            case DROP -> simulation.moveCollectionSilently(ORDERS, null);
            case RENAME_INTO_RULES -> {
                source.renameIntoRules(PARTS, FIRST_OWNER);
                stream.checker.exemptCollection(PARTS);
            }
            case TRUNCATION -> simulation.truncateCollection(ORDERS);
        }
    }

    private void failChecks() {
        source.beforeCheck = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The check is slow.");
        };
    }

    private void assertFirstCheckpointEqualsSource(StreamFence fence) {
        fences.liftsFences = true;
        long deadlineNanos = loop.getNanos() + Duration.ofSeconds(60).toNanos();
        while (!loop.runUntil(
                () -> stream.getProgress().checkpointId() > fence.getMaxCheckpointId(), Duration.ofMillis(10))) {
            assertThat(loop.getNanos()).as("time of the first checkpoint").isLessThan(deadlineNanos);
            // The other stream's users keep the sentinel busy.
            simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, loop.getNanos()));
        }
        assertThat(stream.checker.hasConverged())
                .as("the first checkpoint above the fence equals the source")
                .isTrue();
    }
}
