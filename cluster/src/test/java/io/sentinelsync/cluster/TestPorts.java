package io.sentinelsync.cluster;

import io.sentinelsync.core.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Selects listening ports for nodes that restart on the same address. */
public final class TestPorts {
    /** Below the ephemeral range, from which an outgoing connection could take the port of a stopped node. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(21_000, 31_000));

    private TestPorts() {}

    public static Address findFreeAddress() {
        while (true) {
            try (var socket = new ServerSocket(NEXT_PORT.incrementAndGet(), 1, InetAddress.getLoopbackAddress())) {
                return new Address("127.0.0.1", socket.getLocalPort());
            } catch (IOException e) {
                // The port is in use; try the next.
            }
        }
    }
}
