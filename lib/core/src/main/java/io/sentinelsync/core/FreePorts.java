package io.sentinelsync.core;

import com.google.common.collect.Range;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Scanner;
import java.util.stream.IntStream;

/** Finds ports for local nodes, outside the ephemeral range so that no outgoing connection takes one meanwhile. */
public final class FreePorts {
    private static final int FIRST_PORT = 10_016;
    private static final int MAX_PORT = 65_535;
    private static final int BLOCK_SIZE = 64;
    private static final Path LINUX_EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");

    /** Covers the default ranges of Linux, macOS and Windows. */
    private static final Range<Integer> DEFAULT_EPHEMERAL_RANGE = Range.closed(32_768, MAX_PORT);

    /** Listening on a block's first port reserves the block against other processes that use this class. */
    private static final Deque<ServerSocket> RESERVATIONS = new ArrayDeque<>();

    private static final Deque<Integer> UNTRIED_BLOCKS = new ArrayDeque<>(listBlocks(readEphemeralRange()));
    private static final Deque<Integer> RESERVED_PORTS = new ArrayDeque<>();

    private FreePorts() {}

    public static Address allocateAddress() {
        return new Address("127.0.0.1", allocatePort());
    }

    public static synchronized int allocatePort() {
        while (!RESERVED_PORTS.isEmpty() || !UNTRIED_BLOCKS.isEmpty()) {
            Integer port = RESERVED_PORTS.poll();
            if (port == null) {
                reserveBlock(UNTRIED_BLOCKS.remove());
            } else if (isFree(port)) {
                return port;
            }
        }
        throw new IllegalStateException("No free port from %d to %d".formatted(FIRST_PORT, MAX_PORT));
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

    /** Returns each block's first port in random order. Blocks that overlap {@code ephemeralRange} come last. */
    static List<Integer> listBlocks(Range<Integer> ephemeralRange) {
        List<Integer> blocks = new ArrayList<>();
        for (int port = FIRST_PORT; port + BLOCK_SIZE <= MAX_PORT; port += BLOCK_SIZE) {
            blocks.add(port);
        }
        Collections.shuffle(blocks);
        blocks.sort(Comparator.comparing(port -> ephemeralRange.isConnected(Range.closed(port, port + BLOCK_SIZE))));
        return blocks;
    }

    static Range<Integer> readEphemeralRange() {
        try (var scanner = new Scanner(LINUX_EPHEMERAL_RANGE_FILE, StandardCharsets.UTF_8)) {
            return Range.closed(scanner.nextInt(), scanner.nextInt());
        } catch (IOException | NoSuchElementException e) {
            return DEFAULT_EPHEMERAL_RANGE;
        }
    }

    private static void reserveBlock(int firstPort) {
        try {
            RESERVATIONS.add(bindPort(firstPort));
            IntStream.range(firstPort + 1, firstPort + BLOCK_SIZE).forEach(RESERVED_PORTS::add);
        } catch (IOException e) {
            // Another process has reserved the block, so the caller tries the next one.
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
