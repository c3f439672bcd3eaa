package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.LostCounters;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelVerdict;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.identity.SourceTakeover;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.RawBson;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several clusters on one source database. */
class SourceOwnershipTest {
    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private final Cluster owner = new Cluster(1);
    private final Cluster newcomer = new Cluster(-2);
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");

    @ParameterizedTest(name = "hasOwnEpoch={0}")
    @ValueSource(booleans = {false, true})
    void refusesSecondClusterWithoutAnyWrite(boolean hasOwnEpoch) {
        if (hasOwnEpoch) {
            // The newcomer has replicated another database, with the same epoch and counter range as the owner.
            newcomer.writeBump();
            database.restoreSentinel(null);
        }
        long counter = owner.writeBump().counter();
        SentinelEpoch newcomerEpoch = newcomer.getEpoch();

        newcomer.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=1,");

        assertThat(newcomer.getEpoch()).isEqualTo(newcomerEpoch);
        assertThat(owner.writeBump().counter()).isEqualTo(counter + 1);
        assertThat(owner.eventCodes).isEmpty();
    }

    @Test
    void leavesDeletedSentinelToItsOwner() {
        owner.writeBump();
        newcomer.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=1,");

        database.restoreSentinel(null);
        newcomer.guard.refreshState();

        newcomer.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=1,");
        assertThat(owner.writeBump().epoch()).isEqualTo(2);
    }

    @Test
    void leavesDeletedSentinelToItsOwnerAfterRestart() {
        owner.recordAddress("app");
        owner.writeBump();
        newcomer.takeOverSource(SentinelEpoch.NONE, true, () -> {});
        owner.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=fffffffffffffffe,");
        database.restoreSentinel(null);

        var restarted = new Cluster(1, owner.metadata);

        assertThatThrownBy(restarted::writeBump).hasMessageContaining("clusterId=fffffffffffffffe,");
        assertThat(database.getSentinel()).isNull();

        restarted.takeOverSource(SentinelEpoch.NONE, false, () -> {});
        long epoch = restarted.writeBump().epoch();
        database.restoreSentinel(null);
        assertThat(new Cluster(1, owner.metadata).writeBump().epoch()).isEqualTo(epoch + 1);
    }

    @Test
    void refusesNodeWithoutSourceWhosePeerHasFoundAnotherOwner() {
        owner.recordAddress("app");
        var isolated = new Cluster(1, owner.metadata);
        isolated.writeBump();
        isolated.store.reachable = false;
        newcomer.takeOverSource(SentinelEpoch.NONE, true, () -> {});

        owner.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=fffffffffffffffe,");

        assertThat(isolated.guard.findOwnerRefusal()).isPresent();
    }

    @Test
    void forgetsOwnerOfPreviousDatabase() {
        owner.writeBump();
        newcomer.recordAddress("app");
        newcomer.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=1,");
        newcomer.recordAddress("other");
        database.restoreSentinel(null);

        assertThat(new Cluster(-2, newcomer.metadata).writeBump().epoch()).isOne();
    }

    @Test
    void namesSentinelOfFirstReleaseOnlyInClusterThatWroteIt() {
        SentinelDocument unnamed = owner.writeBump();
        database.restoreSentinel(unnamed.toBytes());

        newcomer.checkRefused(SentinelError.SOURCE_OWNED, "earlier release");

        assertThat(owner.writeBump().counter()).isEqualTo(unnamed.counter() + 1);
        assertThat(SentinelOwner.readFrom(database.getSentinel())).contains(new SentinelOwner(1));
    }

    @Test
    void refusesLaterVersionByNameAndContinuesWhenItIsReverted() {
        long counter = owner.writeBump().counter();
        Bytes original = database.getSentinel();
        database.restoreSentinel(RawBson.encodeDocument(BsonDocument.parse("{_id: 'sentinel', version: 2}")));

        owner.checkRefused(CoreError.UNKNOWN_FORMAT_VERSION, "version=2");

        database.restoreSentinel(original);
        owner.guard.refreshState();
        assertThat(owner.writeBump().counter()).isEqualTo(counter + 1);
    }

    @Test
    void takesOverFromRunningOwnerOnlyByForce() {
        owner.writeBump();

        assertThatThrownBy(() -> newcomer.takeOverSource(SentinelEpoch.NONE, false, owner::writeBump))
                .hasMessageContaining("is running");
        assertThat(newcomer.getEpoch()).isEqualTo(SentinelEpoch.NONE);
        long ownerCounter = owner.writeBump().counter();

        newcomer.takeOverSource(SentinelEpoch.NONE, true, owner::writeBump);

        assertThat(newcomer.writeBump().counter()).isGreaterThan(ownerCounter + 1);
        owner.checkRefused(SentinelError.SOURCE_OWNED, "clusterId=fffffffffffffffe,");
    }

    @ParameterizedTest(name = "isDisplaced={0}")
    @ValueSource(booleans = {true, false})
    void withholdsEarlierCheckpointsOnlyAfterTakeoverFromAnotherOwner(boolean isDisplaced) {
        var ruleSet = new RuleSetRecord("default", TokenPolicy.ofAudience("app"), new StreamId(1), null, 0, 0, 0);
        var key = RuleSetRecord.TABLE.getKey(ruleSet.name());
        owner.metadata.update((metadataView, changes) -> changes.put(key, ruleSet));
        long servedId = owner.writeBump().getCheckpointId();
        if (isDisplaced) {
            newcomer.takeOverSource(SentinelEpoch.NONE, true, () -> {});
            servedId = newcomer.writeBump().getCheckpointId();
        }

        owner.takeOverSource(SentinelEpoch.NONE, false, () -> {});

        long lowerBound = owner.metadata.getView().get(key).orElseThrow().checkpointLowerBound();
        if (isDisplaced) {
            assertThat(lowerBound).isBetween(servedId, owner.writeBump().getCheckpointId() - 1);
        } else {
            assertThat(lowerBound).isZero();
        }
    }

    @Test
    void startsAboveEveryLostClusterWhenOneExportIsRestoredRepeatedly() {
        owner.writeBump();
        SentinelEpoch exported = owner.getEpoch();
        Cluster current = owner;
        for (int clusterId = 2; clusterId <= 4; clusterId++) {
            long highestCounter = 0;
            for (int repairCount = 0; repairCount < 2; repairCount++) {
                database.restoreSentinel(null);
                highestCounter = current.writeBump().counter();
            }
            database.restoreSentinel(null);
            current = new Cluster(clusterId);

            current.takeOverSource(exported, false, () -> {});

            assertThat(current.writeBump().counter()).isGreaterThan(highestCounter);
            now = now.plusSeconds(10L * (clusterId - 2));
            current.writeBump();
        }
    }

    @Test
    void staysAboveLostClusterWhoseNodeClockWasFarAhead() {
        Duration error = Duration.ofDays(3650);
        now = now.plus(error);
        owner.store.clockOffset = error.negated();
        owner.writeBump();
        SentinelEpoch exported = owner.getEpoch();
        owner.takeOverSource(SentinelEpoch.NONE, false, () -> {});
        owner.writeBump();
        owner.updater.fenceAtClock().join();
        database.restoreSentinel(null);
        long highestCounter = owner.writeBump().getCheckpointCounter();
        database.restoreSentinel(null);
        now = now.minus(error);

        newcomer.takeOverSource(exported, false, () -> {});

        assertThat(newcomer.writeBump().getCheckpointCounter()).isGreaterThan(highestCounter);
    }

    @Test
    @ExpectedToFail(
            value =
                    "The disks, the source and both clocks equal those of an earlier restart; see journal/bugs/source/bug-wrong-clock-at-takeover.md",
            withExceptions = AssertionError.class)
    void movesAboveLostHistoryWhileClocksAreBehind() {
        Bytes backup = owner.writeBump().toBytes();
        SentinelEpoch backupEpoch = owner.getEpoch();
        owner.updater.fenceAtClock().join();
        long lostCounter = owner.writeBump().getCheckpointCounter();
        database.restoreSentinel(backup);
        var restored = new Cluster(1);
        restored.metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, backupEpoch));
        now = now.minus(Duration.ofHours(1));

        long clockId = restored.updater.fenceAtClock().join();

        SentinelDocument written = restored.writeBump();
        checkState(written.getCheckpointId() > clockId, "The bump is not above clockId=%s.", clockId);
        assertThat(written.getCheckpointCounter()).isGreaterThan(lostCounter);
    }

    @Test
    void usesHigherClockWhenMetadataAndSentinelAreLost() {
        owner.takeOverSource(SentinelEpoch.NONE, false, () -> {});
        long highestCounter = owner.writeBump().counter();
        database.restoreSentinel(null);
        now = now.minus(Duration.ofDays(1));
        newcomer.store.clockOffset = Duration.ofDays(1);

        newcomer.takeOverSource(new SentinelEpoch(1, 1, 100, true), false, () -> {});

        assertThat(newcomer.writeBump().counter()).isGreaterThan(highestCounter);
    }

    @Test
    void movesAboveHistoryThatMetadataAndSentinelHaveLostTogether() {
        Bytes backup = owner.writeBump().toBytes();
        SentinelEpoch backupEpoch = owner.getEpoch();
        owner.updater.fenceAtClock().join();
        long lostCounter = owner.writeBump().getCheckpointCounter();
        database.restoreSentinel(backup);
        var restored = new Cluster(1);
        restored.metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, backupEpoch));
        now = now.plusSeconds(3);

        restored.updater.fenceAtClock().join();

        assertThat(restored.writeBump().getCheckpointCounter()).isGreaterThan(lostCounter);
        assertThat(restored.getEpoch().epoch()).isOne();
    }

    @Test
    void acceptsEventsAboveLostClockFenceButNoneAboveClock() {
        owner.writeBump();
        SentinelEpoch backupEpoch = owner.getEpoch();
        owner.updater.fenceAtClock().join();
        SentinelDocument lost = owner.writeBump();
        owner.metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, backupEpoch));
        assertThat(owner.updater.adoptLostCounters(lost).join()).isEqualTo(backupEpoch);
        now = now.plusSeconds(3);

        SentinelEpoch extended = owner.updater.adoptLostCounters(lost).join();

        assertThat(SentinelClassifier.classifyEvent(null, lost, extended)).isInstanceOf(SentinelVerdict.Next.class);
        assertThat(LostCounters.mayExceed(owner.metadata.getView(), lost.getCheckpointId()))
                .isTrue();
    }

    @Test
    void recordsCountersThatOnlyMetadataHasLost() {
        owner.writeBump();
        SentinelEpoch backupEpoch = owner.getEpoch();
        owner.updater.fenceAtClock().join();
        long lostId = owner.writeBump().getCheckpointId();
        var restored = new Cluster(1);
        restored.metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, backupEpoch.applyDamage(1)));

        long nextId = restored.writeBump().getCheckpointId();

        assertThat(LostCounters.mayExceed(restored.metadata.getView(), lostId)).isTrue();
        assertThat(LostCounters.mayExceed(restored.metadata.getView(), nextId)).isFalse();
    }

    @Test
    void refusesTakeoverWithImplausibleClock() {
        now = Instant.EPOCH;

        assertThatThrownBy(() -> newcomer.takeOverSource(SentinelEpoch.NONE, false, () -> {}))
                .hasMessageContaining("time=1970");
    }

    @Test
    @ExpectedToFail(
            value = "A cluster on copies of another's disks has its ID, so both write the sentinel.",
            withExceptions = AssertionError.class)
    void refusesOneOfTwoClustersWithCopiesOfTheSameDisks() {
        owner.writeBump();
        var copiedMetadata = new FakeMetadata();
        copiedMetadata.restoreBackup(owner.metadata.getView());
        var clone = new Cluster(1, copiedMetadata);

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 10; count++) {
                        clone.writeBump();
                        owner.writeBump();
                    }
                })
                .matches(failure -> ServiceException.hasCode(failure, SentinelError.SOURCE_OWNED));
    }

    private final class Cluster {
        final FakeSentinelStore store = new FakeSentinelStore(database);
        final FakeMetadata metadata;
        final List<String> eventCodes = new ArrayList<>();
        final EventLog eventLog = (code, shardId, message) -> eventCodes.add(code.name());
        final OwnershipGuard guard;
        final SentinelUpdater updater;

        Cluster(long clusterId) {
            this(clusterId, new FakeMetadata());
        }

        Cluster(long clusterId, FakeMetadata metadata) {
            this.metadata = metadata;
            guard = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(clusterId));
            updater = new SentinelUpdater(store, metadata, eventLog, guard, () -> now);
        }

        void recordAddress(String databaseName) {
            var record = SourceRecord.createFor(new NodeId("a"), new SourceAddress(List.of("source"), databaseName));
            metadata.update((metadataView, changes) -> changes.put(SourceRecord.KEY, record));
        }

        SentinelDocument writeBump() {
            await().pollInSameThread().pollInterval(Duration.ofMillis(1)).until(() -> updater.writeBump(List.of()));
            return database.getLastEvent();
        }

        void takeOverSource(SentinelEpoch exported, boolean isForced, Runnable ownerActivity) {
            new SourceTakeover(store, metadata, eventLog, guard, () -> now, () -> {
                        ownerActivity.run();
                        now = now.plus(SourceTakeover.OBSERVATION_INTERVAL);
                    })
                    .takeOverSource(exported, isForced);
        }

        void checkRefused(ErrorCode expectedCode, String expectedText) {
            Bytes sentinel = database.getSentinel();
            assertThatThrownBy(this::writeBump)
                    .matches(failure -> ServiceException.hasCode(failure, expectedCode))
                    .hasMessageContaining(expectedText);
            assertThat(database.getSentinel()).isEqualTo(sentinel);
            assertThat(eventCodes).contains(expectedCode.name()).doesNotContain("SENTINEL_DAMAGED");
        }

        SentinelEpoch getEpoch() {
            return SentinelEpoch.readFrom(metadata.getView());
        }
    }
}
