package io.sentinelsync.bench.tablet;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.core.Urls;
import io.sentinelsync.rpc.Transports;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The path from this process's tablets to one node, which a partition can block. Thread-safe. */
final class Route {
    private final SyncEndpoint endpoint;
    private final InetSocketAddress address;
    private final Map<EventLoop, Deque<Channel>> idleChannels = new ConcurrentHashMap<>();
    private final AtomicLong sendBlockedUntilMicros = new AtomicLong();
    private final AtomicLong receiveBlockedUntilMicros = new AtomicLong();

    Route(SyncEndpoint endpoint) {
        this.endpoint = endpoint;
        this.address = new InetSocketAddress(Urls.getHost(endpoint.url()), Urls.getPort(endpoint.url()));
    }

    SyncEndpoint getEndpoint() {
        return endpoint;
    }

    /** Opens a connection with a {@link ReadGate} and an HTTP codec. */
    ChannelFuture openChannel(EventLoop eventLoop, int receiveBufferBytes) {
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Transports.getChannelClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var codec = new HttpClientCodec(new HttpDecoderConfig().setMaxChunkSize(1 << 20), false, false);
                        channel.pipeline().addLast(new ReadGate(receiveBlockedUntilMicros::get), codec);
                    }
                });
        if (receiveBufferBytes > 0) {
            bootstrap.option(ChannelOption.SO_RCVBUF, receiveBufferBytes);
        }
        return bootstrap.connect(address);
    }

    /** Returns the keep-alive connections that the tablets of {@code eventLoop} share for checkpoint requests. */
    Deque<Channel> getIdleChannels(EventLoop eventLoop) {
        return idleChannels.computeIfAbsent(eventLoop, key -> new ArrayDeque<>());
    }

    void blockTraffic(Action.Direction direction, long untilMicros) {
        if (direction != Action.Direction.OUTBOUND) {
            sendBlockedUntilMicros.accumulateAndGet(untilMicros, Math::max);
        }
        if (direction != Action.Direction.INBOUND) {
            receiveBlockedUntilMicros.accumulateAndGet(untilMicros, Math::max);
        }
    }

    long getSendBlockedUntilMicros() {
        return sendBlockedUntilMicros.get();
    }
}
