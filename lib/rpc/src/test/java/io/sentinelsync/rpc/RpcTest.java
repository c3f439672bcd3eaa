package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final RpcMethod<Bytes, Bytes> ECHO =
            new RpcMethod<>("test.echo", TrafficClass.BULK, Codec.BYTES, Codec.BYTES);

    private final Rpc client = Rpc.start(RpcSettings.forLoopback(0));
    private Rpc server = Rpc.start(RpcSettings.forLoopback(0));

    @AfterEach
    void closeEndpoints() {
        client.close();
        server.close();
    }

    @Test
    void returnsLargeResponseUnchanged() {
        server.register(ECHO, CompletableFuture::completedFuture);
        byte[] payload = new byte[20 << 20];
        new Random(1).nextBytes(payload);

        assertThat(callEcho(client, Bytes.wrap(payload)).toArray()).isEqualTo(payload);
    }

    @Test
    void reportsPeerAsDisconnectedOnlyAfterItsConnectionsHaveClosed() {
        server.register(ECHO, CompletableFuture::completedFuture);
        List<Address> disconnectedPeers = new CopyOnWriteArrayList<>();
        server.addDisconnectListener(disconnectedPeers::add);
        assertThat(server.isDisconnected(client.getAddress())).isFalse();
        callEcho(client, Bytes.EMPTY);
        assertThat(server.isDisconnected(client.getAddress())).isFalse();

        client.close();

        await().until(() -> disconnectedPeers.contains(client.getAddress()));
        assertThat(server.isDisconnected(client.getAddress())).isTrue();
    }

    @Test
    void recordsArrivalOfRequestAndResponseUntilConnectionCloses() {
        server.register(ECHO, CompletableFuture::completedFuture);
        long startNanos = System.nanoTime();
        callEcho(client, Bytes.EMPTY);

        assertThat(server.findReceivedAtNanos(client.getAddress()).orElseThrow())
                .isGreaterThan(startNanos);
        assertThat(client.findReceivedAtNanos(server.getAddress()).orElseThrow())
                .isGreaterThan(startNanos);

        server.close();

        await().until(() -> client.findReceivedAtNanos(server.getAddress()).isEmpty());
    }

    @Test
    void deliversMessagesInCallOrderLocallyAndRemotely() {
        for (Rpc caller : List.of(client, server)) {
            List<String> received = new CopyOnWriteArrayList<>();
            server.register(ECHO, request -> {
                received.add(request.toUtf8());
                return CompletableFuture.completedFuture(request);
            });
            List<String> expected =
                    IntStream.rangeClosed(0, 500).mapToObj(Integer::toString).toList();
            expected.subList(0, 500).forEach(text -> caller.send(server.getAddress(), ECHO, Bytes.fromUtf8(text)));
            callEcho(caller, Bytes.fromUtf8("500"));

            assertThat(received).isEqualTo(expected);
        }
    }

    @Test
    void preservesCodeAndMessageOfHandlerFailure() {
        server.register(ECHO, request -> {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "size=3");
        });
        for (Rpc caller : List.of(client, server)) {
            assertThatThrownBy(() -> callEcho(caller, Bytes.EMPTY))
                    .hasMessageContaining("size=3")
                    .matches(failure -> ServiceException.hasCode(failure, CoreError.INVALID_ARGUMENT));
        }
    }

    @Test
    void reportsHandlerWithStoppedExecutorAsUnavailable() {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        executor.shutdown();
        server.register(ECHO, request -> CompletableFuture.supplyAsync(() -> request, executor));
        assertThatThrownBy(() -> callEcho(client, Bytes.EMPTY))
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
    }

    @Test
    void timesOutWhenHandlerNeverResponds() {
        server.register(ECHO, request -> new CompletableFuture<>());
        for (Rpc caller : List.of(client, server)) {
            assertThatThrownBy(() -> caller.call(server.getAddress(), ECHO, Bytes.EMPTY, Duration.ofMillis(50))
                            .join())
                    .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT));
        }
    }

    @Test
    void timesOutOnlyWhileNoResponseIsArriving() throws IOException {
        Duration timeout = Duration.ofSeconds(2);
        Bytes response = Bytes.wrap(new byte[3 * ThrottledEndpoint.BYTES_PER_SECOND]);
        try (var slowServer = new ThrottledEndpoint()) {
            Address address = slowServer.getRpc().getAddress();
            slowServer.getRpc().register(ECHO, request -> CompletableFuture.completedFuture(response));
            CompletableFuture<Bytes> first = client.call(address, ECHO, Bytes.EMPTY, timeout);
            CompletableFuture<Bytes> queued = client.call(address, ECHO, Bytes.EMPTY, timeout);
            CompletableFuture<Bytes> interrupted = client.call(address, ECHO, Bytes.EMPTY, timeout);

            assertThat(List.of(first.join(), queued.join())).containsOnly(response);
            slowServer.cutLink();

            assertThatThrownBy(interrupted::join)
                    .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT));
        }
    }

    @Test
    void closesSilentConnectionAndKeepsIdleOneOpen() throws IOException {
        var delayedResponse = new CompletableFuture<Bytes>();
        server.register(ECHO, request -> delayedResponse);
        CompletableFuture<Bytes> idleCall = client.call(server.getAddress(), ECHO, Bytes.EMPTY, TIMEOUT);
        await().pollDelay(Duration.ofSeconds(1)).until(() -> delayedResponse.getNumberOfDependents() > 0);

        try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var silentAddress = new Address("127.0.0.1", silentServer.getLocalPort());
            assertThatThrownBy(client.call(silentAddress, ECHO, Bytes.EMPTY, TIMEOUT)::join)
                    .hasMessageContaining("no data for 5000 ms");
        }

        delayedResponse.complete(Bytes.EMPTY);
        assertThat(idleCall.join()).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void reconnectsAfterPeerRestart() {
        server.close();
        assertThatThrownBy(() -> callEcho(client, Bytes.EMPTY))
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));

        server = Rpc.start(RpcSettings.forLoopback(server.getAddress().port()));
        server.register(ECHO, CompletableFuture::completedFuture);

        assertThat(callEcho(client, Bytes.fromUtf8("a")).toUtf8()).isEqualTo("a");
    }

    @Test
    void boundsFramesThatWaitForBusyEventLoopAndRecovers() {
        var meters = new SimpleMeterRegistry();
        client.exportMeters(meters);
        Gauge queuedBytes = meters.get("sentinelsync.rpc.queued.bytes").gauge();
        server.register(ECHO, request -> CompletableFuture.completedFuture(Bytes.EMPTY));
        callEcho(client, Bytes.EMPTY);
        var loopPermit = new CompletableFuture<Boolean>();
        // The server waits too, or it would close the silent connection if these allocations took 5 s.
        server.getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
        client.getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
        Bytes payload = Bytes.wrap(new byte[1 << 20]);

        List<CompletableFuture<Bytes>> responses = IntStream.range(0, 200)
                .mapToObj(index -> client.call(server.getAddress(), ECHO, payload, TIMEOUT))
                .toList();
        double peakBytes = queuedBytes.value();
        loopPermit.complete(true);

        assertThat(peakBytes).isBetween((double) SendQueue.GUARANTEED_BYTES, (double) (129 << 20));
        assertThatThrownBy(responses.get(199)::join).hasMessageContaining("The send queue for peer=");
        assertThat(responses.get(0).join()).isEqualTo(Bytes.EMPTY);
        await().atMost(TIMEOUT).until(() -> queuedBytes.value() == 0);
        assertThat(callEcho(client, payload)).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void servesLivenessCallsWhileDataLoopsOfBothNodesAreBlocked() {
        var heartbeat = new RpcMethod<>("test.heartbeat", TrafficClass.LIVENESS, Codec.BYTES, Codec.BYTES);
        List<String> received = new CopyOnWriteArrayList<>();
        server.register(heartbeat, request -> {
            received.add(request.toUtf8() + ":" + server.getLivenessLoop().inEventLoop());
            return CompletableFuture.completedFuture(request);
        });
        client.send(server.getAddress(), heartbeat, Bytes.fromUtf8("a"));
        client.call(server.getAddress(), heartbeat, Bytes.fromUtf8("b"), TIMEOUT)
                .join();
        var loopPermit = new CompletableFuture<Boolean>();

        try {
            server.getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
            client.getEventLoops().forEach(loop -> loop.execute(loopPermit::join));
            await().atMost(TIMEOUT).until(server::hasStalledLoop);

            assertThat(client.call(server.getAddress(), heartbeat, Bytes.fromUtf8("c"), TIMEOUT))
                    .succeedsWithin(TIMEOUT);
        } finally {
            loopPermit.complete(true);
        }
        assertThat(received).containsExactly("a:true", "b:true", "c:true");
        await().atMost(TIMEOUT).until(() -> !server.hasStalledLoop());
    }

    @Test
    void returnsBudgetOfFramesForUnreachablePeer() {
        var meters = new SimpleMeterRegistry();
        client.exportMeters(meters);
        server.close();

        assertThatThrownBy(() -> callEcho(client, Bytes.wrap(new byte[1000])))
                .matches(failure -> ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE));
        assertThat(meters.get("sentinelsync.rpc.queued.bytes").gauge().value()).isZero();
    }

    @Test
    void discardsResponseThatCompletesAfterServerHasStopped() {
        var meters = new SimpleMeterRegistry();
        server.exportMeters(meters);
        var handlerResult = new CompletableFuture<Bytes>();
        server.register(ECHO, request -> handlerResult);
        client.call(server.getAddress(), ECHO, Bytes.EMPTY, TIMEOUT);
        await().atMost(TIMEOUT).until(() -> handlerResult.getNumberOfDependents() > 0);
        server.close();

        handlerResult.complete(Bytes.fromUtf8("late"));

        assertThat(meters.get("sentinelsync.rpc.queued.bytes").gauge().value()).isZero();
    }

    @Test
    void keepsGuaranteedBytesForConnectionWhenAnotherHasUsedBudget() {
        var budget = new SendQueue.Budget(2 * SendQueue.GUARANTEED_BYTES);

        assertThat(countAcceptedMebibytes(new SendQueue(budget))).isEqualTo(8);
        assertThat(countAcceptedMebibytes(new SendQueue(budget))).isEqualTo(4);
    }

    private static long countAcceptedMebibytes(SendQueue queue) {
        byte[] content = new byte[1 << 20];
        return IntStream.range(0, 100)
                .filter(index -> queue.offerFrame(Unpooled.wrappedBuffer(content)))
                .count();
    }

    private Bytes callEcho(Rpc caller, Bytes request) {
        return caller.call(server.getAddress(), ECHO, request, TIMEOUT).join();
    }
}
