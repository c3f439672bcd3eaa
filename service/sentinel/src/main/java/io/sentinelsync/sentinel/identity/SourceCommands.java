package io.sentinelsync.sentinel.identity;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.loss.DataLossGuard;
import io.sentinelsync.sentinel.protocol.SourceView;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The operator's changes of the {@link SourceRecord}. Each works on any node, blocks, and returns what it changed. */
public final class SourceCommands {
    private final Metadata metadata;
    private final EventLog events;
    private final SourceViews views;

    public SourceCommands(Metadata metadata, EventLog events, SourceViews views) {
        this.metadata = metadata;
        this.events = events;
        this.views = views;
    }

    /**
     * Makes {@code target}, as status prints it, the cluster's database. It starts an epoch, because nothing shows that
     * the new database has every write that the streams have applied.
     */
    public String moveSource(String target) {
        Map<NodeId, SourceAddress> addresses = Maps.transformValues(views.collectAddresses(), SourceView::address);
        Map.Entry<NodeId, SourceAddress> configured = addresses.entrySet().stream()
                .filter(node -> node.getValue().toString().equals(target))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "No running node is configured with source=%s. The nodes have %s. Nothing was changed."
                                .formatted(target, addresses)));
        MetadataView latest = metadata.readLatest().join();
        SourceRecord previous = SourceRecord.readFrom(latest);
        if (previous.hasAddress(configured.getValue())) {
            return "The cluster already replicates source=%s. Nothing was changed.".formatted(target);
        }
        // The refusal of one misconfigured node prints this command, which must not move a working cluster.
        Set<NodeId> otherNodes = Maps.filterValues(
                        addresses,
                        address -> previous.hasAddress(address)
                                || !address.database()
                                        .equals(configured.getValue().database()))
                .keySet();
        if (!otherNodes.isEmpty()) {
            throw new ServiceException(
                    SentinelError.SOURCE_MISMATCH, """
                    nodes=%s are not configured with source=%s. Nothing was changed. Remedy: if the database has \
                    moved, configure and restart those nodes first. Otherwise correct the configuration of node %s.\
                    """.formatted(otherNodes, target, configured.getKey()));
        }
        List<NodeId> silentNodes = views.listSilentNodes(addresses.keySet());
        if (!silentNodes.isEmpty()) {
            throw new ServiceException(SentinelError.SOURCE_MISMATCH, """
                    nodes=%s are running but have not reported their source. Nothing was changed. Remedy: repeat the \
                    command.\
                    """.formatted(silentNodes));
        }

        MetadataView moved = metadata.update((metadataView, changes) -> {
                    startEpoch(metadataView, changes);
                    SourceRecord record = SourceRecord.createFor(configured.getKey(), configured.getValue());
                    String holdReason = SourceRecord.readFrom(metadataView).holdReason();
                    changes.put(SourceRecord.KEY, holdReason == null ? record : record.withHold(holdReason));
                })
                .join();
        String condition = SourceRecord.readFrom(moved).holdReason() == null
                ? ""
                : " after `sentinel-sync cluster confirm-resnapshot --database %s`"
                        .formatted(configured.getValue().database());
        return recordChange(
                SentinelError.SOURCE_MOVED,
                "The cluster now replicates source=%s instead of %s. Every stream re-snapshots%s."
                        .formatted(target, previous.listAddresses(), condition));
    }

    /** Ends the hold on {@code database}, however many documents it has. */
    public String confirmResnapshot(String database) {
        metadata.update((metadataView, changes) -> {
                    SourceRecord record = SourceRecord.readFrom(metadataView);
                    checkArgument(
                            record.holdReason() != null, "No re-snapshot awaits confirmation. Nothing was changed.");
                    checkArgument(
                            record.listAddresses().get(0).database().equals(database),
                            "The cluster replicates %s, not database=%s. Nothing was changed.",
                            record.listAddresses(),
                            database);
                    changes.remove(DataLossGuard.Baseline.KEY);
                    changes.put(SourceRecord.KEY, record.withConfirmation(startEpoch(metadataView, changes)));
                })
                .join();
        return recordChange(
                SentinelError.RESNAPSHOT_CONFIRMED,
                "Every stream re-snapshots from database=%s, and clients lose the rows that it lacks."
                        .formatted(database));
    }

    private static long startEpoch(MetadataView metadataView, MetadataChanges changes) {
        SentinelEpoch current = SentinelEpoch.readFrom(metadataView);
        SentinelEpoch next = current.applyDamage(current.epoch());
        changes.put(SentinelEpoch.KEY, next);
        return next.epoch();
    }

    private String recordChange(ErrorCode code, String message) {
        events.recordEvent(code, null, message);
        return message;
    }
}
