package io.sentinelsync.rocksdb;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** Iterates in key order over the state at its creation. Not thread-safe. The store cannot close before it does. */
public final class RocksCursor implements AutoCloseable {
    private final RocksStore store;
    private final ReadOptions options;
    private final @Nullable Slice upperBound;
    private final RocksIterator iterator;

    RocksCursor(RocksStore store, @Nullable Snapshot snapshot, ColumnFamilyHandle handle, byte @Nullable [] endKey) {
        this.store = store;
        RocksDB database = store.acquireDatabase();
        options = new ReadOptions();
        upperBound = endKey == null ? null : new Slice(endKey);
        if (upperBound != null) {
            options.setIterateUpperBound(upperBound);
        }
        iterator = database.newIterator(handle, options.setSnapshot(snapshot));
    }

    /** Moves to the first key that is at least {@code key}. */
    public void seek(byte[] key) {
        iterator.seek(key);
    }

    /** Returns false at the end of the range, and throws if a read error ended the iteration. */
    public boolean isValid() {
        if (iterator.isValid()) {
            return true;
        }
        try {
            iterator.status();
            return false;
        } catch (RocksDBException e) {
            throw store.translateFailure(e);
        }
    }

    public void next() {
        iterator.next();
    }

    public byte[] getKey() {
        return iterator.key();
    }

    public byte[] getValue() {
        return iterator.value();
    }

    @Override
    public void close() {
        if (options.isOwningHandle()) {
            iterator.close();
            options.close();
            if (upperBound != null) {
                upperBound.close();
            }
            store.releaseDatabase();
        }
    }
}
