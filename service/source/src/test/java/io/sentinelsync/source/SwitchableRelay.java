package io.sentinelsync.source;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A loopback address whose new connections can be sent to another port while the open ones stay, as after a DNS change. */
public final class SwitchableRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private volatile int targetPort;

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

    private static void copyBytes(Socket input, Socket output) {
        try (input;
                output) {
            output.setTcpNoDelay(true);
            input.getInputStream().transferTo(output.getOutputStream());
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
