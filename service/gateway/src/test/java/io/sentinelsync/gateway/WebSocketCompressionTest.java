package io.sentinelsync.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketClientExtension;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtension;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketExtensionUtil;
import io.netty.handler.codec.http.websocketx.extensions.compression.PerMessageDeflateClientExtensionHandshaker;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.model.ModelSyncClient;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client is Netty's implementation of RFC 7692, which compresses every message, as browsers do. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WebSocketCompressionTest {
    private static final String OFFER = "permessage-deflate; client_max_window_bits";
    private static final String EXTENSIONS_HEADER = "sec-websocket-extensions: ";

    @AutoClose
    private final GatewayFixture gateway = new GatewayFixture();

    @AutoClose
    private Socket socket = connectSocket(gateway);

    private final EmbeddedChannel framing =
            new EmbeddedChannel(new WebSocket13FrameEncoder(true), new WebSocket13FrameDecoder(false, true, 1 << 20));
    private final EmbeddedChannel compression = new EmbeddedChannel();
    private final ModelSyncClient client = new ModelSyncClient();
    private final List<Integer> compressedSizes = new ArrayList<>();
    private boolean keepsCompressionContext;

    WebSocketCompressionTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        permessage-deflate                                                | true
        permessage-deflate; client_max_window_bits=10                     | true
        permessage-deflate; server_no_context_takeover                    | true
        permessage-deflate; server_max_window_bits=10, permessage-deflate | true
        permessage-deflate; server_max_window_bits=10                     | false
        permessage-deflate; client_max_window_bits=many                   | false
        permessage-deflate; unknown                                       | false
        x-webkit-deflate-frame                                            | false
        ;                                                                 | false
        """)
    void acceptsOnlyOffersThatItCanHonor(String offer, boolean isAccepted) throws Exception {
        assertThat(upgradeSocket(offer))
                .isEqualTo(
                        isAccepted ? "permessage-deflate; server_no_context_takeover; client_no_context_takeover" : "");
    }

    @Test
    void compressesDownloadInBoundedMessagesButNoLiveCheckpoint() throws Exception {
        byte[] randomBytes = new byte[150_000];
        new Random(1).nextBytes(randomBytes);
        String randomText = Base64.getEncoder().encodeToString(randomBytes);
        String repeatedText = "x".repeat(9 << 20);
        gateway.publishDocument("jobs", "random", "ana", randomText);
        gateway.publishDocument("jobs", "repeated", "ana", repeatedText);
        openStream("{}");

        readCheckpoint();
        assertThat(client.getRows().get("jobs/random").equals(randomText)).isTrue();
        assertThat(client.getRows().get("jobs/repeated").equals(repeatedText)).isTrue();
        assertThat(compressedSizes).allMatch(size -> size < RSocketFrame.MAX_BODY_BYTES + 16);
        assertThat(compressedSizes.stream().mapToInt(size -> size).sum()).isBetween(150_000, 220_000);

        compressedSizes.clear();
        gateway.publishDocument("jobs", "live", "ana", "x".repeat(20_000));
        readCheckpoint();
        assertThat(client.getRows()).containsKey("jobs/live");
        assertThat(compressedSizes).isEmpty();
    }

    @Test
    void servesRequestThatExpandsToAlmostTheLimit() throws Exception {
        gateway.publishDocument("jobs", "1", "ana", "inspect");
        openStream("{}" + " ".repeat((4 << 20) - 100));

        readCheckpoint();

        assertThat(client.getRows()).containsEntry("jobs/1", "inspect");
    }

    @Test
    void refusesRequestThatExpandsBeyondTheLimit() throws Exception {
        openStream("{}" + " ".repeat(64 << 20));

        assertThat(readError()).contains("expands to more than 4194304 bytes");
    }

    @Test
    void refusesLargeExpansionBeforeTheToken() throws Exception {
        upgradeSocket(OFFER);
        sendFrame(0, RSocketFrame.SETUP, 0, Unpooled.buffer().writeZero(1 << 20));

        assertThat(readError()).contains("expands to more than 49152 bytes");
    }

    @Test
    void refusesLargeExpansionAfterTheStreamRequest() throws Exception {
        openStream("{}");
        readCheckpoint();
        sendFrame(0, RSocketFrame.KEEPALIVE, 0, Unpooled.buffer().writeZero(1 << 20));

        assertThat(readError()).contains("expands to more than 49152 bytes");
    }

    @ParameterizedTest
    @CsvSource({"4,is malformed", "2,unsupported reserved bits"})
    void refusesInvalidMessage(int rsv, String expectedMessage) throws Exception {
        upgradeSocket(OFFER);
        sendMessage(new BinaryWebSocketFrame(true, rsv, Unpooled.buffer().writeLong(-1)));

        assertThat(readError()).contains(expectedMessage);
    }

    @Test
    void servesClientThatKeepsItsCompressionContext() throws Exception {
        keepsCompressionContext = true;

        // The request repeats a text of the SETUP message.
        requestFirstLine("{\"client_id\": \"application/json\"}");

        RSocketFrame first = readFrame();
        assertThat(first.type()).as(first.body().toUtf8()).isEqualTo(RSocketFrame.PAYLOAD);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000, 1 << 20})
    void keepsTheWindowOfClientThatUsesItForManyMessages(int paddingLength) throws Exception {
        keepsCompressionContext = true;
        gateway.publishDocument("jobs", "1", "ana", "inspect");
        openStream("{}" + " ".repeat(paddingLength));
        readCheckpoint();

        var random = new Random(1);
        for (int count = 0; count < 6_000; count++) {
            long position = random.nextInt(500);
            sendFrame(
                    0,
                    RSocketFrame.KEEPALIVE,
                    RSocketFrame.FLAG_FOLLOWS,
                    Unpooled.buffer().writeLong(position));
            assertThat(readAnyFrame().body().toArray()).isEqualTo(Longs.toByteArray(position));
        }
    }

    @Test
    void refusesManyExpansionsAfterTheStreamRequest() throws Exception {
        openStream("{}");
        readCheckpoint();

        // One write, because a later one would fail once the gateway has closed the socket.
        var messages = new ByteArrayOutputStream();
        for (int count = 0; count < 500; count++) {
            messages.write(
                    encodeFrame(0, RSocketFrame.KEEPALIVE, 0, Unpooled.buffer().writeZero(47 << 10)));
        }
        // The gateway refuses a second SETUP, if it has accepted all messages before it.
        messages.write(encodeFrame(0, RSocketFrame.SETUP, 0, Unpooled.buffer()));
        messages.writeTo(socket.getOutputStream());

        assertThat(readError()).doesNotContain("Unexpected RSocket frame");
    }

    @Test
    void closesClientThatSendsKeepalivesButNoCreditWhileTheBudgetIsExhausted() throws Exception {
        try (var limited = new GatewayFixture(Map.of("maxBufferedBytes", 100_000), null)) {
            limited.publishDocument("jobs", "1", "ana", "x".repeat(800_000));
            socket.close();
            socket = connectSocket(limited);
            requestFirstLine("{}");
            checkState(readFrame().type() == RSocketFrame.PAYLOAD, "The stream has no first line.");

            // The stall timeout is 2 s. The limit on the interval keeps a pause of this JVM from passing the test.
            long previousSentNanos = System.nanoTime();
            int replyType = RSocketFrame.KEEPALIVE;
            for (int count = 0; count < 50 && replyType == RSocketFrame.KEEPALIVE; count++) {
                MILLISECONDS.sleep(100);
                long sentNanos = System.nanoTime();
                sendFrame(
                        0,
                        RSocketFrame.KEEPALIVE,
                        RSocketFrame.FLAG_FOLLOWS,
                        Unpooled.buffer().writeLong(0));
                replyType = readAnyFrame().type();
                assertThat(Duration.ofNanos(System.nanoTime() - previousSentNanos))
                        .isLessThan(Duration.ofMillis(1500));
                previousSentNanos = sentNanos;
            }

            assertThat(replyType)
                    .as(
                            "reply at bufferedBytes=%d",
                            limited.service.getStatistics().bufferedBytes())
                    .isEqualTo(RSocketFrame.ERROR);
        }
    }

    /** Returns the accepted extension, or an empty string. */
    private String upgradeSocket(String offer) throws IOException {
        socket.getOutputStream()
                .write(("GET /sync/stream HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
                                + "Sec-WebSocket-Extensions: %s\r\n\r\n".formatted(offer))
                        .getBytes(UTF_8));
        var response = new StringBuilder();
        while (response.indexOf("\r\n\r\n") < 0) {
            response.append(Character.toString(socket.getInputStream().read()));
        }
        assertThat(response).startsWith("HTTP/1.1 101");
        String accepted = response.toString()
                .lines()
                .filter(line -> line.startsWith(EXTENSIONS_HEADER))
                .map(line -> line.substring(EXTENSIONS_HEADER.length()))
                .findFirst()
                .orElse("");
        if (!accepted.isEmpty()) {
            WebSocketClientExtension extension = new PerMessageDeflateClientExtensionHandshaker(
                            6, false, 15, true, true, 0)
                    .handshakeExtension(WebSocketExtensionUtil.extractExtensions(
                                    keepsCompressionContext
                                            ? accepted.replace("; client_no_context_takeover", "")
                                            : accepted)
                            .get(0));
            compression.pipeline().addLast(extension.newExtensionEncoder(), extension.newExtensionDecoder());
        }
        return accepted;
    }

    private static Socket connectSocket(GatewayFixture target) throws IOException {
        return new Socket(
                InetAddress.getLoopbackAddress(), target.service.getAddress().port());
    }

    private void openStream(String request) throws Exception {
        requestFirstLine(request);
        sendFrame(3, RSocketFrame.REQUEST_N, 0, Unpooled.buffer().writeInt(1000));
    }

    private void requestFirstLine(String request) throws Exception {
        upgradeSocket(OFFER);
        sendFrame(
                0,
                RSocketFrame.SETUP,
                RSocketFrame.FLAG_METADATA,
                RSocketBodies.createSetup("application/json", GatewayFixture.createAuthorization("ana")));
        sendFrame(
                3,
                RSocketFrame.REQUEST_STREAM,
                RSocketFrame.FLAG_METADATA,
                RSocketBodies.createStreamRequest("application/json", 1, request));
    }

    private void readCheckpoint() throws IOException {
        var line = new BinaryWriter();
        while (true) {
            RSocketFrame frame = readFrame();
            assertThat(frame.type()).isEqualTo(RSocketFrame.PAYLOAD);
            assertThat(frame.streamId()).isEqualTo(3);
            line.writeRaw(frame.body());
            if (!frame.hasFlag(RSocketFrame.FLAG_FOLLOWS)) {
                if (client.receiveLine(HttpSyncStream.decodeBson(line.toArray()))) {
                    return;
                }
                line.clear();
            }
        }
    }

    private String readError() throws IOException {
        RSocketFrame frame = readFrame();
        assertThat(frame.type()).isEqualTo(RSocketFrame.ERROR);
        return frame.body().toUtf8();
    }

    /** Skips keepalives. */
    private RSocketFrame readFrame() throws IOException {
        RSocketFrame frame = readAnyFrame();
        return frame.type() == RSocketFrame.KEEPALIVE ? readFrame() : frame;
    }

    private RSocketFrame readAnyFrame() throws IOException {
        while (framing.inboundMessages().isEmpty()) {
            byte[] buffer = new byte[8 << 10];
            framing.writeInbound(
                    Unpooled.wrappedBuffer(buffer, 0, socket.getInputStream().read(buffer)));
        }
        WebSocketFrame message = framing.readInbound();
        if (message.rsv() == WebSocketExtension.RSV1) {
            compressedSizes.add(message.content().readableBytes());
        }
        compression.writeInbound(message);
        return RSocketFrame.parse(
                Bytes.wrap(takeBytes(compression.<WebSocketFrame>readInbound().content())));
    }

    private void sendFrame(int streamId, int type, int flags, ByteBuf body) throws IOException {
        socket.getOutputStream().write(encodeFrame(streamId, type, flags, body));
    }

    private byte[] encodeFrame(int streamId, int type, int flags, ByteBuf body) {
        compression.writeOutbound(new BinaryWebSocketFrame(
                new RSocketFrame(streamId, type, flags, Bytes.wrap(takeBytes(body))).encode(compression.alloc())));
        return encodeMessage(compression.readOutbound());
    }

    private void sendMessage(WebSocketFrame message) throws IOException {
        socket.getOutputStream().write(encodeMessage(message));
    }

    private byte[] encodeMessage(WebSocketFrame message) {
        var bytes = new ByteArrayOutputStream();
        framing.writeOutbound(message);
        while (!framing.outboundMessages().isEmpty()) {
            bytes.writeBytes(takeBytes(framing.readOutbound()));
        }
        return bytes.toByteArray();
    }

    private static byte[] takeBytes(ByteBuf buffer) {
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        return bytes;
    }
}
