package io.sentinelsync.server.admin;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataSnapshot;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Restores a metadata export into a new cluster. */
final class MetadataRestore {
    private MetadataRestore() {}

    /** Returns the names of the restored rule sets. Their checkpoints exceed the old cluster's even if the sentinel is lost too. */
    static List<String> restoreExport(Bytes export, Metadata metadata, SentinelStore sentinelStore) {
        MetadataSnapshot backup = MetadataBackup.parseExport(export);
        SentinelEpoch oldEpoch = SentinelEpoch.readFrom(backup);
        // The old cluster can have advanced the sentinel past the exported range.
        SentinelEpoch aboveOld = SentinelDocument.parse(sentinelStore.readSentinel())
                        instanceof SentinelDocument sentinel
                ? oldEpoch.createSuccessor(
                        RepairPlanner.adoptValue(sentinel.epoch()), RepairPlanner.adoptValue(sentinel.counter()))
                : oldEpoch.createSuccessor(0, 0);
        List<String> restoredNames = new CopyOnWriteArrayList<>();
        metadata.update((current, changes) -> {
                    restoredNames.clear();
                    if (restoredNames.addAll(MetadataBackup.restoreRuleSets(backup, current, changes))) {
                        SentinelEpoch epoch = SentinelEpoch.readFrom(current);
                        // A new epoch makes running streams re-snapshot, so the cluster that made the export keeps its
                        // own.
                        if (epoch.floor() < oldEpoch.floor()) {
                            changes.put(SentinelEpoch.KEY, epoch.createSuccessor(aboveOld.epoch(), aboveOld.floor()));
                        }
                    }
                })
                .join();
        return restoredNames;
    }
}
