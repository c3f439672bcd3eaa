package io.sentinelsync.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RequestLine;
import io.sentinelsync.rules.RulesError;
import io.sentinelsync.sentinel.SentinelError;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates admin requests and maps them to blocking handlers. Thread-safe. */
public final class AdminRouter {
    private static final Logger LOG = LoggerFactory.getLogger(AdminRouter.class);
    private static final Splitter SEGMENTS = Splitter.on('/').omitEmptyStrings();
    private static final Pattern BEARER_SCHEME = Pattern.compile("^Bearer +", Pattern.CASE_INSENSITIVE);
    private static final Map<Integer, List<ErrorCode>> CODES_BY_STATUS = Map.of(
            400,
                    List.of(
                            CoreError.INVALID_ARGUMENT,
                            CoreError.MALFORMED_DATA,
                            CoreError.UNKNOWN_FORMAT_VERSION,
                            RulesError.INVALID_RULES,
                            ClusterError.METADATA_RESTORE_REFUSED),
            401, List.of(ServerError.UNAUTHORIZED),
            403, List.of(ServerError.READ_ONLY_TOKEN),
            404, List.of(ServerError.NOT_FOUND, ClusterError.NODE_NOT_FOUND),
            409,
                    List.of(
                            ServerError.MIGRATION_CONFLICT,
                            SentinelError.SOURCE_OWNED,
                            SentinelError.SOURCE_MISMATCH,
                            SentinelError.SOURCE_EMPTY,
                            SentinelError.MEMBERSHIP_OUTDATED,
                            ClusterError.NODE_REMOVAL_REFUSED),
            500, List.of(CoreError.INTERNAL_ERROR));

    /** A handler's result that is not JSON. */
    record Response(int status, String contentType, Bytes body) {
        static Response fromFailure(ServiceException failure) {
            int status = CODES_BY_STATUS.entrySet().stream()
                    .filter(entry ->
                            entry.getValue().stream().anyMatch(code -> ServiceException.hasCode(failure, code)))
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(503);
            return fromJson(
                    status, Map.of("error", Map.of("code", failure.getCode(), "message", failure.getMessage())));
        }

        static Response fromJson(int status, Object value) {
            return new Response(status, "application/json", Json.encode(value));
        }
    }

    /** What a request's token allows for the request's method. */
    enum Access {
        GRANTED,
        NO_VALID_TOKEN,
        READ_ONLY;

        ServiceException createRefusal() {
            return this == READ_ONLY
                    ? new ServiceException(
                            ServerError.READ_ONLY_TOKEN,
                            "admin.read_only_token allows only GET requests. Remedy: use admin.token.")
                    : new ServiceException(
                            ServerError.UNAUTHORIZED,
                            "The header `Authorization: Bearer <admin.token>` is missing or wrong.");
        }
    }

    private record Route(List<String> segments, boolean isPublic, Function<AdminRequest, ?> handler) {
        boolean matchesPath(List<String> path) {
            return path.size() == segments.size()
                    && IntStream.range(0, path.size())
                            .allMatch(index -> segments.get(index).startsWith(":")
                                    || segments.get(index).equals(path.get(index)));
        }
    }

    private final List<String> tokens;
    private final List<String> readOnlyTokens;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final List<Route> startupRoutes = new CopyOnWriteArrayList<>();
    private volatile boolean isComplete;

    public AdminRouter(List<String> tokens, List<String> readOnlyTokens) {
        this.tokens = tokens;
        this.readOnlyTokens = readOnlyTokens;
    }

    /** Adds a route such as {@code "POST /admin/streams/:id/resnapshot"}. A result other than a {@link Response} is sent as JSON. */
    public void addRoute(String pattern, Function<AdminRequest, ?> handler) {
        routes.add(new Route(SEGMENTS.splitToList(pattern), false, handler));
    }

    /** Adds a route that answers until {@link #addRoute} replaces it. */
    void addStartupRoute(String pattern, Function<AdminRequest, ?> handler) {
        startupRoutes.add(new Route(SEGMENTS.splitToList(pattern), false, handler));
    }

    /** Adds a route that answers with an empty JSON object. */
    void addCommand(String pattern, Consumer<AdminRequest> handler) {
        addRoute(pattern, request -> {
            handler.accept(request);
            return Map.of();
        });
    }

    /** Adds a route that needs no token, and so must reveal nothing about the cluster. */
    void addPublicRoute(String pattern, Function<AdminRequest, ?> handler) {
        routes.add(new Route(SEGMENTS.splitToList(pattern), true, handler));
    }

    /** Declares that all routes are added. Until then, an unknown route means that the node is starting. */
    public void markComplete() {
        isComplete = true;
    }

    Access checkAccess(HttpRequest request) {
        byte[] authorization = BEARER_SCHEME
                .matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""))
                .replaceFirst("Bearer ")
                .getBytes(UTF_8);
        if (matchesToken(authorization, tokens)) {
            return Access.GRANTED;
        }
        if (!matchesToken(authorization, readOnlyTokens)) {
            return Access.NO_VALID_TOKEN;
        }
        return List.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS).contains(request.method())
                ? Access.GRANTED
                : Access.READ_ONLY;
    }

    private static boolean matchesToken(byte[] authorization, List<String> tokens) {
        return tokens.stream()
                .anyMatch(token -> MessageDigest.isEqual(("Bearer " + token).getBytes(UTF_8), authorization));
    }

    Response handleRequest(HttpRequest request, Access access, Bytes body) {
        try {
            Object result = invokeRoute(RequestLine.parse(request), access, body);
            return result instanceof Response response ? response : Response.fromJson(200, result);
        } catch (RuntimeException e) {
            Throwable cause = ServiceException.unwrapFailure(e);
            Response response = Response.fromFailure(
                    cause instanceof IllegalArgumentException
                            ? new ServiceException(CoreError.INVALID_ARGUMENT, String.valueOf(cause.getMessage()))
                            : ServiceException.from(e));
            if (response.status() == 500) {
                LOG.error("An admin request failed", e);
            }
            return response;
        }
    }

    private Object invokeRoute(RequestLine line, Access access, Bytes body) {
        List<String> path = SEGMENTS.splitToList(line.method() + " " + line.path());
        Optional<Route> match = Stream.concat(routes.stream(), startupRoutes.stream())
                .filter(route -> route.matchesPath(path))
                .findFirst();
        if (match.isEmpty() && !isComplete) {
            throw new ServiceException(ServerError.NODE_STARTING, "This node has not joined its cluster yet.");
        }
        if (access != Access.GRANTED && !match.map(Route::isPublic).orElse(false)) {
            throw access.createRefusal();
        }
        Route route = match.orElseThrow(() -> new ServiceException(
                ServerError.NOT_FOUND, "No route for %s %s.".formatted(line.method(), line.path())));
        Map<String, String> parameters = new HashMap<>();
        line.queryParameters().forEach((name, values) -> parameters.put(name, values.get(0)));
        for (int index = 0; index < path.size(); index++) {
            if (route.segments().get(index).startsWith(":")) {
                parameters.put(route.segments().get(index).substring(1), path.get(index));
            }
        }
        return route.handler().apply(new AdminRequest(parameters, body, access == Access.GRANTED));
    }
}
