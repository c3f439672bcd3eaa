package io.sentinelsync.sentinel.identity;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Futures;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.SentinelStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Starts an epoch if the source was rebuilt with an exact copy of the sentinel. Such a source can take the earlier resume tokens
 * for future positions and deliver nothing, but the sentinel's collection has another UUID. Not thread-safe.
 */
public final class RebuildDetector {
    /** The collection that held the sentinel of {@code epoch}. */
    public record CollectionRecord(long epoch, String uuid) {
        public static final MetadataKey<CollectionRecord> KEY =
                new MetadataKey<>("sentinel-collection", CollectionRecord.class);

        static Optional<CollectionRecord> findForEpoch(MetadataView metadataView, long epoch) {
            return metadataView.get(KEY).filter(stored -> stored.epoch() == epoch);
        }
    }

    private final SentinelStore store;
    private final Metadata metadata;
    private final SentinelClient sentinel;
    private long observedGeneration;
    private @Nullable CollectionRecord observed;

    public RebuildDetector(SentinelStore store, Metadata metadata, SentinelClient sentinel) {
        this.store = store;
        this.metadata = metadata;
        this.sentinel = sentinel;
    }

    /** Reads the source once for each connection and epoch. The next call repeats a failed update or report. Blocks. */
    void checkCollection() {
        MetadataView metadataView = metadata.getView();
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadataView);
        long generation = store.getConnectionGeneration();
        if (!epoch.installed() || !isUsable(generation)) {
            return;
        }
        if (observed == null || observed.epoch() != epoch.epoch() || observedGeneration != generation) {
            observed = store.readCollectionUuid(epoch.epoch())
                    .map(uuid -> new CollectionRecord(epoch.epoch(), uuid))
                    .orElse(null);
            observedGeneration = generation;
        }
        CollectionRecord current = observed;
        if (current == null || current.uuid().isEmpty() || !isUsable(generation)) {
            return;
        }
        Optional<CollectionRecord> stored = CollectionRecord.findForEpoch(metadataView, epoch.epoch());
        if (stored.isEmpty()) {
            storeRecord(current);
        } else if (!stored.get().equals(current)) {
            sentinel.reportDamage(
                    epoch.epoch(),
                    "The source was rebuilt: the sentinel's collection has uuid=%s instead of uuid=%s."
                            .formatted(current.uuid(), stored.get().uuid()));
        }
    }

    private boolean isUsable(long generation) {
        return sentinel.findRefusal().isEmpty()
                && sentinel.isConnectionVerified()
                && store.getConnectionGeneration() == generation;
    }

    private void storeRecord(CollectionRecord current) {
        Futures.ignoreResult(metadata.update((latest, changes) -> {
            if (SentinelEpoch.readFrom(latest).epoch() == current.epoch()
                    && CollectionRecord.findForEpoch(latest, current.epoch()).isEmpty()) {
                changes.put(CollectionRecord.KEY, current);
            }
        }));
    }
}
