package io.sentinelsync.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's endpoint for calls to and from other nodes. Thread-safe. Handlers and response callbacks run on I/O threads
 * and must not block. Messages of one traffic class to one peer arrive in call order, and a lost connection or a full send queue can drop any of them.
 */
public final class Rpc implements AutoCloseable {
    /** The highest feature level of this release, which it announces on every connection. */
    public static final int SUPPORTED_FEATURE_LEVEL = 7;

    /** The level of the earliest release with which this one exchanges messages. */
    public static final int MINIMUM_FEATURE_LEVEL = 5;

    /** No release has a handler for this method. A call makes any release answer, with or without a greeting. */
    private static final RpcMethod<Boolean, Boolean> PROBE =
            new RpcMethod<>("rpc.probe", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    private record Route(Address peer, TrafficClass trafficClass) {}

    private final MethodRegistry registry = new MethodRegistry();
    private final Map<Route, OutboundConnection> connections = new ConcurrentHashMap<>();
    private final Map<Address, Integer> inboundConnectionCounts = new ConcurrentHashMap<>();
    private final Set<Consumer<Address>> disconnectListeners = ConcurrentHashMap.newKeySet();
    private final Map<TrafficClass, EventLoop> localLoops = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    private final PeerLocations locations = new PeerLocations();
    private final Map<Address, PeerActivity> activities = new ConcurrentHashMap<>();
    private final Handshake handshake;
    private final EventLoopGroup eventLoops;
    private final EventLoop controlLoop;
    private final EventLoop livenessLoop;
    private final LoopStallDetector stallDetector;
    private final @Nullable SslContext clientTls;
    private final Dialer dialer;
    private final Address address;
    private final CompositeMeterRegistry meters = new CompositeMeterRegistry();
    private final FrameEncoder encoder;
    private final SendQueue.Budget sendBudget = new SendQueue.Budget(MemoryBudget.RPC_QUEUES.getBytes());

    Rpc(RpcSettings settings, AcceptLimiter acceptLimiter) {
        // Only plain loopback traffic is cheaper to copy than to compress.
        InetAddress host = settings.listen().toSocketAddress().getAddress();
        encoder = new FrameEncoder(meters, settings.tls() != null || host == null || !host.isLoopbackAddress());
        TlsFiles tls = settings.tls();
        SslContext serverTls = tls == null ? null : tls.createServerContext();
        clientTls = tls == null ? null : tls.createClientContext();
        eventLoops = Transports.createEventLoops("io", settings.threadCount());
        controlLoop = eventLoops.next();
        livenessLoop = Transports.createEventLoops("liveness", 1).next();
        stallDetector = new LoopStallDetector(eventLoops, livenessLoop);
        handshake = new Handshake(settings);
        var inbound = new InboundConnection.Server(
                registry,
                handshake,
                this::getActivity,
                new RateLimitedLogger(InboundConnection.class),
                encoder,
                sendBudget,
                livenessLoop,
                (channel, greeting) -> {
                    acceptLimiter.markAuthenticated(channel);
                    if (greeting != null) {
                        recordPeerProcess(channel, greeting);
                    }
                });
        Channel server = Transports.bindServer(eventLoops, settings.listen(), acceptLimiter, channel -> {
            if (serverTls != null) {
                channel.pipeline().addLast(serverTls.newHandler(channel.alloc()));
            }
            new InboundConnection(inbound).attachTo(channel);
        });
        var bound = (InetSocketAddress) server.localAddress();
        dialer = new Dialer(new InetSocketAddress(bound.getAddress(), 0), locations);
        address = settings.advertise().port() == 0
                ? new Address(settings.advertise().host(), bound.getPort())
                : settings.advertise();
        handshake.setBoundAddress(address, bound.getPort());
    }

    public static Rpc start(RpcSettings settings) {
        return new Rpc(settings, new AcceptLimiter(AcceptLimiter.computeDefaultLimit()));
    }

    /** Returns the advertised address. */
    public Address getAddress() {
        return address;
    }

    /** Returns the data loops, which are all loops except the liveness loop. */
    public EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    /**
     * Returns the event loop that sends the control messages. Periodic tasks belong on it, with {@link
     * PeriodicTasks#scheduleAligned}: they then share one wake-up, and their messages to one peer share one write.
     */
    public EventLoop getControlLoop() {
        return controlLoop;
    }

    /** Returns the event loop of {@link TrafficClass#LIVENESS}. Only the timers of failure detectors belong on it. */
    public EventLoop getLivenessLoop() {
        return livenessLoop;
    }

    /** Returns whether a data loop has run no timer for about 2 s, so that this node's heartbeats misrepresent its health. */
    public boolean hasStalledLoop() {
        return stallDetector.isStalled();
    }

    /** Counts the messages that this node sends from now on in {@code meterRegistry}. */
    public void exportMeters(MeterRegistry meterRegistry) {
        meters.add(meterRegistry);
        meterRegistry.gauge("sentinelsync.rpc.queued.bytes", sendBudget.usedBytes());
    }

    /** Exchanges no more messages with a peer whose release does not support the level that {@code level} returns. */
    public void setRequiredFeatureLevel(IntSupplier level) {
        handshake.setRequiredFeatureLevel(level);
    }

    /**
     * Returns whether {@code peer} has connected to this node before and has no connection to it now. The kernel closes
     * the sockets of a process that exits, so this detects a crash without a timeout.
     */
    public boolean isDisconnected(Address peer) {
        return inboundConnectionCounts.getOrDefault(peer, 1) == 0;
    }

    /** Calls {@code listener} on an event loop whenever a peer becomes {@link #isDisconnected}, until the caller runs the result. */
    public Runnable addDisconnectListener(Consumer<Address> listener) {
        disconnectListeners.add(listener);
        return () -> disconnectListeners.remove(listener);
    }

    /**
     * Returns the {@link System#nanoTime} at which the last message of {@code peer} arrived, unless one of its connections
     * has closed since.
     */
    public OptionalLong findReceivedAtNanos(Address peer) {
        return getActivity(peer).findReceivedAtNanos();
    }

    /**
     * Returns whether an incomplete request of {@code trafficClass} from {@code peer} has grown within {@code maxSilence}. That peer's
     * other messages of the class wait behind it.
     */
    public boolean isReceivingRequest(Address peer, TrafficClass trafficClass, Duration maxSilence) {
        return getActivity(peer).isTransferring(trafficClass, maxSilence);
    }

    /** Returns the highest level that the release of {@code peer}, another node, supports, even if that is below the minimum. */
    public CompletableFuture<Integer> readFeatureLevel(Address peer, Duration timeout) {
        CompletableFuture<Integer> level = getConnection(peer, PROBE).getPeerLevel();
        Futures.ignoreResult(call(peer, PROBE, true, timeout));
        return level.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns the release that introduced {@code featureLevel}. */
    public static String formatRelease(int featureLevel) {
        return "0." + featureLevel;
    }

    /** Sets or replaces the handler of {@code method}. */
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        registry.register(method, handler);
    }

    /**
     * Calls {@code method}. The result fails with the handler's {@link ServiceException} or with an {@link RpcError}. {@code
     * timeout} omits the time in which a response of the method's traffic class is arriving from {@code peer}.
     */
    public <Q, R> CompletableFuture<R> call(Address peer, RpcMethod<Q, R> method, Q request, Duration timeout) {
        var response = new CompletableFuture<R>();
        try {
            if (peer.equals(address)) {
                getLocalLoop(method).execute(() -> callLocally(method, request, timeout, response));
            } else {
                long callId = lastCallId.incrementAndGet();
                OutboundConnection connection = getConnection(peer, method);
                if (!connection.submitFrame(
                        encoder.encodeRequest(callId, method, request),
                        frame -> connection.startCall(callId, method, frame, timeout, response))) {
                    // A caller that retries from its callback would otherwise recurse while the queue stays full.
                    connection
                            .getEventLoop()
                            .execute(() -> response.completeExceptionally(new ServiceException(
                                    RpcError.RPC_UNAVAILABLE, "The send queue for peer=%s is full.".formatted(peer))));
                }
            }
        } catch (RejectedExecutionException e) {
            response.completeExceptionally(new ServiceException(RpcError.RPC_UNAVAILABLE, "This node is stopping.", e));
        }
        return response;
    }

    /** Sends {@code message} with no response and no report of a failure. */
    public <Q> void send(Address peer, RpcMethod<Q, ?> method, Q message) {
        try {
            if (peer.equals(address)) {
                getLocalLoop(method).execute(() -> Futures.ignoreResult(invokeLocally(method, message)));
            } else {
                OutboundConnection connection = getConnection(peer, method);
                connection.submitFrame(
                        encoder.encodeRequest(FrameHandler.ONE_WAY_CALL_ID, method, message), connection::writeFrame);
            }
        } catch (RejectedExecutionException e) {
            // This node is stopping, which the receiver handles like any other lost message.
        }
    }

    @Override
    public void close() {
        dialer.close();
        List.of(
                        livenessLoop.shutdownGracefully(0, 2, TimeUnit.SECONDS),
                        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS))
                .forEach(termination -> termination.awaitUninterruptibly(5, TimeUnit.SECONDS));
    }

    static ServiceException createTimeoutError(Address peer, RpcMethod<?, ?> method, Duration timeout) {
        return new ServiceException(
                RpcError.RPC_TIMEOUT,
                "No response to method=%s from peer=%s within %d ms."
                        .formatted(method.name(), peer, timeout.toMillis()));
    }

    private PeerActivity getActivity(Address peer) {
        return activities.computeIfAbsent(peer, unused -> new PeerActivity());
    }

    private EventLoop getLocalLoop(RpcMethod<?, ?> method) {
        return localLoops.computeIfAbsent(method.trafficClass(), this::selectLoop);
    }

    private EventLoop selectLoop(TrafficClass trafficClass) {
        return switch (trafficClass) {
            case LIVENESS -> livenessLoop;
            case CONTROL -> controlLoop;
            case CLIENT_READ, RAFT, FEED, BULK -> eventLoops.next();
        };
    }

    private <Q, R> void callLocally(
            RpcMethod<Q, R> method, Q request, Duration timeout, CompletableFuture<R> response) {
        Futures.onCompletion(invokeLocally(method, request), (value, failure) -> {
            if (failure == null) {
                response.complete(value);
            } else {
                response.completeExceptionally(ServiceException.from(failure));
            }
        });
        if (!response.isDone()) {
            ScheduledFuture<?> timer = getLocalLoop(method)
                    .schedule(
                            () -> response.completeExceptionally(createTimeoutError(address, method, timeout)),
                            timeout.toNanos(),
                            TimeUnit.NANOSECONDS);
            Futures.onCompletion(response, (value, failure) -> timer.cancel(false));
        }
    }

    @SuppressWarnings("unchecked") // The registry keeps wire IDs unique, so the registration has the types of method.
    private <Q, R> CompletableFuture<R> invokeLocally(RpcMethod<Q, R> method, Q request) {
        try {
            return ((MethodRegistry.Registration<Q, R>) registry.getRegistration(method.getWireId()))
                    .invokeHandler(() -> request);
        } catch (ServiceException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private OutboundConnection getConnection(Address peer, RpcMethod<?, ?> method) {
        return connections.computeIfAbsent(new Route(peer, method.trafficClass()), route -> {
            EventLoop eventLoop = selectLoop(route.trafficClass());
            var connection = new OutboundConnection(
                    peer,
                    eventLoop,
                    handshake,
                    locations,
                    getActivity(peer),
                    new SendQueue(sendBudget),
                    closed -> connections.remove(route, closed));
            Futures.onCompletion(
                    dialer.connectTo(peer, eventLoop, channel -> {
                        if (clientTls != null) {
                            channel.pipeline().addLast(clientTls.newHandler(channel.alloc(), peer.host(), peer.port()));
                        }
                        connection.startSending(channel, route.trafficClass() == TrafficClass.LIVENESS);
                    }),
                    (connected, failure) -> {
                        if (failure != null) {
                            eventLoop.execute(() -> connection.failConnection(failure));
                        }
                    });
            return connection;
        });
    }

    private void recordPeerProcess(Channel channel, Greeting greeting) {
        locations.recordOrigin(channel, greeting);
        inboundConnectionCounts.merge(greeting.advertisedAddress(), 1, Integer::sum);
        channel.closeFuture().addListener(closed -> {
            if (inboundConnectionCounts.merge(greeting.advertisedAddress(), -1, Integer::sum) == 0) {
                disconnectListeners.forEach(listener -> listener.accept(greeting.advertisedAddress()));
            }
        });
        for (TrafficClass trafficClass : TrafficClass.values()) {
            OutboundConnection connection = connections.get(new Route(greeting.advertisedAddress(), trafficClass));
            if (connection != null) {
                connection.getEventLoop().execute(() -> connection.closeUnlessConnectedTo(greeting.processId()));
            }
        }
    }
}
