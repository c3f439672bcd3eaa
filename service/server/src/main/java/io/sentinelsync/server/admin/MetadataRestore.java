package io.sentinelsync.server.admin;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.service.SentinelService;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Exports the metadata, and restores an export with checkpoints above all that its cluster has issued. Methods block. */
final class MetadataRestore {
    /** Exists only in exports. It is hexadecimal text, because JSON tools round 64-bit numbers. */
    private static final MetadataKey<String> EXPORTING_CLUSTER = new MetadataKey<>("exporting-cluster", String.class);

    /** The epoch with which an earlier restore took over the source. */
    private static final MetadataKey<SentinelEpoch> RESTORED_EPOCH =
            new MetadataKey<>("restored-epoch", SentinelEpoch.class);

    private final Metadata metadata;
    private final String clusterName;
    private final SentinelService sentinel;

    MetadataRestore(Metadata metadata, SentinelService sentinel) {
        this.sentinel = sentinel;
        this.metadata = metadata;
        clusterName = Long.toHexString(metadata.getClusterId());
    }

    Bytes createExport() {
        MetadataView metadataView = metadata.readLatest()
                .exceptionally(noQuorum -> metadata.getView())
                .join();
        var changes = new MetadataChanges();
        changes.put(EXPORTING_CLUSTER, clusterName);
        return MetadataBackup.exportMetadata(metadataView.applyChanges(metadataView.getVersion(), changes));
    }

    /** Returns the names of the restored rule sets. */
    List<String> restoreExport(Bytes export) {
        MetadataView backup = MetadataBackup.parseExport(export);
        MetadataView initial = metadata.readLatest().join();
        // An incomplete export fails here, before anything has changed.
        MetadataBackup.restoreRuleSets(backup, initial, new MetadataChanges());
        if (sentinel.findRefusal().isPresent() || !isAboveExport(initial, backup)) {
            SentinelEpoch epoch = sentinel.takeOverSource(SentinelEpoch.readFrom(backup), false);
            metadata.update((current, changes) -> changes.put(RESTORED_EPOCH, epoch))
                    .join();
        }
        List<String> restoredNames = new CopyOnWriteArrayList<>();
        metadata.update((current, changes) -> {
                    restoredNames.clear();
                    restoredNames.addAll(MetadataBackup.restoreRuleSets(backup, current, changes));
                })
                .join();
        return restoredNames;
    }

    /** A takeover makes running streams re-snapshot, so it is omitted where this returns true. */
    private boolean isAboveExport(MetadataView current, MetadataView backup) {
        SentinelEpoch exported = SentinelEpoch.readFrom(backup);
        // An export of the first release names no cluster. Stream IDs are random, so a common one identifies it.
        boolean isOwnExport = backup.get(EXPORTING_CLUSTER)
                .map(clusterName::equals)
                .orElseGet(() -> backup.list(StreamRecord.TABLE).stream()
                        .anyMatch(stream -> current.get(StreamRecord.TABLE.getKey(stream.id()))
                                .isPresent()));
        return isOwnExport
                ? SentinelEpoch.readFrom(current).ceiling() >= exported.ceiling()
                : current.get(RESTORED_EPOCH)
                        .filter(epoch -> epoch.firstCounter() > exported.ceiling())
                        .isPresent();
    }
}
