package io.sentinelsync.storage.engine;

import com.google.common.hash.Hashing;
import io.sentinelsync.core.Bytes;
import java.nio.ByteBuffer;

/** Identifies a row in the index: 128 bits of SHA-256, because users choose row IDs and a collision would drop a row. */
record RowHash(long high, long low) {
    static RowHash compute(Bytes rowKey) {
        var digest = ByteBuffer.wrap(Hashing.sha256()
                .hashBytes(rowKey.array(), rowKey.offset(), rowKey.length())
                .asBytes());
        return new RowHash(digest.getLong(), digest.getLong());
    }
}
