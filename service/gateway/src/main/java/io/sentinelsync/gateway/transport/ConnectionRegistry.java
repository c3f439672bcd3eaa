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
import io.sentinelsync.gateway.OverloadException;
import io.sentinelsync.gateway.sync.SendShares;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rpc.EvictableSockets;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a gateway's sockets and sync streams, decides whether it accepts more, and disconnects them in bulk. Thread-safe. */
public final class ConnectionRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionRegistry.class);

    /** File descriptors that clients cannot take from logs and from connections to nodes and the source. */
    private static final long RESERVED_DESCRIPTORS = 1024;

    private final Set<StreamConnection> streams = ConcurrentHashMap.newKeySet();
    private final Map<EventLoop, WriteScheduler> writeSchedulers = new ConcurrentHashMap<>();
    private final Map<EventLoop, KeepaliveTimer> keepaliveTimers = new ConcurrentHashMap<>();
    private final LoopAffinity loopAffinity = new LoopAffinity(streams::size);
    private final EvictableSockets idleSockets = new EvictableSockets();
    private final HeldRefusals heldRefusals = new HeldRefusals();

    /** The sockets of unanswered checkpoint requests. During a snapshot, every client that has edited keeps one. */
    private final EvictableSockets requestSockets = new EvictableSockets();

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

    /**
     * Leaves file descriptors for {@code databaseCount} databases, because one that cannot open a file stops the node. If that lowers
     * the limit below the number of streams, the newest streams are closed.
     */
    public void reserveDescriptors(long databaseCount) {
        long previousMaxCount = maxStreamCount;
        long reservedCount = RESERVED_DESCRIPTORS + databaseCount * RocksResources.MAX_OPEN_FILES_PER_DATABASE;
        long availableDescriptors = descriptorLimit - Math.min(reservedCount, descriptorLimit - descriptorLimit / 8);
        // The difference between the two limits is for checkpoint requests and probes.
        maxSocketCount = Math.min(availableDescriptors, 2L * maxConnections + RESERVED_DESCRIPTORS);
        maxStreamCount = Math.min(maxConnections, maxSocketCount - maxSocketCount / 50);
        if (maxStreamCount < previousMaxCount) {
            closeExcessStreams();
        }
    }

    private void closeExcessStreams() {
        List<StreamConnection> excess = streams.stream()
                .sorted(Comparator.comparingLong(stream -> stream.arrivedAtNanos))
                .skip(maxStreamCount)
                .toList();
        if (excess.isEmpty()) {
            return;
        }
        LOG.warn(
                "{}: This node closes streamCount={} sync streams, because its stream shards need their file descriptors. Remedy: raise descriptorLimit={}, or add gateways.",
                GatewayError.LIMIT_EXCEEDED,
                excess.size(),
                descriptorLimit);
        new ReconnectNotices(
                        "The node asked the client to reconnect, because it needed file descriptors for new stream shards.",
                        StreamConnection.CLOSE_TIMEOUT_MILLIS)
                .scheduleNotices(excess, 0);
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

    /** Ends the streams whose tokens the current keys refuse. Parses the claims of each stream, so it must not run on an event loop. */
    public void endStreamsOfRemovedKeys() {
        streams.forEach(StreamConnection::endIfKeyRemoved);
    }

    /** Starts a {@link Drain} unless one has started, and returns its completion. */
    public synchronized CompletableFuture<Void> drainStreams() {
        Drain current = drain;
        if (current == null) {
            current = new Drain();
            drain = current;
            current.start(streams, () -> heldRefusals.releaseOldest() || idleSockets.closeOldest(), socketCount::get);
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
    public void closeStalledStreams(SendShares shares) {
        boolean isExhausted = shares.getNodeBudget().isExhausted();
        boolean hasWaitingLines = isExhausted || shares.getNodeBudget().isLargeShareExhausted();
        Set<SendShares.Share> blockedShares = shares.takeBlockedShares();
        if (!hasWaitingLines && blockedShares.isEmpty()) {
            return;
        }
        ServiceException failure = GatewayError.LIMIT_EXCEEDED.createException(
                "The node has reached maxBufferedBytes, or this user's share of it, and this client is not reading.");
        for (StreamConnection stream : streams) {
            boolean isUserBlocked = blockedShares.contains(stream.getSendShare());
            if (hasWaitingLines || isUserBlocked) {
                stream.failIfNotReading(
                        isExhausted || (isUserBlocked && stream.getSendShare().isExhausted()), failure);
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

    /** Counts {@code channel} until it closes. Returns false if it is beyond the limit and no other socket can make room. */
    boolean addSocket(Channel channel) {
        channel.closeFuture().addListener(ignored -> {
            socketCount.decrementAndGet();
            idleSockets.removeSocket(channel);
        });
        // Streams above their limit are about to close, and do not count against the share of requests and probes.
        long excessCount = Math.max(0, streams.size() - maxStreamCount);
        return socketCount.incrementAndGet() <= maxSocketCount + excessCount
                || heldRefusals.releaseOldest()
                || idleSockets.closeOldest()
                || requestSockets.closeOldest();
    }

    /** Runs {@code sender}, which reports {@code failure}, at once or as one of the {@link HeldRefusals}. Must be called on the channel's event loop. */
    void sendRefusal(Channel channel, ServiceException failure, long arrivedAtNanos, Runnable sender) {
        if (HeldRefusals.needsHold(failure) && isClusterReachable && drain == null) {
            heldRefusals.holdRefusal(channel, arrivedAtNanos, sender);
        } else {
            sender.run();
        }
    }

    /** Lets a new socket displace {@code channel} until {@code answer} completes. */
    void awaitAnswer(Channel channel, CompletableFuture<?> answer) {
        requestSockets.putSocket(channel, 0);
        Futures.onCompletion(answer, (ignored, failure) -> requestSockets.removeSocket(channel));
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
                throw new OverloadException(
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
