package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Json;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Sends small requests with large effects to a node with default limits, while another user keeps editing. */
class ExpensiveRequestIT extends FaultClusterFixture {
    private static final String GRID_RULE_SET = "grid";
    private static final String GRID_RULES = """
            config: {edition: 3}
            streams:
              cells:
                query: SELECT _id AS id FROM cells WHERE x IN subscription.parameter('x') AND y IN subscription.parameter('y')
            """;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ExpensiveRequestIT() {
        super(1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory).setNodeOptions(index -> ProcessOptions.ofJvmOptions("-Xmx512m"));
    }

    @BeforeAll
    void deployGridRules() {
        cluster.getAdmin().deployRules(GRID_RULE_SET, GRID_RULES);
        cluster.waitUntilServing(TIMEOUT);
    }

    @Test
    void survivesManyConnectionsWithManyBuckets() throws IOException {
        var responses = IntStream.range(0, 327)
                .mapToObj(index -> requestStream("ben", createGridRequest(100 * index, 99)))
                .toList();

        await().atMost(TIMEOUT)
                .until(() -> responses.stream()
                        .anyMatch(
                                response -> response.isDone() && response.join().statusCode() == 429));

        confirmEdit();
        for (var response : responses) {
            if (!response.cancel(true)) {
                response.join().body().close();
            }
        }
    }

    @Test
    void refusesLargeRequestsOfNestedArrays() {
        String body = "{\"a\": [%s]}"
                .formatted(String.join(",", Collections.nCopies(66_000, "[".repeat(30) + "]".repeat(30))));

        var responses = IntStream.range(0, 4)
                .mapToObj(index -> requestStream("user" + index, body))
                .toList();

        assertThat(responses).allMatch(response -> response.join().statusCode() == 400);
        confirmEdit();
    }

    @Test
    void showsUserWithTooManyBucketsToOperator() {
        assertThat(requestStream("cleo", createGridRequest(0, 101)).join().statusCode())
                .isEqualTo(500);

        assertThat(cluster.getAdmin().getStatus().path("problems").toString()).contains("cleo", "Rule 'cells'");
        assertThat(cluster.getAdmin()
                        .sendRequest("GET", "/admin/clients?user=cleo", null)
                        .path("diagnosis")
                        .toString())
                .contains("Rule 'cells'");
    }

    private CompletableFuture<HttpResponse<InputStream>> requestStream(String userId, String body) {
        return client.sendAsync(
                createRequest(GRID_RULE_SET, userId, "sync/stream")
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofInputStream());
    }

    /** Returns a request for 100 buckets in each of {@code columnCount} columns. */
    private static String createGridRequest(int firstColumn, int columnCount) {
        Map<String, List<Integer>> parameters = Map.of(
                "x",
                        IntStream.range(firstColumn, firstColumn + columnCount)
                                .boxed()
                                .toList(),
                "y", IntStream.range(0, 100).boxed().toList());
        return Json.encode(Map.of(
                        "streams",
                        Map.of("subscriptions", List.of(Map.of("stream", "cells", "parameters", parameters)))))
                .toUtf8();
    }
}
