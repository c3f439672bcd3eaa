package io.sentinelsync.rocksdb;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes sorted records into a file that {@link #commit} adds to a store. They are compressed on the caller's thread, and
 * a file whose key range is empty in the store is not compacted afterwards. Not thread-safe. The store may close first.
 */
public final class RocksFileWriter implements AutoCloseable {
    private final RocksStore store;
    private final RocksFamily family;
    private final Path path;
    private final Options options;
    private final EnvOptions fileOptions;
    private final SstFileWriter writer;

    /** Takes ownership of both options. */
    RocksFileWriter(RocksStore store, RocksFamily family, Path path, Options options, EnvOptions fileOptions) {
        this.store = store;
        this.family = family;
        this.path = path;
        this.options = options;
        this.fileOptions = fileOptions;
        writer = new SstFileWriter(fileOptions, options);
        try {
            writer.open(path.toString());
        } catch (RocksDBException e) {
            close();
            throw store.translateFailure(e);
        }
    }

    /** {@code key} must exceed all earlier keys. */
    public void put(byte[] key, byte[] value) {
        try {
            writer.put(key, value);
        } catch (RocksDBException e) {
            throw store.translateFailure(e);
        }
    }

    /** Makes the records visible and durable at once, so after a crash they can exist without earlier unflushed batches. */
    public void commit() {
        try {
            writer.finish();
        } catch (RocksDBException e) {
            throw store.translateFailure(e);
        }
        store.ingestFile(family, path);
    }

    /** Discards uncommitted records. */
    @Override
    public void close() {
        writer.close();
        fileOptions.close();
        options.close();
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            // The store deletes the file when it is next opened.
        }
    }
}
