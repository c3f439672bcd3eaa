package io.sentinelsync.rocksdb;

import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Collects writes that {@link #commit} applies atomically. Not thread-safe. The store cannot close before it does. */
public final class RocksBatch implements AutoCloseable {
    private final RocksStore store;
    private final WriteBatch batch;

    RocksBatch(RocksStore store) {
        this.store = store;
        store.acquireDatabase();
        batch = new WriteBatch();
    }

    public void put(RocksFamily family, byte[] key, byte[] value) {
        addWrite(() -> batch.put(store.getHandle(family), key, value));
    }

    /** Requires a merge operator in the options of {@code family}. */
    public void merge(RocksFamily family, byte[] key, byte[] operand) {
        addWrite(() -> batch.merge(store.getHandle(family), key, operand));
    }

    public void delete(RocksFamily family, byte[] key) {
        addWrite(() -> batch.delete(store.getHandle(family), key));
    }

    /** Deletes the keys from {@code startKey} up to, but excluding, {@code endKey}. */
    public void deleteRange(RocksFamily family, byte[] startKey, byte[] endKey) {
        addWrite(() -> batch.deleteRange(store.getHandle(family), startKey, endKey));
    }

    /** Applies the writes and empties the batch. They are durable after the next flush. */
    public void commit() {
        store.writeBatch(batch);
        batch.clear();
    }

    /** Discards uncommitted writes. */
    @Override
    public void close() {
        if (batch.isOwningHandle()) {
            batch.close();
            store.releaseDatabase();
        }
    }

    private void addWrite(Write write) {
        try {
            write.run();
        } catch (RocksDBException e) {
            throw store.translateFailure(e);
        }
    }

    private interface Write {
        void run() throws RocksDBException;
    }
}
