package io.sentinelsync.gateway.transport;

import static com.google.common.base.Preconditions.checkState;

import io.netty.handler.codec.http.HttpRequest;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.rpc.RequestLine;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's method, its rule set, and its path below that rule set's endpoint.
 *
 * @param ruleSet null if the SDK dropped the name: the Dart SDK resolves a route against the endpoint as a relative URL,
 *     which replaces the last segment unless the endpoint ends with a slash
 */
record RequestPath(String method, @Nullable String ruleSet, String route) {
    static final String SYNC_STREAM = "/sync/stream";
    static final String CHECKPOINT_REQUEST = "/sync/checkpoint-request";
    static final String WRITE_CHECKPOINT = "/write-checkpoint2.json";
    private static final Set<String> SDK_ROUTES = Set.of(SYNC_STREAM, CHECKPOINT_REQUEST, WRITE_CHECKPOINT);
    private static final Pattern PATH = Pattern.compile("(?:/rule-sets(/[^/]+))?(.*)", Pattern.DOTALL);

    static RequestPath parse(HttpRequest request) {
        RequestLine line;
        try {
            line = RequestLine.parse(request);
        } catch (IllegalArgumentException e) {
            throw GatewayError.INVALID_REQUEST.createException("The request target has a malformed percent-encoding.");
        }
        Matcher matcher = PATH.matcher(line.path());
        checkState(matcher.matches(), "The path pattern does not match path=%s", line.path());
        String segment = matcher.group(1);
        String route = matcher.group(2);
        if (segment == null) {
            return new RequestPath(line.method(), "default", route);
        }
        return SDK_ROUTES.contains(segment + route)
                ? new RequestPath(line.method(), null, segment + route)
                : new RequestPath(line.method(), segment.substring(1), route);
    }
}
