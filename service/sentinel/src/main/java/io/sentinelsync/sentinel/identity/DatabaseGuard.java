package io.sentinelsync.sentinel.identity;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.loss.DataLossGuard;
import io.sentinelsync.sentinel.protocol.SourceElection;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets this node use its source only at an address that the {@link SourceRecord} has. A node with another address writes
 * no sentinel there. If the cluster's sentinel advances there all the same, the address is another route to the cluster's
 * database or a live mirror of it. The node then writes a marker, and records the address once another node finds that
 * marker. The sentinel of a copy never advances, and a marker in a mirror never reaches the original. At a recorded
 * address, the {@link ConnectionVerifier} checks each connection. Thread-safe.
 */
public final class DatabaseGuard implements DatabaseCheck {
    private final ClusterClient cluster;
    private final Metadata metadata;
    private final SentinelStore store;
    private final SourceAddress address;
    private final SourceViews views;
    private final ConnectionVerifier verifier;
    private final DataLossGuard dataLoss;
    private final long markerNonce = ThreadLocalRandom.current().nextLong();

    /** The first of the cluster's sentinels that this node read at an address that is not recorded. */
    private volatile @Nullable SentinelId firstSentinel;

    /** The peers that read the cluster's sentinel while this node finds none. */
    private volatile List<NodeId> contradictingPeers = List.of();

    public DatabaseGuard(
            ClusterClient cluster,
            SentinelStore store,
            SourceAddress address,
            SourceViews views,
            ConnectionVerifier verifier,
            DataLossGuard dataLoss) {
        this.verifier = verifier;
        this.cluster = cluster;
        this.store = store;
        this.address = address;
        this.views = views;
        this.dataLoss = dataLoss;
        metadata = cluster.metadata();
    }

    @Override
    public Optional<ServiceException> findRefusal() {
        return findMismatch().or(dataLoss::findHold);
    }

    /** Returns the refusal if this node's configuration or network is its cause. */
    public Optional<ServiceException> findMismatch() {
        return findMismatchByReads().or(this::findMismatchByMarker);
    }

    @Override
    public boolean needsVerification() {
        return verifier.needsVerification();
    }

    @Override
    public boolean isConnectionUndecided() {
        return verifier.isUndecided();
    }

    @Override
    public void verifyConnection() {
        verifier.verifyConnection();
    }

    @Override
    public void repeatVerification() {
        verifier.repeatVerification();
    }

    /** Returns whether this node is configured for a database that is neither the cluster's nor a copy of it. Blocks. */
    public boolean isUnrelatedDatabase() {
        return !hasRecordedAddress() && views.findOwnId(store.readSentinel()) == null;
    }

    /** Verifies a connection that no role uses, or that the peers have contradicted. No other cluster may own the source. Blocks. */
    void refreshVerification() {
        boolean isDue =
                !isNewCluster(metadata.getView()) || findMismatchByMarker().isPresent();
        if (isDue && findMismatchByReads().isEmpty()) {
            verifier.refreshVerification();
        }
    }

    private Optional<ServiceException> findMismatchByMarker() {
        List<NodeId> peers = verifier.getContradictingPeers();
        return peers.isEmpty()
                ? Optional.empty()
                : Optional.of(new ServiceException(SentinelError.SOURCE_MISMATCH, """
                        This node has written a marker at source=%s that nodes=%s do not find, so it reaches another \
                        database than they do, and does not replicate it. Remedy: check which servers the hosts of \
                        source.uri resolve to on each node. If no other replicator remains, then restart this node.\
                        """.formatted(address, peers)));
    }

    /** Returns the part of {@link #findMismatch} that also forbids the write of a marker. */
    public Optional<ServiceException> findMismatchByReads() {
        SourceRecord record = getRecord();
        if (!record.hasAddress(address)) {
            String cause = record.addresses().isEmpty()
                    ? "it has not seen the other nodes write the sentinel there"
                    : "the cluster replicates " + record.listAddresses();
            return Optional.of(
                    new ServiceException(SentinelError.SOURCE_MISMATCH, """
                    This node is configured with source=%s, but %s. It neither reads nor writes that database. Remedy: \
                    correct source.uri and source.database, and restart the node. If the database has moved, configure \
                    every node for it and run `sentinel-sync cluster move-source --to %s`.\
                    """.formatted(address, cause, address)));
        }
        List<NodeId> peers = contradictingPeers;
        return peers.isEmpty()
                ? Optional.empty()
                : Optional.of(new ServiceException(SentinelError.SOURCE_MISMATCH, """
                        This node finds no sentinel at source=%s, but nodes=%s read it. It neither reads nor writes \
                        that database. Remedy: check which servers the hosts of source.uri resolve to on this node.\
                        """.formatted(address, peers)));
    }

    /** Returns whether the address is not recorded, but could become so once other nodes start or write the sentinel. */
    public boolean isUndecided() {
        SourceRecord record = getRecord();
        return !record.hasAddress(address) && record.allowsName(address);
    }

    /** Records this node's address if the cluster is new and selects it, or if another node has recorded it. Blocks. */
    void registerAddress() {
        SourceRecord record = getRecord();
        if (record.hasAddress(address)) {
            // Otherwise the record would keep this node's previous address, or lose this one with the other node.
            if (!address.equals(record.addresses().get(cluster.nodeId().value()))) {
                addAddress(latest -> latest.hasAddress(address));
            }
        } else if (isNewCluster(metadata.getView())
                && SourceElection.selectForNewCluster(views.collectAddresses()).namesSameDatabase(address)) {
            claimNewCluster();
        }
    }

    /** Makes this node's address the only recorded one, unless the cluster has ever had an epoch. Blocks. */
    public void claimNewCluster() {
        metadata.update((metadataView, changes) -> {
                    if (isNewCluster(metadataView)
                            && !SourceRecord.readFrom(metadataView).hasAddress(address)) {
                        changes.put(SourceRecord.KEY, SourceRecord.createFor(cluster.nodeId(), address));
                    }
                })
                .join();
    }

    @Override
    public void inspectSentinel(@Nullable Bytes sentinel) {
        if (isUndecided()) {
            verifyAddress(sentinel);
        } else if (sentinel != null) {
            contradictingPeers = List.of();
        } else if (getRecord().hasAddress(address) && getRecord().holdReason() == null) {
            inspectMissingSentinel();
        }
    }

    @Override
    public void prepareRepair(MetadataView latest) {
        dataLoss.prepareRepair(latest);
    }

    @Override
    public boolean hasRecordedAddress() {
        return getRecord().hasAddress(address);
    }

    private void verifyAddress(@Nullable Bytes sentinel) {
        SentinelId current = views.findOwnId(sentinel);
        SentinelId first = firstSentinel;
        if (current == null) {
            return;
        }
        if (first == null) {
            firstSentinel = current;
        }
        if (first != null && current.counter() > first.counter() && isWriteVisibleToPeers()) {
            // A move of the source starts an epoch, so a sentinel from before it proves nothing.
            addAddress(latest -> latest.allowsName(address), current.epoch());
        } else if (getRecord().addresses().isEmpty() && isSelectedAfterUpgrade(sentinel)) {
            addAddress(latest -> latest.addresses().isEmpty());
        }
    }

    private boolean isWriteVisibleToPeers() {

        store.writeMarker(SourceViews.ADDRESS_MARKER_ID, markerNonce);
        return views.isMarkerVisible(markerNonce);
    }

    private boolean isSelectedAfterUpgrade(@Nullable Bytes sentinel) {
        Set<NodeId> dataNodes = metadata.getView().list(NodeRecord.TABLE).stream()
                .filter(NodeRecord::holdsData)
                .map(NodeRecord::id)
                .collect(toSet());
        Set<NodeId> liveNodes =
                dataNodes.stream().filter(cluster.liveness()::isAlive).collect(toSet());
        return SourceElection.selectAfterUpgrade(views.collectSentinels(sentinel), liveNodes, dataNodes)
                .filter(address::namesSameDatabase)
                .isPresent();
    }

    /** Refuses the source if other nodes read the sentinel. */
    private void inspectMissingSentinel() {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getView());
        SourceRecord record = getRecord();
        if (!epoch.installed() && (epoch.epoch() <= 1 || epoch.epoch() == record.confirmedEpoch())) {
            contradictingPeers = List.of();
            return;
        }
        List<NodeId> peers = views.collectSentinels(null).entrySet().stream()
                .filter(view -> view.getValue().sentinel() != null
                        && record.hasAddress(view.getValue().address()))
                .map(Map.Entry::getKey)
                .toList();
        // Another node can have repaired the sentinel since this node's first read.
        boolean isMissing = store.readSentinel() == null;
        contradictingPeers = isMissing ? peers : List.of();
    }

    private void addAddress(Predicate<SourceRecord> condition) {
        addAddress(condition, Long.MAX_VALUE);
    }

    /** Adds this node's address if the latest record satisfies {@code condition} and no epoch above {@code maxEpoch} exists. */
    private void addAddress(Predicate<SourceRecord> condition, long maxEpoch) {
        metadata.update((metadataView, changes) -> {
                    SourceRecord latest = SourceRecord.readFrom(metadataView);
                    if (condition.test(latest)
                            && SentinelEpoch.readFrom(metadataView).epoch() <= maxEpoch) {
                        List<NodeId> nodes = Lists.transform(metadataView.list(NodeRecord.TABLE), NodeRecord::id);
                        changes.put(SourceRecord.KEY, latest.withAddress(cluster.nodeId(), address, nodes));
                    }
                })
                .join();
    }

    private SourceRecord getRecord() {
        return SourceRecord.readFrom(metadata.getView());
    }

    private static boolean isNewCluster(MetadataView metadataView) {
        return SentinelEpoch.readFrom(metadataView).epoch() == 0;
    }
}
