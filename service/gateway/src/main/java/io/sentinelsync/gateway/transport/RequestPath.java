package io.sentinelsync.gateway.transport;

import static com.google.common.base.Preconditions.checkState;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's rule set, and its path below that rule set's endpoint.
 *
 * @param ruleSet null if the SDK dropped the name: the Dart SDK resolves a route against the endpoint as a relative URL,
 *     which replaces the last segment unless the endpoint ends with a slash
 */
record RequestPath(@Nullable String ruleSet, String route) {
    static final String SYNC_STREAM = "/sync/stream";
    static final String CHECKPOINT_REQUEST = "/sync/checkpoint-request";
    static final String WRITE_CHECKPOINT = "/write-checkpoint2.json";
    private static final Set<String> SDK_ROUTES = Set.of(SYNC_STREAM, CHECKPOINT_REQUEST, WRITE_CHECKPOINT);
    private static final Pattern PATH = Pattern.compile("(?:/rule-sets(/[^/?]+))?([^?]*).*", Pattern.DOTALL);

    static RequestPath parse(String uri) {
        // Other SDKs append a route to the endpoint, which doubles a trailing slash.
        Matcher matcher = PATH.matcher(uri.replace("//", "/"));
        checkState(matcher.matches(), "The path pattern does not match uri=%s", uri);
        String segment = matcher.group(1);
        String route = matcher.group(2);
        if (segment == null) {
            return new RequestPath("default", route);
        }
        return SDK_ROUTES.contains(segment + route)
                ? new RequestPath(null, segment + route)
                : new RequestPath(segment.substring(1), route);
    }
}
