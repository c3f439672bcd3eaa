package io.sentinelsync.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StoredCheckpoints;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that affect the shards of one stream differently. {@link CommonHeadChecker} checks every common checkpoint and answer. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class ShardScenarioTest {
    private static final String ORDERS = "orders";
    private static final String PARTS = "parts";
    private static final int DOCUMENT_COUNT = 20;
    private static final int SHARD_COUNT = 4;

    /** Two owners whose buckets are in different shards, neither of which is shard 0. */
    private static final int FIRST_OWNER = 0;

    private static final int SECOND_OWNER = 1;
    private static final int BOTH_OWNERS = 1 << FIRST_OWNER | 1 << SECOND_OWNER;

    final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private ModelShardGroup group;

    ShardScenarioTest(long seed) {
        simulation = new Simulation(seed, Defect.NONE);
        simulation.limits = new ResourceLimits(50_000, 50_000);
        simulation.waitsForReloads = false;
        loop = simulation.loop;
        source = simulation.source;
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, BOTH_OWNERS, false);
        }
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @ParameterizedTest(name = "hasSilentChanges={0}")
    @ValueSource(booleans = {false, true})
    void propagatesWriteOfOneShardWhileOthersAreIdle(boolean hasSilentChanges) {
        source.hasSilentChanges = hasSilentChanges;
        if (hasSilentChanges) {
            // A round that misses its deadline needs a catalog check, and so a barrier.
            loop.maxMessageMillis = 4;
        }
        startStream();

        for (int count = 0; count < 5; count++) {
            source.putDocument(ORDERS, DOCUMENT_COUNT, 1 << FIRST_OWNER, false);
            simulation.runUntil(getShard(FIRST_OWNER).checker::hasConverged);

            // The sentinel event at which that shard has published must suffice for the others, apart from their
            // rounds.
            simulation.dropsStamps = !hasSilentChanges;
            simulation.dropsBarriers = true;
            simulation.runUntil(group.checker::hasConverged);
            simulation.dropsBarriers = false;
            simulation.dropsStamps = false;
        }
    }

    /** Each of 32 shards has 2,048 operation IDs between two sentinel events. */
    @Test
    void reachesCommonCheckpointAfterOneShardHasUsedUpItsOperationIds() {
        group = simulation.addShardedStream(BOTH_OWNERS, 32);
        simulation.awaitConvergence();

        for (int count = 0; count < 2100; count++) {
            source.putDocument(ORDERS, DOCUMENT_COUNT, 1 << FIRST_OWNER, false);
        }

        simulation.runUntil(group.checker::hasConverged);
        assertThat(group.shards).allMatch(shard -> shard.getProgress().resnapshotCount() == 0);
    }

    @Test
    void waitsForTheReloadOfACollectionThatOnlyAnotherShardHolds() {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, 1 << FIRST_OWNER, false);
            source.putDocument(PARTS, id, 1 << SECOND_OWNER, false);
        }
        startStreamThatWaitsForReloads();
        loop.runFor(Duration.ofSeconds(12));
        List.of(ORDERS, PARTS).forEach(collection -> source.moveCollection(collection, null, true));

        for (int count = 0; count < 120; count++) {
            insertUnselectedOrder();
            loop.runFor(Duration.ofMillis(60));
        }

        assertThat(getShard(SECOND_OWNER).getLeader().protocol.findReloadWait()).isNotNull();
        assertWaitsEnd();
    }

    @Test
    void waitsInAllShardsForALoadAtTheApplicationsUsualRate() {
        for (int id = 0; id < 80; id++) {
            source.putDocument(ORDERS, id, 1 << id % 2, false);
        }
        startStreamThatWaitsForReloads();
        for (int count = 0; count < 120; count++) {
            insertUnselectedOrder();
            loop.runFor(Duration.ofMillis(100));
        }
        source.moveCollection(ORDERS, null, true);

        for (int id = 0; id < 76; id++) {
            source.putDocument(ORDERS, id, 1 << id % 2, false);
            loop.runFor(Duration.ofMillis(80));
        }

        assertThat(getShard(FIRST_OWNER).getLeader().protocol.findReloadWait()).isNotNull();
        assertThat(getShard(SECOND_OWNER).getLeader().protocol.findReloadWait()).isNotNull();
        assertWaitsEnd();
    }

    @ParameterizedTest(name = "dropsInTurn={0}")
    @ValueSource(booleans = {false, true})
    void answersWithinBoundWhileJobKeepsInsertingAfterDrops(boolean dropsInTurn) {
        source.hasSilentChanges = false;
        List<String> collections = List.of(ORDERS, PARTS);
        source.putDocument(PARTS, 0, 1 << SECOND_OWNER, false);
        startStreamThatWaitsForReloads();
        long checkpointId = 0;

        for (int step = 0; step < 22; step++) {
            int owner = dropsInTurn ? step % 2 : 0;
            if (dropsInTurn || step == 0) {
                source.moveCollection(collections.get(owner), null, true);
            }
            source.putDocument(collections.get(owner), step, 1 << owner, false);
            loop.runFor(Duration.ofSeconds(2));
            checkpointId = step == 1 ? group.checker.getCheckpointId() : checkpointId;
        }

        assertThat(group.checker.getCheckpointId()).isGreaterThan(checkpointId);
        simulation.awaitConvergence();
    }

    @Test
    void endsWaitWithinBoundWhileUpsertsSlowlyRestoreDocumentsOfTwoShards() {
        source.hasSilentChanges = false;
        for (int id = 0; id < ModelSource.MAX_DOCUMENT_COUNT; id++) {
            source.putDocument(ORDERS, id, BOTH_OWNERS, false);
        }
        startStreamThatWaitsForReloads();
        source.moveCollection(ORDERS, null, true);

        for (int id = 0; id < 190; id++) {
            source.putDocument(ORDERS, id, BOTH_OWNERS, false);
            loop.runFor(Duration.ofMillis(200));
        }

        assertThat(group.shards).allMatch(shard -> shard.getLeader().protocol.findReloadWait() == null);
        simulation.awaitConvergence();
    }

    /** Each collection is in one shard. Its reload ends before its next drop, but after the drop of the other one. */
    @Test
    void publishesWithinBoundWhileShardsWaitForReloadsInTurn() {
        source.hasSilentChanges = false;
        List<String> collections = List.of(ORDERS, PARTS);
        int documentCount = 120;
        int periodSteps = 200;
        simulation.fetchBytes = 1 << 20;
        for (int id = 0; id < documentCount; id++) {
            source.putDocument(ORDERS, id, 1 << FIRST_OWNER, false);
            source.putDocument(PARTS, id, 1 << SECOND_OWNER, false);
        }
        startStreamThatWaitsForReloads();
        long checkpointId = 0;

        for (int step = 0; step < 800; step++) {
            for (int owner : List.of(FIRST_OWNER, SECOND_OWNER)) {
                int id = (step - owner * periodSteps / 2) % periodSteps;
                if (id == 0) {
                    source.moveCollection(collections.get(owner), null, true);
                }
                if (id >= 0 && id < documentCount) {
                    source.putDocument(collections.get(owner), id, 1 << owner, false);
                }
            }
            loop.runFor(Duration.ofMillis(100));
            checkpointId = step == 20 ? group.checker.getCheckpointId() : checkpointId;
        }

        assertThat(group.checker.getCheckpointId()).isGreaterThan(checkpointId);
        simulation.awaitConvergence();
    }

    private void startStreamThatWaitsForReloads() {
        simulation.waitsForReloads = true;
        startStream();
    }

    private void insertUnselectedOrder() {
        source.deleteDocument(ORDERS, 99);
        source.putDocument(ORDERS, 99, 0, false);
    }

    private void assertWaitsEnd() {
        assertThat(loop.runUntil(
                        () -> group.shards.stream()
                                .allMatch(shard -> shard.getLeader().protocol.findReloadWait() == null),
                        Duration.ofSeconds(8)))
                .as("every shard has ended its wait")
                .isTrue();
        simulation.awaitConvergence();
    }

    @Test
    void logsNoRecordAtBumpsOfOtherRuleSets() {
        startStream();
        long checkpointId = group.checker.getCheckpointId();

        for (int nonce = 0; nonce < 5; nonce++) {
            simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, nonce));
            loop.runFor(Duration.ofMillis(20));
        }

        for (ModelStream shard : group.shards) {
            for (CheckpointRecord record : shard.checkpoints.readRecords(Long.MAX_VALUE, 100)) {
                assertThat(record.id() <= checkpointId || hasBarrier(record)).isTrue();
            }
        }
    }

    @Test
    void servesNoCheckpointThatAnotherShardHasSkipped() {
        startStream();
        ModelLeader scanning = getShard(SECOND_OWNER).getLeader();
        scanning.protocol.setScansPaused(true);
        scanning.requestResnapshot();
        runWithWrites(Duration.ofSeconds(1));

        // The first shard stops at a checkpoint that the second has skipped, and the second then passes it.
        ModelLeader stopped = getShard(FIRST_OWNER).getLeader();
        stopped.protocol.setCheckpointsPaused(true);
        stopped.pauseLeader(Duration.ofSeconds(10));
        scanning.protocol.setScansPaused(false);
        runWithWrites(Duration.ofSeconds(3));

        simulation.awaitConvergence();
    }

    @Test
    void servesNoCheckpointThatShardsReachedInDifferentHistories() {
        startStream();
        List<ModelStream> others = group.shards.stream()
                .filter(shard -> !shard.equals(getShard(FIRST_OWNER)))
                .toList();
        others.forEach(shard -> shard.getLeader().crashLeader());
        loop.runFor(Duration.ofMillis(500));
        ModelSource.Commit backup = source.getLastCommit();
        runWithWrites(Duration.ofSeconds(2));

        getShard(FIRST_OWNER).getLeader().crashLeader();
        loop.runFor(Duration.ofMillis(500));
        simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        source.restoreBackup(backup);
        others.forEach(ModelStream::electLeader);
        runWithWrites(Duration.ofSeconds(2));

        getShard(FIRST_OWNER).electLeader();
        simulation.awaitConvergence();
    }

    @Test
    void servesNoCheckpointThatMixesRevisions() {
        startStream();
        ModelStream late = getShard(FIRST_OWNER);
        late.changeRulesAndNames(ModelSource.ALL_COLLECTIONS, Map.of(ORDERS, 0));
        simulation.runUntil(() -> group.shards.stream()
                .allMatch(shard -> shard.getLeader().protocol.getReadyRevision() == 1));
        simulation.runUntil(() -> group.shards.stream()
                .anyMatch(shard -> shard.getProgress().rules().applied() == 1));

        // This leader then replays, under the first rules, the candidates that the others publish under the second.
        late.getLeader().crashLeader();
        runWithWrites(Duration.ofSeconds(2));
        late.electLeader();

        simulation.awaitConvergence();
    }

    @Test
    void keepsPublishingWhileOneShardDefersChangeOfRules() {
        // Otherwise checkpoints wait for the scan of the new collection.
        source.hasSilentChanges = false;
        startStream();
        ModelStream deferring = getShard(FIRST_OWNER);
        deferring.getLeader().protocol.setScansPaused(true);
        source.putDocument(PARTS, 0, BOTH_OWNERS, false);
        simulation.runUntil(() -> !deferring.getScanPlan().ranges().isEmpty());

        deferring.changeRulesAndNames(ModelSource.ALL_COLLECTIONS, Map.of(ORDERS, ModelDocument.ALL_OWNERS));
        runWithWrites(Duration.ofSeconds(5));
        long checkpointId = group.checker.getCheckpointId();
        runWithWrites(Duration.ofSeconds(2));

        assertThat(group.checker.getCheckpointId()).isGreaterThan(checkpointId);
        assertThat(group.shards).allMatch(shard -> shard.getProgress().rules().applied() == 0);
        deferring.getLeader().protocol.setScansPaused(false);
        simulation.awaitConvergence();
    }

    /** The other shards have no row of the renamed collection, so they answer at the request's first bump. */
    @Test
    void answersNoRequestAtBumpThatPrecedesScanOfOneShard() {
        startStream();
        ModelStream late = getShard(FIRST_OWNER);
        late.getLeader().protocol.setScansPaused(true);
        source.renameIntoRules(PARTS, 1 << FIRST_OWNER);
        simulation.exemptCollection(PARTS);
        loop.runFor(Duration.ofSeconds(2));
        late.requestCheckpoint();
        loop.runFor(Duration.ofMillis(500));

        simulation.truncateCollection(PARTS);
        late.getLeader().protocol.setScansPaused(false);

        simulation.awaitConvergenceWithoutRequest();
    }

    @Test
    void answersNoRequestBeforeShardWithKeysHasNoticedTruncation() {
        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            source.putDocument(PARTS, id, 1 << FIRST_OWNER, false);
        }
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        startStream();

        simulation.truncateCollection(PARTS);
        simulation.awaitConvergence();

        assertThat(getShard(FIRST_OWNER).getProgress().resnapshotCount()).isEqualTo(1);
        assertThat(getShard(SECOND_OWNER).getProgress().resnapshotCount()).isZero();
    }

    @ParameterizedTest(name = "crashesLeader={0}")
    @ValueSource(booleans = {false, true})
    void servesNoDropThatOnlyOneShardHasNoticed(boolean crashesLeader) {
        source.putDocument(PARTS, 0, BOTH_OWNERS, false);
        source.beforeProbe = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The probe has timed out.");
        };
        startStream();
        ModelStream late = getShard(SECOND_OWNER);
        ModelStream early = getShard(FIRST_OWNER);
        late.getLeader().failsPolls = true;

        simulation.moveCollectionSilently(PARTS, null);
        simulation.runUntil(early.checker::hasConverged);
        runWithWrites(Duration.ofMillis(300));
        if (crashesLeader) {
            // Small entries move the logged position past the barrier that has required the check.
            late.getLeader().protocol.setLimits(new ResourceLimits(2, 50_000));
            runWithWrites(Duration.ofMillis(300));
            late.getLeader().crashLeader();
            late.electLeader();
            late.getLeader().failsPolls = true;
            runWithWrites(Duration.ofMillis(500));
        }
        late.getLeader().failsPolls = false;

        simulation.awaitConvergence();
    }

    @Test
    void keepsLastCommonCheckpointWhileOneShardScansAndThenPurgesRecords() {
        startStream();
        ModelStream scanning = getShard(SECOND_OWNER);
        scanning.getLeader().protocol.setScansPaused(true);
        scanning.getLeader().requestResnapshot();
        runWithWrites(Duration.ofSeconds(10));

        long lastId = scanning.getProgress().checkpointId();
        assertThat(group.readHead().orElseThrow().checkpointId()).isPositive().isLessThanOrEqualTo(lastId);
        assertThat(getShard(FIRST_OWNER).getProgress().checkpointId()).isGreaterThan(lastId);

        scanning.getLeader().protocol.setScansPaused(false);
        simulation.awaitConvergence();
        long scanEndId = group.checker.getCheckpointId();
        simulation.runUntil(() -> group.shards.stream()
                .allMatch(shard -> StoredCheckpoints.readRecords(shard, scanEndId - 1, 0, 1)
                        .isEmpty()));
    }

    @Test
    void servesNoEarlierCheckpointAfterOneShardLosesSuffixWhileAnotherScans() {
        startStream();
        int entryCount = getShard(FIRST_OWNER).entries.size();
        // A retained checkpoint above the remaining records would delete them too.
        group.raisesRetainedCheckpoint = false;
        runWithWrites(Duration.ofSeconds(1));
        ModelStream scanning = getShard(SECOND_OWNER);
        scanning.getLeader().protocol.setScansPaused(true);
        scanning.getLeader().requestResnapshot();
        simulation.runUntil(() -> scanning.getProgress().state() == StreamState.RESNAPSHOTTING);

        group.restoreShard(getShard(FIRST_OWNER), entryCount);
        simulation.runUntil(() -> !getShard(FIRST_OWNER).isRecoveryUnverified);
        runWithWrites(Duration.ofSeconds(1));

        assertThat(group.findHead()).isEmpty();
        scanning.getLeader().protocol.setScansPaused(false);
        simulation.awaitConvergence();
    }

    /** The lost suffix, if there is one, has only checkpoints from after the start of the scan. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLastCommonCheckpointAfterOneShardRestartsWhileAnotherScans(boolean losesSuffix) {
        startStream();
        group.membersAlwaysAgree = true;
        ModelStream scanning = getShard(SECOND_OWNER);
        scanning.getLeader().protocol.setScansPaused(true);
        scanning.getLeader().requestResnapshot();
        runWithWrites(Duration.ofSeconds(2));
        long commonId = group.readHead().orElseThrow().checkpointId();
        int entryCount = getShard(FIRST_OWNER).entries.size();
        runWithWrites(Duration.ofSeconds(1));

        group.restoreShard(
                getShard(FIRST_OWNER),
                losesSuffix ? entryCount : getShard(FIRST_OWNER).entries.size());
        simulation.runUntil(() -> !getShard(FIRST_OWNER).isRecoveryUnverified);
        runWithWrites(Duration.ofSeconds(1));

        if (group.findHead().filter(head -> head.checkpointId() == commonId).isEmpty()) {
            throw new PromiseChecker.Violation("P5: checkpointId=%d can no longer be read".formatted(commonId));
        }
        scanning.getLeader().protocol.setScansPaused(false);
        simulation.awaitConvergence();
    }

    @Test
    void removesRowsOfDocumentsThatMoveToAnotherShardDuringScan() {
        simulation.chunkDelay = Duration.ofMillis(200);
        startStream();
        getShard(FIRST_OWNER).getLeader().requestResnapshot();

        for (int id = 0; id < DOCUMENT_COUNT; id++) {
            loop.runFor(Duration.ofMillis(50));
            source.putDocument(ORDERS, id, 1 << SECOND_OWNER, false);
        }

        simulation.awaitConvergence();
    }

    @Test
    void waitsForNoShardThatHasMovedToAnotherWorker() {
        simulation.limits = new ResourceLimits(50_000, 200);
        simulation.chunkDelay = Duration.ofMillis(20);
        group = simulation.addShardedStream(BOTH_OWNERS, SHARD_COUNT);
        ModelStream moving = getShard(FIRST_OWNER);
        ModelWorker worker = simulation.workers.get(0);
        simulation.runUntil(() -> worker.reads.size() == 2);

        // A worker waits for an absent shard for 5 s.
        for (int count = 0; count < 45; count++) {
            moving.getLeader().avoidWorker(worker.id);
            loop.runFor(Duration.ofMillis(100));
        }

        assertThat(getShard(SECOND_OWNER).getProgress().state()).isEqualTo(StreamState.STREAMING);
    }

    @Test
    void resumesBetweenSentinelEventsWithSpoolsAndOwnCursorsInTurn() {
        simulation.startSpools();
        // Each document then fills an entry, so a position names the documents since the last sentinel event.
        simulation.limits = new ResourceLimits(100, 50_000);
        startStream();

        for (boolean usesSpools : List.of(false, true, false, true)) {
            simulation.dropsStamps = true;
            loop.runFor(Duration.ofMillis(100));
            for (int id = 0; id < DOCUMENT_COUNT; id++) {
                source.putDocument(ORDERS, id, loop.getRandom().nextInt(ModelDocument.ALL_OWNERS + 1), id == 3);
            }
            loop.runFor(Duration.ofMillis(500));
            simulation.spools.forEach(usesSpools ? ModelSpool::startSpool : ModelSpool::crashSpool);
            simulation.dropsStamps = false;
            simulation.runUntil(() ->
                    group.shards.stream().allMatch(shard -> shard.getLeader().usesSpools() == usesSpools));
            simulation.awaitConvergence();
        }

        assertThat(group.shards).allMatch(shard -> shard.getProgress().resnapshotCount() == 0);
    }

    @Test
    void opensNoSourceCursorForCollectionThatRulesAdd() {
        simulation.startSpools();
        startStream();
        ModelStream first = group.shards.get(0);
        first.changeRulesAndNames(CollectionFilter.of(List.of(ORDERS), List.of()), Map.of());
        simulation.awaitConvergence();
        simulation.spools.forEach(spool -> {
            spool.crashSpool();
            spool.disk.eraseFiles();
            spool.startSpool();
        });
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(5));
        int cursorCount = countDirectCursors();

        simulation.spools.forEach(spool -> spool.ignoresMetadata = true);
        first.changeRulesAndNames(ModelSource.ALL_COLLECTIONS, Map.of());
        runWithWrites(Duration.ofSeconds(2));
        simulation.spools.forEach(spool -> {
            spool.ignoresMetadata = false;
            spool.sendMetadata();
        });
        simulation.awaitConvergence();

        assertThat(countDirectCursors()).isEqualTo(cursorCount);
    }

    /** Only the first shard has data, and it has published that before the second can create checkpoints again. */
    @Test
    void requestsBarrierAfterSkippingCandidate() {
        startStream();
        ModelLeader stalled = getShard(SECOND_OWNER).getLeader();
        stalled.failsPolls = true;
        simulation.runUntil(() -> stalled.protocol.getHealth(loop.getNanos()).stall() != null);
        source.putDocument(ORDERS, DOCUMENT_COUNT, 1 << FIRST_OWNER, false);
        simulation.runUntil(getShard(FIRST_OWNER).checker::hasConverged);
        assertThat(group.checker.hasConverged()).isFalse();

        stalled.failsPolls = false;
        simulation.runUntil(() -> stalled.protocol.getHealth(loop.getNanos()).stall() == null);
        loop.runFor(Duration.ofSeconds(1));

        assertThat(group.checker.hasConverged()).isTrue();
    }

    @Test
    void keepsLastCommonCheckpointIfScansEndAtDifferentTimesAfterRestart() {
        startStream();
        group.membersAlwaysAgree = true;
        for (ModelStream shard : group.shards) {
            shard.getLeader().protocol.setScansPaused(true);
            shard.getLeader().requestResnapshot();
        }
        runWithWrites(Duration.ofSeconds(2));
        long commonId = group.readHead().orElseThrow().checkpointId();

        List.copyOf(group.shards).forEach(shard -> group.restoreShard(shard, shard.entries.size()));
        getShard(SECOND_OWNER).getLeader().protocol.setScansPaused(true);
        simulation.runUntil(() -> !getShard(FIRST_OWNER).isRecoveryUnverified);
        runWithWrites(Duration.ofSeconds(1));

        checkState(getShard(SECOND_OWNER).getState().head().hasIncompleteSnapshot(), "The second scan has ended.");
        assertThat(getShard(FIRST_OWNER).checkpoints.readRecords(commonId, 1))
                .extracting(CheckpointRecord::id)
                .containsExactly(commonId);
    }

    @Test
    void keepsLastCommonCheckpointIfAnotherShardIsStalledAfterRestart() {
        startStream();
        group.membersAlwaysAgree = true;
        var diskFull = Reason.of(ReplicatorError.STREAM_STALLED, "The shard has reached its disk quota.");
        getShard(SECOND_OWNER).getLeader().protocol.setSuspension(diskFull);
        runWithWrites(Duration.ofSeconds(2));
        long commonId = group.readHead().orElseThrow().checkpointId();

        List.copyOf(group.shards).forEach(shard -> group.restoreShard(shard, shard.entries.size()));
        getShard(SECOND_OWNER).getLeader().protocol.setSuspension(diskFull);
        simulation.runUntil(() -> !getShard(FIRST_OWNER).isRecoveryUnverified);
        runWithWrites(Duration.ofSeconds(1));

        assertThat(getShard(FIRST_OWNER).checkpoints.readRecords(commonId, 1))
                .extracting(CheckpointRecord::id)
                .containsExactly(commonId);
    }

    @Test
    void publishesAfterRestartDuringScansIfNoDisksAgree() {
        startStream();
        for (ModelStream shard : group.shards) {
            shard.getLeader().protocol.setScansPaused(true);
            shard.getLeader().requestResnapshot();
        }
        runWithWrites(Duration.ofSeconds(2));

        group.membersNeverAgree = true;
        List.copyOf(group.shards).forEach(shard -> group.restoreShard(shard, shard.entries.size()));
        simulation.awaitConvergence();

        assertThat(group.shards).noneMatch(shard -> shard.isRecoveryUnverified);
    }

    /** The new leader is never told of the pause. Each checkpoint that it records could become common. */
    @Test
    void recordsNoCheckpointOfPauseIfLeaderFailsBeforeResume() {
        source.hasSilentChanges = false;
        startStream();
        ModelStream shard = getShard(FIRST_OWNER);
        shard.getLeader()
                .protocol
                .setSuspension(Reason.of(ReplicatorError.STREAM_PAUSED, "An operator has paused the stream."));
        shard.getLeader().protocol.observePause(loop.getNanos());
        loop.runFor(Duration.ofSeconds(2));
        long pausedId = shard.getProgress().checkpointId();
        runWithWrites(Duration.ofSeconds(2));
        long lastCandidateId = getShard(SECOND_OWNER).getProgress().checkpointId();
        assertThat(lastCandidateId).isGreaterThan(pausedId);

        shard.getLeader().crashLeader();
        shard.electLeader();
        simulation.runUntil(() -> shard.getProgress().checkpointId() > pausedId);

        assertThat(shard.checkpoints.readRecords(lastCandidateId, 1))
                .extracting(CheckpointRecord::id)
                .containsExactly(pausedId);
    }

    private void startStream() {
        group = simulation.addShardedStream(BOTH_OWNERS, SHARD_COUNT);
        assertThat(List.of(group.shards.get(0), getShard(FIRST_OWNER), getShard(SECOND_OWNER)))
                .doesNotHaveDuplicates();
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(2));
    }

    private ModelStream getShard(int owner) {
        return group.shards.stream()
                .filter(shard -> shard.shardId.ownsBucket(ModelBucketNames.INITIAL.get(owner)))
                .findFirst()
                .orElseThrow();
    }

    private boolean hasBarrier(CheckpointRecord record) {
        var sentinel = (SentinelDocument) SentinelDocument.parse(
                source.findSentinelWrites(record.id() >> 16).get(0).sentinel);
        return !sentinel.barriers().isEmpty();
    }

    private int countDirectCursors() {
        return group.shards.stream().mapToInt(shard -> shard.directCursorCount).sum();
    }

    private void runWithWrites(Duration duration) {
        for (long endNanos = loop.getNanos() + duration.toNanos(); loop.getNanos() < endNanos; ) {
            source.putDocument(ORDERS, loop.getRandom().nextInt(DOCUMENT_COUNT), BOTH_OWNERS, false);
            loop.runFor(Duration.ofMillis(40));
        }
    }
}
