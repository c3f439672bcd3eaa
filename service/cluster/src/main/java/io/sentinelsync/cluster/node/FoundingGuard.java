package io.sentinelsync.cluster.node;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Undoes an accidental founding. Founders that lose their disks and start while the rest of their cluster is down found
 * a second cluster, which the source refuses. When a voter of the first cluster returns, such a founder writes a rejoin
 * marker and stops. Its next start discards the second cluster and joins the first. Thread-safe.
 */
final class FoundingGuard {
    private record RejoinMarker(int formatVersion, List<Member> contacts) {}

    private static final int FORMAT_VERSION = 1;

    private final ClusterSettings settings;
    private final Member self;
    private final ReplicatedMetadata metadata;
    private final Consumer<Throwable> onFatalError;
    private final AtomicBoolean isChecking = new AtomicBoolean();

    FoundingGuard(
            ClusterSettings settings, Address address, ReplicatedMetadata metadata, Consumer<Throwable> onFatalError) {
        this.settings = settings;
        this.metadata = metadata;
        this.onFatalError = onFatalError;
        self = new Member(settings.nodeId(), address);
    }

    /**
     * Returns the founders with which the node starts. After an accidental founding it first deletes that cluster's
     * data, and returns only other nodes, so that this node cannot found again.
     */
    static List<Member> prepareStart(ClusterSettings settings) {
        Path file = getMarkerFile(settings);
        if (!Files.exists(file)) {
            return settings.founders();
        }
        try {
            RejoinMarker marker = Json.decode(Bytes.wrap(Files.readAllBytes(file)), RejoinMarker.class);
            if (marker.formatVersion() != FORMAT_VERSION) {
                throw new ServiceException(
                        CoreError.UNKNOWN_FORMAT_VERSION,
                        "%s has formatVersion=%d; this release reads version %d."
                                .formatted(file, marker.formatVersion(), FORMAT_VERSION));
            }
            Directories.deleteIfExists(settings.getRaftDirectory());
            Directories.deleteIfExists(settings.getMetadataDirectory());
            DurableFiles.syncPath(settings.dataDirectory());
            return marker.contacts();
        } catch (IOException e) {
            throw createDiskError(file, e);
        }
    }

    /** Reports that the node has rejoined its cluster, whose data the next start must keep. */
    static void completeRejoin(ClusterSettings settings) {
        Path file = getMarkerFile(settings);
        try {
            Files.delete(file);
            DurableFiles.syncPath(settings.dataDirectory());
        } catch (IOException e) {
            throw createDiskError(file, e);
        }
    }

    /** Handles a heartbeat from {@code sender}, which belongs to another cluster. Does not block. */
    void handleForeignHeartbeat(Address sender, boolean isFromCoordinator) {
        if (isChecking.compareAndSet(false, true)) {
            Futures.onCompletion(
                    metadata.readVotersAt(sender)
                            .thenAcceptAsync(voters -> checkFounding(sender, isFromCoordinator, voters)),
                    (result, failure) -> isChecking.set(false));
        }
    }

    private void checkFounding(Address sender, boolean isFromCoordinator, List<Member> foreignVoters) {
        List<NodeRecord> nodes = metadata.getView().list(NodeRecord.TABLE);
        if (nodes.stream().anyMatch(node -> node.address().equals(sender))) {
            // The sender is a member of this cluster that has started with another cluster's disk.
            return;
        }
        // Without rule sets, this cluster has nothing that an operator or a client would miss.
        if (foreignVoters.contains(self)
                && foreignVoters.stream().anyMatch(voter -> voter.address().equals(sender))
                && metadata.getView().list(RuleSetRecord.TABLE).isEmpty()) {
            List<Member> contacts =
                    foreignVoters.stream().filter(voter -> !voter.equals(self)).toList();
            Path file = getMarkerFile(settings);
            try {
                DurableFiles.writeFile(file, Json.encode(new RejoinMarker(FORMAT_VERSION, contacts)));
                stopNode(sender, "restart it. It then discards the empty cluster and rejoins.");
            } catch (IOException e) {
                onFatalError.accept(createDiskError(file, e));
            }
        } else if (isFromCoordinator && nodes.size() == 1) {
            stopNode(
                    sender,
                    "empty dataDirectory=%s and restart the node, so that it rejoins."
                            .formatted(settings.dataDirectory()));
        }
    }

    private void stopNode(Address sender, String remedy) {
        onFatalError.accept(new ServiceException(
                ClusterError.CLUSTER_MISMATCH,
                "This node has founded a cluster of its own, but the cluster of %s lists it as a member. The node stops. Remedy: %s"
                        .formatted(sender, remedy)));
    }

    private static ServiceException createDiskError(Path file, IOException cause) {
        return new ServiceException(
                ClusterError.DISK_FAILED, "Cannot process the rejoin marker %s: %s".formatted(file, cause), cause);
    }

    private static Path getMarkerFile(ClusterSettings settings) {
        return settings.dataDirectory().resolve("rejoin.json");
    }
}
