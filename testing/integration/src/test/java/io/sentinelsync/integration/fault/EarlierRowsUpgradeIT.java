package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.integration.NodeReleases;
import io.sentinelsync.integration.NodeReleases.Release;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** Upgrades a cluster in which release 0.5.0 has removed rows and a column in place, and so has left them in the buckets' history. */
class EarlierRowsUpgradeIT extends FaultClusterFixture {
    private static final int EMPLOYEE_COUNT = 3000;
    private static final int SECRET_COUNT = 20;
    private static final String WITH_SALARIES = "SELECT _id AS id, name, salary FROM employees";
    private static final String RESTRICTED = "SELECT _id AS id, name FROM employees WHERE secret = 0";
    private static final Pattern BUCKET_NAME = Pattern.compile("[0-9a-f]{12}#employees[^\"~]*]");
    private static final Pattern EMPLOYEE_ID = Pattern.compile("\"object_id\":\"employee-\\d+\"");

    /** Release 0.5.0 restricts this rule set. */
    private static final String EARLIER = "earlier";

    /** This release restricts this rule set, beside nodes of release 0.5.0. */
    private static final String MIXED = "mixed";

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private NodeReleases releases;

    EarlierRowsUpgradeIT() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        releases = new NodeReleases(directory, Release.VERSION_0_5);
        return releases.applyTo(super.createSettings(directory));
    }

    @Test
    void sendsNoRowOrColumnOfEarlierRules() throws IOException {
        IntStream.range(0, 200).forEach(index -> writeNote("note-" + index, "content"));
        database.getCollection("employees")
                .insertMany(IntStream.range(0, EMPLOYEE_COUNT + SECRET_COUNT)
                        .mapToObj(index -> new Document("_id", (index < SECRET_COUNT ? "secret-" : "employee-") + index)
                                .append("secret", index < SECRET_COUNT ? 1 : 0)
                                .append("name", "name")
                                .append("salary", index))
                        .toList());
        deployQuery(EARLIER, WITH_SALARIES);
        deployQuery(MIXED, WITH_SALARIES);
        assertThat(deployQuery(EARLIER, RESTRICTED).path("inPlace").asBoolean()).isTrue();
        assertThat(downloadTwice(EARLIER, 2)).contains("secret-", "salary");
        int noteOperationCount = confirmEdit().operationCount();

        // The first node receives the deployments, and the other two still serve every bucket's whole history.
        upgradeNodes(0);
        checkDownloads(EARLIER, 0);
        assertThat(deployQuery(MIXED, RESTRICTED).path("inPlace").asBoolean()).isTrue();
        checkDownloads(MIXED, 0, 1, 2);
        assertThat(cluster.getAdmin()
                        .sendRequest(
                                "POST",
                                AdminClient.formatPath("rule-sets", EARLIER, "plan"),
                                Map.of("rules", formatRules(RESTRICTED.replace("name", "name, secret"))))
                        .at("/estimate/newBuckets/0/rule")
                        .asText())
                .isEqualTo("employees");

        upgradeNodes(1, 2);
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("featureLevel").asInt() == FeatureLevel.LATEST.value());
        checkDownloads(EARLIER, 0, 1, 2);

        // The bucket keeps its name, and with it the history.
        List<String> bucketNames = listBucketNames(download(EARLIER, 0, List.of()));
        deployQuery(EARLIER, RESTRICTED.replace("name", "name, 1 AS rank"));
        NodeId emptiedNode = listNodes().get(2);
        cluster.killNode(emptiedNode);
        Directories.deleteIfExists(cluster.getDataDirectory(emptiedNode));
        startNodes(List.of(emptiedNode));
        cluster.waitUntilServing(TIMEOUT);
        assertThat(listBucketNames(download(EARLIER, 0, List.of()))).isEqualTo(bucketNames);
        checkDownloads(EARLIER, 0, 1, 2);
        checkDownloads(MIXED, 0, 1, 2);

        requestNodeIndexes = List.of(0, 1, 2);
        assertThat(confirmEdit().operationCount() - noteOperationCount).isLessThan(20);
    }

    private void upgradeNodes(int... nodeIndexes) {
        List<NodeId> nodeIds =
                IntStream.of(nodeIndexes).mapToObj(listNodes()::get).toList();
        nodeIds.forEach(cluster::killNode);
        IntStream.of(nodeIndexes).forEach(releases::selectCurrent);
        startNodes(nodeIds);
        cluster.waitUntilServing(TIMEOUT);
    }

    private JsonNode deployQuery(String ruleSet, String query) {
        JsonNode result = cluster.getAdmin().deployRules(ruleSet, formatRules(query), Map.of());
        await().atMost(TIMEOUT)
                .ignoreException(ServiceException.class)
                .until(
                        () -> cluster.getAdmin().getActiveStream(ruleSet),
                        stream -> stream.path("version").equals(result.path("version"))
                                && stream.path("state").asText().equals("streaming"));
        return result;
    }

    private void checkDownloads(String ruleSet, int... nodeIndexes) {
        for (int nodeIndex : nodeIndexes) {
            String lines = downloadTwice(ruleSet, nodeIndex);
            assertThat(Stream.of("secret-", "salary").filter(lines::contains))
                    .as("ruleSet=%s, nodeIndex=%d", ruleSet, nodeIndex)
                    .isEmpty();
            assertThat(EMPLOYEE_ID
                            .matcher(lines)
                            .results()
                            .map(MatchResult::group)
                            .distinct())
                    .hasSize(EMPLOYEE_COUNT);
        }
    }

    /** Returns the lines for a new client, and for one that reports the position 1 in the same buckets. */
    private String downloadTwice(String ruleSet, int nodeIndex) {
        String lines = download(ruleSet, nodeIndex, List.of());
        return lines + download(ruleSet, nodeIndex, listBucketNames(lines));
    }

    private String download(String ruleSet, int nodeIndex, List<String> bucketsAtPositionOne) {
        requestNodeIndexes = List.of(nodeIndex);
        List<Map<String, String>> buckets = bucketsAtPositionOne.stream()
                .map(name -> Map.of("name", name, "after", "1"))
                .toList();
        HttpRequest request = createRequest(ruleSet, USER_ID, "sync/stream")
                .POST(HttpRequest.BodyPublishers.ofString(Json.encode(Map.of("raw_data", true, "buckets", buckets))
                        .toUtf8()))
                .build();
        HttpResponse<Stream<String>> response = await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> httpClient.send(request, HttpResponse.BodyHandlers.ofLines()),
                        candidate -> candidate.statusCode() == 200);
        try (Stream<String> lines = response.body()) {
            return lines.takeWhile(line -> !line.contains("checkpoint_complete"))
                    .collect(Collectors.joining("\n"));
        }
    }

    private static List<String> listBucketNames(String lines) {
        List<String> names = BUCKET_NAME
                .matcher(lines)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
        assertThat(names).hasSize(1);
        return names;
    }

    private static String formatRules(String query) {
        return "{config: {edition: 3}, streams: {employees: {auto_subscribe: true, query: '%s'}}}".formatted(query);
    }
}
