package io.sentinelsync.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** A TCP endpoint, written {@code host:port}. */
public record Address(String host, int port) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Address parse(String text) {
        HostAndPort parsed = HostAndPort.fromString(text);
        if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
            throw new IllegalArgumentException("Expected host:port, found \"%s\".".formatted(text));
        }
        return new Address(parsed.getHost(), parsed.getPort());
    }

    /** Resolves the host name, which can block. */
    public InetSocketAddress toSocketAddress() {
        return new InetSocketAddress(host, port);
    }

    @JsonValue
    @Override
    public String toString() {
        return HostAndPort.fromParts(host, port).toString();
    }
}
