package io.sentinelsync.integration;

import io.sentinelsync.core.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Relays TCP connections to a loopback port, and delays the bytes that the server sends. */
public final class DelayRelay implements AutoCloseable {
    private final ServerSocket listener;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<Socket> openClients = ConcurrentHashMap.newKeySet();
    private volatile Predicate<Socket> isStalled = client -> false;
    private final AtomicLong clientMessageCount = new AtomicLong();
    private volatile boolean isPartitioned;

    public DelayRelay(int serverPort, Supplier<Duration> delay) throws IOException {
        this(InetAddress.getLoopbackAddress(), FreePorts.allocatePort(), serverPort, delay);
    }

    public DelayRelay(InetAddress listenHost, int listenPort, int serverPort, Supplier<Duration> delay)
            throws IOException {
        listener = new ServerSocket(listenPort, 0, listenHost);
        threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                openClients.add(client);
                threads.submit(() -> {
                    try (client;
                            var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
                        threads.submit(() -> copyBytes(client, server, () -> Duration.ZERO));
                        return copyBytes(server, client, delay);
                    } finally {
                        openClients.remove(client);
                    }
                });
            }
        });
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    /** Returns how many reads have returned bytes of a client. */
    long getClientMessageCount() {
        return clientMessageCount.get();
    }

    /** While {@code isPartitioned} is true, no bytes pass in either direction. */
    public void setPartitioned(boolean isPartitioned) {
        this.isPartitioned = isPartitioned;
    }

    /** Holds back the server's bytes on the connections that are open now, or else on all later ones, as lost packets do. */
    void stallConnections(boolean stallsOpenConnections) {
        Set<Socket> clients = Set.copyOf(openClients);
        isStalled = client -> clients.contains(client) == stallsOpenConnections;
    }

    void resumeConnections() {
        isStalled = client -> false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private Void copyBytes(Socket source, Socket target, Supplier<Duration> delay)
            throws IOException, InterruptedException {
        try (target) {
            target.setTcpNoDelay(true);
            var buffer = new byte[16 << 10];
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                if (openClients.contains(source)) {
                    clientMessageCount.incrementAndGet();
                }
                Thread.sleep(delay.get().toMillis());
                while (isPartitioned || (openClients.contains(target) && isStalled.test(target))) {
                    Thread.sleep(10);
                }
                target.getOutputStream().write(buffer, 0, length);
            }
            return null;
        }
    }
}
