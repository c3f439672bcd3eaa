package io.sentinelsync.gateway.transport;

import static com.google.common.base.Preconditions.checkState;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request's rule set, and its path below that rule set's endpoint. */
record RequestPath(String ruleSet, String route) {
    static final String SYNC_STREAM = "/sync/stream";
    private static final Pattern PATH = Pattern.compile("(?:/rule-sets/([^/?]+))?([^?]*).*", Pattern.DOTALL);

    static RequestPath parse(String uri) {
        Matcher matcher = PATH.matcher(uri);
        checkState(matcher.matches(), "The path pattern does not match uri=%s", uri);
        return new RequestPath(Objects.requireNonNullElse(matcher.group(1), "default"), matcher.group(2));
    }
}
