package io.sentinelsync.integration;

import io.sentinelsync.admin.ClusterDescriptor;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.stream.DoubleStream;

/** Reads the Prometheus metrics of a local cluster. */
public final class NodeMetrics {
    private static final HttpClient HTTP_CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private NodeMetrics() {}

    /** Returns each node's value of a metric. */
    public static DoubleStream readMetric(ClusterDescriptor cluster, String name) {
        return cluster.nodes().stream()
                .map(node -> HttpRequest.newBuilder(URI.create(node.adminUrl() + "/metrics"))
                        .header("Authorization", "Bearer " + cluster.adminToken())
                        .build())
                .flatMap(request -> HTTP_CLIENT
                        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .join()
                        .body()
                        .lines())
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))));
    }
}
