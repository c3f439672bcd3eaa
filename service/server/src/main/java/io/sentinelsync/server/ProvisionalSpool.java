package io.sentinelsync.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.service.ProvisionalSentinel;
import io.sentinelsync.server.config.NodeConfig;
import io.sentinelsync.source.Source;

/** Keeps the streams' positions from expiring while a starting node waits for a metadata quorum. */
final class ProvisionalSpool implements AutoCloseable {
    private final Metadata metadata;
    private final ProvisionalSentinel sentinel;
    private final IngestService ingest;

    ProvisionalSpool(NodeConfig config, ClusterNode member, MeterRegistry meters, Source source) {
        metadata = member.getClient().metadata();
        MetadataView copy = metadata.getView();
        sentinel = ProvisionalSentinel.start(
                source, SourceAddress.fromSettings(config.source()), metadata.getClusterId(), copy);
        ingest = new IngestService(
                member.getClient(),
                member.getEventLog(),
                meters,
                member.getTraceLog(),
                member::reportFatalError,
                source,
                sentinel,
                config.ingest(),
                config.replicator().getSpoolSettings(),
                copy);
    }

    /** Keeps the recorded events for the node's regular spool, unless the metadata has moved to another source or epoch. */
    @Override
    public void close() {
        ingest.close();
        sentinel.close();
        if (!sentinel.isConfirmedBy(metadata.getView())) {
            ingest.deleteProvisionalSegments();
        }
    }
}
