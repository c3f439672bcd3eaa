package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.integration.CommandResult;
import io.sentinelsync.integration.sdk.BrowserPage;
import io.sentinelsync.localcluster.JsonAdminClient;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Starts each test with a healthy cluster of three nodes, and the dashboard of node-3 open in a browser. */
abstract class DashboardFixture extends FaultClusterFixture {
    static final int DASHBOARD_NODE = 2;

    /** Has the characters of Base64 that are special in a URL. */
    static final String READ_ONLY_TOKEN = "read+only/token+of+this+test==";

    Path directory;
    BrowserPage page;

    DashboardFixture() {
        super(3);
    }

    @Override
    LocalClusterSettings createSettings(Path clusterDirectory) throws IOException {
        directory = clusterDirectory;
        return super.createSettings(clusterDirectory).addConfigEditor((index, config) -> {
            config.withObjectProperty("source").put("retention", "10m");
            // The health of a test cluster must not depend on the disk of the machine.
            config.withObjectProperty("admin").put("min_free_disk_percent", 0).put("read_only_token", READ_ONLY_TOKEN);
        });
    }

    @BeforeAll
    void startBrowser() throws IOException {
        page = new BrowserPage(directory.resolve("browser.log"));
    }

    @BeforeEach
    void openDashboard() {
        cluster.getAdmin()
                .waitForStatus(TIMEOUT, status -> status.path("problems").isEmpty());
        page.callMethod("setViewportSize", Map.of("width", 1280, "height", 900));
        page.callMethod("goto", "about:blank");
        page.callMethod(
                "goto",
                getAdminUrl(DASHBOARD_NODE) + "/#token="
                        + cluster.getDescriptor().adminToken());
        page.waitForText("#health", "healthy");
    }

    @AfterAll
    void stopBrowser() {
        Optional.ofNullable(page).ifPresent(BrowserPage::close);
    }

    String getAdminUrl(int nodeIndex) {
        return cluster.getDescriptor().nodes().get(nodeIndex).adminUrl();
    }

    JsonAdminClient createAdminClient(int nodeIndex) {
        ClusterDescriptor descriptor = cluster.getDescriptor();
        return new JsonAdminClient(List.of(URI.create(getAdminUrl(nodeIndex))), descriptor.adminToken(), null);
    }

    String runOnCluster(String arguments) throws IOException {
        return CommandResult.runCommand(arguments + " --directory " + directory);
    }

    /** Requires that {@code client inspect} and the dashboard both show {@code expectedParts} for the user. */
    void checkInspection(String userId, String... expectedParts) throws IOException {
        page.callMethod("fill", "#user-id", userId);
        page.callMethod("press", "#user-id", "Enter");
        page.waitForText("#user", "Diagnosis for " + userId);
        page.waitForText("#user", expectedParts);
        assertThat(runOnCluster("client inspect --user " + userId)).contains(expectedParts);
    }
}
