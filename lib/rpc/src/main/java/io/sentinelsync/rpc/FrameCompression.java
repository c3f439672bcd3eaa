package io.sentinelsync.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.sentinelsync.core.Bytes;
import net.jpountz.lz4.LZ4Factory;

/**
 * The COMPRESSED frame, whose body is the size of another frame and that frame as an LZ4 block. LZ4 works on direct buffers,
 * because native code that reads an array keeps the collector of JDK 17 from running.
 */
final class FrameCompression {
    private static final int COMPRESSED = 4;
    /** The version, the type, a call ID of 0 and the size. */
    private static final int HEADER_BYTES = 3 + Integer.BYTES;

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private FrameCompression() {}

    /** Returns a new buffer. Both it and {@code frame}, which must be direct, start with their length. */
    static ByteBuf compressFrame(ByteBuf frame) {
        int size = frame.readableBytes() - Integer.BYTES;
        int maxLength = LZ4.fastCompressor().maxCompressedLength(size);
        ByteBuf output = ByteBufAllocator.DEFAULT
                .directBuffer(Integer.BYTES + HEADER_BYTES + maxLength)
                .writeInt(0)
                .writeByte(FrameHandler.FORMAT_VERSION)
                .writeByte(COMPRESSED)
                .writeByte(0)
                .writeInt(size);
        int length = LZ4.fastCompressor()
                .compress(
                        frame.nioBuffer(Integer.BYTES, size),
                        0,
                        size,
                        output.nioBuffer(output.writerIndex(), maxLength),
                        0,
                        maxLength);
        return output.writerIndex(output.writerIndex() + length).setInt(0, HEADER_BYTES + length);
    }

    /** Returns a copy of {@code frame}, which has no length prefix, or of the frame that it holds if it is compressed. */
    static Bytes readFrame(ByteBuf frame) {
        int start = frame.readerIndex();
        if (frame.readableBytes() < HEADER_BYTES
                || frame.getByte(start) != FrameHandler.FORMAT_VERSION
                || frame.getByte(start + 1) != COMPRESSED) {
            return Bytes.wrap(ByteBufUtil.getBytes(frame));
        }
        int size = frame.getInt(start + HEADER_BYTES - Integer.BYTES);
        checkArgument(size > 0 && size <= FrameHandler.MAX_FRAME_BYTES, "A compressed RPC frame has size=%s.", size);
        int blockLength = frame.readableBytes() - HEADER_BYTES;
        ByteBuf output = ByteBufAllocator.DEFAULT.directBuffer(size);
        try {
            int length = LZ4.safeDecompressor()
                    .decompress(
                            frame.nioBuffer(start + HEADER_BYTES, blockLength),
                            0,
                            blockLength,
                            output.nioBuffer(0, size),
                            0,
                            size);
            return Bytes.wrap(ByteBufUtil.getBytes(output, 0, length));
        } finally {
            output.release();
        }
    }
}
