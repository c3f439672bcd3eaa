package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.IndexBudget;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ReloadState;
import io.sentinelsync.replicator.log.StorageLag;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusReporterTest {
    @TempDir
    Path directory;

    @Test
    void namesStreamAndIndexOfShardWithoutLeader() {
        var streamId = new StreamId(0xabc);

        assertThat(StatusReporter.createUnavailableStatus(ShardId.of(streamId, 2, 4))
                        .reason())
                .startsWith("No member leads shard 2 of streamId=abc,");
        assertThat(StatusReporter.createUnavailableStatus(streamId.getOnlyShard())
                        .reason())
                .startsWith("No member leads streamId=abc,");
    }

    @ParameterizedTest
    @CsvSource({
        "SNAPSHOTTING, 57, 0, FIRST_SNAPSHOT",
        "RESNAPSHOTTING, 57, 0, FIRST_SNAPSHOT",
        "RESNAPSHOTTING, 4000, 0, STORAGE_LAGGING",
        "RESNAPSHOTTING, 0, 1, STORAGE_LAGGING",
        "STALLED, 57, 0, STORAGE_LAGGING"
    })
    void keepsScanPlanReasonWhileStorageAppliesSnapshotWithinLagLimits(
            StreamState awaitedState, long lagMillis, int unavailablePartitionCount, String expectedCode)
            throws IOException {
        var applied = new AppliedState(
                new StreamHead(new LogPosition(1, 1), 0, 1, 1, StreamState.STREAMING),
                new StreamProgress(StreamState.STREAMING, 0, 1, 0, 0, 0, 0, 0, null, StreamProgress.INITIAL.rules()));
        var lag = new StorageLag(MILLISECONDS.toNanos(lagMillis), 152, unavailablePartitionCount, awaitedState);
        try (var resources = new RocksResources(16 << 20);
                var index = new RocksIndex(
                        resources, directory.resolve("stream"), Runnable::run, new IndexBudget(512 << 20, () -> 16))) {
            StreamStatus status = new StatusReporter(new ShardId(1), new NodeId("node-1"), index)
                    .buildStatus(applied, true, StreamHealth.INITIAL, null, true, lag, 0);

            assertThat(status.state()).isEqualTo(awaitedState);
            assertThat(status.reasonCode()).isEqualTo(expectedCode);
        }
    }

    @ParameterizedTest
    @CsvSource({"RESNAPSHOTTING, RECREATED, true", "RESNAPSHOTTING, UNLISTED, false", "STREAMING, RECREATED, false"})
    void reportsLoggedReloadWaitWithoutLeader(StreamState state, ReloadState.Phase phase, boolean isWaitExpected)
            throws IOException {
        var shardId = new ShardId(1);
        var applied = new AppliedState(
                new StreamHead(new LogPosition(1, 1), 0, 1, 1, state),
                new StreamProgress(state, 0, 1, 0, 0, 0, 0, 0, null, StreamProgress.INITIAL.rules()));
        var scan = new ReloadState.PostponedScan("orders", phase, "identity", 0, 0);
        StreamHealth health =
                StreamHealth.INITIAL.withStall(Reason.fromFailure(StatusReporter.createNoLeaderError(shardId)));
        try (var resources = new RocksResources(16 << 20);
                var index = new RocksIndex(
                        resources, directory.resolve("stream"), Runnable::run, new IndexBudget(512 << 20, () -> 16))) {
            index.writeChanges(
                    List.of(new ReloadState(Map.of(), List.of(scan), Map.of(), 0, 0, false).toIndexChange()));

            StreamStatus status = new StatusReporter(shardId, new NodeId("node-1"), index)
                    .buildStatus(applied, false, health, null, false, new StorageLag(0, 0, 0, null), 0);

            var statuses = new ShardStatuses(List.of(Json.decode(Json.encode(status), StreamStatus.class)));
            assertThat(status.reasonCode()).isEqualTo("STREAM_UNAVAILABLE");
            assertThat(statuses.isWaitingForReload()).isEqualTo(isWaitExpected);
        }
    }
}
