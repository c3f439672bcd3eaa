package io.sentinelsync.integration.sdk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Relays connections to a loopback server, and counts and paces the server's bytes. Like a link, it buffers few of them. */
final class SlowLink implements AutoCloseable {
    private static final int RECEIVE_BUFFER_BYTES = 32 << 10;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong downloadedBytes = new AtomicLong();
    private volatile long bytesPerSecond = Long.MAX_VALUE;

    SlowLink(String serverUrl) throws IOException {
        var address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), URI.create(serverUrl).getPort());
        threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                threads.submit(() -> relayConnection(client, address));
            }
        });
    }

    String getUrl() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    long getDownloadedBytes() {
        return downloadedBytes.get();
    }

    void setBytesPerSecond(long rate) {
        bytesPerSecond = rate;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private Void relayConnection(Socket client, InetSocketAddress address) throws IOException, InterruptedException {
        try (client;
                var server = new Socket()) {
            server.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
            server.connect(address);
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            threads.submit(() -> {
                try (server) {
                    return client.getInputStream().transferTo(server.getOutputStream());
                }
            });
            var buffer = new byte[8 << 10];
            for (int length; (length = server.getInputStream().read(buffer)) >= 0; ) {
                NANOSECONDS.sleep(SECONDS.toNanos(length) / bytesPerSecond);
                downloadedBytes.addAndGet(length);
                client.getOutputStream().write(buffer, 0, length);
            }
            return null;
        }
    }
}
