package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class AcceptLimiterTest extends RpcFixture {
    private static final int LIMIT = 8;

    @Test
    void closesOldestSocketsOfHostThatHasMost() throws IOException {
        EventLoopGroup eventLoops = startEndpoint("owner").getEventLoops();
        List<Channel> accepted = new CopyOnWriteArrayList<>();
        Channel listener =
                Transports.bindServer(eventLoops, new Address("127.0.0.1", 0), new AcceptLimiter(LIMIT), accepted::add);
        Address address = Handshake.toAddress(listener.localAddress());

        Socket oldest = openSocket(address, "127.0.0.2");
        for (int count = 0; count < 100; count++) {
            openSocket(address, "127.0.0.1");
        }
        Socket newest = openSocket(address, "127.0.0.1");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(accepted)
                        .hasSize(102)
                        .filteredOn(Channel::isOpen)
                        .extracting(Channel::remoteAddress)
                        .hasSize(LIMIT)
                        .contains(oldest.getLocalSocketAddress(), newest.getLocalSocketAddress()));
    }

    @Test
    void keepsEstablishedPeerConnectedAndAdmitsNewPeer() throws IOException {
        Rpc server = serveName("server", new Rpc(RpcSettings.forLoopback(0), new AcceptLimiter(LIMIT)));
        Rpc established = startEndpoint("established");
        var delayed = new RpcMethod<>(
                "test.delayed", TrafficClass.CONTROL, GET_NAME.requestCodec(), GET_NAME.responseCodec());
        var response = new CompletableFuture<Bytes>();
        server.register(delayed, request -> response);
        CompletableFuture<Bytes> pending = established.call(server.getAddress(), delayed, Bytes.EMPTY, TIMEOUT);
        getName(established, server.getAddress());

        for (int count = 0; count < 100; count++) {
            openSocket(server.getAddress(), "127.0.0.1");
        }

        assertThat(getName(startEndpoint("new"), server.getAddress())).isEqualTo("server");
        response.complete(Bytes.EMPTY);
        assertThat(pending.join()).isEqualTo(Bytes.EMPTY);
    }

    private Socket openSocket(Address target, String sourceHost) throws IOException {
        return addResource(new Socket(target.host(), target.port(), InetAddress.getByName(sourceHost), 0));
    }
}
