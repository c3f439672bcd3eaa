package io.sentinelsync.stream.compression;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rpc.DirectBuffers;
import io.sentinelsync.stream.RowHeader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * A pooled Zstandard context that keeps the dictionary of its last row. The static methods are thread-safe.
 *
 * <p>Zstandard probes a dictionary's hash table at every byte of a row, and a stream's thread compresses only a few rows
 * before it waits again, so most probes miss the processor's cache. A dictionary that contexts share has a table of 64
 * KiB, which the Java binding cannot configure. A context that loads the dictionary itself can choose a smaller table.
 * journal/measurements/event-to-disk.md has the measurements.
 */
final class CompressionContext {
    static final int COMPRESSION_LEVEL = 1;

    /** A longer row gains little from a dictionary, and needs a larger hash table than {@link #DICTIONARY_HASH_LOG} gives. */
    static final int MAX_DICTIONARY_ROW_BYTES = 16 << 10;

    /** Each context takes up to 200 KB of native memory. Beyond this count, a context replaces its dictionary. */
    static final int MAX_IDLE_COUNT = 128;

    /** 2,048 slots take 8 KiB. */
    private static final int DICTIONARY_HASH_LOG = 11;

    private static final int OUTPUT_BYTES = (int) Zstd.compressBound(MAX_DICTIONARY_ROW_BYTES);

    /** The most recently used context is first. */
    @GuardedBy("CompressionContext.class")
    private static final Deque<CompressionContext> IDLE_CONTEXTS = new ArrayDeque<>();

    /** Grows to the highest number of threads that have needed one at the same time. */
    private static final Deque<ZstdCompressCtx> IDLE_WITHOUT_DICTIONARY = new ConcurrentLinkedDeque<>();

    private final ZstdCompressCtx context = createNativeContext().setHashLog(DICTIONARY_HASH_LOG);

    /** The output and then the input, outside the heap for the reason that {@link DirectBuffers} gives. */
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(OUTPUT_BYTES + MAX_DICTIONARY_ROW_BYTES);

    private byte[] loadedDictionary = new byte[0];

    private CompressionContext() {}

    /**
     * Requires at most {@link #MAX_DICTIONARY_ROW_BYTES} in {@code plain}. Pass the same array as {@code dictionary} each
     * time, because the pool finds its context by identity.
     */
    static Bytes compressWithDictionary(Bytes plain, int dictionaryId, byte[] dictionary) {
        CompressionContext context = acquireContext(dictionary);
        try {
            return context.compressRow(plain, dictionaryId, dictionary);
        } finally {
            releaseContext(context);
        }
    }

    static Bytes compressWithoutDictionary(Bytes plain) {
        ZstdCompressCtx idle = IDLE_WITHOUT_DICTIONARY.poll();
        ZstdCompressCtx context = idle != null ? idle : createNativeContext();
        try {
            Bytes header = new RowHeader(RowHeader.NO_DICTIONARY, plain.length()).encode();
            return DirectBuffers.transformBytes(
                    plain, header.length() + (int) Zstd.compressBound(plain.length()), (output, input) -> {
                        output.put(header.array(), header.offset(), header.length());
                        return header.length() + context.compress(output, input);
                    });
        } finally {
            IDLE_WITHOUT_DICTIONARY.push(context);
        }
    }

    private static synchronized CompressionContext acquireContext(byte[] dictionary) {
        for (Iterator<CompressionContext> iterator = IDLE_CONTEXTS.iterator(); iterator.hasNext(); ) {
            CompressionContext idle = iterator.next();
            if (idle.loadedDictionary == dictionary) {
                iterator.remove();
                return idle;
            }
        }
        return IDLE_CONTEXTS.size() < MAX_IDLE_COUNT ? new CompressionContext() : IDLE_CONTEXTS.removeLast();
    }

    private static synchronized void releaseContext(CompressionContext context) {
        IDLE_CONTEXTS.addFirst(context);
    }

    private static ZstdCompressCtx createNativeContext() {
        return new ZstdCompressCtx()
                .setLevel(COMPRESSION_LEVEL)
                .setMagicless(true)
                .setDictID(false)
                .setContentSize(false);
    }

    private Bytes compressRow(Bytes plain, int dictionaryId, byte[] dictionary) {
        if (loadedDictionary != dictionary) {
            context.loadDict(dictionary);
            loadedDictionary = dictionary;
        }
        buffer.put(OUTPUT_BYTES, plain.array(), plain.offset(), plain.length());
        int frameLength =
                context.compressDirectByteBuffer(buffer, 0, OUTPUT_BYTES, buffer, OUTPUT_BYTES, plain.length());
        Bytes header = new RowHeader(dictionaryId, plain.length()).encode();
        byte[] row = new byte[header.length() + frameLength];
        System.arraycopy(header.array(), header.offset(), row, 0, header.length());
        buffer.get(0, row, header.length(), frameLength);
        return Bytes.wrap(row);
    }
}
