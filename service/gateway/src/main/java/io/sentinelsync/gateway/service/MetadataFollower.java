package io.sentinelsync.gateway.service;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoop;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.sync.SyncEnvironment;
import io.sentinelsync.gateway.transport.ConnectionRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes a gateway's rule sets and its draining follow the metadata. Thread-safe. */
final class MetadataFollower {
    private final ClusterClient cluster;
    private final GatewayThreads threads;
    private final SyncEnvironment environment;
    private final ConnectionRegistry connections;
    private final Map<String, RuleSetActor> actors;

    @GuardedBy("this")
    private @Nullable MetadataView appliedMetadata;

    @GuardedBy("this")
    private boolean isClosed;

    @GuardedBy("this")
    private boolean isStopping;

    @GuardedBy("this")
    private boolean isActive = true;

    /** Only this class changes {@code actors}. Other threads read it. */
    MetadataFollower(
            ClusterClient cluster,
            GatewayThreads threads,
            SyncEnvironment environment,
            ConnectionRegistry connections,
            Map<String, RuleSetActor> actors) {
        this.cluster = cluster;
        this.threads = threads;
        this.environment = environment;
        this.connections = connections;
        this.actors = actors;
    }

    /** Drains the node, whatever the metadata says later. */
    synchronized CompletableFuture<Void> drain() {
        isStopping = true;
        return connections.drainStreams();
    }

    synchronized void close() {
        isClosed = true;
        ServiceException failure =
                GatewayError.GATEWAY_UNAVAILABLE.createException("This node is stopping. Retry at another node.");
        // The actors stay registered, so that a late request gets status 503 instead of 404.
        actors.values().forEach(actor -> actor.close(failure).join());
    }

    /** Applies this node's current copy, whose version decreases if the metadata is restored from backups. */
    synchronized void applyMetadata() {
        MetadataView metadata = cluster.metadata().getView();
        if (isClosed || metadata == appliedMetadata) {
            return;
        }
        if (appliedMetadata != null && metadata.getVersion() <= appliedMetadata.getVersion()) {
            actors.values().forEach(RuleSetActor::resetMetadataVersion);
        }
        if (appliedMetadata != null && !appliedMetadata.get(FeatureLevel.KEY).equals(metadata.get(FeatureLevel.KEY))) {
            // Pages from storage nodes of earlier releases can contain superseded rows, or those of earlier rules
            // (I11).
            environment.pageCache().discardPages();
        }
        appliedMetadata = metadata;
        applyLifecycle(metadata);
        connections.reserveDescriptors(countLocalDatabases(metadata));
        Set<String> deletedNames = new HashSet<>(actors.keySet());
        for (RuleSetRecord ruleSet : metadata.list(RuleSetRecord.TABLE)) {
            deletedNames.remove(ruleSet.name());
            actors.computeIfAbsent(ruleSet.name(), name -> startActor(ruleSet, metadata))
                    .updateRouting(metadata);
        }
        for (String name : deletedNames) {
            connections.getLoopAffinity().removeRuleSet(name);
            Futures.logFailure(requireNonNull(actors.remove(name))
                    .close(GatewayError.RULE_SET_NOT_FOUND.createException("ruleSet=%s was deleted.".formatted(name))));
        }
    }

    private long countLocalDatabases(MetadataView metadata) {
        List<StreamPlacement> streams = metadata.list(StreamPlacement.TABLE);
        boolean hasStorage = metadata.get(NodeRecord.TABLE.getKey(cluster.nodeId()))
                .filter(node -> node.hasRole(Role.STORAGE))
                .isPresent();
        return (hasStorage ? streams.size() : 0)
                + streams.stream()
                        .filter(stream -> stream.hasMember(cluster.nodeId()))
                        .count();
    }

    /** Drains while an operator has taken this node out of service. */
    @GuardedBy("this")
    private void applyLifecycle(MetadataView metadata) {
        boolean wasActive = isActive;
        isActive = metadata.get(NodeRecord.TABLE.getKey(cluster.nodeId()))
                .map(node -> node.lifecycle() == NodeLifecycle.ACTIVE)
                .orElse(wasActive);
        if (wasActive && !isActive) {
            Futures.logFailure(connections.drainStreams());
        } else if (isActive && !isStopping) {
            connections.stopDraining();
        }
    }

    private RuleSetActor startActor(RuleSetRecord ruleSet, MetadataView metadata) {
        EventLoop loop = threads.eventLoops.next();
        connections.getLoopAffinity().addRuleSet(ruleSet.name(), loop);
        return RuleSetActor.start(
                ruleSet,
                metadata,
                environment,
                GatewayThreads.createExecutor(loop, false),
                GatewayThreads.createExecutor(loop, true));
    }
}
