package io.sentinelsync.bench.monitor;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.trace.TraceCollector;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.trace.TraceBatch;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reads one node's trace. Calls must not overlap. */
public final class TraceMonitor {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final HttpClient client;
    private final ClusterDescriptor.ServiceNode node;
    private final String adminToken;
    private final TraceCollector collector;
    private long nextSequence = Long.MAX_VALUE;

    public TraceMonitor(ClusterDescriptor cluster, ClusterDescriptor.ServiceNode node, TraceCollector collector) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                // Fewer hand-offs make the two directions of a request more alike, and so the clock's offset more
                // exact.
                .executor(Runnable::run);
        this.client = Optional.ofNullable(cluster.createAdminTlsContext())
                .map(builder::sslContext)
                .orElse(builder)
                .build();
        this.node = node;
        this.adminToken = cluster.adminToken();
        this.collector = collector;
    }

    /** Skips a node that is down, and one of a release without traces. */
    public void pollTrace() {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(node.adminUrl()).resolve("/admin/trace?from=" + nextSequence))
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + adminToken)
                .build();
        long sentAtMicros = EpochClock.getMicros();
        client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenAccept(response -> {
                    long receivedAtMicros = EpochClock.getMicros();
                    if (response.statusCode() == 200) {
                        TraceBatch batch = Json.decode(Bytes.wrap(response.body()), TraceBatch.class);
                        nextSequence = batch.nextSequence();
                        collector.addBatch(node.id().value(), batch, sentAtMicros, receivedAtMicros);
                    }
                })
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> null)
                .join();
    }
}
