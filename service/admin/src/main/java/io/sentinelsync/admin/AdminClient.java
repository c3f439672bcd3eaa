package io.sentinelsync.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.UrlEscapers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sentinelsync.admin.AdminMessages.Outcome;
import io.sentinelsync.admin.AdminMessages.ResnapshotConfirmation;
import io.sentinelsync.admin.AdminMessages.RestoreResult;
import io.sentinelsync.admin.AdminMessages.SourceMove;
import io.sentinelsync.admin.AdminMessages.Takeover;
import io.sentinelsync.cluster.ClusterEvent;
import io.sentinelsync.control.backup.ClusterBackup;
import io.sentinelsync.control.clients.ClientPage;
import io.sentinelsync.control.migration.DeploymentPlan;
import io.sentinelsync.control.migration.MigrationCommand;
import io.sentinelsync.control.migration.RuleSets.CommandResult;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.control.verify.VerificationReport;
import io.sentinelsync.control.verify.VerificationService;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.HttpCaller;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Urls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A blocking, thread-safe client of the admin API. Each request goes to the first node that answers a probe. That node
 * can run another release: a field that it omits is null or zero unless its record has a default, and an enum constant
 * that this release lacks is null. Methods with a {@code type} also accept {@link JsonNode}, which keeps every field.
 */
public class AdminClient {
    /** A node plans a deployment by reading the source, and repeats that during a failover. */
    protected static final Duration DEPLOYMENT_TIMEOUT = Duration.ofMinutes(2);

    /** Exceeds the time after which the node abandons a backup. */
    private static final Duration BACKUP_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final long PROBE_STAGGER_MILLIS = 200;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final ObjectMapper RESPONSE_MAPPER =
            Json.MAPPER.copy().enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_AS_NULL);

    private final List<URI> urls;
    private final HttpCaller caller;
    private volatile int preferredIndex;

    public AdminClient(List<URI> urls, String token, @Nullable SSLContext tls) {
        this(HttpCaller.DEFAULT.withTls(tls).withBearerToken(token), List.copyOf(urls));
    }

    public AdminClient(ClusterDescriptor cluster) {
        this(
                cluster.nodes().stream()
                        .map(node -> URI.create(node.adminUrl()))
                        .toList(),
                cluster.adminToken(),
                cluster.createAdminTlsContext());
    }

    private AdminClient(HttpCaller caller, List<URI> urls) {
        this.urls = urls;
        this.caller = caller;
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
        return new AdminClient(caller, List.of(findLiveUrl()));
    }

    /**
     * Returns a client that also uses the admin URLs of the nodes in {@code status}, except those to which the token would
     * travel with less protection than to the given URLs.
     */
    public AdminClient withClusterUrls(ClusterStatus status) {
        Stream<URI> reportedUrls = status.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .flatMap(report -> Stream.ofNullable(report.adminUrl()))
                .map(URI::create)
                .filter(reported -> urls.stream()
                        .anyMatch(given -> given.getScheme().equalsIgnoreCase(reported.getScheme())
                                && Urls.isPlainTextBeyondLoopback(given) == Urls.isPlainTextBeyondLoopback(reported)));
        return new AdminClient(
                caller, Stream.concat(urls.stream(), reportedUrls).distinct().toList());
    }

    /** Polls the status until it lacks {@code nodeId}. Fails once no node has answered for {@code silenceTimeout}. */
    public void waitForRemoval(String nodeId, Duration silenceTimeout) {
        while (true) {
            ClusterStatus status;
            try {
                status = waitForStatus(ClusterStatus.class, silenceTimeout, any -> true);
            } catch (ServiceException e) {
                throw new ServiceException(
                        LaunchError.ADMIN_UNAVAILABLE, """
                        No node at %s has answered for %d s, so it is unknown whether nodeId=%s has left. The removal \
                        needs no further command. Remedy: run `status` with the URL of another node.\
                        """.formatted(urls, silenceTimeout.toSeconds(), nodeId), e);
            }
            if (status.nodes().stream().noneMatch(node -> node.id().value().equals(nodeId))) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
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

    public ClusterStatus fetchStatus() {
        return fetchStatus(ClusterStatus.class);
    }

    public <T> T fetchStatus(Class<T> type) {
        return sendRequest(findRunningUrl(), "GET", formatPath("status"), null, STATUS_TIMEOUT, type);
    }

    public List<ClusterEvent> listEvents() {
        return List.of(sendRequest(
                findRunningUrl(), "GET", formatPath("events"), null, REQUEST_TIMEOUT, ClusterEvent[].class));
    }

    /** Returns a {@code StatusCollector.UserStatus}. */
    public <T> T inspectUser(String userId, Class<T> type) {
        return sendRequest("GET", "/admin/clients?user=" + URLEncoder.encode(userId, UTF_8), null, type);
    }

    /** Returns the first page if {@code cursor} is null. */
    public ClientPage listStaleClients(Duration staleFor, int limit, @Nullable String cursor) {
        return sendRequest(
                "GET",
                "/admin/clients?staleForSeconds=%d&limit=%d%s"
                        .formatted(
                                staleFor.toSeconds(),
                                limit,
                                cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, UTF_8)),
                null,
                ClientPage.class);
    }

    /** Fails with NOT_FOUND on a node of a release before 0.3.0. */
    public DeploymentPlan planDeployment(String ruleSet, DeployRequest request) {
        return sendRequest(
                "POST", formatPath("rule-sets", ruleSet, "plan"), request, DEPLOYMENT_TIMEOUT, DeploymentPlan.class);
    }

    /** Sends {@code plannedMethod} in the query, because nodes before 0.7.0 refuse an unknown field of the body. */
    public DeployResult deployRules(String ruleSet, DeployRequest request, DeploymentPlan.Method plannedMethod) {
        // No method is costlier than a migration, so it is the default.
        String query = plannedMethod == DeploymentPlan.Method.MIGRATION ? "" : "?plannedMethod=" + plannedMethod;
        return sendRequest(
                "PUT", formatPath("rule-sets", ruleSet) + query, request, DEPLOYMENT_TIMEOUT, DeployResult.class);
    }

    public CommandResult controlMigration(String ruleSet, MigrationCommand command) {
        return sendRequest(
                "POST",
                formatPath("rule-sets", ruleSet, "migration"),
                command,
                DEPLOYMENT_TIMEOUT,
                CommandResult.class);
    }

    public Outcome confirmRestore(String ruleSet) {
        return sendRequest("POST", formatPath("rule-sets", ruleSet, "confirm-restore"), null, Outcome.class);
    }

    /** The result has a message only if the source has not recorded the deletion. */
    public Outcome deleteRuleSet(String ruleSet) {
        return sendRequest("DELETE", formatPath("rule-sets", ruleSet), null, Outcome.class);
    }

    /** {@code action} is resnapshot, end-reload-wait, pause, resume or expire-history. */
    public Outcome controlStream(String stream, String action) {
        return sendRequest("POST", formatPath("streams", stream, action), null, Outcome.class);
    }

    /** {@code action} is activate, drain or remove. */
    public void controlNode(String nodeId, String action) {
        sendRequest("POST", formatPath("nodes", nodeId, action), null, Outcome.class);
    }

    public VerificationReport startVerification(String stream, VerificationService.Options options) {
        return sendRequest("POST", formatPath("streams", stream, "verify"), options, VerificationReport.class);
    }

    /** Only the node that started the verification knows it; see {@link #selectLiveNode}. */
    public VerificationReport fetchVerification(String id) {
        return sendRequest("GET", formatPath("verifications", id), null, VerificationReport.class);
    }

    public void takeOverSource(Takeover request) {
        sendRequest("POST", formatPath("take-over"), request, Outcome.class);
    }

    public Outcome moveSource(SourceMove request) {
        return sendRequest("POST", formatPath("source", "move"), request, Outcome.class);
    }

    public Outcome confirmResnapshot(ResnapshotConfirmation request) {
        return sendRequest("POST", formatPath("source", "confirm-resnapshot"), request, Outcome.class);
    }

    public ClusterBackup.Result createBackup() {
        return sendRequest("POST", formatPath("backup"), null, BACKUP_TIMEOUT, ClusterBackup.Result.class);
    }

    /** Returns JSON, because a backup must keep the fields that this release does not know. */
    public JsonNode exportMetadata() {
        return sendRequest(findRunningUrl(), "GET", formatPath("metadata"), null, REQUEST_TIMEOUT, JsonNode.class);
    }

    /** {@code versions} selects the version to restore, by rule set. */
    public RestoreResult restoreMetadata(JsonNode export, Map<String, Integer> versions) {
        String entries = versions.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining(","));
        return sendRequest(
                "PUT",
                formatPath("metadata") + "?versions=" + URLEncoder.encode(entries, StandardCharsets.UTF_8),
                export,
                RestoreResult.class);
    }

    /** Polls the status, through failures, until it satisfies {@code condition}, and returns it. */
    public <T> T waitForStatus(Class<T> type, Duration timeout, Predicate<T> condition) {
        long startNanos = System.nanoTime();
        String lastResult;
        do {
            try {
                T status = fetchStatus(type);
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

    /** Returns the path under {@code /admin} with each of {@code segments} escaped. */
    public static String formatPath(String... segments) {
        return Arrays.stream(segments)
                .map(UrlEscapers.urlPathSegmentEscaper()::escape)
                .collect(Collectors.joining("/", "/admin/", ""));
    }

    protected <T> T sendRequest(String method, String path, @Nullable Object body, Class<T> type) {
        return sendRequest(method, path, body, REQUEST_TIMEOUT, type);
    }

    /** Sends {@code body} as JSON, once. An error response becomes a {@link ServiceException} with the server's code. */
    protected <T> T sendRequest(String method, String path, @Nullable Object body, Duration timeout, Class<T> type) {
        return sendRequest(findLiveUrl(), method, path, body, timeout, type);
    }

    private <T> T sendRequest(
            URI url, String method, String path, @Nullable Object body, Duration timeout, Class<T> type) {
        Bytes json = body == null ? Bytes.EMPTY : Json.encode(body);
        HttpCaller.Response response = joinResponse(caller.sendRequest(method, url.resolve(path), json, timeout), url);
        JsonNode result = Json.decode(response.body(), JsonNode.class);
        if (response.status() != 200) {
            throw new ServiceException(
                    result.at("/error/code")::asText,
                    result.at("/error/message").asText());
        }
        return RESPONSE_MAPPER.convertValue(result, type);
    }

    /** Falls back to a node that is still waiting for a quorum, which answers status, event and export requests. */
    private URI findRunningUrl() {
        var startingUrl = new AtomicReference<@Nullable URI>();
        try {
            return findLiveUrl(startingUrl::set);
        } catch (ServiceException e) {
            return Optional.ofNullable(startingUrl.get()).orElseThrow(() -> e);
        }
    }

    private URI findLiveUrl() {
        return findLiveUrl(url -> {});
    }

    private URI findLiveUrl(Consumer<URI> onStartingNode) {
        var liveIndex = new CompletableFuture<Integer>();
        probeUrls(preferredIndex, urls.size(), liveIndex, onStartingNode)
                .exceptionally(liveIndex::completeExceptionally);
        int index = joinResponse(liveIndex, urls);
        preferredIndex = index;
        return urls.get(index);
    }

    /** Probes {@code count} URLs from {@code index}, starting each when the previous one has failed or is slow. */
    private CompletableFuture<Boolean> probeUrls(
            int index, int count, CompletableFuture<Integer> liveIndex, Consumer<URI> onStartingNode) {
        if (count == 0 || liveIndex.isDone()) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> probe = caller.sendRequest(
                        "GET", urls.get(index).resolve("/probes/startup"), Bytes.EMPTY, PROBE_TIMEOUT)
                .thenApply(response -> {
                    if (response.status() != 200) {
                        onStartingNode.accept(urls.get(index));
                        throw new ServiceException(
                                LaunchError.ADMIN_UNAVAILABLE, "the node has not joined a cluster yet");
                    }
                    return liveIndex.complete(index);
                });
        return probe.exceptionally(failure -> false)
                .completeOnTimeout(false, PROBE_STAGGER_MILLIS, TimeUnit.MILLISECONDS)
                .thenCompose(unused -> probeUrls((index + 1) % urls.size(), count - 1, liveIndex, onStartingNode))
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
