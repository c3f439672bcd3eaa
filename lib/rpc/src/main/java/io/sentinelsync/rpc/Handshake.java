package io.sentinelsync.rpc;

import com.google.common.net.InetAddresses;
import io.netty.channel.Channel;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Creates this node's greetings, and checks those of its peers against the cluster's feature level. Thread-safe. */
final class Handshake {
    private final long processId = UUID.randomUUID().getLeastSignificantBits();
    private volatile Address advertisedAddress;
    private volatile int listenPort;
    private volatile IntSupplier requiredFeatureLevel = () -> Rpc.MINIMUM_FEATURE_LEVEL;

    Handshake(RpcSettings settings) {
        advertisedAddress = settings.advertise();
        listenPort = settings.listen().port();
    }

    /** Returns the IP address and port of {@code socket}. */
    static Address toAddress(SocketAddress socket) {
        var address = (InetSocketAddress) socket;
        return new Address(InetAddresses.toAddrString(address.getAddress()), address.getPort());
    }

    void setBoundAddress(Address advertised, int boundPort) {
        advertisedAddress = advertised;
        listenPort = boundPort;
    }

    void setRequiredFeatureLevel(IntSupplier level) {
        requiredFeatureLevel = level;
    }

    Greeting createGreeting(Channel channel, boolean isLiveness) {
        return new Greeting(
                Rpc.SUPPORTED_FEATURE_LEVEL,
                processId,
                advertisedAddress,
                listenPort,
                toAddress(channel.localAddress()),
                isLiveness);
    }

    /** Returns the highest level of a peer. {@code greeting} is null if it sent none, as release 0.1 does. */
    static int getPeerLevel(@Nullable Greeting greeting) {
        return greeting == null ? 1 : greeting.featureLevel();
    }

    /** Throws if the peer of {@code channel} lacks the cluster's level or the minimum level. */
    void checkFeatureLevel(Channel channel, @Nullable Greeting greeting) {
        int peerLevel = getPeerLevel(greeting);
        int requiredLevel = Math.max(Rpc.MINIMUM_FEATURE_LEVEL, requiredFeatureLevel.getAsInt());
        if (peerLevel < requiredLevel) {
            throw new ServiceException(RpcError.FEATURE_LEVEL_UNSUPPORTED, """
                    The node at %s runs release %s and supports featureLevel=%d, but the node at %s requires \
                    featureLevel=%d, so they exchange no messages. Remedy: upgrade the first node to release %s or later.\
                    """.formatted(
                            greeting == null ? channel.remoteAddress() : greeting.advertisedAddress(),
                            Rpc.formatRelease(peerLevel),
                            peerLevel,
                            advertisedAddress,
                            requiredLevel,
                            Rpc.formatRelease(requiredLevel)));
        }
    }
}
