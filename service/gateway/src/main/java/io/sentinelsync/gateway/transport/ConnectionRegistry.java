package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.EvictableSockets;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Counts a gateway's sockets and sync streams, decides whether it accepts more, and disconnects them in bulk. Thread-safe. */
public final class ConnectionRegistry {
    /** File descriptors that clients cannot take from logs and from connections to nodes and the source. */
    private static final long RESERVED_DESCRIPTORS = 1024;

    private static final long MAX_STALL_NANOS = SECONDS.toNanos(2);

    /** Applies while only large rows wait, in addition to the time that {@link PeerBufferEstimator} allows. */
    private static final long MAX_LARGE_STALL_NANOS = SECONDS.toNanos(15);

    private final Set<StreamConnection> streams = ConcurrentHashMap.newKeySet();
    private final Map<EventLoop, WriteScheduler> writeSchedulers = new ConcurrentHashMap<>();
    private final Map<EventLoop, KeepaliveTimer> keepaliveTimers = new ConcurrentHashMap<>();
    private final LoopAffinity loopAffinity = new LoopAffinity(streams::size);
    private final EvictableSockets idleSockets = new EvictableSockets();
    private final AtomicInteger socketCount = new AtomicInteger();
    private final int maxConnections;
    private final long descriptorLimit;
    private volatile long maxSocketCount;
    private volatile long maxStreamCount;
    private volatile @Nullable Drain drain;

    @GuardedBy("this")
    private @Nullable ReconnectNotices eviction;

    private volatile boolean isClusterReachable = true;
    private volatile boolean isReady = true;

    public ConnectionRegistry(int maxConnections) {
        this(
                maxConnections,
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    ConnectionRegistry(int maxConnections, long descriptorLimit) {
        this.maxConnections = maxConnections;
        this.descriptorLimit = descriptorLimit;
        reserveDescriptors(0);
    }

    /** Leaves file descriptors for {@code databaseCount} databases, because one that cannot open a file stops the node. */
    public void reserveDescriptors(long databaseCount) {
        long reservedCount = RESERVED_DESCRIPTORS + databaseCount * RocksResources.MAX_OPEN_FILES_PER_DATABASE;
        long availableDescriptors = descriptorLimit - Math.min(reservedCount, descriptorLimit - descriptorLimit / 8);
        // The difference between the two limits is for checkpoint requests and probes.
        maxSocketCount = Math.min(availableDescriptors, 2L * maxConnections + RESERVED_DESCRIPTORS);
        maxStreamCount = Math.min(maxConnections, maxSocketCount - maxSocketCount / 50);
    }

    public LoopAffinity getLoopAffinity() {
        return loopAffinity;
    }

    public int getStreamCount() {
        return streams.size();
    }

    public boolean isAvailable() {
        return isReady && isClusterReachable && drain == null;
    }

    /** While {@code isReady} is false, the probes fail but the node keeps its streams and accepts new ones. */
    public void setReady(boolean isReady) {
        this.isReady = isReady;
    }

    /** While {@code isReachable} is false, new streams and checkpoint requests are refused at once, so that they try another node. */
    public void setClusterReachable(boolean isReachable) {
        isClusterReachable = isReachable;
    }

    /** Starts to send every client to another node, or keeps those that have not been asked yet. */
    public synchronized void setEvicting(boolean isEvicting) {
        if (isEvicting && eviction == null) {
            eviction = createIsolationNotices();
            eviction.scheduleNotices(streams, 0);
        } else if (!isEvicting && eviction != null) {
            eviction.cancel();
            eviction = null;
        }
    }

    /** Sends the clients to other nodes whose feed is silent, and returns their number. */
    public int closeUnservedStreams() {
        List<StreamConnection> unserved =
                streams.stream().filter(StreamConnection::hasSilentFeed).toList();
        createIsolationNotices().scheduleNotices(unserved, 0);
        return unserved.size();
    }

    /** Sends every client away at once, because this node must not serve another checkpoint. */
    public void closeAllStreams() {
        var notices = new ReconnectNotices(
                "The node asked the client to reconnect, because it had lost the ownership of the source.",
                StreamConnection.CLOSE_TIMEOUT_MILLIS);
        streams.forEach(stream -> notices.scheduleNotice(stream, 0));
    }

    private static ReconnectNotices createIsolationNotices() {
        return new ReconnectNotices(
                "The node asked the client to reconnect, because it had lost its cluster.",
                StreamConnection.CLOSE_TIMEOUT_MILLIS);
    }

    /** Starts a {@link Drain} unless one has started, and returns its completion. */
    public synchronized CompletableFuture<Void> drainStreams() {
        Drain current = drain;
        if (current == null) {
            current = new Drain();
            drain = current;
            current.start(streams, idleSockets, socketCount::get);
        }
        return current.getCompletion();
    }

    /** Accepts new streams again after {@link #drainStreams}. */
    public synchronized void stopDraining() {
        if (drain != null) {
            drain.cancel();
            drain = null;
        }
    }

    /** Disconnects clients that have stopped reading, if others need their buffers. They resume from their positions. */
    public void closeStalledStreams(SendBudget budget) {
        boolean isExhausted = budget.isExhausted();
        if (!isExhausted && !budget.isLargeShareExhausted()) {
            return;
        }
        long timeoutNanos = isExhausted ? MAX_STALL_NANOS : MAX_LARGE_STALL_NANOS;
        ServiceException failure = GatewayError.LIMIT_EXCEEDED.createException(
                "The node has reached maxBufferedBytes and this client is not reading.");
        for (StreamConnection stream : streams) {
            if (stream.getStalledNanos() <= timeoutNanos) {
                continue;
            }
            if (isExhausted) {
                stream.failIfNotReading(timeoutNanos, failure);
            } else {
                stream.failIfNotReadingLargeLines(timeoutNanos, failure);
            }
        }
    }

    public static ServiceException createEvictionError() {
        return GatewayError.GATEWAY_UNAVAILABLE.createException(
                "This node cannot reach its cluster, or another cluster owns its source. Retry at another node.");
    }

    void checkClusterReachable() {
        if (!isClusterReachable) {
            throw createEvictionError();
        }
    }

    void checkAvailable() {
        checkClusterReachable();
        if (drain != null) {
            throw createDrainingError();
        }
        if (!isReady) {
            throw GatewayError.GATEWAY_UNAVAILABLE.createException(
                    "This node cannot reach its cluster, must not use its source, or lacks the keys of a JWKS URL.");
        }
    }

    private static ServiceException createDrainingError() {
        return GatewayError.GATEWAY_UNAVAILABLE.createException("This node is draining. Retry at another node.");
    }

    /** Counts {@code channel} until it closes. Returns false if it is beyond the limit and no idle socket can be closed. */
    boolean addSocket(Channel channel) {
        channel.closeFuture().addListener(ignored -> {
            socketCount.decrementAndGet();
            idleSockets.removeSocket(channel);
        });
        return socketCount.incrementAndGet() <= maxSocketCount || idleSockets.closeOldest();
    }

    /**
     * Waits for a complete request on {@code channel}, and closes it after {@code timeoutSeconds} or for a new socket.
     * Must be called, and the result run, on the channel's event loop.
     *
     * @return ends the wait
     */
    Runnable awaitRequest(Channel channel, long timeoutSeconds) {
        if (!channel.isOpen()) {
            return () -> {};
        }
        idleSockets.putSocket(channel, 0);
        Future<?> timer = PeriodicTasks.scheduleOnce(
                channel.eventLoop(), () -> Futures.ignoreResult(channel.close()), timeoutSeconds, SECONDS);
        return () -> {
            timer.cancel(false);
            idleSockets.removeSocket(channel);
        };
    }

    boolean allowsIdleSockets() {
        return isAvailable() && socketCount.get() < maxSocketCount - maxSocketCount / 20;
    }

    void addStream(StreamConnection stream) {
        // Adding before checking means that a concurrent drain either sees the stream or is seen here.
        streams.add(stream);
        try {
            checkClusterReachable();
            Drain current = drain;
            if (current != null && !current.admitStream(stream)) {
                throw createDrainingError();
            }
            if (streams.size() > maxStreamCount) {
                throw GatewayError.LIMIT_EXCEEDED.createException(
                        "This node has its limit of %d sync streams, set by maxConnections or its file descriptors. Retry at another node."
                                .formatted(maxStreamCount));
            }
        } catch (ServiceException e) {
            streams.remove(stream);
            throw e;
        }
    }

    void removeStream(StreamConnection stream) {
        streams.remove(stream);
    }

    KeepaliveTimer getKeepaliveTimer(EventLoop loop) {
        return keepaliveTimers.computeIfAbsent(loop, unused -> new KeepaliveTimer(loop, System::nanoTime));
    }

    WriteScheduler getWriteScheduler(EventLoop loop) {
        return writeSchedulers.computeIfAbsent(loop, WriteScheduler::new);
    }
}
