package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.gateway.GatewayError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * DEFLATE blocks (RFC 1951) that refer to no earlier output. A connection therefore needs no zlib state, which would take
 * 256 KiB, and one result serves every recipient. Thread-safe.
 */
public final class Deflate {
    static final int MAX_STORED_BLOCK_BYTES = 0xFFFF;

    /** The end of a sync flush, which RFC 7692 omits from each WebSocket message. */
    public static final Bytes FLUSH_TRAILER = Bytes.wrap(new byte[] {0, 0, -1, -1});

    /** Exceeds what zlib adds to a fragment's incompressible input. */
    private static final int MAX_OVERHEAD_BYTES = 64;

    /** Each step of a fragment ends a block, and the next block repeats the code tables. Smaller steps would waste bytes. */
    private static final int MIN_STEP_BYTES = 16 << 10;

    /** Keeps a fragment of very compressible data far below RSocket's frame limit of 16 MiB. */
    private static final int MAX_FRAGMENT_INPUT_BYTES = 1 << 20;

    /** Browsers compress even the 10-byte frame that follows each line, so a new Inflater for each would be too slow. */
    private static final ThreadLocal<Inflater> INFLATER = ThreadLocal.withInitial(() -> new Inflater(true));

    private Deflate() {}

    /** Returns blocks that end with a sync flush. */
    static Bytes deflateBytes(Bytes input) {
        return deflateFragments(input, Integer.MAX_VALUE).get(0);
    }

    /**
     * Divides {@code input} into independent fragments that each end with a sync flush. The limit {@code maxBytes} applies to a
     * fragment's output, so that well compressible data does not restart its window more often than other data.
     */
    static List<Bytes> deflateFragments(Bytes input, int maxBytes) {
        var deflater = new Deflater(Deflater.BEST_SPEED, true);
        try {
            List<Bytes> fragments = new ArrayList<>();
            byte[] output = new byte[Math.min(maxBytes, input.length() / 2 + MAX_OVERHEAD_BYTES)];
            for (int offset = 0; offset < input.length(); deflater.reset()) {
                int size = 0;
                do {
                    int length = Math.min(input.length() - offset, maxBytes - size - MAX_OVERHEAD_BYTES);
                    deflater.setInput(input.array(), input.offset() + offset, length);
                    offset += length;
                    size += deflater.deflate(output, size, output.length - size, Deflater.SYNC_FLUSH);
                    while (size == output.length) {
                        output = Arrays.copyOf(output, 2 * size);
                        size += deflater.deflate(output, size, output.length - size, Deflater.SYNC_FLUSH);
                    }
                } while (offset < input.length()
                        && maxBytes - size >= MIN_STEP_BYTES
                        && deflater.getBytesRead() < MAX_FRAGMENT_INPUT_BYTES);
                fragments.add(Bytes.wrap(Arrays.copyOf(output, size)));
            }
            return fragments;
        } finally {
            deflater.end();
        }
    }

    /** Returns the header of a block of {@code length} uncompressed bytes. */
    public static Bytes createStoredBlockHeader(int length, boolean isFinal) {
        return new BinaryWriter(5)
                .writeBoolean(isFinal)
                .writeInt(Integer.reverseBytes(length | (~length << 16)))
                .toBytes();
    }

    /**
     * Returns the content of a compressed WebSocket message, or null if that exceeds {@code maxBytes}. Time and memory are
     * bounded by that limit. Throws INVALID_REQUEST if {@code message} is malformed.
     *
     * @param window the earlier content to which the message may refer
     */
    public static @Nullable Bytes inflateMessage(Bytes message, Bytes window, int maxBytes) {
        Inflater inflater = INFLATER.get();
        try {
            if (window.length() > 0) {
                inflater.setDictionary(window.array(), window.offset(), window.length());
            }
            byte[] output = new byte[(int) Math.min(maxBytes + 1L, 64 + 4L * message.length())];
            int size = 0;
            for (Bytes input : List.of(message, FLUSH_TRAILER)) {
                inflater.setInput(input.array(), input.offset(), input.length());
                size += inflater.inflate(output, size, output.length - size);
                while (size == output.length) {
                    if (size > maxBytes) {
                        return null;
                    }
                    output = Arrays.copyOf(output, (int) Math.min(maxBytes + 1L, 2L * size));
                    size += inflater.inflate(output, size, output.length - size);
                }
            }
            return Bytes.wrap(output, 0, size);
        } catch (DataFormatException e) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "A compressed WebSocket message is malformed: " + e.getMessage());
        } finally {
            inflater.reset();
        }
    }
}
