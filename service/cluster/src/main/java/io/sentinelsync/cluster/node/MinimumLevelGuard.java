package io.sentinelsync.cluster.node;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a starting node out of a cluster below {@link FeatureLevel#MINIMUM} in which an earlier release still runs.
 *
 * <p>Invariant: a node starts its services only at the minimum level or above, so they write that level's formats without a
 * check. A node raises older metadata to the minimum when it registers, but only if no node of an earlier release answers. A
 * refused node has not opened a stream's data or changed its own record, so its previous release can start again.
 *
 * <p>The methods block.
 */
final class MinimumLevelGuard {
    private final ClusterSettings settings;
    private final Rpc rpc;

    MinimumLevelGuard(ClusterSettings settings, Rpc rpc) {
        this.settings = settings;
        this.rpc = rpc;
    }

    /** Returns whether {@code metadata} belongs to an existing cluster whose level is below the minimum. */
    static boolean isBelowMinimum(MetadataView metadata) {
        return metadata.get(MetadataPlacement.KEY).isPresent() && !metadata.isEnabled(FeatureLevel.MINIMUM);
    }

    /**
     * Throws if a peer's release is below the minimum. This node cannot read the cluster's level from such a peer. A peer of the
     * minimum level is accepted, because {@code copy} can be from an old disk, and the cluster's level can be higher.
     *
     * @param copy this node's metadata, which can be stale or empty
     */
    void checkCopy(MetadataView copy) {
        if (!copy.isEnabled(FeatureLevel.MINIMUM)) {
            checkPeers(copy, FeatureLevel.MINIMUM);
        }
    }

    /** Throws if the registration would raise {@code latest}, the result of a linearizable read, while an earlier release runs. */
    void checkLatest(MetadataView latest) {
        if (isBelowMinimum(latest)) {
            checkPeers(latest, FeatureLevel.LATEST);
        }
    }

    private void checkPeers(MetadataView metadata, FeatureLevel requiredLevel) {
        List<CompletableFuture<Optional<String>>> probes = Stream.concat(
                        metadata.list(NodeRecord.TABLE).stream().map(NodeRecord::address),
                        settings.founders().stream().map(Member::address))
                .distinct()
                .filter(address -> !address.equals(rpc.getAddress()))
                .map(address -> describePeerBelow(address, requiredLevel))
                .toList();
        List<String> earlierPeers =
                probes.stream().flatMap(probe -> probe.join().stream()).toList();
        if (!earlierPeers.isEmpty()) {
            throw new ServiceException(RpcError.FEATURE_LEVEL_UNSUPPORTED, """
                    This release joins a running cluster only from featureLevel=%1$s on. The cluster is below that level, and \
                    earlier releases are running: %2$s. The node stops, and its previous release can still open its data. \
                    Remedy: either upgrade every node to release %3$s first and wait until status shows feature level %1$s, \
                    or stop all nodes and then start all of them with this release.\
                    """.formatted(
                            FeatureLevel.MINIMUM,
                            String.join(", ", earlierPeers),
                            Rpc.formatRelease(FeatureLevel.MINIMUM.value())));
        }
    }

    /** Completes with nothing if the peer supports {@code requiredLevel} or does not answer. */
    private CompletableFuture<Optional<String>> describePeerBelow(Address address, FeatureLevel requiredLevel) {
        return rpc.readFeatureLevel(address, HeartbeatLiveness.PROBE_TIMEOUT)
                .handle((level, failure) -> failure != null || level >= requiredLevel.value()
                        ? Optional.empty()
                        : Optional.of("release %s at %s".formatted(Rpc.formatRelease(level), address)));
    }
}
