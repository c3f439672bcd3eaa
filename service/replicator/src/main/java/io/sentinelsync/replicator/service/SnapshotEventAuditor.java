package io.sentinelsync.replicator.service;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.stream.StreamState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes sure that the event history records every re-snapshot (I10). A leader records an event after its entry commits,
 * so the event is lost if the next leader commits that entry or the node stops in between.
 *
 * <p>The history evicts events, so it cannot show that one is missing. Each leader therefore stores how far the history
 * covers the stream, and the next leader records the rest. An event is recorded twice if a leader stops after it has
 * recorded the event and before it has stored that progress.
 */
final class SnapshotEventAuditor {
    /** The history has had the start of {@code resnapshotCount} re-snapshots and, if {@code completed}, the end of the last. */
    record Coverage(@JsonProperty("streamId") ShardId shardId, long resnapshotCount, boolean completed) {
        static final MetadataTable<Coverage> TABLE = new MetadataTable<>("snapshot-events", Coverage.class);
    }

    private final ClusterClient cluster;
    private final EventLog events;
    private final ShardId shardId;
    private final StreamProgress initial;
    private final Reason snapshotReason;
    private final Instant startTime = Instant.now();
    private CompletableFuture<?> step = CompletableFuture.allOf();
    private volatile boolean hasAudited;

    /** {@code initial} and {@code snapshotReason} are what a leader found at its start. */
    SnapshotEventAuditor(
            ClusterClient cluster, EventLog events, ShardId shardId, StreamProgress initial, Reason snapshotReason) {
        this.cluster = cluster;
        this.events = events;
        this.shardId = shardId;
        this.initial = initial;
        this.snapshotReason = snapshotReason;
    }

    /**
     * Takes the next step unless one is in progress. Call it periodically, which repeats a failed step.
     *
     * @param committed the state after the last entry whose events this leader has recorded
     */
    void advanceAudit(StreamProgress committed) {
        if (!step.isDone() || committed.state() == StreamState.RETIRED) {
            return;
        }
        var coverage = new Coverage(shardId, committed.resnapshotCount(), committed.state() == StreamState.STREAMING);
        if (!hasAudited) {
            step = cluster.metadata().readLatest().thenAccept(metadata -> {
                listMissingEvents(metadata)
                        .forEach(event -> events.recordShardEvent(event.toErrorCode(), shardId, event.message()));
                hasAudited = true;
            });
        } else if (!findCoverage(cluster.metadata().getView()).equals(Optional.of(coverage))) {
            step = events.flushEvents()
                    .thenComposeAsync(unused -> cluster.metadata()
                            .update((metadata, changes) -> storeCoverage(coverage, metadata, changes)));
        }
    }

    private List<Reason> listMissingEvents(MetadataView metadata) {
        long count = initial.resnapshotCount();
        // Earlier releases stored no coverage.
        Coverage coverage = findCoverage(metadata).orElse(new Coverage(shardId, count, true));
        List<Reason> events = new ArrayList<>();
        for (long number = coverage.resnapshotCount() + 1; number < count; number++) {
            events.add(Reason.of(
                    ReplicatorError.RESNAPSHOT_CAUSE_LOST,
                    "The re-snapshot with resnapshotCount=%d has ended. Its cause is only in the log of the node that led the stream."
                            .formatted(number)));
        }
        boolean lacksStart = coverage.resnapshotCount() < count;
        List<String> codes = listEarlierCodes(metadata);
        boolean isOpenInHistory =
                codes.lastIndexOf(snapshotReason.code()) > codes.lastIndexOf(ReplicatorError.SNAPSHOT_COMPLETED.name());
        // A further cause restarts a snapshot without counting as another, so only the history shows its event.
        if (lacksStart || (initial.state() == StreamState.RESNAPSHOTTING && !isOpenInHistory)) {
            events.add(describeEarlierResnapshot());
        }
        if (initial.state() == StreamState.STREAMING && (lacksStart || !coverage.completed() || isOpenInHistory)) {
            events.add(Reason.of(ReplicatorError.SNAPSHOT_COMPLETED, "The snapshot is complete and published."));
        }
        return events;
    }

    /** The history can have the original event, so this one must not read as the start of a further re-snapshot. */
    private Reason describeEarlierResnapshot() {
        return new Reason(snapshotReason.code(), """
                %s This is the cause of the re-snapshot with resnapshotCount=%d, which began under an earlier leader and %s. \
                No further re-snapshot starts; an earlier event can describe the same one.\
                """.formatted(
                        snapshotReason.message(),
                        initial.resnapshotCount(),
                        initial.state() == StreamState.STREAMING ? "has ended" : "continues"));
    }

    /** Returns the codes of the shard's events, except those that this leader has recorded. */
    private List<String> listEarlierCodes(MetadataView metadata) {
        return metadata.list(ClusterEvent.TABLE).stream()
                .filter(event -> shardId.getStreamId().equals(event.streamId())
                        && event.message().startsWith(EventLog.formatShardPrefix(shardId)))
                .filter(event ->
                        !event.nodeId().equals(cluster.nodeId()) || event.time().isBefore(startTime))
                .map(ClusterEvent::code)
                .toList();
    }

    private Optional<Coverage> findCoverage(MetadataView metadata) {
        return metadata.get(Coverage.TABLE.getKey(shardId));
    }

    private static void storeCoverage(Coverage coverage, MetadataView metadata, MetadataChanges changes) {
        changes.put(Coverage.TABLE.getKey(coverage.shardId()), coverage);
        metadata.list(Coverage.TABLE).stream()
                .map(Coverage::shardId)
                .filter(id -> StreamRecord.findByShard(metadata, id).isEmpty())
                .forEach(id -> changes.remove(Coverage.TABLE.getKey(id)));
    }
}
