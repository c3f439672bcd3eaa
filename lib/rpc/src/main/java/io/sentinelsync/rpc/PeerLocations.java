package io.sentinelsync.rpc;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.sentinelsync.core.Address;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The IP addresses from which peers with a host name are connected to this node. When a peer returns at a new address,
 * DNS caches can return its old one for many seconds, in which the peer reaches this node but gets no calls from it.
 * Thread-safe.
 */
final class PeerLocations {
    /** One entry for each open inbound connection, oldest first. */
    @GuardedBy("this")
    private final ListMultimap<Address, InetSocketAddress> locations = ArrayListMultimap.create();

    @GuardedBy("this")
    private final Set<Address> misdirectedPeers = new HashSet<>();

    /** Records the origin of the inbound {@code channel} until it closes, unless a proxy or NAT hides the origin. */
    void recordOrigin(Channel channel, Greeting greeting) {
        Address peer = greeting.advertisedAddress();
        if (!InetAddresses.isInetAddress(peer.host())
                && greeting.listenPort() == peer.port()
                && greeting.socketAddress().equals(Handshake.toAddress(channel.remoteAddress()))) {
            var location =
                    new InetSocketAddress(((InetSocketAddress) channel.remoteAddress()).getAddress(), peer.port());
            addLocation(peer, location);
            channel.closeFuture().addListener(closed -> removeLocation(peer, location));
        }
    }

    synchronized Optional<InetSocketAddress> findLocation(Address peer) {
        return Optional.ofNullable(Iterables.getLast(locations.get(peer), null));
    }

    /** Records that the name of {@code peer} led to another node. Returns false if no other location is known. */
    synchronized boolean markMisdirected(Address peer) {
        if (locations.containsKey(peer)) {
            misdirectedPeers.add(peer);
        }
        return isMisdirected(peer);
    }

    synchronized boolean isMisdirected(Address peer) {
        return misdirectedPeers.contains(peer);
    }

    private synchronized void addLocation(Address peer, InetSocketAddress location) {
        locations.put(peer, location);
    }

    private synchronized void removeLocation(Address peer, InetSocketAddress location) {
        locations.remove(peer, location);
        if (!locations.containsKey(peer)) {
            misdirectedPeers.remove(peer);
        }
    }
}
