package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import java.util.List;

/** Produces one HTTP response body. Calls must not overlap, but can come from different threads. */
public interface BodyEncoder {
    /**
     * Returns the body's next bytes, in parts, which can be views of what the call appends to {@code buffer}.
     *
     * @param isBulk whether the caller can afford a slow compression
     */
    List<Bytes> encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer);

    /** Returns the bytes that end the body. */
    default Bytes finishBody() {
        return Bytes.EMPTY;
    }
}
