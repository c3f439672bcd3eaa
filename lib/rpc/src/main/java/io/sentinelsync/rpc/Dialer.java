package io.sentinelsync.rpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Opens TCP connections to peers. Thread-safe. */
final class Dialer implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = FailureTimeouts.scaleCount(1000);

    private final ExecutorService nameResolver =
            Executors.newCachedThreadPool(new DefaultThreadFactory("rpc-connect", true));
    private final InetSocketAddress sourceAddress;
    private final PeerLocations locations;

    Dialer(InetSocketAddress sourceAddress, PeerLocations locations) {
        this.sourceAddress = sourceAddress;
        this.locations = locations;
    }

    /**
     * Connects to {@code peer}, and calls {@code onConnected} on {@code eventLoop} before the channel reads. The name
     * comes first, so that DNS decides between two running processes that claim it; the address from which the peer is
     * connected to this node is the fallback.
     */
    CompletableFuture<Void> connectTo(Address peer, EventLoop eventLoop, Consumer<Channel> onConnected) {
        return CompletableFuture.supplyAsync(() -> resolvePeer(peer), nameResolver)
                .thenComposeAsync(
                        resolved -> openChannel(resolved, eventLoop, onConnected)
                                .exceptionallyCompose(failure -> {
                                    Optional<InetSocketAddress> fallback =
                                            locations.findLocation(peer).filter(location -> !location.equals(resolved));
                                    return fallback.isPresent()
                                            ? openChannel(fallback.get(), eventLoop, onConnected)
                                            : CompletableFuture.failedFuture(failure);
                                }),
                        eventLoop);
    }

    @Override
    public void close() {
        nameResolver.shutdown();
    }

    private InetSocketAddress resolvePeer(Address peer) {
        return locations
                .findLocation(peer)
                .filter(location -> locations.isMisdirected(peer))
                .orElseGet(peer::toSocketAddress);
    }

    private CompletableFuture<Void> openChannel(
            InetSocketAddress target, EventLoop eventLoop, Consumer<Channel> onConnected) {
        var result = new CompletableFuture<Channel>();
        CompletableFuture<Void> attached = result.thenAccept(onConnected);
        ChannelFuture attempt = new Bootstrap()
                .group(eventLoop)
                .channel(Transports.getChannelClass())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                // The kernel can assign the port of a stopped local node. This lets that node listen on it anyway.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(Transports.createInitializer(channel -> {}))
                .connect(target, sourceAddress);
        attempt.addListener(completed -> {
            Channel channel = attempt.channel();
            if (!attempt.isSuccess()) {
                result.completeExceptionally(attempt.cause());
            } else if (channel.localAddress().equals(channel.remoteAddress())) {
                // If the kernel assigns the target's own port and nothing listens there, TCP connects the socket to
                // itself, and its own keepalives would keep it open. A linger of 0 frees the port at once.
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
                Futures.ignoreResult(channel.close());
                result.completeExceptionally(new ConnectException("nothing listens on " + target));
            } else {
                result.complete(channel);
            }
        });
        return attached;
    }
}
