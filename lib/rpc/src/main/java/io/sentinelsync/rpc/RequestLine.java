package io.sentinelsync.rpc;

import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The method and target of an HTTP request, in the one form that routes are compared with.
 *
 * @param method is GET for a HEAD request, whose response body Netty's codec omits. It is also GET for an OPTIONS request
 *     to a probe, which is HAProxy's default health check
 * @param path is percent-decoded, has no scheme or host, and has no empty segment or trailing slash
 */
public record RequestLine(String method, String path, Map<String, List<String>> queryParameters) {
    /** Proxies and some monitors send the target in absolute form (RFC 9112, section 3.2.2). */
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^https?://[^/?#]*", Pattern.CASE_INSENSITIVE);

    private static final Splitter SEGMENTS = Splitter.on('/').omitEmptyStrings();

    /** Throws {@link IllegalArgumentException} if the target has a malformed percent-encoding. */
    public static RequestLine parse(HttpRequest request) {
        var target = new QueryStringDecoder(
                SCHEME_AND_AUTHORITY.matcher(request.uri()).replaceFirst(""));
        String path = "/" + String.join("/", SEGMENTS.split(target.path()));
        boolean isOptionsProbe = request.method().equals(HttpMethod.OPTIONS)
                && path.contains("/probes/")
                && !request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
        HttpMethod method =
                isOptionsProbe || request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
        return new RequestLine(method.name(), path, target.parameters());
    }
}
