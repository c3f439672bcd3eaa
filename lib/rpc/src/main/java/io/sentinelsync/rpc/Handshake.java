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
    private volatile IntSupplier requiredFeatureLevel = () -> 1;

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

    Greeting createGreeting(Channel channel) {
        return new Greeting(
                Rpc.SUPPORTED_FEATURE_LEVEL,
                processId,
                advertisedAddress,
                listenPort,
                toAddress(channel.localAddress()));
    }

    /** Throws if the peer of {@code channel} lacks the cluster's level. {@code greeting} is null if it sent none. */
    void checkFeatureLevel(Channel channel, @Nullable Greeting greeting) {
        int peerLevel = greeting == null ? 1 : greeting.featureLevel();
        int clusterLevel = requiredFeatureLevel.getAsInt();
        if (peerLevel < clusterLevel) {
            throw new ServiceException(RpcError.FEATURE_LEVEL_UNSUPPORTED, """
                    The node at %s supports featureLevel=%d, but the cluster uses featureLevel=%d, so it cannot \
                    take part. Remedy: upgrade that node.\
                    """.formatted(
                            greeting == null ? channel.remoteAddress() : greeting.advertisedAddress(),
                            peerLevel,
                            clusterLevel));
        }
    }
}
