package io.sentinelsync.core;

import com.google.common.net.InetAddresses;
import java.net.URI;
import okhttp3.HttpUrl;

/**
 * Reads HTTP URLs with the parser of {@link HttpCaller}, without resolving their hosts. {@link URI#getHost} is null for a
 * name with an underscore, as containers have. Each method throws INVALID_ARGUMENT for a URL that is not http or https.
 */
public final class Urls {
    private Urls() {}

    /** Returns the host in lower case. An IPv6 address has no brackets. */
    public static String getHost(URI url) {
        return parseUrl(url).host();
    }

    /** Returns the port, or the scheme's default. */
    public static int getPort(URI url) {
        return parseUrl(url).port();
    }

    /** Returns whether a request to {@code url} can cross a network unencrypted. Only the name localhost counts as loopback. */
    public static boolean isPlainTextBeyondLoopback(URI url) {
        String host = getHost(url);
        boolean isLoopback = InetAddresses.isInetAddress(host)
                ? InetAddresses.forString(host).isLoopbackAddress()
                : host.equals("localhost");
        return !parseUrl(url).isHttps() && !isLoopback;
    }

    /** The error omits the URL, whose path or query can hold a secret. */
    static HttpUrl parseUrl(URI url) {
        HttpUrl parsed = url.getRawAuthority() == null ? null : HttpUrl.get(url);
        if (parsed == null) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "A URL with scheme=%s is invalid; expected https or http, a host and an optional port."
                            .formatted(url.getScheme()));
        }
        return parsed;
    }
}
