package io.sentinelsync.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sentinelsync.core.Bytes;
import java.nio.ByteBuffer;
import java.util.function.ToIntBiFunction;

/** Runs native codecs outside the heap, because native code that reads an array keeps the collector of JDK 17 from running. */
public final class DirectBuffers {
    private DirectBuffers() {}

    /** {@code transformation} receives the output and the input buffer, and returns the length of its output. */
    public static Bytes transformBytes(
            Bytes input, int maxOutputLength, ToIntBiFunction<ByteBuffer, ByteBuffer> transformation) {
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(input.length() + maxOutputLength);
        try {
            buffer.writeBytes(input.array(), input.offset(), input.length());
            byte[] output = new byte
                    [transformation.applyAsInt(
                            buffer.nioBuffer(input.length(), maxOutputLength), buffer.nioBuffer(0, input.length()))];
            buffer.getBytes(input.length(), output);
            return Bytes.wrap(output);
        } finally {
            buffer.release();
        }
    }
}
