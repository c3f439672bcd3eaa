package io.sentinelsync.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSyncClient;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RSocketEndpointTest {
    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    private final BlockingQueue<RSocketFrame> frames = new LinkedBlockingQueue<>();
    private final ModelSyncClient client = new ModelSyncClient();
    private WebSocket socket;

    @BeforeEach
    void connectSocket() throws Exception {
        var message = new ByteArrayOutputStream();
        socket = gateway.httpClient
                .newWebSocketBuilder()
                .buildAsync(
                        URI.create("ws://%s/sync/stream".formatted(gateway.service.getAddress())),
                        new WebSocket.Listener() {
                            @Override
                            public CompletionStage<?> onBinary(WebSocket webSocket, ByteBuffer data, boolean isLast) {
                                message.writeBytes(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(data)));
                                if (isLast) {
                                    frames.add(RSocketFrame.parse(Bytes.wrap(message.toByteArray())));
                                    message.reset();
                                }
                                return WebSocket.Listener.super.onBinary(webSocket, data, isLast);
                            }
                        })
                .get();
    }

    @ParameterizedTest
    @ValueSource(strings = {"application/json", "application/bson"})
    void sendsOneLineForEachCredit(String mediaType) throws Exception {
        gateway.publishDocument("jobs", "1", "ana", "inspect");
        sendSetup(mediaType, GatewayFixture.createAuthorization("ana"));
        sendStreamRequest(mediaType, 3);
        assertThat(receiveLine()).isFalse();
        assertThat(receiveLine()).isFalse();
        assertThat(receiveLine()).isFalse();

        sendFrame(0, RSocketFrame.KEEPALIVE, 0x80, Unpooled.buffer().writeLong(0));
        assertThat(frames.take().type())
                .as("the frame after the credit ran out")
                .isEqualTo(RSocketFrame.KEEPALIVE);
        sendFrame(1, RSocketFrame.REQUEST_N, 0, Unpooled.buffer().writeInt(1));

        assertThat(receiveLine()).isTrue();
        assertThat(client.getRows()).containsEntry("jobs/1", "inspect");
    }

    @Test
    void fragmentsLineAboveFrameLimitForOneCredit() throws Exception {
        String content = "x".repeat(9 << 20);
        gateway.publishDocument("jobs", "0", "ana", content);
        gateway.publishDocument("jobs", "1", "ana", content);
        sendSetup("application/json", GatewayFixture.createAuthorization("ana"));
        sendStreamRequest("application/json", 4);
        receiveAnnouncement(1);

        var line = new BinaryWriter();
        RSocketFrame fragment;
        do {
            fragment = takeStreamFrame();
            assertThat(fragment.body().length())
                    .as("what a link of 10 kbit/s carries within an SDK's timeout of 30 s")
                    .isLessThan(37_500);
            if (fragment.flags() == 0xA0) {
                assertThat(fragment.body().length()).isEqualTo(RSocketFrame.MAX_BODY_BYTES);
            }
            line.writeRaw(fragment.body());
        } while (fragment.flags() == 0xA0);

        assertThat(fragment.flags()).isEqualTo(0x20);
        assertThat(line.size()).isGreaterThan(0xFFFFFF);
        client.receiveLine(HttpSyncStream.decodeBson(line.toArray()));
        assertThat(receiveLine()).isTrue();
        assertThat(client.getRows().get("jobs/1")).hasSameSizeAs(content);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void interleavesKeepalivesWithData(int lineCount) throws Exception {
        sendSetup("application/json", GatewayFixture.createAuthorization("ana"));
        sendStreamRequest("application/json", 1000);
        receiveAnnouncement(2);
        assertThat(receiveLine()).isTrue();

        int rowBytes = 400_000 / lineCount;
        int bytesSinceKeepalive = 0;
        for (int index = 0; index < lineCount; index++) {
            gateway.publishDocument("jobs", "id" + index, "ana", "x".repeat(rowBytes));
            for (int receivedBytes = 0; receivedBytes < rowBytes; ) {
                RSocketFrame frame = frames.take();
                if (frame.type() == RSocketFrame.KEEPALIVE) {
                    assertThat(frame).isEqualTo(new RSocketFrame(0, frame.type(), 0, Bytes.wrap(new byte[8])));
                    bytesSinceKeepalive = 0;
                } else {
                    receivedBytes += frame.body().length();
                    bytesSinceKeepalive += frame.body().length();
                    assertThat(bytesSinceKeepalive).isLessThanOrEqualTo(RSocketFrame.MAX_BODY_BYTES);
                }
            }
        }
    }

    @Test
    void rejectsLargeMetadataWithoutParsingIt() throws Exception {
        sendSetup("application/json", "\"".repeat(100_000));

        assertThat(frames.take().body().toUtf8()).contains("metadata exceeds");
    }

    @Test
    void releasesUnsentLinesOnCancel() throws Exception {
        sendSetup("application/json", GatewayFixture.createAuthorization("ana"));
        sendStreamRequest("application/json", 1);
        receiveLine();
        assertThat(gateway.service.getStatistics().bufferedBytes()).isPositive();

        sendFrame(1, RSocketFrame.CANCEL, 0, Unpooled.EMPTY_BUFFER);

        await().until(
                        gateway.service::getStatistics,
                        statistics -> statistics.connectionCount() == 0 && statistics.bufferedBytes() == 0);
    }

    /** An SDK discards its unprocessed lines when the stream completes. */
    @Test
    void completesExpiredStreamOnlyAfterClientHadTimeForItsLines() throws Exception {
        long startNanos = System.nanoTime();
        sendSetup(
                "application/json",
                GatewayFixture.createAuthorization("ana", ModelCluster.AUDIENCE, Duration.ofSeconds(3)));
        sendStreamRequest("application/json", 100);

        RSocketFrame frame = takeStreamFrame();
        while (frame.type() == RSocketFrame.PAYLOAD && !frame.hasFlag(RSocketFrame.FLAG_COMPLETE)) {
            frame = takeStreamFrame();
        }

        assertThat(frame.type()).isEqualTo(RSocketFrame.PAYLOAD);
        // The token lasts between 2 and 3 s, and the client gets 2 s more.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(3500));
    }

    @Test
    void rejectsSetupWithExpiredToken() throws Exception {
        sendSetup(
                "application/json",
                GatewayFixture.createAuthorization("ana", ModelCluster.AUDIENCE, Duration.ofMinutes(-5)));

        var error = new BinaryReader(frames.take().body());
        assertThat(error.readInt()).isEqualTo(0x003);
        assertThat(error.readRemaining().toUtf8()).startsWith("[PSYNC_S2103] ");
    }

    @Test
    void rejectsStreamRequestWithoutSetup() throws Exception {
        sendStreamRequest("application/json", 10);

        assertThat(frames.take().type()).isEqualTo(RSocketFrame.ERROR);
    }

    private boolean receiveLine() throws InterruptedException {
        return client.receiveLine(
                HttpSyncStream.decodeBson(takeStreamFrame().body().toArray()));
    }

    private RSocketFrame takeStreamFrame() throws InterruptedException {
        RSocketFrame frame;
        do {
            frame = frames.take();
        } while (frame.type() == RSocketFrame.KEEPALIVE);
        return frame;
    }

    private void sendSetup(String mediaType, String authorization) {
        sendFrame(0, RSocketFrame.SETUP, 0x100, RSocketBodies.createSetup(mediaType, authorization));
    }

    private void receiveAnnouncement(int markerCount) throws Exception {
        for (int index = 0; index <= markerCount; index++) {
            assertThat(receiveLine()).isFalse();
        }
    }

    private void sendStreamRequest(String mediaType, int credit) {
        sendFrame(
                1,
                RSocketFrame.REQUEST_STREAM,
                0x100,
                RSocketBodies.createStreamRequest(mediaType, credit, RSocketBodies.EMPTY_REQUEST));
    }

    private void sendFrame(int streamId, int type, int flags, ByteBuf body) {
        socket.sendBinary(
                        Unpooled.buffer()
                                .writeInt(streamId)
                                .writeShort((type << 10) | flags)
                                .writeBytes(body)
                                .nioBuffer(),
                        true)
                .join();
    }
}
