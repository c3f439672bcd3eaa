package io.sentinelsync.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Futures;
import java.util.function.Consumer;

/**
 * Framing for both ends of a connection. A frame is: length, version, type, call ID, body. The body of a
 * KEEPALIVE frame is empty or a {@link Greeting}. {@link FrameCompression} defines one more type.
 */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
    static final int KEEPALIVE = 0;
    static final int REQUEST = 1;
    static final int RESPONSE = 2;
    static final int FAILURE = 3;

    /** The call ID of a request that expects no response. */
    static final long ONE_WAY_CALL_ID = 0;

    static final int FORMAT_VERSION = 1;
    static final int MAX_FRAME_BYTES = 256 << 20;

    abstract void handleFrame(Channel channel, int type, long callId, BinaryReader body);

    abstract void handleGreeting(Channel channel, Greeting greeting);

    abstract void handleFailure(Channel channel, Throwable cause);

    /** Reports that more bytes of an incomplete frame have arrived, {@code elapsedNanos} after its previous ones. */
    void handleTransferProgress(long elapsedNanos) {}

    final void attachTo(Channel channel) {
        Transports.disablePacing(channel);
        channel.pipeline()
                .addFirst(new KeepaliveHandler())
                .addLast(
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                        new FrameDecoder(),
                        this);
    }

    static ByteBuf encodeFrame(int type, long callId, Consumer<BinaryWriter> bodyWriter) {
        return writeFrame(new BinaryWriter(), type, callId, bodyWriter);
    }

    /** Returns a view of the buffer of {@code writer}, which must be empty. */
    static ByteBuf writeFrame(BinaryWriter writer, int type, long callId, Consumer<BinaryWriter> bodyWriter) {
        writer.writeInt(0).writeByte(FORMAT_VERSION).writeByte(type).writeVarLong(callId);
        bodyWriter.accept(writer);
        return Unpooled.wrappedBuffer(writer.toBytes().array(), 0, writer.size())
                .setInt(0, writer.size() - Integer.BYTES);
    }

    static ByteBuf encodeGreeting(Greeting greeting) {
        return encodeFrame(KEEPALIVE, ONE_WAY_CALL_ID, greeting::writeTo);
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        Channel channel = context.channel();
        var reader = new BinaryReader(FrameCompression.readFrame(frame)).checkVersion("RPC frame", FORMAT_VERSION);
        int type = reader.readByte();
        long callId = reader.readVarLong();
        if (type != KEEPALIVE) {
            handleFrame(channel, type, callId, reader);
        } else if (reader.hasRemaining()) {
            handleGreeting(channel, Greeting.readFrom(reader));
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(context.channel(), cause);
        Futures.ignoreResult(context.close());
    }

    private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
        private long readAtNanos;

        FrameDecoder() {
            super(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
            long nowNanos = System.nanoTime();
            if (actualReadableBytes() > 0) {
                handleTransferProgress(nowNanos - readAtNanos);
            }
            readAtNanos = nowNanos;
            super.channelRead(context, bytes);
        }
    }
}
