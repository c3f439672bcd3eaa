package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.ServiceException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** The name localhost stands for a stale DNS record: it resolves to 127.0.0.1 after the peer has moved to 127.0.0.2. */
@EnabledOnOs(OS.LINUX)
class PeerAddressTest extends RpcFixture {
    private final Address peer = new Address("localhost", FreePorts.allocatePort());
    private final Address oldLocation = new Address("127.0.0.1", peer.port());
    private final Rpc caller = startEndpoint("caller");

    @Test
    void reachesPeerThatReturnsAtNewAddress() {
        try (Rpc original = startPeer("original", "127.0.0.1")) {
            assertThat(getName(caller, original.getAddress())).isEqualTo("original");
        }

        getName(startPeer("moved", "127.0.0.2"), caller.getAddress());

        assertThat(getName(caller, peer)).isEqualTo("moved");
    }

    @Test
    void leavesOtherNodeThatTookOverOldAddress() {
        serveName("other", Rpc.start(new RpcSettings(oldLocation, oldLocation, null, 1)));
        assertThat(getName(caller, peer)).isEqualTo("other");

        getName(startPeer("moved", "127.0.0.2"), caller.getAddress());

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> getName(caller, peer).equals("moved"));
    }

    @Test
    void failsCallsToEarlierProcessAndLetsNameDecideWhileBothRun() {
        Rpc original = startPeer("original", "127.0.0.1");
        var unanswered =
                new RpcMethod<>("test.hang", TrafficClass.CONTROL, GET_NAME.requestCodec(), GET_NAME.responseCodec());
        original.register(unanswered, request -> new CompletableFuture<>());
        CompletableFuture<Bytes> pending = caller.call(peer, unanswered, Bytes.EMPTY, TIMEOUT);
        getName(caller, peer);

        getName(startPeer("moved", "127.0.0.2"), caller.getAddress());

        assertThatThrownBy(pending::join)
                .hasMessageContaining("restarted")
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
        assertThat(getName(caller, peer)).isEqualTo("original");
    }

    @Test
    void refusesConnectionToItselfAndFreesPort() {
        Dialer dialer = addResource(new Dialer(oldLocation.toSocketAddress(), new PeerLocations()));

        assertThatThrownBy(() -> dialer.connectTo(
                                oldLocation, caller.getEventLoops().next(), channel -> {})
                        .join())
                .hasMessageContaining("nothing listens");
        assertThat(FreePorts.isFree(peer.port())).isTrue();
    }

    @Test
    void letsPeerListenOnPortThatOutboundConnectionUses() {
        Dialer dialer = addResource(new Dialer(oldLocation.toSocketAddress(), new PeerLocations()));
        dialer.connectTo(caller.getAddress(), caller.getEventLoops().next(), channel -> {})
                .join();

        startPeer("returned", "127.0.0.1");

        assertThat(getName(caller, peer)).isEqualTo("returned");
    }

    private Rpc startPeer(String name, String listenHost) {
        return serveName(name, Rpc.start(new RpcSettings(new Address(listenHost, peer.port()), peer, null, 1)));
    }
}
