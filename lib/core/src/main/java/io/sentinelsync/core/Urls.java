package io.sentinelsync.core;

import com.google.common.net.InetAddresses;
import java.net.URI;

/** Classifies URLs without resolving their hosts. */
public final class Urls {
    private Urls() {}

    /** Returns whether a request to {@code url} can cross a network unencrypted. Only the name localhost counts as loopback. */
    public static boolean isPlainTextBeyondLoopback(URI url) {
        String host = String.valueOf(url.getHost());
        boolean isLoopback = InetAddresses.isUriInetAddress(host)
                ? InetAddresses.forUriString(host).isLoopbackAddress()
                : host.equalsIgnoreCase("localhost");
        return "http".equalsIgnoreCase(url.getScheme()) && !isLoopback;
    }
}
