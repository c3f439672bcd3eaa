package io.sentinelsync.gateway.sync;

import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.stream.compression.RowDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * A storage page that is ready to send.
 *
 * @param line null if the page has no operations
 * @param nextRange null if the page reaches the read point
 */
record Page(@Nullable DataLine line, @Nullable BucketRange nextRange) {
    /** Returns whether the page restarts its bucket. */
    boolean startsWithClear() {
        return line != null && line.startsWithClear();
    }

    static Page fromStorage(String clientName, BucketRange range, BucketPage page, RowDecompressor decompressor) {
        return new Page(
                page.operations().isEmpty()
                        ? null
                        : new DataLine(
                                clientName, range.afterOpId(), page.hasMore(), page.operations(), decompressor, true),
                page.hasMore() ? page.getNextRange() : null);
    }
}
