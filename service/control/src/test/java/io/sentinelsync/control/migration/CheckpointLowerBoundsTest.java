package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.SentinelEpoch;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointLowerBoundsTest {
    private static final SentinelEpoch EPOCH = new SentinelEpoch(1, 1, 1000, true);

    private final FakeMetadata metadata = new FakeMetadata();

    @Test
    void startsNewEpochOnlyWhenLastRuleSetIsDeleted() {
        RuleSetState first = createRuleSet("first", 1);
        RuleSetState second = createRuleSet("second", 2);

        metadata.update(first::removeFrom);
        assertThat(SentinelEpoch.readFrom(metadata.getView()))
                .isEqualTo(EPOCH.addFence(first.active().id().getOnlyShard()));
        assertThat(DeletedCheckpoints.readHighestId(metadata.getView()))
                .isEqualTo(CheckpointIds.fromCounter(EPOCH.ceiling()));

        metadata.update(second::removeFrom);
        assertThat(SentinelEpoch.readFrom(metadata.getView()).firstCounter()).isGreaterThan(EPOCH.ceiling());
    }

    @Test
    void startsNewEpochForNewStreamOnlyWhenEveryLogIsLost() {
        RuleSetState state = createRuleSet("default", 1);
        RuleSetState migrating = state.startMigration(new Migration.Deployment(
                new StreamRecord(new StreamId(2), "default", 2, "", false), false, new Migration.Pace(5, 0)));
        metadata.update(migrating::writeTo);
        metadata.update(state::writeTo);
        assertThat(SentinelEpoch.readFrom(metadata.getView())).isEqualTo(EPOCH);

        StreamId lostId = state.active().id();
        metadata.update((metadataView, changes) -> changes.put(
                StreamPlacement.TABLE.getKey(lostId),
                new StreamPlacement(lostId.getOnlyShard(), List.of(), List.of(), null, List.of(), true, false)));
        metadata.update(migrating::writeTo);

        assertThat(SentinelEpoch.readFrom(metadata.getView()).firstCounter()).isGreaterThan(EPOCH.ceiling());
    }

    private RuleSetState createRuleSet(String name, long streamId) {
        var state = new RuleSetState(
                TokenPolicy.ofAudience(name), new StreamRecord(new StreamId(streamId), name, 1, "", false), null, 0);
        metadata.update((metadataView, changes) -> {
            changes.put(SentinelEpoch.KEY, EPOCH);
            state.writeTo(metadataView, changes);
        });
        return state;
    }
}
