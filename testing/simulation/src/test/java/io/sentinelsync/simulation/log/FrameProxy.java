package io.sentinelsync.simulation.log;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.rpc.RpcSettings;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;

/**
 * Carries every RPC frame between the nodes of a test, and drops, delays or holds it. The seed fixes the sequence of
 * decisions, but not which frame gets which one, because the nodes run on real threads and timers.
 */
final class FrameProxy implements AutoCloseable {
    /**
     * The predicates take the indexes of a frame's sender and receiver.
     *
     * @param lossProbability the probability that a frame is dropped; a tenth as many reset their connection
     * @param isCut whether the link is silent; a connection that has lost a frame this way is reset afterwards
     * @param isPaused whether frames wait until the conditions change
     */
    record Conditions(
            double lossProbability,
            int maxDelayMillis,
            BiPredicate<Integer, Integer> isCut,
            BiPredicate<Integer, Integer> isPaused) {
        static final BiPredicate<Integer, Integer> NO_LINK = (from, to) -> false;
        static final Conditions HEALTHY = new Conditions(0, 0, NO_LINK, NO_LINK);
    }

    /** The proxy recognizes a sender by its loopback address, from which {@code Rpc} connects. */
    private static final int FIRST_HOST_NUMBER = 2;

    private final Random random;
    private final ExecutorService readers = Executors.newCachedThreadPool(DaemonThreads.createFactory("proxy-%d"));
    private final List<ServerSocket> servers = new ArrayList<>();
    private volatile Conditions conditions = Conditions.HEALTHY;

    FrameProxy(long seed) {
        random = new Random(seed);
    }

    /** Returns the settings of the next node, which advertises a port of this proxy. */
    RpcSettings addNode() throws IOException {
        int nodeIndex = servers.size();
        var listen = new Address("127.0.0." + (FIRST_HOST_NUMBER + nodeIndex), FreePorts.allocatePort());
        Address advertised = FreePorts.allocateAddress();
        var server = new ServerSocket(advertised.port(), 50, InetAddress.getLoopbackAddress());
        servers.add(server);
        readers.execute(() -> acceptConnections(server, nodeIndex, listen));
        return new RpcSettings(listen, advertised, null, 2);
    }

    Conditions getConditions() {
        return conditions;
    }

    void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    @Override
    public void close() {
        conditions = Conditions.HEALTHY;
        servers.forEach(FrameProxy::closeSocket);
        readers.shutdown();
    }

    private void acceptConnections(ServerSocket server, int calleeIndex, Address target) {
        while (!server.isClosed()) {
            var callee = new Socket();
            try {
                Socket caller = server.accept();
                int callerIndex = caller.getInetAddress().getAddress()[3] - FIRST_HOST_NUMBER;
                try {
                    callee.connect(target.toSocketAddress());
                } catch (IOException stopped) {
                    caller.close();
                    throw stopped;
                }
                readers.execute(() -> forwardFrames(caller, callee, callerIndex, calleeIndex));
                readers.execute(() -> forwardFrames(callee, caller, calleeIndex, callerIndex));
            } catch (IOException | RejectedExecutionException stopped) {
                closeSocket(callee);
            }
        }
    }

    private void forwardFrames(Socket source, Socket sink, int from, int to) {
        ExecutorService writer = Executors.newSingleThreadExecutor(DaemonThreads.createFactory("proxy-writer-%d"));
        try (source) {
            sink.setTcpNoDelay(true);
            var input = new DataInputStream(new BufferedInputStream(source.getInputStream()));
            boolean wasCut = false;
            for (boolean isGreeting = true; ; isGreeting = false) {
                int length = input.readInt();
                byte[] frame = ByteBuffer.allocate(Integer.BYTES + length)
                        .putInt(length)
                        .array();
                input.readFully(frame, Integer.BYTES, length);
                Conditions current = conditions;
                double draw = random.nextDouble();
                if (current.isCut().test(from, to)) {
                    wasCut = true;
                } else if (wasCut || draw < current.lossProbability() / 10) {
                    return;
                } else if (isGreeting || draw >= current.lossProbability()) {
                    long dueNanos = System.nanoTime()
                            + TimeUnit.MILLISECONDS.toNanos(random.nextInt(1 + current.maxDelayMillis()));
                    writer.execute(() -> writeFrame(sink, frame, dueNanos, from, to));
                }
            }
        } catch (IOException closed) {
            // The other end is closed below, after the frames that are in transit.
        } finally {
            writer.execute(() -> closeSocket(sink));
            writer.shutdown();
        }
    }

    private void writeFrame(Socket sink, byte[] frame, long dueNanos, int from, int to) {
        Uninterruptibles.sleepUninterruptibly(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        while (conditions.isPaused().test(from, to)) {
            Uninterruptibles.sleepUninterruptibly(5, TimeUnit.MILLISECONDS);
        }
        try {
            sink.getOutputStream().write(frame);
        } catch (IOException closed) {
            closeSocket(sink);
        }
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
