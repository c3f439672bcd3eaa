package io.sentinelsync.storage.engine;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rocksdb.RocksBatch;
import io.sentinelsync.rocksdb.RocksCursor;
import io.sentinelsync.rocksdb.RocksFamily;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.storage.engine.PackLog.DeletedPayload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Frees deleted payloads by copying the live ones of some extents into new packs. Payloads are addressed by operation
 * ID, so no index entry changes. A collection that a crash interrupts is simply repeated. Only one collection per
 * store may run at a time.
 */
public final class PackCollector {
    private static final int TRANSACTION_PACK_COUNT = 64;

    /** The journal is regrouped once it lists this fraction of all packed bytes. */
    private static final int JOURNAL_DIVISOR = 64;

    private final BucketStore store;
    private final RocksStore database;
    private final EngineLimits limits;

    public PackCollector(BucketStore store) {
        this.store = store;
        database = store.getDatabase();
        limits = store.getLimits();
    }

    /** Collects until the garbage is within its budget. */
    public void collectGarbage() {
        while (true) {
            if (store.updatePackLog((log, batch) -> log.claimJournal(
                    log.listExtents().stream().mapToLong(Extent::totalBytes).sum() / JOURNAL_DIVISOR))) {
                regroupJournal();
            }
            List<Extent> selected =
                    CollectionPolicy.selectExtents(listExtents(), database.getDiskBytes(Families.PAYLOADS), limits);
            if (selected.isEmpty()) {
                return;
            }
            collectExtents(selected, () -> {});
        }
    }

    List<Extent> listExtents() {
        return store.updatePackLog((log, batch) -> log.listExtents());
    }

    void regroupJournal() {
        try (RocksCursor cursor = openGarbageCursor(PackLog.JOURNAL_TAG, 0, Long.MAX_VALUE)) {
            while (cursor.isValid()) {
                List<byte[]> keys = new ArrayList<>();
                List<DeletedPayload> deleted = new ArrayList<>();
                for (; deleted.size() < limits.sweepRowCount() && cursor.isValid(); cursor.next()) {
                    keys.add(cursor.getKey());
                    deleted.addAll(DeletedPayload.LIST_CODEC.decode(Bytes.wrap(cursor.getValue())));
                }
                deleted.sort(Comparator.comparingLong(DeletedPayload::opId));
                store.updatePackLog((log, batch) -> {
                    keys.forEach(key -> batch.delete(Families.GARBAGE, key));
                    log.assignGarbage(batch, deleted);
                    return true;
                });
            }
        }
    }

    /** Collects adjacent extents, and calls {@code afterTransaction} at each intermediate state. */
    void collectExtents(List<Extent> extents, Runnable afterTransaction) {
        long firstOpId = extents.get(0).firstOpId();
        long endOpId = store.updatePackLog((log, batch) ->
                log.closeExtent(extents.get(extents.size() - 1), store.getHead().lastOpId()));
        List<byte[]> garbageKeys = new ArrayList<>();
        LongStream.Builder garbageOpIds = LongStream.builder();
        try (RocksCursor cursor = openGarbageCursor(PackLog.EXTENT_GARBAGE_TAG, firstOpId, endOpId)) {
            for (; cursor.isValid(); cursor.next()) {
                garbageKeys.add(cursor.getKey());
                DeletedPayload.LIST_CODEC
                        .decode(Bytes.wrap(cursor.getValue()))
                        .forEach(payload -> garbageOpIds.add(payload.opId()));
            }
        }
        long[] sortedGarbage = garbageOpIds.build().sorted().toArray();
        PartitionState partitions = store.getPartitions();
        Predicate<PackedPayload> isLive = payload -> partitions.isPacked(payload.partition(), payload.opId())
                && Arrays.binarySearch(sortedGarbage, payload.opId()) < 0;
        // No pack spans two extents, because after a crash they can be collected separately.
        long liveBytes = IntStream.range(0, extents.size())
                .mapToLong(index -> relocatePayloads(
                        extents.get(index).firstOpId(),
                        index + 1 < extents.size() ? extents.get(index + 1).firstOpId() : endOpId,
                        isLive,
                        afterTransaction))
                .sum();
        store.updatePackLog((log, batch) -> {
            garbageKeys.forEach(key -> batch.delete(Families.GARBAGE, key));
            log.replaceExtents(batch, extents, liveBytes);
            return true;
        });
        // The flush gives the new extent its own blob files. Compacting the keys releases the old ones.
        store.flush();
        Families.PACKS.forEach(
                family -> database.compactRange(family, Longs.toByteArray(firstOpId), Longs.toByteArray(endOpId)));
    }

    private long relocatePayloads(
            long firstOpId, long endOpId, Predicate<PackedPayload> isLive, Runnable afterTransaction) {
        try (RocksBatch batch = database.createBatch()) {
            var writer = new PackWriter(batch, Families.RELOCATED_PACKS, limits, store.sharesRows());
            for (RocksFamily family : Families.PACKS) {
                try (RocksCursor cursor =
                        database.openCursor(family, Longs.toByteArray(firstOpId), Longs.toByteArray(endOpId))) {
                    while (cursor.isValid()) {
                        for (int count = 0; count < TRANSACTION_PACK_COUNT && cursor.isValid(); cursor.next()) {
                            byte[] pack = cursor.getValue();
                            batch.delete(family, cursor.getKey());
                            copyLivePayloads(pack, isLive, writer);
                            count += Math.max(1, pack.length / limits.packBytes());
                        }
                        writer.finishPack();
                        batch.commit();
                        afterTransaction.run();
                    }
                }
            }
            return writer.getTotalBytes();
        }
    }

    private static void copyLivePayloads(byte[] pack, Predicate<PackedPayload> isLive, PackWriter writer) {
        var reader = new PackReader(pack);
        while (reader.hasRemaining()) {
            PackedPayload payload = reader.readPayload();
            if (isLive.test(payload)) {
                writer.addPayload(payload);
            }
        }
    }

    private RocksCursor openGarbageCursor(int tag, long firstOpId, long endOpId) {
        return database.openCursor(
                Families.GARBAGE, PackLog.createKey(tag, firstOpId), PackLog.createKey(tag, endOpId));
    }
}
