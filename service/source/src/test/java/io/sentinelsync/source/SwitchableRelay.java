package io.sentinelsync.source;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;

/** A loopback address whose new connections can be sent to another port while the open ones stay, as after a DNS change. */
public final class SwitchableRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private volatile int targetPort;
    private volatile Duration chunkDelay = Duration.ZERO;

    /** {@code targetAddress} is {@code host:port} on the loopback interface. */
    public SwitchableRelay(String targetAddress) throws IOException {
        setTarget(targetAddress);
        startThread(this::acceptConnections);
    }

    public String getAddress() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    public void setTarget(String targetAddress) {
        targetPort = Integer.parseInt(targetAddress.substring(targetAddress.lastIndexOf(':') + 1));
    }

    /** Delays each chunk of up to 1 KiB, on all connections and in both directions. */
    public void setChunkDelay(Duration delay) {
        chunkDelay = delay;
    }

    /** Each open connection ends when its client or server closes it. */
    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                startThread(() -> copyBytes(client, server));
                startThread(() -> copyBytes(server, client));
            }
        } catch (IOException e) {
            // The relay or its target is closed.
        }
    }

    private void copyBytes(Socket input, Socket output) {
        try (input;
                output) {
            output.setTcpNoDelay(true);
            byte[] chunk = new byte[1024];
            int length;
            while ((length = input.getInputStream().read(chunk)) >= 0) {
                Uninterruptibles.sleepUninterruptibly(chunkDelay);
                output.getOutputStream().write(chunk, 0, length);
            }
        } catch (IOException e) {
            // One side has closed the connection.
        }
    }

    private static void startThread(Runnable task) {
        var thread = new Thread(task, "switchable-relay");
        thread.setDaemon(true);
        thread.start();
    }
}
