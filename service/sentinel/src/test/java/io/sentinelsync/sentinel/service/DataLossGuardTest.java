package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.sentinel.identity.DatabaseCheck;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.loss.DataLossCheck;
import io.sentinelsync.sentinel.loss.DataLossGuard;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.GrowthMeter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class DataLossGuardTest {
    private static final StreamId STREAM_ID = new StreamId(7);
    private static final StreamId OTHER_STREAM_ID = new StreamId(8);

    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private FakeMetadata metadata;
    private SentinelUpdater updater;
    private long nowNanos;
    private boolean hasLeader = true;
    private long replicatedCount = 100;
    private long sourceCount = 100;
    private boolean isAccessDenied;
    private List<String> lostTables = List.of();
    private List<String> existingCollections = List.of("notes", "orders");

    @Test
    void holdsStreamThatLosesOneCollectionAfterRepair() {
        DataLossGuard guard = prepareRepair();
        existingCollections = List.of("orders");

        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("collections=[notes]");
    }

    @Test
    void holdsRepairIfCollectionOfSmallTableIsAlreadyMissing() {
        DataLossGuard guard = startNode();
        database.restoreSentinel(null);
        lostTables = List.of("parts");

        assertThatThrownBy(this::writeBump).hasMessageContaining("tables=[parts]");
        assertThat(guard.findHold()).isPresent();
    }

    @Test
    void repairsSentinelAlthoughOneStreamMayNotReadItsCollections() {
        DataLossGuard guard = startNode();
        database.restoreSentinel(null);
        isAccessDenied = true;

        writeBump();

        assertThat(guard.isBaselinePending(OTHER_STREAM_ID)).isFalse();
        assertThat(guard.isBaselinePending(STREAM_ID)).isTrue();
        isAccessDenied = false;
        lostTables = List.of("parts");
        assertThatThrownBy(() -> guard.updateBaseline(STREAM_ID, 0)).hasMessageContaining("tables=[parts]");
    }

    @Test
    void ignoresCollectionThatIsDroppedAfterPublication() {
        DataLossGuard guard = prepareRepair();
        guard.checkStream(STREAM_ID);
        guard.updateBaseline(STREAM_ID, writeBump().getCheckpointId());
        existingCollections = List.of("orders");

        assertThatCode(() -> guard.checkStream(STREAM_ID)).doesNotThrowAnyException();
    }

    @Test
    void keepsTheBaselineOfShardsUntilTheirCommonCheckpointPassesTheFences() {
        DataLossGuard guard = startNode();
        StreamRecord stream = new StreamRecord(STREAM_ID, "rules", 1, "", false).withShardCount(4);
        metadata.update((metadataView, changes) -> changes.put(StreamRecord.TABLE.getKey(STREAM_ID), stream));
        database.restoreSentinel(null);
        long checkpointId = writeBump().getCheckpointId();
        assertThat(SentinelEpoch.readFrom(metadata.getView()).fences())
                .map(StreamFence::shardId)
                .containsAll(stream.listShards());

        guard.updateBaseline(STREAM_ID, checkpointId);
        assertThat(guard.checkStream(STREAM_ID))
                .as("spare documents of one shard")
                .isEqualTo(50 / 4);

        metadata.update((metadataView, changes) ->
                RetainedCheckpoint.readFrom(metadataView, STREAM_ID).raiseTo(checkpointId, changes));
        guard.updateBaseline(STREAM_ID, checkpointId);
        assertThat(guard.checkStream(STREAM_ID)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void holdsStreamWhoseDocumentsDisappearAfterRepair() {
        DataLossGuard guard = prepareRepair();
        sourceCount = 0;

        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("have disappeared");
    }

    @Test
    void holdsStreamThatLosesCollectionBetweenCheckAndPublication() {
        DataLossGuard guard = prepareRepair();
        guard.checkStream(STREAM_ID);
        guard.updateBaseline(STREAM_ID, CheckpointIds.fromCounter(2));
        existingCollections = List.of("orders");

        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("collections=[notes]");
    }

    @Test
    void holdsRepairOfRestoredSentinelWhileDocumentsAreMissing() {
        startNode();
        Bytes backup = database.getSentinel();
        writeBump();
        database.restoreSentinel(backup);
        sourceCount = 0;

        assertThatThrownBy(this::writeBump).hasMessageContaining("have disappeared");
        assertThat(database.getSentinel()).isEqualTo(backup);
    }

    @Test
    void keepsConfirmationUntilEpochIsInstalled() {
        startNode();
        database.restoreSentinel(new SentinelDocument(9, 1L << 40, 0, List.of(), List.of()).toBytes());
        sourceCount = 0;
        metadata.update((metadataView, changes) -> {
            changes.put(SentinelEpoch.KEY, SentinelEpoch.readFrom(metadataView).applyDamage(1));
            changes.put(SourceRecord.KEY, SourceRecord.readFrom(metadataView).withConfirmation(2));
        });

        assertThat(writeBump().epoch()).isEqualTo(10);

        database.restoreSentinel(null);
        assertThatThrownBy(this::writeBump).hasMessageContaining("have disappeared");
    }

    @Test
    void continuesAboveSentinelOfEpochThatMetadataHasLost() {
        startNode();
        database.restoreSentinel(new SentinelDocument(2, 1L << 40, 0, List.of(), List.of()).toBytes());

        assertThat(writeBump().counter()).isGreaterThan(1L << 40);
    }

    @Test
    void delaysPublicationWhileRestoreAddsDocuments() {
        DataLossGuard guard = prepareRepair();
        for (long count : List.of(60L, 70L, 80L)) {
            sourceCount = count;
            assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("restore may be in progress");
            nowNanos += GrowthMeter.WINDOW.toNanos();
        }

        assertThat(guard.checkStream(STREAM_ID)).isEqualTo(30);
        assertThat(guard.findHold()).isEmpty();
    }

    @Test
    void delaysPublicationWhileLargeRestoreRunsButNotForApplicationInserts() {
        replicatedCount = 100_000_000;
        sourceCount = 60_000_000;
        DataLossGuard guard = prepareRepair();
        for (int second = 0; second < 60; second++) {
            addDocumentsForOneSecond(30_000);
            assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("restore may be in progress");
        }

        for (int second = 0; second < GrowthMeter.WINDOW.toSeconds(); second++) {
            addDocumentsForOneSecond(1000);
        }

        assertThatCode(() -> guard.checkStream(STREAM_ID)).doesNotThrowAnyException();
    }

    private void addDocumentsForOneSecond(long documentCount) {
        sourceCount += documentCount;
        nowNanos += Duration.ofSeconds(1).toNanos();
    }

    @Test
    void checksStreamThatHadNoLeaderDuringRepair() {
        hasLeader = false;
        DataLossGuard guard = prepareRepair();
        assertThat(guard.isBaselinePending(STREAM_ID)).isTrue();
        assertThat(guard.isBaselinePending(OTHER_STREAM_ID)).isFalse();
        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("baseline");
        hasLeader = true;
        sourceCount = 0;

        assertThatThrownBy(() -> guard.updateBaseline(STREAM_ID, 0)).hasMessageContaining("have disappeared");
        assertThat(guard.findHold()).isPresent();
    }

    private DataLossGuard prepareRepair() {
        DataLossGuard guard = startNode();
        database.restoreSentinel(null);
        writeBump();
        return guard;
    }

    private SentinelDocument writeBump() {
        await().pollInSameThread().pollInterval(Duration.ofMillis(1)).until(() -> updater.writeBump(List.of()));
        return database.getLastEvent();
    }

    private DataLossGuard startNode() {
        var address = new SourceAddress(List.of("source"), "app");
        metadata = new FakeMetadata();
        metadata.update((metadataView, changes) ->
                changes.put(SourceRecord.KEY, SourceRecord.createFor(new NodeId("a"), address)));
        EventLog eventLog = (code, streamId, message) -> {};
        var guard = new DataLossGuard(metadata, eventLog, address, new FakeCheck(), new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        var store = new FakeSentinelStore(database);
        var ownership = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(1), new DatabaseCheck() {
            @Override
            public void prepareRepair(MetadataView latest) {
                guard.prepareRepair(latest);
            }
        });
        updater = new SentinelUpdater(store, metadata, eventLog, ownership, InstantSource.system());
        writeBump();
        return guard;
    }

    private final class FakeCheck implements DataLossCheck {
        @Override
        public List<StreamId> listStreams() {
            return List.of(STREAM_ID, OTHER_STREAM_ID);
        }

        @Override
        public long countReplicatedDocuments(StreamId streamId) {
            checkState(hasLeader || streamId.equals(OTHER_STREAM_ID), "The stream has no leader.");
            return replicatedCount;
        }

        @Override
        public List<String> listCollections(StreamId streamId) {
            return existingCollections;
        }

        @Override
        public List<String> listMissingCollections(List<String> collections) {
            return collections.stream()
                    .filter(name -> !existingCollections.contains(name))
                    .toList();
        }

        @Override
        public long countSourceDocuments(StreamId streamId, long maxCount) {
            if (isAccessDenied && streamId.equals(STREAM_ID)) {
                throw new SourceException(SourceError.SOURCE_ACCESS_DENIED, "The user may not read database=erp.");
            }
            return sourceCount;
        }

        @Override
        public List<String> listLostTables(StreamId streamId) {
            return lostTables;
        }
    }
}
