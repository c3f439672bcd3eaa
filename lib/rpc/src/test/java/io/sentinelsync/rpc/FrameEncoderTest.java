package io.sentinelsync.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameEncoderTest {
    private static final RpcMethod<Bytes, Bytes> SEND_ROWS =
            new RpcMethod<>("test.rows", TrafficClass.BULK, Codec.BYTES, Codec.BYTES);
    private static final RpcMethod<Bytes, Bytes> SEND_BLOCK =
            new RpcMethod<>("test.block", TrafficClass.BULK, Codec.BYTES, Codec.BYTES);
    private static final Bytes TEXT = Bytes.fromUtf8("row ".repeat(10_000));

    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final FrameEncoder encoder = new FrameEncoder(meters, true);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Bytes> received = new ArrayList<>();

    @BeforeEach
    void attachReceiver() {
        new FrameHandler() {
            @Override
            void handleFrame(Channel source, int type, long callId, BinaryReader body) {
                assertThat(RpcMethod.WireId.readFrom(body)).isIn(SEND_ROWS.getWireId(), SEND_BLOCK.getWireId());
                received.add(Codec.BYTES.decoder().apply(body));
            }

            @Override
            void handleGreeting(Channel source, Greeting greeting) {}

            @Override
            void handleFailure(Channel source, Throwable cause) {
                throw new AssertionError(cause);
            }
        }.attachTo(channel);
    }

    @Test
    void restoresCompressedFrameAndCountsIt() {
        int size = sendMessage(SEND_ROWS, TEXT);

        assertThat(size).isLessThan(1000);
        assertThat(meters.get("sentinelsync.rpc.sent.bytes")
                        .tag("method", "test.rows")
                        .counter()
                        .count())
                .isEqualTo(size);
    }

    @Test
    void stopsCompressingMethodForSomeFramesAfterOneThatShrinksByAFifth() {
        byte[] noise = new byte[40_000];
        new Random(1).nextBytes(noise);
        assertThat(sendMessage(SEND_BLOCK, Bytes.wrap(Arrays.copyOf(noise, 50_000))))
                .isGreaterThan(50_000);

        assertThat(sendMessage(SEND_ROWS, TEXT)).isLessThan(1000);
        for (int count = 0; count < FrameEncoder.SKIPPED_FRAME_COUNT; count++) {
            assertThat(sendMessage(SEND_BLOCK, TEXT)).isGreaterThan(TEXT.length());
        }
        assertThat(sendMessage(SEND_BLOCK, TEXT)).isLessThan(1000);
    }

    @Test
    void writesCompressedFrameInVersion1Layout() {
        ByteBuf frame = encoder.encodeResponse(7, SEND_ROWS, TEXT);
        var reader = new BinaryReader(Bytes.wrap(ByteBufUtil.getBytes(frame)));

        assertThat(reader.readInt()).isEqualTo(frame.readableBytes() - Integer.BYTES);
        assertThat(reader.readRaw(3).toArray()).containsExactly(1, 4, 0);
        int size = reader.readInt();
        var inner = new BinaryReader(Bytes.wrap(LZ4Factory.safeInstance()
                .safeDecompressor()
                .decompress(reader.readRemaining().toArray(), size)));
        assertThat(inner.readRaw(3).toArray()).containsExactly(1, FrameHandler.RESPONSE, 7);
        assertThat(Codec.BYTES.decoder().apply(inner)).isEqualTo(TEXT);
        frame.release();
    }

    /** Returns the size of the frame. */
    private int sendMessage(RpcMethod<Bytes, Bytes> method, Bytes payload) {
        ByteBuf frame = encoder.encodeRequest(FrameHandler.ONE_WAY_CALL_ID, method, payload);
        int size = frame.readableBytes();
        received.clear();
        channel.writeInbound(frame);
        assertThat(received).containsExactly(payload);
        return size;
    }
}
