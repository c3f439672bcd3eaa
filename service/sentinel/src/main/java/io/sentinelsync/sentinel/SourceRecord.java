package io.sentinelsync.sentinel;

import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The metadata record of the database that the cluster replicates.
 *
 * @param addresses by node ID, the last address at which each node was known to reach that database
 * @param holdReason why the sentinel's repair waits for an operator, or null
 * @param confirmedEpoch the epoch that an operator has allowed to start although most documents are missing, or 0
 */
public record SourceRecord(
        Map<String, SourceAddress> addresses, @Nullable String holdReason, long confirmedEpoch) {
    public static final MetadataKey<SourceRecord> KEY = new MetadataKey<>("source", SourceRecord.class);

    /** The default in a new cluster, and in one that has run only earlier releases. */
    public static final SourceRecord NONE = new SourceRecord(Map.of(), null, 0);

    public SourceRecord {
        addresses = ImmutableSortedMap.copyOf(addresses);
    }

    public static SourceRecord readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElse(NONE);
    }

    public static SourceRecord createFor(NodeId nodeId, SourceAddress address) {
        return new SourceRecord(Map.of(nodeId.value(), address), null, 0);
    }

    public List<SourceAddress> listAddresses() {
        return addresses.values().stream().distinct().toList();
    }

    public boolean hasAddress(SourceAddress address) {
        return addresses.values().stream().anyMatch(address::namesSameDatabase);
    }

    /** Returns whether {@code address} can be another route to the recorded database. */
    public boolean allowsName(SourceAddress address) {
        return addresses.values().stream().allMatch(known -> known.database().equals(address.database()));
    }

    /** Replaces the address of {@code nodeId}, and removes those of nodes that are not among {@code clusterNodes}. */
    public SourceRecord withAddress(NodeId nodeId, SourceAddress address, Collection<NodeId> clusterNodes) {
        Map<String, SourceAddress> updated = new HashMap<>(addresses);
        updated.keySet().removeIf(id -> !clusterNodes.contains(new NodeId(id)));
        updated.put(nodeId.value(), address);
        return new SourceRecord(updated, holdReason, confirmedEpoch);
    }

    public SourceRecord withHold(String reason) {
        return new SourceRecord(addresses, reason, confirmedEpoch);
    }

    public SourceRecord withConfirmation(long epoch) {
        return new SourceRecord(addresses, null, epoch);
    }
}
