package io.sentinelsync.stream.compression;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.DirectBuffers;
import io.sentinelsync.stream.RowHeader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A Zstandard context with a buffer for a typical row. Creating a context takes longer than decompressing a row, so contexts
 * are pooled. The pool grows to the highest number of threads that have needed one at the same time.
 */
final class DecompressionContext {
    private static final int BUFFER_BYTES = 32 << 10;

    /** Loading this dictionary makes a context use none. */
    private static final byte[] EMPTY_DICTIONARY = new byte[0];

    @GuardedBy("IDLE_CONTEXTS")
    private static final Deque<DecompressionContext> IDLE_CONTEXTS = new ArrayDeque<>();

    private final ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true);
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);

    private DecompressionContext() {}

    /** {@code dictionary} must be the one that the header of {@code compressed} names. Thread-safe. */
    static Bytes decompressRow(Bytes compressed, @Nullable ZstdDictDecompress dictionary) {
        var reader = new BinaryReader(compressed);
        int plainLength = RowHeader.readFrom(reader).plainLength();
        DecompressionContext context;
        synchronized (IDLE_CONTEXTS) {
            context = IDLE_CONTEXTS.isEmpty() ? new DecompressionContext() : IDLE_CONTEXTS.pop();
        }
        try {
            Bytes plain = context.decompressFrame(reader.readRemaining(), plainLength, dictionary);
            if (plain.length() != plainLength) {
                throw new ServiceException(
                        CoreError.MALFORMED_DATA,
                        "A row has length=%d after decompression, but its header has plainLength=%d."
                                .formatted(plain.length(), plainLength));
            }
            return plain;
        } finally {
            synchronized (IDLE_CONTEXTS) {
                IDLE_CONTEXTS.push(context);
            }
        }
    }

    private Bytes decompressFrame(Bytes frame, int maxLength, @Nullable ZstdDictDecompress dictionary) {
        if (dictionary == null) {
            context.loadDict(EMPTY_DICTIONARY);
        } else {
            context.loadDict(dictionary);
        }
        if (maxLength > BUFFER_BYTES - frame.length()) {
            return DirectBuffers.transformBytes(frame, maxLength, context::decompress);
        }
        buffer.put(0, frame.array(), frame.offset(), frame.length());
        byte[] plain = new byte
                [context.decompressDirectByteBuffer(buffer, frame.length(), maxLength, buffer, 0, frame.length())];
        buffer.get(frame.length(), plain);
        return Bytes.wrap(plain);
    }
}
