package io.sentinelsync.localcluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Adds requests and responses as plain JSON, for the benchmark and the integration tests. They check the service
 * against its documented field names, so they do not share its records.
 */
public final class JsonAdminClient extends AdminClient {
    public JsonAdminClient(ClusterDescriptor cluster) {
        super(cluster);
    }

    public JsonAdminClient(List<URI> urls, String token, @Nullable SSLContext tls) {
        super(urls, token, tls);
    }

    public JsonNode getStatus() {
        return fetchStatus(JsonNode.class);
    }

    public JsonNode waitForStatus(Duration timeout, Predicate<JsonNode> condition) {
        return waitForStatus(JsonNode.class, timeout, condition);
    }

    /** Returns the status of the stream that {@code ruleSet} serves outside a migration. */
    public JsonNode getActiveStream(String ruleSet) {
        return getStatus()
                .path("streams")
                .valueStream()
                .filter(stream -> stream.path("ruleSet").asText().equals(ruleSet)
                        && stream.path("role").asText().equals("active"))
                .findFirst()
                .orElseThrow(() -> new ServiceException(
                        CoreError.INVALID_ARGUMENT, "ruleSet=%s is not deployed.".formatted(ruleSet)));
    }

    /** Deploys rules with automatic migration at the default pace and returns the stream's ID. */
    public String deployRules(String ruleSet, String rulesText) {
        return deployRules(ruleSet, rulesText, Map.of()).path("streamId").asText();
    }

    /**
     * Deploys rules and returns {@code {streamId, version, changed, warnings}}.
     *
     * @param options any of fileName, audience, migrate, manual, migrationSeconds and retireAfterSeconds
     */
    public JsonNode deployRules(String ruleSet, String rulesText, Map<String, ?> options) {
        Map<String, Object> body = new HashMap<>(options);
        body.put("rules", rulesText);
        return sendRequest("PUT", formatPath("rule-sets", ruleSet), body, DEPLOYMENT_TIMEOUT, JsonNode.class);
    }

    /**
     * Controls a migration.
     *
     * @param command {@code action} (confirm, set, pause, resume, rollback, abort or finish), {@code percent} for set, and optionally {@code migrationSeconds}
     */
    public void controlMigration(String ruleSet, Map<String, ?> command) {
        sendRequest("POST", formatPath("rule-sets", ruleSet, "migration"), command, DEPLOYMENT_TIMEOUT, JsonNode.class);
    }

    public JsonNode sendRequest(String method, String path, @Nullable Object body) {
        return sendRequest(method, path, body, JsonNode.class);
    }

    /** Returns whether {@code status} has no problem other than those that the load or the machine's disk causes. */
    public static boolean hasRecovered(JsonNode status) {
        // A node of feature level 1 has no conditions, and reports none of these problems.
        return status.path("problems").size()
                == status.path("conditions")
                        .valueStream()
                        .filter(condition -> condition
                                .path("code")
                                .asText()
                                .matches("SLOW_CONFIRMATIONS|REQUESTS_FAILING|DISK_NEARLY_FULL"))
                        .count();
    }
}
