package io.sentinelsync.rocksdb;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from the current state of a {@link RocksStore} or from a {@link RocksView}. */
public interface RocksReader {
    byte @Nullable [] get(RocksFamily family, byte[] key);

    /** Returns the value of each of {@code keys}, in order, with null for an absent key. */
    List<byte @Nullable []> getAll(RocksFamily family, List<byte[]> keys);

    /** Opens a cursor at the first key from {@code startKey}; {@code endKey} is exclusive, or null for no bound. */
    RocksCursor openCursor(RocksFamily family, byte[] startKey, byte @Nullable [] endKey);
}
