package io.sentinelsync.cluster.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.metadata.MetadataProtocol.CopyId;
import io.sentinelsync.cluster.metadata.MetadataProtocol.Location;
import io.sentinelsync.cluster.metadata.MetadataProtocol.Submission;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Two real clients and a fake leader. The leader's proxy recognizes the caller by its loopback address. */
@EnabledOnOs(OS.LINUX)
class MetadataRelayTest {
    private static final String CALLER_HOST = "127.0.0.2";
    private static final long CLUSTER_ID = 7;
    private static final CopyId CALLER_COPY = new CopyId(CLUSTER_ID, 100);
    private static final CopyId RELAY_COPY = new CopyId(CLUSTER_ID, 200);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Address leaderAddress = FreePorts.allocateAddress();
    private final Address leaderListenAddress = FreePorts.allocateAddress();
    private final AtomicLong leaderVersion = new AtomicLong(1);
    private final List<Submission> submissions = new CopyOnWriteArrayList<>();
    private volatile boolean isLinkCut = true;

    @AutoClose("shutdownNow")
    private final ExecutorService proxyThreads = Executors.newCachedThreadPool();

    @AutoClose
    private final ServerSocket proxy = new ServerSocket(leaderAddress.port(), 0, InetAddress.getLoopbackAddress());

    @AutoClose
    private final Rpc leaderRpc = Rpc.start(new RpcSettings(leaderListenAddress, leaderAddress, null, 1));

    @AutoClose
    private final Rpc relayRpc = Rpc.start(RpcSettings.forLoopback(0));

    @AutoClose
    private final Rpc callerRpc =
            Rpc.start(new RpcSettings(new Address(CALLER_HOST, 0), new Address(CALLER_HOST, 0), null, 1));

    @AutoClose("stopRetries")
    private final MetadataClient relay = createClient(relayRpc, RELAY_COPY);

    @AutoClose("stopRetries")
    private final MetadataClient caller = createClient(callerRpc, CALLER_COPY);

    MetadataRelayTest() throws IOException {}

    @BeforeEach
    void startLeader() {
        CompletableFuture.runAsync(this::acceptConnections, proxyThreads);
        leaderRpc.register(MetadataProtocol.LOCATE, copy -> completedFuture(createLocation(true)));
        relayRpc.register(MetadataProtocol.LOCATE, copy -> completedFuture(createLocation(false)));
        leaderRpc.register(MetadataProtocol.READ, copy -> completedFuture(createDelta(copy)));
        leaderRpc.register(MetadataProtocol.WATCH, copy -> completedFuture(copy.equals(CALLER_COPY)));
        leaderRpc.register(MetadataProtocol.SUBMIT, submission -> completedFuture(submissions.add(submission)));
        relay.readDelta().join();
    }

    @Test
    void forwardsTheCallersRequestsUnchanged() {
        var command = new MetadataLogCommand.Update(42, 1, new MetadataChanges());

        assertThat(caller.readDelta().join().baseCommandId()).isEqualTo(CALLER_COPY.commandId());
        assertThat(caller.awaitChange().join()).isTrue();
        assertThat(caller.submitCommand(command).join()).isTrue();

        assertThat(submissions).containsOnly(new Submission(CALLER_COPY, command.encodeCommand()));
        assertThat(caller.getRoute()).isEqualTo(MetadataRoute.RELAYED);
    }

    @Test
    void doesNotJoinTheRelaysReadInProgress() throws Exception {
        var isRelayReading = new CompletableFuture<Boolean>();
        leaderRpc.register(MetadataProtocol.READ, copy -> {
            if (copy.equals(RELAY_COPY)) {
                isRelayReading.complete(true);
                return new CompletableFuture<>();
            }
            return completedFuture(createDelta(copy));
        });
        caller.readDelta().join();
        relay.readDelta();
        isRelayReading.get(TIMEOUT.toSeconds(), SECONDS);

        leaderVersion.set(2);

        assertThat(caller.readDelta().join().version()).isEqualTo(2);
    }

    @Test
    void returnsToTheDirectRoute() {
        caller.readDelta().join();

        isLinkCut = false;

        await().atMost(TIMEOUT).until(() -> {
            caller.readDelta().join();
            return caller.getRoute() == MetadataRoute.DIRECT;
        });
    }

    @Test
    void reportsUnknownRouteUntilAReadSucceeds() {
        caller.readDelta().join();

        relayRpc.close();
        caller.awaitChange();

        await().atMost(TIMEOUT).until(caller::getRoute, MetadataRoute.UNKNOWN::equals);
    }

    @Test
    void forwardsOnlyToItsOwnLeaderAndForOneHop() {
        caller.readDelta().join();
        var leaderSide = new MetadataRelay(leaderRpc, Optional::empty, TIMEOUT);

        for (MetadataRelay.Route route : List.of(
                new MetadataRelay.Route(relayRpc.getAddress(), callerRpc.getAddress()),
                new MetadataRelay.Route(callerRpc.getAddress(), leaderAddress))) {
            assertThatThrownBy(() -> leaderSide
                            .callLeader(route, MetadataProtocol.READ, CALLER_COPY, TIMEOUT)
                            .join())
                    .matches(failure -> ServiceException.hasCode(failure, RaftError.NOT_LEADER));
        }
    }

    private MetadataClient createClient(Rpc rpc, CopyId copy) {
        var client = new MetadataClient(
                rpc, () -> new MetadataImage(copy.clusterId(), copy.commandId(), MetadataView.EMPTY), voters -> {});
        client.addCandidate(leaderAddress);
        client.addCandidate(relayRpc.getAddress());
        return client;
    }

    private static Location createLocation(boolean isLeading) {
        return new Location(CLUSTER_ID, isLeading, List.of(), null);
    }

    private MetadataImage.Delta createDelta(CopyId copy) {
        return new MetadataImage.Delta(
                FeatureLevel.LATEST, CLUSTER_ID, copy.commandId(), 300, leaderVersion.get(), new MetadataChanges());
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket client = proxy.accept();
                if (isLinkCut && client.getInetAddress().getHostAddress().equals(CALLER_HOST)) {
                    client.close();
                } else {
                    var server = new Socket(leaderListenAddress.host(), leaderListenAddress.port());
                    proxyThreads.submit(() -> copyBytes(client, server));
                    proxyThreads.submit(() -> copyBytes(server, client));
                }
            }
        } catch (IOException e) {
            // The test has closed the proxy.
        }
    }

    private static long copyBytes(Socket from, Socket to) throws IOException {
        try (from;
                to) {
            return from.getInputStream().transferTo(to.getOutputStream());
        }
    }
}
