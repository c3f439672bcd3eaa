package io.sentinelsync.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.ServiceException;
import org.junit.jupiter.api.Test;

class RpcVersionTest extends RpcFixture {
    private final Rpc client = startEndpoint("client");
    private final Rpc server = startEndpoint("server");

    @Test
    void servesEachRegisteredVersionAndRefusesOthersByName() {
        server.register(createVersion(2), request -> completedFuture(Bytes.fromUtf8("second")));

        assertThat(callVersion(1)).isEqualTo("server");
        assertThat(callVersion(2)).isEqualTo("second");
        assertThatThrownBy(() -> callVersion(3))
                .hasMessageContaining("versions=[1, 2] of method=test.getName, not version=3")
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_VERSION_UNSUPPORTED));
    }

    @Test
    void namesUnknownMethod() {
        var unknown = new RpcMethod<>("test.unknown", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);

        assertThatThrownBy(() -> client.call(server.getAddress(), unknown, Bytes.EMPTY, TIMEOUT)
                        .join())
                .hasMessageContainingAll("method=test.unknown version=1", "no handler")
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
    }

    @Test
    void excludesPeerBelowClusterLevelOnOpenConnectionsInBothDirections() {
        assertThat(getName(client, server.getAddress())).isEqualTo("server");
        assertThat(getName(server, client.getAddress())).isEqualTo("client");

        server.setRequiredFeatureLevel(() -> Rpc.SUPPORTED_FEATURE_LEVEL + 1);

        assertThatThrownBy(() -> getName(client, server.getAddress()))
                .matches(failure -> ServiceException.hasCode(failure, RpcError.FEATURE_LEVEL_UNSUPPORTED));
        assertThatThrownBy(() -> getName(server, client.getAddress()))
                .hasMessageContaining("supports featureLevel=" + Rpc.SUPPORTED_FEATURE_LEVEL)
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
    }

    @Test
    void readsLevelOfPeerThatItExcludes() {
        client.setRequiredFeatureLevel(() -> Rpc.SUPPORTED_FEATURE_LEVEL + 1);

        assertThat(client.readFeatureLevel(server.getAddress(), TIMEOUT).join()).isEqualTo(Rpc.SUPPORTED_FEATURE_LEVEL);
    }

    @Test
    void refusesPeerBelowMinimumLevelByNameWhileMetadataIsBelowItToo() {
        var handshake = new Handshake(RpcSettings.forLoopback(0));
        handshake.setRequiredFeatureLevel(() -> 4);
        var peer = new Address("old-node", 7000);
        var channel = new EmbeddedChannel();

        handshake.checkFeatureLevel(
                channel, new Greeting(Rpc.MINIMUM_FEATURE_LEVEL, 1, peer, peer.port(), peer, false));
        assertThatThrownBy(
                        () -> handshake.checkFeatureLevel(channel, new Greeting(4, 1, peer, peer.port(), peer, false)))
                .hasMessageContainingAll("old-node:7000 runs release 0.4", "requires featureLevel=5")
                .matches(failure -> ServiceException.hasCode(failure, RpcError.FEATURE_LEVEL_UNSUPPORTED));
        assertThatThrownBy(() -> handshake.checkFeatureLevel(channel, null)).hasMessageContaining("runs release 0.1");
    }

    private String callVersion(int version) {
        return client.call(server.getAddress(), createVersion(version), Bytes.EMPTY, TIMEOUT)
                .join()
                .toUtf8();
    }

    private static RpcMethod<Bytes, Bytes> createVersion(int version) {
        return new RpcMethod<>(GET_NAME.name(), version, TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);
    }
}
