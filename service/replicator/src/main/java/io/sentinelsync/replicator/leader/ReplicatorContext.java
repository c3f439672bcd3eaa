package io.sentinelsync.replicator.leader;

import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.scan.ScanService;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.source.Source;
import java.util.function.Consumer;

/** The collaborators that all streams of a node use. */
public record ReplicatorContext(
        ClusterClient cluster,
        RaftHost raftHost,
        EventLog events,
        MeterRegistry meters,
        TraceLog trace,
        DiskBudget diskBudget,
        Consumer<Throwable> onFatalError,
        Source source,
        IngestService ingest,
        SentinelClient sentinel,
        NodeResources resources,
        ScanService scans,
        ReplicatorSettings settings) {

    public void recordEvent(ShardId shardId, Reason event) {
        events.recordShardEvent(event.toErrorCode(), shardId, event.message());
    }
}
