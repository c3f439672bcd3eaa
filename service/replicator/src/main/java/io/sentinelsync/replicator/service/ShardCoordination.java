package io.sentinelsync.replicator.service;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.RulesReadiness;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import java.util.concurrent.CompletableFuture;

/** Exchanges through the metadata what a shard's leader and the other shards of its stream must know of each other. Not thread-safe. */
final class ShardCoordination {
    private final Metadata metadata;
    private final ShardId shardId;
    private CompletableFuture<?> readinessUpdate = CompletableFuture.allOf();

    ShardCoordination(Metadata metadata, ShardId shardId) {
        this.metadata = metadata;
        this.shardId = shardId;
    }

    /** Call it periodically. It repeats a report that has failed, or that a restore of the metadata has undone. */
    void updateProtocol(StreamProtocol protocol) {
        if (shardId.getCount() == 1) {
            return;
        }
        MetadataView view = metadata.getView();
        protocol.observeRetainedCheckpoint(
                RetainedCheckpoint.readFrom(view, shardId.getStreamId()).checkpointId());
        RulesReadiness readiness = RulesReadiness.readFrom(view);
        protocol.observeCommonReadyRevision(readiness.getCommonRevision(shardId.getStreamId(), shardId.getCount()));
        int revision = protocol.getReadyRevision();
        if (revision > readiness.getRevision(shardId) && readinessUpdate.isDone()) {
            readinessUpdate = metadata.update(
                    (latest, changes) -> RulesReadiness.raiseRevision(latest, changes, shardId, revision));
        }
    }
}
