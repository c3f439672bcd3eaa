package io.sentinelsync.bench.monitor;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.trace.TraceCollector;
import io.sentinelsync.core.HttpCaller;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.trace.TraceBatch;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;

/** Reads one node's trace. Calls must not overlap. */
public final class TraceMonitor {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final HttpCaller caller;
    private final ClusterDescriptor.ServiceNode node;
    private final TraceCollector collector;
    private long nextSequence = Long.MAX_VALUE;

    public TraceMonitor(ClusterDescriptor cluster, ClusterDescriptor.ServiceNode node, TraceCollector collector) {
        this.caller =
                HttpCaller.DEFAULT.withTls(cluster.createAdminTlsContext()).withBearerToken(cluster.adminToken());
        this.node = node;
        this.collector = collector;
    }

    /** Skips a node that is down, and one of a release without traces. */
    public void pollTrace() {
        URI url = URI.create(node.adminUrl()).resolve("/admin/trace?from=" + nextSequence);
        long sentAtMicros = EpochClock.getMicros();
        HttpCaller.Response response;
        try {
            // A call on this thread makes the two directions of a request more alike, and so the clock's offset more
            // exact.
            response = caller.fetchUrl(url, TIMEOUT);
        } catch (IOException e) {
            return;
        }
        long receivedAtMicros = EpochClock.getMicros();
        if (response.status() == 200) {
            TraceBatch batch = Json.decode(response.body(), TraceBatch.class);
            nextSequence = batch.nextSequence();
            collector.addBatch(node.id().value(), batch, sentAtMicros, receivedAtMicros);
        }
    }
}
