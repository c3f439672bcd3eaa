package io.sentinelsync.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksReader;
import java.util.Optional;

/** A named value in a store's state column family. Its version number is the format version of the whole database. */
public record StateRecord<T>(String name, Codec<T> codec) {
    private static final int FORMAT_VERSION = 1;

    Optional<T> readValue(RocksReader reader) {
        return Optional.ofNullable(reader.get(Families.STATE, name.getBytes(UTF_8)))
                .map(value -> new BinaryReader(Bytes.wrap(value)).checkVersion("bucket storage", FORMAT_VERSION))
                .map(codec.decoder());
    }

    void writeValue(RocksBatch batch, T value) {
        BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
        codec.encoder().accept(value, writer);
        batch.put(Families.STATE, name.getBytes(UTF_8), writer.toArray());
    }
}
