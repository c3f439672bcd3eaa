package io.sentinelsync.rpc;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sentinelsync.core.Futures;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Bounds the file descriptors of accepted sockets that have not yet sent a frame, which with TLS needs a certificate.
 * At the limit it closes the oldest socket of the host that has the most, so that idle sockets cannot keep out a node.
 * A handler of the listening channel. Thread-safe.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
    private static final int MAX_LIMIT = 4096;

    /** Sockets close on their own event loops. Accepting pauses while this many are still to close. */
    private static final int MAX_CLOSING_COUNT = 16;

    private final int maxPendingCount;

    @GuardedBy("this")
    private final SetMultimap<InetAddress, Channel> pendingByHost = LinkedHashMultimap.create();

    @GuardedBy("this")
    private final Set<Channel> closing = new HashSet<>();

    AcceptLimiter(int maxPendingCount) {
        this.maxPendingCount = maxPendingCount;
    }

    /** Returns an eighth of the process's file descriptors. */
    static int computeDefaultLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? (int) Math.min(MAX_LIMIT, system.getMaxFileDescriptorCount() / 8)
                : MAX_LIMIT;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        var channel = (Channel) accepted;
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            channel.unsafe().closeForcibly();
            return;
        }
        Optional<Channel> evicted = addSocket(remote.getAddress(), channel);
        context.fireChannelRead(channel);
        channel.closeFuture().addListener(closed -> removeSocket(remote.getAddress(), channel));
        evicted.map(Channel::close).ifPresent(Futures::ignoreResult);
    }

    /** Exempts {@code channel} from the limit. */
    synchronized void markAuthenticated(Channel channel) {
        if (channel.remoteAddress() instanceof InetSocketAddress remote) {
            pendingByHost.remove(remote.getAddress(), channel);
        }
    }

    /** Returns the socket to close, if the limit is exceeded. */
    private synchronized Optional<Channel> addSocket(InetAddress host, Channel channel) {
        pendingByHost.put(host, channel);
        if (pendingByHost.size() <= maxPendingCount) {
            return Optional.empty();
        }
        Collection<Channel> sockets =
                Collections.max(pendingByHost.asMap().values(), Comparator.comparingInt(Collection::size));
        Channel oldest = sockets.iterator().next();
        sockets.remove(oldest);
        closing.add(oldest);
        updateAccepting(channel.parent());
        return Optional.of(oldest);
    }

    private synchronized void removeSocket(InetAddress host, Channel channel) {
        pendingByHost.remove(host, channel);
        if (closing.remove(channel)) {
            updateAccepting(channel.parent());
        }
    }

    @GuardedBy("this")
    private void updateAccepting(Channel listener) {
        listener.config().setAutoRead(closing.size() < MAX_CLOSING_COUNT);
    }
}
