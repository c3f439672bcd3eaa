package io.sentinelsync.core;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for local nodes, below the ephemeral range so that no outgoing connection takes one meanwhile. */
public final class FreePorts {
    private static final int FIRST_PORT = 20_000;
    private static final int BLOCK_SIZE = 64;
    private static final int BLOCK_COUNT = 190;

    /** Listening on a block's first port reserves the block against other processes that use this class. */
    private static final Deque<ServerSocket> RESERVATIONS = new ArrayDeque<>();

    private static int nextPort;

    private FreePorts() {}

    public static Address allocateAddress() {
        return new Address("127.0.0.1", allocatePort());
    }

    public static synchronized int allocatePort() {
        for (int attempt = 0; attempt < BLOCK_SIZE * BLOCK_COUNT; attempt++) {
            try {
                if (RESERVATIONS.isEmpty() || nextPort == RESERVATIONS.getLast().getLocalPort() + BLOCK_SIZE) {
                    RESERVATIONS.add(bindPort(FIRST_PORT
                            + BLOCK_SIZE * ThreadLocalRandom.current().nextInt(BLOCK_COUNT)));
                    nextPort = RESERVATIONS.getLast().getLocalPort() + 1;
                }
                int port = nextPort++;
                if (isFree(port)) {
                    return port;
                }
            } catch (IOException e) {
                // The block is reserved; the next attempt takes another.
            }
        }
        throw new IllegalStateException(
                "No free port from %d to %d".formatted(FIRST_PORT, FIRST_PORT + BLOCK_SIZE * BLOCK_COUNT));
    }

    /** Returns whether this process can listen on the loopback {@code port} now. */
    public static boolean isFree(int port) {
        try {
            bindPort(port).close();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
