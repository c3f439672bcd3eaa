package io.sentinelsync.stream.compression;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.DirectBuffers;
import io.sentinelsync.stream.RowHeader;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Calls Zstandard for one row. Creating a native context takes longer than compressing a row, so contexts are pooled.
 * The pool grows to the highest number of threads that have needed one at the same time. Thread-safe.
 */
final class RowCodec {
    /** Loading this dictionary makes a context use none. */
    private static final byte[] EMPTY_DICTIONARY = new byte[0];

    private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private RowCodec() {}

    /** {@code dictionary} must be the one that the header of {@code compressed} names. */
    static Bytes decompressRow(Bytes compressed, @Nullable ZstdDictDecompress dictionary) {
        var reader = new BinaryReader(compressed);
        int plainLength = RowHeader.readFrom(reader).plainLength();
        ZstdDecompressCtx idle = IDLE_DECOMPRESSORS.poll();
        ZstdDecompressCtx context = idle != null ? idle : new ZstdDecompressCtx().setMagicless(true);
        try {
            if (dictionary == null) {
                context.loadDict(EMPTY_DICTIONARY);
            } else {
                context.loadDict(dictionary);
            }
            Bytes plain = DirectBuffers.transformBytes(reader.readRemaining(), plainLength, context::decompress);
            if (plain.length() != plainLength) {
                throw new ServiceException(
                        CoreError.MALFORMED_DATA,
                        "A row has length=%d after decompression, but its header has plainLength=%d."
                                .formatted(plain.length(), plainLength));
            }
            return plain;
        } finally {
            IDLE_DECOMPRESSORS.push(context);
        }
    }
}
