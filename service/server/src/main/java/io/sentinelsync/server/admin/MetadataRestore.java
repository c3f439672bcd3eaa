package io.sentinelsync.server.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.sentinelsync.admin.AdminMessages;
import io.sentinelsync.admin.AdminMessages.RestoreResult;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataBackup;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.RuleSetRestore;
import io.sentinelsync.control.migration.RuleSetRestore.RestoredVersion;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.service.SentinelService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Exports the metadata, and restores an export with checkpoints above all that its cluster has issued. Methods block. */
final class MetadataRestore {
    /** Exists only in exports. It is hexadecimal text, because JSON tools round 64-bit numbers. */
    private static final MetadataKey<String> EXPORTING_CLUSTER = new MetadataKey<>("exporting-cluster", String.class);

    private static final MetadataKey<Boolean> EXPORTED_WITHOUT_QUORUM =
            new MetadataKey<>(AdminMessages.EXPORTED_WITHOUT_QUORUM, Boolean.class);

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
        return createExport(metadata);
    }

    /** Without a quorum, it exports the node's copy and marks the export. */
    static Bytes createExport(Metadata metadata) {
        var changes = new MetadataChanges();
        MetadataView metadataView = metadata.readLatest()
                .exceptionally(noQuorum -> {
                    changes.put(EXPORTED_WITHOUT_QUORUM, true);
                    return metadata.getView();
                })
                .join();
        changes.put(EXPORTING_CLUSTER, Long.toHexString(metadata.getClusterId()));
        return MetadataBackup.exportMetadata(metadataView.applyChanges(metadataView.getVersion(), changes));
    }

    /** {@code versions} are the operator's choices, as {@code NAME=VERSION} separated by commas. */
    RestoreResult restoreExport(Bytes export, String versions) {
        Map<String, Integer> requestedVersions = parseVersions(versions);
        MetadataView backup = MetadataBackup.parseExport(export);
        MetadataView initial = metadata.readLatest().join();
        // An incomplete or ambiguous export fails here, before anything has changed.
        RuleSetRestore.restoreRuleSets(backup, requestedVersions, initial, new MetadataChanges());
        if (sentinel.findRefusal().isPresent() || !isAboveExport(initial, backup)) {
            SentinelEpoch epoch = sentinel.takeOverSource(SentinelEpoch.readFrom(backup), false);
            metadata.update((current, changes) -> changes.put(RESTORED_EPOCH, epoch))
                    .join();
        }
        List<RestoredVersion> restoredVersions = new CopyOnWriteArrayList<>();
        metadata.update((current, changes) -> {
                    restoredVersions.clear();
                    restoredVersions.addAll(
                            RuleSetRestore.restoreRuleSets(backup, requestedVersions, current, changes));
                })
                .join();
        if (isOwnExport(initial, backup)) {
            RuleSetRestore.checkNotOutdated(backup, requestedVersions, initial);
        }
        List<String> restoredNames =
                restoredVersions.stream().map(RestoredVersion::ruleSet).toList();
        Stream<String> skipMessages = backup.list(RuleSetRecord.TABLE).stream()
                .map(RuleSetRecord::name)
                .filter(name -> !restoredNames.contains(name))
                .map("Rule set %s exists, and keeps its rules and audience."::formatted);
        return new RestoreResult(
                restoredNames,
                Stream.concat(restoredVersions.stream().map(RestoredVersion::formatMessage), skipMessages)
                        .collect(Collectors.joining(" ")));
    }

    private static Map<String, Integer> parseVersions(String versions) {
        Map<String, Integer> versionsByRuleSet = new HashMap<>();
        for (String entry : Splitter.on(',').omitEmptyStrings().split(versions)) {
            checkArgument(
                    entry.matches("[^=]+=[0-9]{1,9}"),
                    "versions has the entry \"%s\", which is not NAME=VERSION.",
                    entry);
            String[] nameAndVersion = entry.split("=", 2);
            checkArgument(
                    versionsByRuleSet.put(nameAndVersion[0], Integer.valueOf(nameAndVersion[1])) == null,
                    "versions names ruleSet=%s twice.",
                    nameAndVersion[0]);
        }
        return versionsByRuleSet;
    }

    /** A takeover makes running streams re-snapshot, so it is omitted where this returns true. */
    private boolean isAboveExport(MetadataView current, MetadataView backup) {
        SentinelEpoch exported = SentinelEpoch.readFrom(backup);
        return isOwnExport(current, backup)
                ? SentinelEpoch.readFrom(current).ceiling() >= exported.ceiling()
                : current.get(RESTORED_EPOCH)
                        .filter(epoch -> epoch.firstCounter() > exported.ceiling())
                        .isPresent();
    }

    private boolean isOwnExport(MetadataView current, MetadataView backup) {
        // An export of the first release names no cluster. Stream IDs are random, so a common one identifies it.
        return backup.get(EXPORTING_CLUSTER)
                .map(clusterName::equals)
                .orElseGet(() -> backup.list(StreamRecord.TABLE).stream()
                        .anyMatch(stream -> current.get(StreamRecord.TABLE.getKey(stream.id()))
                                .isPresent()));
    }
}
