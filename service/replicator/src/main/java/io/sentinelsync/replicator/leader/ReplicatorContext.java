package io.sentinelsync.replicator.leader;

import io.sentinelsync.cluster.ClusterContext;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.scan.ScanService;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.source.Source;

/** The collaborators that all streams of a node use. */
public record ReplicatorContext(
        ClusterContext cluster,
        Source source,
        IngestService ingest,
        SentinelClient sentinel,
        NodeResources resources,
        ScanService scans,
        ReplicatorSettings settings) {

    public void recordEvent(StreamId streamId, Reason event) {
        cluster.getEventLog().recordEvent(event.toErrorCode(), streamId, event.message());
    }
}
