package io.sentinelsync.sentinel.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.RawBson;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvisionalSentinelTest {
    private static final long CLUSTER_ID = 1;
    private static final SourceAddress ADDRESS = new SourceAddress(List.of("primary:27017"), "app");
    private static final SourceRecord RECORD = SourceRecord.createFor(new NodeId("node-1"), ADDRESS);
    private static final SourceRecord MOVED_RECORD =
            SourceRecord.createFor(new NodeId("node-1"), new SourceAddress(List.of("moved:27017"), "app"));
    private static final SentinelEpoch EPOCH = new SentinelEpoch(3, 100, 200, true);

    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();

    @Test
    void writesOnlyRequestedBarriers() {
        database.restoreSentinel(encodeSentinel(CLUSTER_ID, 3, 150));
        ProvisionalSentinel sentinel = createSentinel(RECORD, EPOCH);
        assertThat(sentinel.findRefusal()).isPresent();
        sentinel.pollSentinel();
        assertThat(sentinel.findRefusal()).isEmpty();

        requestBarrier(sentinel);
        sentinel.pollSentinel();

        assertThat(database.getEvents()).singleElement().satisfies(bump -> {
            assertThat(bump.counter()).isEqualTo(151);
            assertThat(bump.barriers()).hasSize(1);
            assertThat(bump.requests()).isEmpty();
        });
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # clusterId, epoch, counter
            2,           3,     150
            1,           4,     150
            1,           2,     150
            1,           3,     99
            1,           3,     200
            """)
    void neitherWritesNorRepairsSentinelThatDiffersFromTheCopy(long clusterId, long epoch, long counter) {
        database.restoreSentinel(encodeSentinel(clusterId, epoch, counter));

        assertRefused(createSentinel(RECORD, EPOCH));
    }

    @Test
    void reportsConnectionAsUnverifiedAlthoughSentinelMatches() {
        database.restoreSentinel(encodeSentinel(CLUSTER_ID, 3, 150));
        ProvisionalSentinel sentinel = createSentinel(RECORD, EPOCH);

        sentinel.pollSentinel();

        assertThat(sentinel.findRefusal()).isEmpty();
        assertThat(sentinel.isConnectionVerified()).isFalse();
    }

    @Test
    void doesNotRecreateDeletedSentinel() {
        database.restoreSentinel(encodeSentinel(CLUSTER_ID, 3, 150));
        ProvisionalSentinel sentinel = createSentinel(RECORD, EPOCH);
        sentinel.pollSentinel();

        database.restoreSentinel(null);

        assertRefused(sentinel);
    }

    @Test
    void refusesUnrecordedAddressHoldAndPendingRepair() {
        database.restoreSentinel(encodeSentinel(CLUSTER_ID, 3, 150));

        assertRefused(createSentinel(MOVED_RECORD, EPOCH));
        assertRefused(createSentinel(RECORD.withHold("Most documents are missing."), EPOCH));
        assertRefused(createSentinel(RECORD, new SentinelEpoch(3, 100, 200, false)));
    }

    @Test
    void isNotConfirmedAfterMissedMoveOrRepair() {
        ProvisionalSentinel sentinel = createSentinel(RECORD, EPOCH);

        assertThat(sentinel.isConfirmedBy(createView(RECORD, new SentinelEpoch(3, 100, 900, true))))
                .isTrue();
        assertThat(sentinel.isConfirmedBy(createView(MOVED_RECORD, EPOCH))).isFalse();
        assertThat(sentinel.isConfirmedBy(createView(RECORD, EPOCH.applyDamage(3))))
                .isFalse();
    }

    private void assertRefused(ProvisionalSentinel sentinel) {
        requestBarrier(sentinel);

        assertThat(sentinel.findRefusal()).isPresent();
        assertThat(database.getEvents()).isEmpty();
    }

    private static void requestBarrier(ProvisionalSentinel sentinel) {
        sentinel.requestBarrier(new ShardId(2), 0);
        sentinel.pollSentinel();
    }

    private ProvisionalSentinel createSentinel(SourceRecord record, SentinelEpoch epoch) {
        return new ProvisionalSentinel(new FakeSentinelStore(database), ADDRESS, CLUSTER_ID, createView(record, epoch));
    }

    private static MetadataView createView(SourceRecord record, SentinelEpoch epoch) {
        return new FakeMetadata()
                .update((metadata, changes) -> {
                    changes.put(SourceRecord.KEY, record);
                    changes.put(SentinelEpoch.KEY, epoch);
                })
                .join();
    }

    private static Bytes encodeSentinel(long clusterId, long epoch, long counter) {
        return RawBson.encodeDocument(new SentinelOwner(clusterId)
                .addName(new SentinelDocument(epoch, counter, 0, List.of(), List.of()).toBsonDocument()));
    }
}
