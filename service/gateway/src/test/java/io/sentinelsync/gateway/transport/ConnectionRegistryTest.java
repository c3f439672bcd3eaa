package io.sentinelsync.gateway.transport;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sentinelsync.gateway.OverloadException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.rocksdb.RocksResources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionRegistryTest {
    private static final int SOCKET_LIMIT = 1000;
    private static final int STREAM_LIMIT = 980;

    private final ConnectionRegistry connections = new ConnectionRegistry(100_000, 1024 + SOCKET_LIMIT);
    private final TransportContext context = TransportContexts.createContext(connections, Runnable::run);

    @Test
    void leavesFileDescriptorsForEveryDatabase() {
        var registry = new ConnectionRegistry(100_000, 5000);
        registry.reserveDescriptors(24);

        long acceptedCount = Stream.generate(EmbeddedChannel::new)
                .takeWhile(registry::addSocket)
                .count();

        assertThat(acceptedCount).isEqualTo(5000 - 1024 - 24 * RocksResources.MAX_OPEN_FILES_PER_DATABASE);
    }

    @Test
    void closesNewestStreamsWhenDatabasesNeedTheirDescriptors() {
        List<EmbeddedChannel> channels = openStreams();

        connections.reserveDescriptors(4);
        channels.forEach(ConnectionRegistryTest::runTimers);

        int socketLimit = SOCKET_LIMIT - 4 * RocksResources.MAX_OPEN_FILES_PER_DATABASE;
        int streamLimit = socketLimit - socketLimit / 50;
        assertThat(channels.stream().filter(EmbeddedChannel::isOpen)).hasSize(streamLimit);
        assertThat(channels.get(0).isOpen()).isTrue();
        assertThat(channels.get(STREAM_LIMIT - 1).isOpen()).isFalse();
    }

    @Test
    void acceptsRequestsWhileExcessStreamsAreStillOpen() {
        openStreams();

        connections.reserveDescriptors(4);

        assertThat(connections.addSocket(new EmbeddedChannel())).isTrue();
    }

    @Test
    void sendsHeldRefusalsEarlyBeforeItDisplacesTheOldestRequest() {
        openStreams();
        EmbeddedChannel refused = openSocket();
        connections.sendRefusal(refused, new OverloadException("The node is full."), System.nanoTime(), refused::close);
        List<EmbeddedChannel> requests = new ArrayList<>();
        for (int count = 1; count < SOCKET_LIMIT - STREAM_LIMIT; count++) {
            requests.add(openSocket());
            connections.awaitAnswer(requests.get(count - 1), new CompletableFuture<>());
        }
        assertThat(refused.isOpen()).isTrue();

        openSocket();
        refused.runPendingTasks();
        assertThat(refused.isOpen()).isFalse();
        assertThat(requests).allMatch(EmbeddedChannel::isOpen);

        openSocket();
        assertThat(requests.stream().filter(request -> !request.isOpen())).containsExactly(requests.get(0));
    }

    @Test
    void keepsStreamsWhoseNoticeWasNotSentWhenEvictionEnds() {
        List<EmbeddedChannel> channels = openStreams();

        connections.setEvicting(true);
        channels.forEach(channel -> advanceTime(channel, 1));
        connections.setEvicting(false);
        channels.forEach(ConnectionRegistryTest::runTimers);

        // The notices are 5 ms apart.
        assertThat(channels.stream().filter(channel -> !channel.isOpen())).hasSize(201);
    }

    @Test
    void keepsWebSocketThatNeeds45SecondsForItsRequest() {
        EmbeddedChannel channel = openSocket();
        var uploadLimiter = new UploadLimiter(channel, context);
        HttpRequestHandler.addHttpHandlers(channel, context, uploadLimiter, () -> null);
        var upgrade = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/sync/stream");
        upgrade.headers()
                .set("Connection", "Upgrade")
                .set("Upgrade", "websocket")
                .set("Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==");
        RSocketHandler.upgradeChannel(
                channel,
                upgrade,
                null,
                context,
                uploadLimiter,
                new RequestQueue(channel.eventLoop(), System::nanoTime));
        advanceTime(channel, 20);
        checkState(channel.isOpen(), "The upgrade has failed.");

        advanceTime(channel, 25);

        assertThat(channel.isOpen()).isTrue();
    }

    private List<EmbeddedChannel> openStreams() {
        List<EmbeddedChannel> channels =
                Stream.generate(this::openSocket).limit(STREAM_LIMIT).toList();
        for (EmbeddedChannel channel : channels) {
            connections.addStream(new HttpStreamConnection(
                    channel,
                    context,
                    new AuthenticatedUser("ana", List.of(), Long.MAX_VALUE, "{}"),
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/sync/stream")));
        }
        return channels;
    }

    private EmbeddedChannel openSocket() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        assertThat(connections.addSocket(channel)).isTrue();
        return channel;
    }

    /** Passes the last notice, and then the timeout for a client that ignores it. */
    private static void runTimers(EmbeddedChannel channel) {
        advanceTime(channel, 10);
        advanceTime(channel, 2);
    }

    private static void advanceTime(EmbeddedChannel channel, int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
    }
}
