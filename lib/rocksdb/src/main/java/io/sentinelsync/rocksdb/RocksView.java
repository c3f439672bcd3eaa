package io.sentinelsync.rocksdb;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** A consistent view of all column families. The store cannot close before it does. */
public final class RocksView implements RocksReader, AutoCloseable {
    private final RocksStore store;
    private final RocksDB database;
    private final Snapshot snapshot;
    private final ReadOptions options;

    RocksView(RocksStore store) {
        this.store = store;
        database = store.acquireDatabase();
        snapshot = database.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(RocksFamily family, byte[] key) {
        return store.readValue(options, family, key);
    }

    @Override
    public List<byte @Nullable []> getAll(RocksFamily family, List<byte[]> keys) {
        return store.readValues(options, family, keys);
    }

    @Override
    public RocksCursor openCursor(RocksFamily family, byte[] startKey, byte @Nullable [] endKey) {
        return store.createCursor(snapshot, family, startKey, endKey);
    }

    /** Must not run concurrently with a read of this view. */
    @Override
    public void close() {
        if (options.isOwningHandle()) {
            options.close();
            database.releaseSnapshot(snapshot);
            store.releaseDatabase();
        }
    }
}
