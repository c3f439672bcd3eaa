package io.sentinelsync.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.integration.sdk.FieldOpsExample;
import io.sentinelsync.integration.sdk.SdkClient;
import io.sentinelsync.localcluster.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SetupIT extends ExampleClusterFixture {
    private final HttpClient client = HttpClient.newHttpClient();

    SetupIT() {
        super(2);
    }

    @Test
    void separatesRuleSetsOfOneAudienceByClaimAndDescribesEveryMetric() throws Exception {
        String deploy =
                "rules deploy " + Files.writeString(directory.resolve("rules.yaml"), FieldOpsExample.readRules());
        // The connected client's token lacks the claim.
        assertThat(CommandResult.runFailingCommand(deploy
                        + " --audience default --audience mobile --required-claim app_metadata.region=south --directory "
                        + directory))
                .contains("DEPLOYMENT_HELD");
        runOnCluster("rules migrate confirm");
        String northRules = FieldOpsExample.readRules()
                .replace("edition: 3", "edition: 3\n  audience: default\n  required_claim: app_metadata.region=north");
        runOnCluster("rules deploy --rule-set north " + Files.writeString(directory.resolve("north.yaml"), northRules));
        // A deployment that names no policy keeps the current one.
        cluster.getAdmin().deployRules("default", FieldOpsExample.readRules());
        JsonNode stream = cluster.getAdmin().getActiveStream("default");
        assertThat(stream.path("audiences")).map(JsonNode::asText).containsExactly("default", "mobile");
        assertThat(stream.path("requiredClaim").asText()).isEqualTo("app_metadata.region=south");

        String northUrl = example.getSyncUrl(0) + "/rule-sets/north";
        try (SdkClient north = SdkClient.start(
                Files.createDirectory(directory.resolve("north")),
                northUrl,
                issueToken("default", "north"),
                example.getBackendUrl(),
                SdkClient.Options.HTTP)) {
            FieldOpsExample.confirmNotesEdit(north, "north");
        }
        assertThat(requestCheckpoint("", "mobile", "south").statusCode()).isEqualTo(200);
        assertThat(requestCheckpoint("", "default", "south").statusCode()).isEqualTo(200);
        assertThat(requestCheckpoint("", "default", "north").body())
                .contains("lacks the claim app_metadata.region=south");
        assertThat(requestCheckpoint("/rule-sets/north", "default", "south").statusCode())
                .isEqualTo(401);
        assertThat(requestCheckpoint("/rule-sets/north", "mobile", "north").statusCode())
                .isEqualTo(401);
        // The Dart SDK omits the rule set's name.
        assertThat(requestCheckpoint("/rule-sets", "default", "north").statusCode())
                .isEqualTo(200);

        checkMetrics();
    }

    private void checkMetrics() throws IOException, InterruptedException {
        var metrics = new StringBuilder();
        for (var node : cluster.getDescriptor().nodes()) {
            metrics.append(sendRequest(
                            node.adminUrl() + "/metrics",
                            cluster.getDescriptor().adminToken())
                    .body());
        }
        assertThat(findMatches("(?m)^# HELP (\\w+) +\\S", metrics))
                .as("metrics with help text; add a missing one to metric-help.properties")
                .containsAll(findMatches("(?m)^# TYPE (\\w+)", metrics));
        assertThat(findMatches("(?m)^(\\w+)", metrics))
                .containsAll(findMatches("(\\w+)\\{job=", Files.readString(Path.of("../../deploy/grafana.json"))));
    }

    private static List<String> findMatches(String pattern, CharSequence text) {
        List<String> matches = Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
        assertThat(matches).as(pattern).isNotEmpty();
        return matches;
    }

    private HttpResponse<String> requestCheckpoint(String path, String audience, String region)
            throws IOException, InterruptedException {
        return sendRequest(
                example.getSyncUrl(0) + path + "/write-checkpoint2.json?client_id=test", issueToken(audience, region));
    }

    private HttpResponse<String> sendRequest(String url, String token) throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(URI.create(url))
                        .header("Authorization", "Bearer " + token)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private String issueToken(String audience, String region) {
        return new TokenIssuer(cluster.getDescriptor().signingKey())
                .issueToken(
                        "ana",
                        audience,
                        Map.of("app_metadata", Map.of("region", region)),
                        TokenIssuer.DEFAULT_LIFETIME);
    }
}
