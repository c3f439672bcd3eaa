package io.sentinelsync.sentinel.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelVerdict;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.identity.DatabaseCheck;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SentinelUpdaterTest {
    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private final FakeMetadata metadata = new FakeMetadata();
    private final List<ErrorCode> recordedEvents = new ArrayList<>();
    private final SentinelUpdater updater = createUpdater(new FakeSentinelStore(database));

    @AfterEach
    void checkThatCountersOnlyRose() {
        assertThat(database.getEvents())
                .map(SentinelDocument::getCheckpointCounter)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void createsSentinelOnEmptySourceWithoutReportingDamage() {
        SentinelDocument bump = writeBump(updater);

        assertThat(List.of(bump.epoch(), bump.counter())).containsExactly(1L, 2L);
        assertThat(recordedEvents).isEmpty();
    }

    @Test
    void startsNewEpochWhenBackupLowersCounterOfSameEpoch() {
        Bytes backup = writeBump(updater).toBytes();
        writeBump(updater);

        database.restoreSentinel(backup);

        assertThat(writeBump(updater).epoch()).isEqualTo(2);
        assertThat(recordedEvents).containsExactly(SentinelError.SENTINEL_DAMAGED, SentinelError.SENTINEL_REPAIRED);
    }

    @Test
    void startsNewEpochWhenBackupRestoresOlderEpochWithoutAnyEvent() {
        Bytes backup = writeBump(updater).toBytes();
        database.restoreSentinel(null);
        assertThat(writeBump(updater).epoch()).isEqualTo(2);

        database.restoreSentinel(backup);

        assertThat(writeBump(createUpdater(new FakeSentinelStore(database))).epoch())
                .isEqualTo(3);
    }

    @Test
    void keepsEpochWhenBumpReachesDeposedPrimary() {
        var store = new FakeSentinelStore(database);
        SentinelUpdater node = createUpdater(store);
        var deposedPrimary = new FakeSentinelStore.Database();
        deposedPrimary.restoreSentinel(writeBump(node).toBytes());
        writeBump(node);
        store.database = deposedPrimary;
        store.beforeMarkerWrite = () -> {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "No majority acknowledged the write.");
        };

        assertThatThrownBy(() -> node.writeBump(List.of())).isInstanceOf(SourceException.class);

        store.database = database;
        assertThat(writeBump(node).epoch()).isEqualTo(1);
    }

    @Test
    void keepsEpochWhenReadAfterMismatchShowsValidSentinel() {
        var store = new FakeSentinelStore(database);
        SentinelUpdater node = createUpdater(store);
        var deposedPrimary = new FakeSentinelStore.Database();
        deposedPrimary.restoreSentinel(writeBump(node).toBytes());
        writeBump(node);
        store.database = deposedPrimary;
        store.afterMismatch = () -> store.database = database;

        assertThat(writeBump(node).epoch()).isEqualTo(1);
        assertThat(recordedEvents).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresCounterAndOffsetOfUnverifiedConnection(boolean hasFence) throws Exception {
        var store = new FakeSentinelStore(database);
        var check = new DatabaseCheck() {
            @Override
            public boolean needsVerification() {
                return store.connectionGeneration == 1;
            }

            @Override
            public boolean isConnectionUndecided() {
                return needsVerification();
            }
        };
        EventLog eventLog = (code, shardId, message) -> recordedEvents.add(code);
        var guard = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(1), check);
        var node = new SentinelUpdater(store, metadata, eventLog, guard, InstantSource.system());
        var copy = new FakeSentinelStore.Database();
        copy.restoreSentinel(writeBump(node).toBytes());
        long boundId = hasFence ? fenceStream(1) : 0;
        store.database = copy;
        store.connectionGeneration = 1;
        for (int count = 0; count < 5; count++) {
            assertThat(node.writeBump(List.of(new Stamp.Barrier(Stamp.READER_ID, 0))))
                    .isTrue();
        }
        assertThat(copy.getLastEvent().getCheckpointId()).isGreaterThan(boundId);

        store.database = database;
        store.connectionGeneration = 2;
        SentinelDocument bump = writeBump(node);

        assertThat(recordedEvents).isEmpty();
        assertThat(bump.epoch()).isEqualTo(1);
        assertThat(bump.getCheckpointId()).isGreaterThan(boundId);
    }

    @Test
    void repairsMalformedSentinelThatOnlyPeriodicReadFinds() {
        EventLog eventLog = (code, shardId, message) -> {};
        var store = new FakeSentinelStore(database);
        var guard = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(1));
        var node = new SentinelUpdater(store, metadata, eventLog, guard, InstantSource.system());
        SentinelDocument last = writeBump(node);
        database.restoreSentinel(RawBson.encodeDocument(
                last.toBsonDocument().append(SentinelStore.COUNTER_FIELD, new BsonInt64(last.counter() + 5))));
        store.afterMismatch = () -> {
            throw new AssertionError("A real source would have applied this bump.");
        };

        guard.refreshState();

        assertThat(writeBump(node).epoch()).isEqualTo(2);
    }

    @Test
    void parsesOffsetBeyondCheckpointIdsAsDamage() {
        Bytes edited = new SentinelDocument(1, 5, 1L << 47, 0, List.of(), List.of()).toBytes();

        assertThat(SentinelDocument.parse(edited)).isInstanceOf(ParsedSentinel.Malformed.class);
    }

    @Test
    void repairsSentinelWhoseOnlyDamageIsClusterField() {
        database.restoreSentinel(RawBson.encodeDocument(
                writeBump(updater).toBsonDocument().append(SentinelStore.CLUSTER_FIELD, new BsonInt32(7))));

        assertThat(writeBump(updater).epoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1,1099511627776", "1,9223372036854775807", "9223372036854775807,5"})
    void doesNotContinueFromHugeValue(long epoch, long counter) {
        writeBump(updater);
        long ceiling = getEpoch().ceiling();

        database.restoreSentinel(createSentinel(epoch, counter));

        SentinelDocument bump = writeBump(updater);
        assertThat(List.of(bump.epoch(), bump.counter())).containsExactly(2L, ceiling + 2);
    }

    @Test
    void advancesOnceWhenSeveralNodesReportOneEpoch() {
        writeBump(updater);
        metadata.staleCopy = metadata.getView();

        updater.reportDamage(1, "first");
        createUpdater(new FakeSentinelStore(database)).reportDamage(1, "second");

        assertThat(getEpoch().epoch()).isEqualTo(2);
        assertThat(recordedEvents).containsExactly(SentinelError.SENTINEL_DAMAGED);
    }

    @Test
    void ignoresRepairOfNodeThatPausedUntilLaterEpoch() {
        writeBump(updater);
        updater.reportDamage(1, "first");
        var pausedStore = new FakeSentinelStore(database);
        pausedStore.beforeWrite = () -> {
            pausedStore.beforeWrite = () -> {};
            writeBump(updater);
            updater.reportDamage(2, "second");
            writeBump(updater);
        };

        assertThat(writeBump(createUpdater(pausedStore)).epoch()).isEqualTo(3);
    }

    @Test
    void reportsNoDamageWhenBumpUsedOutdatedRecord() throws Exception {
        writeBump(updater);
        MetadataView firstEpoch = metadata.getView();
        updater.reportDamage(1, "first");
        writeBump(updater);
        metadata.staleCopy = firstEpoch;

        assertThat(updater.writeBump(List.of())).isFalse();
        assertThat(getEpoch().epoch()).isEqualTo(2);
    }

    @Test
    void continuesAboveOwnSentinelAfterMetadataWasRestored() {
        database.restoreSentinel(RawBson.encodeDocument(new SentinelOwner(1)
                .addName(new SentinelDocument(7, 5_000_000_000L, 0, List.of(), List.of()).toBsonDocument())));

        SentinelDocument bump = writeBump(updater);

        assertThat(bump.epoch()).isEqualTo(8);
        assertThat(bump.counter()).isGreaterThan(5_000_000_000L);
    }

    @Test
    void raisesCeilingBeforeCounterReachesIt() {
        metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, new SentinelEpoch(1, 1, 5, false)));

        for (int index = 0; index < 10; index++) {
            assertThat(writeBump(updater).epoch()).isEqualTo(1);
        }
    }

    @Test
    void continuesEpochAfterCounterHasReachedCeiling() {
        long counter = writeBump(updater).counter();
        metadata.update(
                (metadataView, changes) -> changes.put(SentinelEpoch.KEY, new SentinelEpoch(1, 1, counter, true)));

        assertThat(writeBump(updater).counter()).isEqualTo(counter + 1);
        assertThat(recordedEvents).isEmpty();
    }

    @Test
    void reservesCountersAboveClockFenceJustBelowCeiling() {
        SentinelEpoch first = new SentinelEpoch(1, 1, 5, true).addClockFence(1000);

        SentinelEpoch second = first.addClockFence(first.ceiling() - 1);

        assertThat(second.ceiling() - second.computeCounterAboveFences())
                .isEqualTo(SentinelEpoch.MIN_RESERVED_COUNTERS);
    }

    @Test
    void passesFenceWithConsecutiveCountersInSameEpoch() {
        writeBump(updater);
        long boundId = fenceStream(1);

        writeBump(updater);
        SentinelDocument bump = writeBump(updater);

        assertThat(bump.getCheckpointId()).isEqualTo(boundId + CheckpointIds.fromCounter(1));
        assertThat(bump.getId().isSuccessorOf(database.getEvents().get(2).getId()))
                .isTrue();
        assertThat(SentinelClassifier.classifyEvent(null, bump, getEpoch())).isInstanceOf(SentinelVerdict.Next.class);
        assertThat(writeBump(createUpdater(new FakeSentinelStore(database))).offset())
                .isEqualTo(bump.offset());
        assertThat(recordedEvents).isEmpty();
    }

    @Test
    void keepsLaterOffsetWhenWriterPausedBeforeRaisingIt() {
        writeBump(updater);
        fenceStream(1);
        writeBump(updater);
        var pausedStore = new FakeSentinelStore(database);
        pausedStore.beforeWrite = () -> {
            pausedStore.beforeWrite = () -> {};
            writeBump(updater);
            fenceStream(2);
            writeBump(updater);
            writeBump(updater);
        };

        SentinelDocument bump = writeBump(createUpdater(pausedStore));

        assertThat(bump.getCheckpointCounter()).isGreaterThan(getEpoch().computeCounterAboveFences());
        assertThat(recordedEvents).isEmpty();
    }

    @Test
    void passesFenceAgainAfterRestoreThatNoWriterNoticed() {
        Bytes backup = writeBump(updater).toBytes();
        long boundId = fenceStream(1);
        writeBump(updater);
        writeBump(updater);

        var restored = new FakeSentinelStore.Database();
        restored.restoreSentinel(backup);
        writeBump(createUpdater(new FakeSentinelStore(restored)));

        assertThat(restored.getLastEvent().getCheckpointId()).isGreaterThan(boundId);
    }

    @Test
    void startsNextEpochAboveOffsetAndWithoutIt() {
        writeBump(updater);
        fenceStream(1);
        writeBump(updater);
        long lastId = writeBump(updater).getCheckpointId();
        updater.reportDamage(1, "first");

        SentinelDocument bump = writeBump(updater);

        assertThat(List.of(bump.epoch(), bump.offset())).containsExactly(2L, 0L);
        assertThat(bump.getCheckpointId()).isGreaterThan(lastId);
    }

    @Test
    void continuesAboveOffsetWhenMetadataHasLostTheFence() {
        writeBump(updater);
        SentinelEpoch beforeFence = getEpoch();
        fenceStream(1);
        for (int count = 0; count < 5; count++) {
            writeBump(updater);
        }
        long lastId = database.getLastEvent().getCheckpointId();
        metadata.update((metadataView, changes) -> changes.put(SentinelEpoch.KEY, beforeFence));
        SentinelUpdater restarted = createUpdater(new FakeSentinelStore(database));
        restarted.reportDamage(1, "The checkpoint counter exceeds the ceiling.");

        assertThat(writeBump(restarted).getCheckpointId()).isGreaterThan(lastId);
    }

    private long fenceStream(long id) {
        var shardId = new ShardId(id);
        metadata.update((metadataView, changes) -> SentinelEpoch.fenceStreams(List.of(shardId), metadataView, changes));
        return getEpoch().findMaxCheckpointId(shardId).orElseThrow();
    }

    private SentinelDocument writeBump(SentinelUpdater node) {
        await().pollInSameThread().pollInterval(Duration.ofMillis(1)).until(() -> node.writeBump(List.of()));
        return database.getLastEvent();
    }

    private SentinelUpdater createUpdater(FakeSentinelStore store) {
        EventLog eventLog = (code, shardId, message) -> recordedEvents.add(code);
        return new SentinelUpdater(
                store,
                metadata,
                eventLog,
                new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(1)),
                InstantSource.system());
    }

    private SentinelEpoch getEpoch() {
        return SentinelEpoch.readFrom(metadata.readLatest().join());
    }

    private static Bytes createSentinel(long epoch, long counter) {
        return new SentinelDocument(epoch, counter, 0, List.of(), List.of()).toBytes();
    }
}
