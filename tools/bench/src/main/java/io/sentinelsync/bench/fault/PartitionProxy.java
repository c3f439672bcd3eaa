package io.sentinelsync.bench.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.mongodb.ConnectionString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.sentinelsync.bench.tablet.RateLimit;
import io.sentinelsync.bench.tablet.ReadGate;
import io.sentinelsync.bench.workload.Action.Direction;
import io.sentinelsync.bench.workload.Action.Peer;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Transports;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Relays the traffic among local service nodes, and between them and the source. During a partition it holds bytes back
 * and keeps connections open, which is what TCP makes of dropped packets. It can also limit the rate at which each
 * connection or node receives from the source. Thread-safe.
 */
final class PartitionProxy implements AutoCloseable {
    private record Flow(NodeId node, Peer peer, Direction direction) {}

    /** Until when each direction of one connection is blocked, and the limits of its rate towards the client. */
    private record Gates(LongSupplier toServer, LongSupplier toClient, List<RateLimit> toClientLimits) {}

    private final EventLoopGroup eventLoops = Transports.createEventLoops("bench-proxy", 4);
    private final Map<Flow, Long> blockedUntilMicros = new ConcurrentHashMap<>();
    private final Map<String, NodeId> nodesByHost = new ConcurrentHashMap<>();

    /** Moves a node to its own loopback address, which identifies it as a caller, and takes over its advertised one. */
    void interposeNode(int index, ObjectNode config) {
        var node = new NodeId(config.at("/node/id").asText());
        Address advertised = Address.parse(config.at("/cluster/listen").asText());
        var listen = new Address("127.0.0." + (index + 2), advertised.port());
        nodesByHost.put(listen.host(), node);
        config.withObjectProperty("cluster").put("listen", listen.toString()).put("advertise", advertised.toString());
        startRelay(
                advertised, listen, callerHost -> createServiceGates(nodesByHost.getOrDefault(callerHost, node), node));
    }

    /** Relays a node's connections to the source, each of which receives {@code connectionMbPerSecond} at most, and all {@code nodeMbPerSecond}. 0 is unlimited. */
    void interposeSource(ObjectNode config, double connectionMbPerSecond, double nodeMbPerSecond) {
        var node = new NodeId(config.at("/node/id").asText());
        String uri = config.at("/source/uri").asText();
        List<RateLimit> nodeLimits = createLimits(nodeMbPerSecond);
        Function<String, Gates> createGates = callerHost -> new Gates(
                () -> getBlockEnd(node, Peer.SOURCE, Direction.OUTBOUND),
                () -> getBlockEnd(node, Peer.SOURCE, Direction.INBOUND),
                Stream.concat(nodeLimits.stream(), createLimits(connectionMbPerSecond).stream())
                        .toList());
        for (String host : new ConnectionString(uri).getHosts()) {
            var relay = new Address("127.0.0.1", FreePorts.allocatePort());
            startRelay(relay, Address.parse(host), createGates);
            uri = uri.replace(host, relay.toString());
        }
        config.withObjectProperty("source").put("uri", uri);
    }

    private static List<RateLimit> createLimits(double mbPerSecond) {
        return mbPerSecond > 0 ? List.of(new RateLimit(mbPerSecond)) : List.of();
    }

    private Gates createServiceGates(NodeId caller, NodeId server) {
        return new Gates(() -> getServiceBlockEnd(caller, server), () -> getServiceBlockEnd(server, caller), List.of());
    }

    private long getServiceBlockEnd(NodeId sender, NodeId receiver) {
        return sender.equals(receiver)
                ? 0
                : Math.max(
                        getBlockEnd(sender, Peer.SERVICE, Direction.OUTBOUND),
                        getBlockEnd(receiver, Peer.SERVICE, Direction.INBOUND));
    }

    private long getBlockEnd(NodeId node, Peer peer, Direction direction) {
        return Math.max(
                blockedUntilMicros.getOrDefault(new Flow(node, peer, direction), 0L),
                blockedUntilMicros.getOrDefault(new Flow(node, peer, Direction.BOTH), 0L));
    }

    void blockTraffic(NodeId node, Peer peer, Direction direction, long untilMicros) {
        blockedUntilMicros.merge(new Flow(node, peer, direction), untilMicros, Math::max);
    }

    private void startRelay(Address listen, Address target, Function<String, Gates> createGates) {
        Transports.bindServer(eventLoops, listen, client -> {
            Gates gates = createGates.apply(((InetSocketAddress) client.remoteAddress()).getHostString());
            var clientGate = new ReadGate(gates.toServer());
            var serverGate = new ReadGate(gates.toClient());
            serverGate.limitRate(gates.toClientLimits());
            clientGate.setStopped(true);
            ChannelFuture connecting = new Bootstrap()
                    .group(client.eventLoop())
                    .channel(Transports.getChannelClass())
                    .handler(serverGate)
                    .connect(target.toSocketAddress());
            client.pipeline().addLast(clientGate, new Forwarder(connecting.channel(), serverGate));
            connecting.channel().pipeline().addLast(new Forwarder(client, clientGate));
            connecting.addListener(result -> {
                if (result.isSuccess()) {
                    clientGate.setStopped(false);
                } else {
                    Futures.ignoreResult(client.close());
                }
            });
        });
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static final class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel peer;
        private final ReadGate peerGate;

        Forwarder(Channel peer, ReadGate peerGate) {
            this.peer = peer;
            this.peerGate = peerGate;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            Futures.ignoreResult(peer.writeAndFlush(message));
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            peerGate.setStopped(!context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Futures.ignoreResult(context.close());
        }
    }
}
