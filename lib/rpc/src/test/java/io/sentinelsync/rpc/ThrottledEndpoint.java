package io.sentinelsync.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An endpoint behind a relay that limits each inbound connection to {@link #BYTES_PER_SECOND} in each direction. */
public final class ThrottledEndpoint implements AutoCloseable {
    public static final int BYTES_PER_SECOND = 100_000;

    private static final int STEPS_PER_SECOND = 100;

    private final ExecutorService threads = Executors.newCachedThreadPool(DaemonThreads.createFactory("relay-%d"));
    private final Address listenAddress = FreePorts.allocateAddress();
    private final ServerSocket relay;
    private final Rpc rpc;
    private volatile boolean isCut;

    public ThrottledEndpoint() throws IOException {
        relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        rpc = Rpc.start(new RpcSettings(listenAddress, new Address("127.0.0.1", relay.getLocalPort()), null, 2));
        threads.execute(this::acceptConnections);
    }

    public Rpc getRpc() {
        return rpc;
    }

    /** Discards all further bytes, and closes no connection. */
    void cutLink() {
        isCut = true;
    }

    @Override
    public void close() throws IOException {
        relay.close();
        rpc.close();
        threads.shutdown();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket caller = relay.accept();
                var callee = new Socket(listenAddress.host(), listenAddress.port());
                threads.execute(() -> copyBytes(caller, callee));
                threads.execute(() -> copyBytes(callee, caller));
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    private void copyBytes(Socket source, Socket sink) {
        try (source;
                sink) {
            sink.setTcpNoDelay(true);
            byte[] buffer = new byte[BYTES_PER_SECOND / STEPS_PER_SECOND];
            int length;
            while ((length = source.getInputStream().read(buffer)) >= 0) {
                if (!isCut) {
                    sink.getOutputStream().write(buffer, 0, length);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            }
        } catch (IOException closed) {
            // One of the two ends has closed, which closes the other.
        }
    }
}
