package io.sentinelsync.control.clients;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Indexes a {@link ClientStore} by device. It is a temporary database that each open fills again, so it is no stored format. */
final class DeviceIndex implements AutoCloseable {
    private static final RocksFamily USES = new RocksFamily("uses", 4096, ClientStore::configureFamily);

    private final Path directory;
    private final RocksStore database;

    DeviceIndex(RocksResources resources, Path directory) {
        this.directory = directory;
        RocksStore.deleteDirectory(directory);
        database = RocksStore.open(resources, directory, List.of(USES));
    }

    void replaceEntries(List<ClientEntry> removed, List<ClientEntry> added) {
        try (RocksBatch batch = database.createBatch()) {
            removed.forEach(entry -> batch.delete(USES, encodeKey(entry.key())));
            added.forEach(entry -> batch.put(
                    USES,
                    encodeKey(entry.key()),
                    DeviceUse.fromEntry(entry).writeTo(new BinaryWriter()).toArray()));
            batch.commit();
        }
    }

    /** Returns at most one more use of each device than {@link DeviceUse#MAX_USERS_PER_DEVICE}. */
    List<DeviceUse> readUses(List<Long> deviceKeys) {
        List<DeviceUse> uses = new ArrayList<>();
        try (RocksCursor cursor = database.openCursor(USES, new byte[0], null)) {
            for (long deviceKey : deviceKeys) {
                cursor.seek(Longs.toByteArray(deviceKey));
                for (int count = 0;
                        count <= DeviceUse.MAX_USERS_PER_DEVICE
                                && cursor.isValid()
                                && Longs.fromByteArray(cursor.getKey()) == deviceKey;
                        count++) {
                    uses.add(DeviceUse.readFrom(new BinaryReader(Bytes.wrap(cursor.getValue()))));
                    cursor.next();
                }
            }
        }
        return uses;
    }

    @Override
    public void close() {
        database.close();
        RocksStore.deleteDirectory(directory);
    }

    private static byte[] encodeKey(ClientKey key) {
        return new BinaryWriter(2 * Long.BYTES)
                .writeLong(key.deviceKey())
                .writeLong(key.userKey())
                .toArray();
    }
}
