package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.protocol.DataLossGate;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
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

    private boolean liftsFences;

    FencedStreamTest(long seed) {
        super(seed);
    }

    @BeforeEach
    void startSupervision() {
        superviseLeader();
    }

    @ParameterizedTest
    @EnumSource
    void publishesAboveFenceOnlyWithChangeThatPrecedesLift(Change change) {
        StreamFence fence = addFence();

        applyChange(change);

        assertFirstCheckpointEqualsSource(fence);
    }

    @ParameterizedTest
    @EnumSource
    void endsSnapshotAboveFenceOnlyWithChangeThatPrecedesLift(Change change) {
        StreamFence fence = addFence();
        source.invalidateStreams();
        simulation.runUntil(() -> stream.getState().head().hasIncompleteSnapshot());
        loop.runFor(Duration.ofSeconds(10));

        applyChange(change);

        assertFirstCheckpointEqualsSource(fence);
    }

    @Test
    void checksAgainUnderLeaderThatStartsAfterLift() {
        StreamFence fence = addFence();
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
        StreamFence fence = addFence();
        failChecks();
        source.putDocument(ORDERS, 0, SECOND_OWNER, false);

        assertFirstCheckpointEqualsSource(fence);
    }

    @Test
    void publishesWithoutCheckUnderLeaderThatStartsAboveFence() {
        assertFirstCheckpointEqualsSource(addFence());
        failChecks();
        stream.getLeader().crashLeader();
        stream.electLeader();

        source.putDocument(ORDERS, 0, SECOND_OWNER, false);
        loop.runFor(Duration.ofSeconds(5));

        assertThat(stream.checker.hasConverged()).isTrue();
    }

    @Test
    void reportsScanThatDelaysFirstCheckpointOfNewLeader() {
        StreamFence fence = addFence();
        stream.getLeader().crashLeader();
        stream.electLeader();
        stream.getLeader().protocol.setScansPaused(true);
        applyChange(Change.RENAME_INTO_RULES);
        liftsFences = true;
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
        addFence();
        liftsFences = true;
        source.beforeCheck = () -> {
            if (getFence().lifted()) {
                replaceFence();
            }
        };

        for (int id = 0; id < 10; id++) {
            source.putDocument(ORDERS, id, SECOND_OWNER, false);
            long nonce = stream.requestCheckpoint();

            assertThat(loop.runUntil(() -> stream.checker.isAnswered(nonce), Duration.ofSeconds(10)))
                    .as("the request after the write of id=%d is answered", id)
                    .isTrue();
        }
        assertThat(getFence().generation()).isGreaterThan(5);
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
        liftsFences = true;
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

    /** Fences the stream, and lets it reach that fence. */
    private StreamFence addFence() {
        replaceFence();
        loop.runFor(Duration.ofSeconds(1));
        simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, loop.getNanos()));
        loop.runFor(Duration.ofSeconds(1));
        return getFence();
    }

    /** Sets a fence at the current counter. No bump passes that fence before every node knows it. */
    private void replaceFence() {
        simulation.dropsStamps = true;
        loop.scheduleTask(
                Duration.ofMillis(200),
                () -> simulation.metadata.updateEpoch(
                        epoch -> {
                            var sentinel = (SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel);
                            long generation = epoch.findFence(stream.id.getOnlyShard())
                                    .map(StreamFence::generation)
                                    .orElse(0L);
                            return new SentinelEpoch(
                                    epoch.epoch(),
                                    epoch.firstCounter(),
                                    epoch.ceiling(),
                                    epoch.installed(),
                                    List.of(new StreamFence(
                                            stream.id.getOnlyShard(),
                                            sentinel.getCheckpointCounter(),
                                            generation + 1,
                                            false)));
                        },
                        () -> loop.scheduleTask(Duration.ofMillis(200), () -> simulation.dropsStamps = false)));
    }

    private StreamFence getFence() {
        return simulation
                .metadata
                .getLatestEpoch()
                .findFence(stream.id.getOnlyShard())
                .orElseThrow();
    }

    /** Passes each check for lost data, and lifts the fence that the stream has reached once {@code liftsFences} is set. */
    private void superviseLeader() {
        StreamProtocol protocol = stream.getLeader().protocol;
        DataLossGate.Check check = protocol.getDataLossGate().getDueCheck();
        if (check != null) {
            protocol.getDataLossGate().recordPassedCheck(check, Long.MAX_VALUE);
        }
        StreamFence fence = protocol.getFenceToLift();
        if (liftsFences && fence != null) {
            simulation.metadata.updateEpoch(epoch -> epoch.liftFence(fence), () -> {});
        }
        loop.scheduleTask(Duration.ofMillis(20), this::superviseLeader);
    }
}
