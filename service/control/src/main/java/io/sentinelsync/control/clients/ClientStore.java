package io.sentinelsync.control.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.annotations.VisibleForTesting;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyOptions;

/**
 * One gateway's client entries, and an index by {@link StalePosition} of those that are not current. One thread writes, and any
 * thread reads. Methods block.
 */
final class ClientStore implements AutoCloseable {
    static final Codec<ClientEntry> ENTRY_CODEC = new Codec<>(ClientEntry::writeTo, ClientEntry::readFrom);

    private static final RocksFamily ENTRIES = new RocksFamily("entries", 4096, ClientStore::configureFamily);
    private static final RocksFamily POSITIONS = new RocksFamily("positions", 4096, ClientStore::configureFamily);

    /** Precedes every position, whose time is positive. */
    private static final byte[] OBSERVED_AT_KEY = {0};

    private static final int KEY_BYTES_PER_ENTRY = 40;
    private static final int RECOVERY_BATCH_SIZE = 10_000;
    private static final int USER_SLOT_COUNT = 1 << 19;

    private final RocksStore database;
    private final DeviceIndex devices;

    /** The numbers of entries that are neither current nor copies, by the minute since which they are stale. */
    private final NavigableMap<Long, Integer> offlineCounts = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, Integer> connectedCounts = new ConcurrentSkipListMap<>();

    /**
     * The numbers of entries, by a hash of their user. Every gateway asks all others about each client that has left it, so most reads
     * are of absent keys, which these counts answer without the database. A count is never too low, also during a write.
     */
    private final AtomicIntegerArray entryCountsByUser = new AtomicIntegerArray(USER_SLOT_COUNT);

    private final LongAdder readKeyCount = new LongAdder();
    private volatile long observedAtMillis;
    private volatile long entryBytes;
    private boolean hasUnflushedWrites;

    private ClientStore(RocksStore database, DeviceIndex devices) {
        this.database = database;
        this.devices = devices;
    }

    /** Opens or creates the store. The connections of the previous process have ended, so all entries become offline. */
    static ClientStore open(RocksResources resources, Path directory) {
        RocksStore database = RocksStore.open(resources, directory, List.of(ENTRIES, POSITIONS));
        DeviceIndex devices = null;
        try {
            devices = new DeviceIndex(resources, directory.resolveSibling(directory.getFileName() + "-by-device"));
            var store = new ClientStore(database, devices);
            store.recoverEntries();
            return store;
        } catch (RuntimeException e) {
            database.close();
            if (devices != null) {
                devices.close();
            }
            throw e;
        }
    }

    /** Returns the time of the last observation that included a connected client. */
    long getObservedAtMillis() {
        return observedAtMillis;
    }

    /** Returns the uncompressed size of all entries. */
    long getEntryBytes() {
        return entryBytes;
    }

    /** Counts the entries that have been stale since a minute that ended by {@code timeMillis}. */
    long countStaleEntries(boolean isConnected, long timeMillis) {
        return (isConnected ? connectedCounts : offlineCounts)
                .headMap(MILLISECONDS.toMinutes(timeMillis)).values().stream()
                        .mapToLong(Integer::longValue)
                        .sum();
    }

    /** Returns an upper bound on the number of the user's entries. */
    int getMaxEntryCount(long userKey) {
        return entryCountsByUser.get(getUserSlot(userKey));
    }

    /** Returns how many keys {@link #readEntries} has looked up in the database. */
    @VisibleForTesting
    long getReadKeyCount() {
        return readKeyCount.sum();
    }

    /** Returns the entries that exist, as they were written. */
    List<ClientEntry> readEntries(List<ClientKey> keys) {
        List<byte[]> candidates = keys.stream()
                .filter(key -> getMaxEntryCount(key.userKey()) > 0)
                .map(ClientKey::toArray)
                .toList();
        readKeyCount.add(candidates.size());
        return database.getAll(ENTRIES, candidates).stream()
                .filter(Objects::nonNull)
                .map(value -> ENTRY_CODEC.decode(Bytes.wrap(value)))
                .toList();
    }

    List<ClientEntry> readUserEntries(long userKey) {
        return scanEntries(
                new ClientKey(userKey, 0).toArray(),
                getSuccessor(new ClientKey(userKey, -1).toArray()),
                Integer.MAX_VALUE);
    }

    List<DeviceUse> readDeviceUses(List<Long> deviceKeys) {
        return devices.readUses(deviceKeys);
    }

    /** Returns entries in the order of their keys, from the first one if {@code previousKey} is null. */
    List<ClientEntry> readEntriesAfter(@Nullable ClientKey previousKey, int maxCount) {
        return scanEntries(previousKey == null ? new byte[0] : getSuccessor(previousKey.toArray()), null, maxCount);
    }

    /** Returns the first positions after {@code previous} whose time is at most {@code maxMillis}. */
    List<StalePosition> readPositions(StalePosition previous, long maxMillis, int maxCount) {
        List<StalePosition> positions = new ArrayList<>();
        try (RocksCursor cursor = database.openCursor(POSITIONS, getSuccessor(previous.toArray()), null)) {
            for (; positions.size() < maxCount && cursor.isValid(); cursor.next()) {
                StalePosition position = StalePosition.readFrom(new BinaryReader(Bytes.wrap(cursor.getKey())));
                if (position.staleSinceMillis() > maxMillis) {
                    break;
                }
                positions.add(position);
            }
        }
        return positions;
    }

    /** Atomically deletes {@code removed}, which are stored entries, and then adds {@code added}, whose keys must be free. */
    void replaceEntries(List<ClientEntry> removed, List<ClientEntry> added) {
        countUsers(added, 1);
        try (RocksBatch batch = database.createBatch()) {
            for (ClientEntry entry : removed) {
                batch.delete(ENTRIES, entry.key().toArray());
                if (!entry.isCurrent()) {
                    batch.delete(POSITIONS, entry.getPosition().toArray());
                }
                countEntry(entry, -1);
            }
            for (ClientEntry entry : added) {
                batch.put(
                        ENTRIES,
                        entry.key().toArray(),
                        ENTRY_CODEC.encode(entry).toArray());
                if (!entry.isCurrent()) {
                    batch.put(POSITIONS, entry.getPosition().toArray(), new byte[0]);
                }
                countEntry(entry, 1);
            }
            batch.commit();
        }
        countUsers(removed, -1);
        devices.replaceEntries(removed, added);
        hasUnflushedWrites |= !removed.isEmpty() || !added.isEmpty();
    }

    void writeObservationTime(long timeMillis) {
        try (RocksBatch batch = database.createBatch()) {
            batch.put(
                    POSITIONS,
                    OBSERVED_AT_KEY,
                    new BinaryWriter().writeLong(timeMillis).toArray());
            batch.commit();
        }
        observedAtMillis = timeMillis;
        hasUnflushedWrites = true;
    }

    void flushWrites() {
        if (hasUnflushedWrites) {
            database.flush();
            hasUnflushedWrites = false;
        }
    }

    @Override
    public void close() {
        database.close();
        devices.close();
    }

    private void recoverEntries() {
        byte[] time = database.get(POSITIONS, OBSERVED_AT_KEY);
        observedAtMillis = time == null ? 0 : new BinaryReader(Bytes.wrap(time)).readLong();
        List<ClientEntry> entries = readEntriesAfter(null, RECOVERY_BATCH_SIZE);
        while (!entries.isEmpty()) {
            entries.forEach(entry -> countEntry(entry, 1));
            countUsers(entries, 1);
            devices.replaceEntries(List.of(), entries);
            List<ClientEntry> connected =
                    entries.stream().filter(entry -> !entry.isOffline()).toList();
            replaceEntries(
                    connected,
                    connected.stream()
                            .map(entry -> entry.resolveTimes(observedAtMillis).toOffline("Its gateway stopped."))
                            .toList());
            entries = readEntriesAfter(entries.get(entries.size() - 1).key(), RECOVERY_BATCH_SIZE);
        }
    }

    private List<ClientEntry> scanEntries(byte[] startKey, byte @Nullable [] endKey, int maxCount) {
        List<ClientEntry> entries = new ArrayList<>();
        try (RocksCursor cursor = database.openCursor(ENTRIES, startKey, endKey)) {
            for (; entries.size() < maxCount && cursor.isValid(); cursor.next()) {
                entries.add(ENTRY_CODEC.decode(Bytes.wrap(cursor.getValue())));
            }
        }
        return entries;
    }

    private void countUsers(List<ClientEntry> entries, int sign) {
        entries.forEach(
                entry -> entryCountsByUser.addAndGet(getUserSlot(entry.key().userKey()), sign));
    }

    /** A user key is a hash. */
    private static int getUserSlot(long userKey) {
        return (int) userKey & (USER_SLOT_COUNT - 1);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
    private void countEntry(ClientEntry entry, int sign) {
        entryBytes +=
                (long) sign * (KEY_BYTES_PER_ENTRY + ENTRY_CODEC.encode(entry).length());
        if (!entry.isCurrent() && entry.origin() == null) {
            (entry.isOffline() ? offlineCounts : connectedCounts)
                    .merge(
                            MILLISECONDS.toMinutes(entry.getPosition().staleSinceMillis()),
                            sign,
                            (count, change) -> count + change == 0 ? null : count + change);
        }
    }

    private static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** Each small flush spans all keys. Writes never stop, because a low disk can postpone compactions indefinitely. */
    static void configureFamily(ColumnFamilyOptions options) {
        RocksFamily.useUniversalCompaction(options, 6, 10, 50);
        options.setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE).setLevel0StopWritesTrigger(Integer.MAX_VALUE);
    }
}
