package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.simulator.SourceBehavior;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

class DashboardIT extends DashboardFixture {
    @Test
    void namesWrongTokenAndSignsOut() {
        page.callMethod("click", "#sign-out");
        assertThat(page.callMethod("content").asText()).doesNotContain("node-1");
        page.callMethod("reload");

        for (String token : List.of("wrong", "пароль")) {
            submitToken(token);
            page.waitForText("#login", "The admin token is wrong.");
            assertThat(page.readText("#health") + page.readText("#stale")).isEmpty();
            page.callMethod("reload");
        }

        submitToken(cluster.getDescriptor().adminToken());
        page.waitForText("#nodes", "node-1");
    }

    @Test
    void marksFiguresAsStaleWhenItsNodeFreezesOrDies() {
        NodeId nodeId = listNodes().get(DASHBOARD_NODE);
        try {
            cluster.pauseNode(nodeId);
            checkStalePage();
            cluster.resumeNode(nodeId);
            page.waitForText("#nodes [data-key=node-3]", "ready");
            assertThat(page.readText("#stale")).isEmpty();

            cluster.killNode(nodeId);
            checkStalePage();
            page.callMethod("click", "#stale a");
            page.waitForText("#login", "Admin token");
            assertThat(page.callMethod("evaluate", "location.origin").asText()).isEqualTo(getAdminUrl(0));
        } finally {
            cluster.killNode(nodeId);
            startNodes(List.of(nodeId));
        }
    }

    @Test
    void keepsLatencyHistoryOfFailedNodeAndShowsValuesOnHover() {
        NodeId nodeId = listNodes().get(0);
        requestNodeIndexes = List.of(0);
        confirmEdit();
        requestNodeIndexes = List.of(0, 1, 2);
        Instant confirmedAt = Instant.now();
        await().atMost(TIMEOUT)
                .until(() -> readLoadHistory(confirmedAt.plusSeconds(8)).size()
                        > readLoadHistory(confirmedAt.plusSeconds(6)).size());
        List<JsonNode> history = readLoadHistory(confirmedAt.plusSeconds(2));
        assertThat(history)
                .anyMatch(sample -> sample.path("confirmationsPerSecond").asDouble() > 0);

        cluster.killNode(nodeId);
        try {
            assertThat(readLoadHistory(confirmedAt.plusSeconds(2))).isEqualTo(history);
        } finally {
            startNodes(List.of(nodeId));
        }

        // The last point of the p99 line is the last interval with a confirmation.
        await().atMost(TIMEOUT).untilAsserted(() -> {
            JsonNode point = page.callMethod("evaluate", """
                    /([\\d.]+),([\\d.]+)h0$/.exec(document.querySelector('path.p99').getAttribute('d')).slice(1).map(Number)""");
            page.callMethod("hover", "#latency", Map.of("position", Map.of("x", point.get(0), "y", point.get(1))));
            assertThat(page.readText("#latency-values")).containsPattern("p50 [\\d.,]+ ms, p99 [\\d.,]+ ms");
        });
    }

    @Test
    void describesEachPhaseOfRoutineDeployment() throws IOException {
        notes.insertMany(IntStream.range(0, 10_000)
                .mapToObj(index -> new Document("owner", "ben").append("content", "x".repeat(1000)))
                .toList());
        confirmEdit();
        simulator.setBehavior(SourceBehavior.createDefault().withSnapshotReadLimit(0.5));
        cluster.getAdmin()
                .deployRules(
                        RULE_SET,
                        RULES.replace("content FROM", "content, owner FROM"),
                        Map.of("manual", true, "migrationSeconds", 1));
        try {
            page.waitForText("#conditions", "infoSTREAM_SNAPSHOTTING");
            page.waitForText("#health", "healthy");
            simulator.setBehavior(SourceBehavior.createDefault());
            checkProgress("Waiting for the operator at 0% of users");

            cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "set", "percent", 40));
            checkProgress("Waiting for the operator at 40% of users");
            checkProgress("`rules migrate finish --rule-set %s` moves all".formatted(RULE_SET));

            cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "rollback"));
            checkProgress("Rolled back");
        } finally {
            cluster.getAdmin().controlMigration(RULE_SET, Map.of("action", "abort"));
            cluster.getAdmin()
                    .waitForStatus(TIMEOUT, status -> status.path("streams").size() == 1);
        }
    }

    @Test
    void fitsLongTextsOnPhoneAndCountsOmittedRows() throws IOException {
        String ruleSet = "w".repeat(60);
        Document tooDeep = Stream.iterate(new Document(), inner -> new Document("inner", inner))
                .skip(30)
                .findFirst()
                .orElseThrow();
        database.getCollection("drafts")
                .insertMany(IntStream.range(0, 120)
                        .mapToObj(index -> new Document("_id", "<i>" + "w".repeat(300) + index)
                                .append("content", tooDeep)
                                .append("owner", USER_ID))
                        .toList());
        cluster.getAdmin().deployRules(ruleSet, RULES.replace("notes", "drafts"));
        try {
            page.waitForText("#rejected", "<i>www", "Showing 20 of 120.");
            checkInspection("nobody", "Check the user ID");
            assertThat(page.readText("#user")).doesNotContain("rejects");
            checkInspection(USER_ID, "current");
            checkLayout();
        } finally {
            cluster.getAdmin().deleteRuleSet(ruleSet);
        }
    }

    @Test
    void keepsSelectedTextWhenRowsAreAdded() {
        page.callMethod("evaluate", "getSelection().selectAllChildren(document.querySelector('#events td.prose'))");
        String selected = page.callMethod("evaluate", "String(getSelection())").asText();

        cluster.getAdmin().sendRequest("POST", "/admin/nodes/node-2/activate", null);
        page.waitForText("#events", "An operator set nodeId=node-2");

        assertThat(page.callMethod("evaluate", "String(getSelection())").asText())
                .isNotEmpty()
                .isEqualTo(selected);
    }

    @Test
    void showsParametersUnknownSubscriptionsAndLastCheckpointOfUser() throws Exception {
        HttpRequest request = createRequest(RULE_SET, "dana", "sync/stream")
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString("""
                        {"parameters": {"region": "<b>north"}, "streams": {"subscriptions": [{"stream": "ntoes"}]}}"""))
                .build();
        String checkpointId;
        try (InputStream unused = HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            checkInspection("dana", "current", "<b>north", "the rules do not define: \"ntoes\"");
            checkpointId = page.readText("#user [data-label='Last checkpoint']");
        }

        assertThat(checkpointId).matches("[1-9]\\d*");
        checkInspection("dana", "no connection", "closed the connection", "<b>north", "ntoes");
        // A new client's second checkpoint, with its write checkpoint, can follow the page's refresh.
        long lastCheckpointId = cluster.getAdmin()
                .sendRequest("GET", "/admin/clients?user=dana", null)
                .findValue("checkpointId")
                .asLong();
        assertThat(lastCheckpointId).isGreaterThanOrEqualTo(Long.parseLong(checkpointId));
        checkInspection("dana", "no connection", Long.toString(lastCheckpointId));
    }

    @Test
    void showsThatConnectionWaitsForPausedStreamAndClearsResultForBlankUser() throws IOException {
        cluster.getAdmin().sendRequest("POST", "/admin/streams/default/pause", null);
        try {
            checkInspection(USER_ID, "STREAM_PAUSED", "waiting_for_stream");
            assertThat(page.readText("#user [data-label=State]")).isEqualTo("waiting_for_stream");
        } finally {
            cluster.getAdmin().sendRequest("POST", "/admin/streams/default/resume", null);
        }

        page.callMethod("fill", "#user-id", "  ");
        page.callMethod("press", "#user-id", "Enter");
        assertThat(page.readText("#user")).isEmpty();
    }

    @Test
    void listsOfflineClientsInPagesAndThroughRestartOfTheirGateway() throws Exception {
        String metadata = "<img src=x>" + "w".repeat(500);
        int deviceCount = 25;
        requestNodeIndexes = List.of(0);
        for (int index = 0; index < deviceCount; index++) {
            HttpRequest request = createRequest(RULE_SET, "erin", "sync/stream")
                    .version(HttpClient.Version.HTTP_1_1)
                    .POST(HttpRequest.BodyPublishers.ofString("""
                            {"client_id": "device-%d", "app_metadata": {"model": "%s"}}""".formatted(index, metadata)))
                    .build();
            try (Stream<String> lines = HttpClient.newHttpClient()
                    .send(request, HttpResponse.BodyHandlers.ofLines())
                    .body()) {
                assertThat(lines.anyMatch(line -> line.contains("checkpoint_complete")))
                        .isTrue();
            }
        }
        requestNodeIndexes = List.of(0, 1, 2);
        waitForOfflineDevices("erin", deviceCount);

        page.callMethod("fill", "#stale-for", "0");
        page.callMethod("press", "#stale-for", "Enter");
        page.waitForText("#clients", "erin", "model: <img src=x>www", "closed the connection", "Page 1");
        assertThat(page.callMethod("evaluate", "document.images.length").asInt())
                .isZero();
        checkLayout();
        page.callMethod("click", "#clients [data-key=next]");
        page.waitForText("#clients", "Page 2", "device-24");
        page.callMethod("click", "#clients [data-user=erin] >> nth=0");
        page.waitForText("#user", "Diagnosis for erin", "device-0");

        NodeId gateway = listNodes().get(0);
        cluster.killNode(gateway);
        try {
            page.callMethod("press", "#stale-for", "Enter");
            page.waitForText("#clients", "incomplete", "node-1");
            assertThat(runOnCluster("client list --stale-for 0s")).contains("incomplete", "node-1");
        } finally {
            startNodes(List.of(gateway));
        }
        waitForOfflineDevices("erin", deviceCount);
        assertThat(runOnCluster("client list --stale-for 0s")).containsOnlyOnce("device-24");
        assertThat(runOnCluster("client list --stale-for 2h")).contains("Stale clients: 0");
    }

    @Test
    void mergesConditionsAndLinksThemToStreamsThatComeFirst() {
        List<String> ruleSets = List.of("north", "south");
        try {
            for (String ruleSet : ruleSets) {
                cluster.getAdmin().deployRules(ruleSet, RULES);
                page.waitForText("#events", ruleSet);
                cluster.getAdmin().sendRequest("POST", "/admin/streams/%s/pause".formatted(ruleSet), null);
            }

            page.waitForText(
                    "#conditions [data-key^=STREAM_STALLED]", "(north, version 1)", "Likewise 1 more: south v1");
            page.waitForText("#streams tbody tr:last-child", "default v");
            page.waitForText("#events tbody", "north", "south");
            assertThat(page.callMethod(
                                    "evaluate",
                                    "[...document.querySelectorAll(`#events [data-label='Rule set']`)].map((cell) => cell.textContent)")
                            .toString())
                    .contains("south");
            page.callMethod("click", "#conditions [data-key^=STREAM_STALLED] button:last-of-type");
            assertThat(page.readText("#streams tr:focus")).contains("south v1");
        } finally {
            ruleSets.forEach(cluster.getAdmin()::deleteRuleSet);
        }
    }

    @Test
    void dropsResultOfPreviousUserWhileItsNodeIsFrozen() throws IOException {
        checkInspection(USER_ID, "current");
        NodeId nodeId = listNodes().get(DASHBOARD_NODE);
        cluster.pauseNode(nodeId);
        try {
            page.callMethod("fill", "#user-id", "ben");
            page.callMethod("press", "#user-id", "Enter");
            assertThat(page.readText("#user")).isEqualTo("Inspecting ben…");
        } finally {
            cluster.resumeNode(nodeId);
        }
        page.waitForText("#user", "Diagnosis for ben");
    }

    @Test
    void signsInByLinkWithReadOnlyTokenAndShowsTimesInUtc() {
        page.callMethod("click", "#sign-out");
        page.callMethod("goto", getAdminUrl(DASHBOARD_NODE) + "/#token=" + READ_ONLY_TOKEN);

        page.waitForText("#nodes", "node-1");
        page.waitForText("#origin", "UTC");
    }

    @Test
    void showsRollbackOfCompletedChangeInPlace() throws IOException {
        String ruleSet = "east";
        cluster.getAdmin().deployRules(ruleSet, RULES);
        try {
            cluster.getAdmin()
                    .waitForStatus(
                            TIMEOUT,
                            status -> status.path("streams").size() == 2
                                    && status.path("problems").isEmpty());
            cluster.getAdmin().deployRules(ruleSet, RULES.replace("content FROM", "content, owner FROM"));
            cluster.getAdmin()
                    .waitForStatus(
                            TIMEOUT,
                            status -> status.path("streams")
                                    .valueStream()
                                    .anyMatch(stream ->
                                            stream.path("ruleSet").asText().equals(ruleSet)
                                                    && stream.path("version").asInt() == 2
                                                    && !stream.path("migration").isObject()));

            page.waitForText(
                    "#streams tbody tr:has-text('east v2'):not(:has(progress))",
                    "`rules migrate rollback --rule-set east`");
            assertThat(runOnCluster("status")).contains("`rules migrate rollback --rule-set east`");
        } finally {
            cluster.getAdmin().deleteRuleSet(ruleSet);
        }
    }

    /** The page gets a prepared inspection, because only an election that loses a majority raises the IDs above 2^53. */
    @Test
    void showsLargeCheckpointIdAndTextOfUserUnchanged() {
        page.callMethod("evaluate", """
                const fetchOriginal = fetch;
                const inspection = `{"diagnosis": [],
                  "clients": [{"clientId": "tablet", "appMetadata": {"model": "a\\u202Eb", "os": "c"}, "state": "offline"}],
                  "nodes": [{"node": "n", "refusals": [], "pendingRequests": [], "closedConnections": [],
                    "connections": [{"checkpointId":476203882795040768, "buckets": []}]}]}`;
                window.fetch = async (url, options) => url.endsWith('user=+ana+') ? new Response(inspection) : fetchOriginal(url, options);
                true""");

        page.callMethod("fill", "#user-id", " ana ");
        page.callMethod("press", "#user-id", "Enter");

        page.waitForText("#user", "476203882795040768", "model: a\\u202eb, os: c");
    }

    private void checkLayout() {
        for (int width : List.of(360, 768, 1100, 1280)) {
            page.callMethod("setViewportSize", Map.of("width", width, "height", 740));
            assertThat(page.callMethod("evaluate", """
                            [...document.querySelectorAll('td, li, dd, svg, input')]
                              .filter((element) => element.getBoundingClientRect().right > innerWidth
                                || element.matches('td, li') && element.scrollWidth > element.clientWidth + 1)
                              .map((element) => element.outerHTML)"""))
                    .as("elements that overflow at width=%d", width)
                    .isEmpty();
            assertThat(page.callMethod("evaluate", "document.querySelector('svg text').getBoundingClientRect().height")
                            .asDouble())
                    .isGreaterThan(10);
        }
    }

    private void waitForOfflineDevices(String userId, int expectedCount) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.getAdmin()
                                .listStaleClients(Duration.ZERO, 1000, null)
                                .clients())
                        .filteredOn(client ->
                                client.userId().equals(userId) && client.state().equals("offline"))
                        .hasSize(expectedCount));
    }

    private void submitToken(String token) {
        page.callMethod("fill", "#token", token);
        page.callMethod("press", "#token", "Enter");
    }

    private void checkStalePage() {
        page.waitForText("#stale", "Node node-3", "does not answer", "The figures are from", "node-1", "node-2");
        assertThat(page.readText("#health")).isEqualTo("unknown");
        assertThat(page.readText("#nodes")).contains("unreachable").doesNotContain("ready");
        assertThat(page.readText("body")).doesNotContain("TypeError", "TimeoutError");
    }

    private void checkProgress(String description) throws IOException {
        page.waitForText("#streams", description);
        assertThat(page.readText("#streams")).doesNotContain("s left");
        assertThat(runOnCluster("status")).contains(description);
    }

    private List<JsonNode> readLoadHistory(Instant end) {
        return createAdminClient(DASHBOARD_NODE)
                .sendRequest("GET", "/admin/load", null)
                .valueStream()
                .filter(sample -> !Instant.parse(sample.path("time").asText()).isAfter(end))
                .toList();
    }
}
