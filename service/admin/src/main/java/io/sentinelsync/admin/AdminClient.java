package io.sentinelsync.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A blocking, thread-safe client of the admin API. Each request goes to the first node that answers a probe. */
public final class AdminClient {
    /** A node plans a deployment by reading the source, and repeats that during a failover. */
    public static final Duration DEPLOYMENT_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final long PROBE_STAGGER_MILLIS = 200;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final List<URI> urls;
    private final String token;
    private final HttpClient client;
    private volatile int preferredIndex;

    public AdminClient(List<URI> urls, String token, @Nullable SSLContext tls) {
        this.urls = List.copyOf(urls);
        this.token = token;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        this.client = (tls == null ? builder : builder.sslContext(tls)).build();
    }

    private AdminClient(URI url, String token, HttpClient client) {
        this.urls = List.of(url);
        this.token = token;
        this.client = client;
    }

    /** Returns a context that trusts the PEM certificates {@code authority}, or the default context. */
    public static SSLContext createTlsContext(@Nullable String authority) {
        try {
            if (authority == null) {
                return SSLContext.getDefault();
            }
            SslContextBuilder builder = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(new ByteArrayInputStream(authority.getBytes(UTF_8)));
            return ((JdkSslContext) builder.build()).context();
        } catch (IOException | NoSuchAlgorithmException e) {
            throw ServiceException.from(e);
        }
    }

    /** Returns a client of one live node, for a sequence of requests about state that only that node has. */
    public AdminClient selectLiveNode() {
        return new AdminClient(findLiveUrl(), token, client);
    }

    /** Returns whether any node has finished starting. */
    public boolean isReachable() {
        try {
            findLiveUrl();
            return true;
        } catch (ServiceException e) {
            return false;
        }
    }

    public JsonNode getStatus() {
        return sendRequest("GET", "/admin/status", null, STATUS_TIMEOUT);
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
        return sendRequest("PUT", formatPath("rule-sets", ruleSet), body, DEPLOYMENT_TIMEOUT);
    }

    /**
     * Controls a migration.
     *
     * @param command {@code action} (confirm, set, pause, resume, rollback, abort or finish), {@code percent} for set, and optionally {@code migrationSeconds}
     */
    public void controlMigration(String ruleSet, Map<String, ?> command) {
        sendRequest("POST", formatPath("rule-sets", ruleSet, "migration"), command, DEPLOYMENT_TIMEOUT);
    }

    public void deleteRuleSet(String ruleSet) {
        sendRequest("DELETE", formatPath("rule-sets", ruleSet), null);
    }

    /** Polls the status, through failures, until it satisfies {@code condition}, and returns it. */
    public JsonNode waitForStatus(Duration timeout, Predicate<JsonNode> condition) {
        long startNanos = System.nanoTime();
        String lastResult;
        do {
            try {
                JsonNode status = getStatus();
                if (condition.test(status)) {
                    return status;
                }
                lastResult = status.toString();
            } catch (ServiceException e) {
                lastResult = e.getMessage();
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        } while (System.nanoTime() - startNanos < timeout.toNanos());
        throw new ServiceException(
                LaunchError.STATUS_TIMEOUT,
                "The expected status was not reached in %d s. Last result: %s"
                        .formatted(timeout.toSeconds(), lastResult));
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

    /** Returns the path under {@code /admin} with each of {@code segments} escaped. */
    public static String formatPath(String... segments) {
        return Arrays.stream(segments)
                .map(UrlEscapers.urlPathSegmentEscaper()::escape)
                .collect(Collectors.joining("/", "/admin/", ""));
    }

    public JsonNode sendRequest(String method, String path, @Nullable Object body) {
        return sendRequest(method, path, body, REQUEST_TIMEOUT);
    }

    /** Sends {@code body} as JSON, once. An error response becomes a {@link ServiceException} with the server's code. */
    public JsonNode sendRequest(String method, String path, @Nullable Object body, Duration timeout) {
        URI url = findLiveUrl();
        HttpRequest request = HttpRequest.newBuilder(url.resolve(path))
                .timeout(timeout)
                .header("Authorization", "Bearer " + token)
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(
                                        Json.encode(body).toArray()))
                .build();
        HttpResponse<byte[]> response =
                joinResponse(client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()), url);
        JsonNode result = Json.decode(Bytes.wrap(response.body()), JsonNode.class);
        if (response.statusCode() != 200) {
            throw new ServiceException(
                    result.at("/error/code")::asText,
                    result.at("/error/message").asText());
        }
        return result;
    }

    private URI findLiveUrl() {
        var liveIndex = new CompletableFuture<Integer>();
        probeUrls(preferredIndex, urls.size(), liveIndex).exceptionally(liveIndex::completeExceptionally);
        int index = joinResponse(liveIndex, urls);
        preferredIndex = index;
        return urls.get(index);
    }

    /** Probes {@code count} URLs from {@code index}, starting each when the previous one has failed or is slow. */
    private CompletableFuture<Boolean> probeUrls(int index, int count, CompletableFuture<Integer> liveIndex) {
        if (count == 0 || liveIndex.isDone()) {
            return CompletableFuture.completedFuture(false);
        }
        HttpRequest request = HttpRequest.newBuilder(urls.get(index).resolve("/probes/startup"))
                .timeout(PROBE_TIMEOUT)
                .build();
        CompletableFuture<Boolean> probe = client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .thenApply(response -> {
                    if (response.statusCode() != 200) {
                        throw new ServiceException(
                                LaunchError.ADMIN_UNAVAILABLE, "the node has not joined a cluster yet");
                    }
                    return liveIndex.complete(index);
                });
        return probe.exceptionally(failure -> false)
                .completeOnTimeout(false, PROBE_STAGGER_MILLIS, TimeUnit.MILLISECONDS)
                .thenCompose(unused -> probeUrls((index + 1) % urls.size(), count - 1, liveIndex))
                .thenCombine(probe, Boolean::logicalOr);
    }

    private static <T> T joinResponse(CompletableFuture<T> response, Object target) {
        try {
            return response.join();
        } catch (CompletionException e) {
            throw new ServiceException(
                    LaunchError.ADMIN_UNAVAILABLE,
                    "No response from %s: %s".formatted(target, ServiceException.unwrapFailure(e)),
                    e);
        }
    }
}
