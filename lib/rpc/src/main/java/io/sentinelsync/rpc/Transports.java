package io.sentinelsync.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Selects Netty's transport: epoll on Linux, NIO elsewhere. */
public final class Transports {
    private static final int CONGESTION_NAME_BYTES = 16;

    /** Linux's TCP_CONGESTION at the level IPPROTO_TCP. */
    static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, CONGESTION_NAME_BYTES);

    private Transports() {}

    /**
     * Selects a congestion control that sends a burst at once. BBR, the default of some systems, paces each message at the
     * rate that it estimated from earlier small ones. Linux permits Reno to every user, and CUBIC only where configured.
     */
    static void disablePacing(Channel channel) {
        for (String name : List.of("cubic", "reno")) {
            try {

                channel.config()
                        .setOption(
                                CONGESTION_CONTROL,
                                ByteBuffer.wrap(Arrays.copyOf(name.getBytes(UTF_8), CONGESTION_NAME_BYTES)));
                return;
            } catch (ChannelException e) {
                // The kernel lacks or refuses this name. If it refuses both, the system's default remains.
            }
        }
    }

    public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    public static Class<? extends ServerSocketChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends SocketChannel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /**
     * Moves {@code channel} to {@code target} and runs {@code continuation} there, unless the channel closes during the move.
     * Must be called on the channel's current loop, while it has no timer and no other callback there: those would still run
     * on that thread.
     */
    public static void moveChannel(Channel channel, EventLoop target, Runnable continuation) {
        channel.deregister().addListener(deregistration -> {
            if (channel.isOpen()) {
                // Netty closes a channel whose registration fails.
                target.register(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        continuation.run();
                    }
                });
            }
        });
    }

    /** Listens on {@code address} and passes each accepted channel to {@code initializer}. */
    public static Channel bindServer(EventLoopGroup eventLoops, Address address, Consumer<Channel> initializer) {
        return bindServer(eventLoops, address, new ChannelInboundHandlerAdapter(), initializer);
    }

    /** {@code acceptHandler} reads each accepted channel before {@code initializer} receives it. */
    static Channel bindServer(
            EventLoopGroup eventLoops, Address address, ChannelHandler acceptHandler, Consumer<Channel> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(acceptHandler)
                .childHandler(createInitializer(initializer))
                .bind(address.toSocketAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "Cannot listen on %s: %s".formatted(address, binding.cause()),
                    binding.cause());
        }
        return binding.channel();
    }

    static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
