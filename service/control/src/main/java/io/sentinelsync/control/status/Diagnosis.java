package io.sentinelsync.control.status;

import static io.sentinelsync.control.status.Condition.Severity.CRITICAL;
import static io.sentinelsync.control.status.Condition.Severity.WARNING;

import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.control.status.ClusterStatus.SpoolView;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.GatewayStatistics;
import io.sentinelsync.source.SourceMember;
import io.sentinelsync.storage.StorageStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The observations from which the cluster's conditions follow. It does no I/O and reads no clock.
 *
 * @param hasQuorum whether a linearizable read of the metadata succeeded
 * @param load the recent samples of the whole cluster, oldest first
 */
record Diagnosis(
        Instant time,
        boolean hasQuorum,
        List<StreamView> streams,
        List<NodeView> nodes,
        List<SpoolView> spools,
        List<SourceMember> sourceMembers,
        StorageStatus storage,
        List<LoadSample> load,
        List<Condition> otherConditions) {
    /** Returns the most severe conditions first. */
    List<Condition> listConditions() {
        Set<NodeId> reachableNodes = nodes.stream()
                .filter(node -> node.report() != null)
                .map(NodeView::id)
                .collect(Collectors.toSet());
        Set<NodeId> waitingNodes = nodes.stream()
                .filter(node -> node.report() == null && node.state().equals(NodeView.ISOLATED))
                .map(NodeView::id)
                .collect(Collectors.toSet());
        List<GatewayStatistics> gateways = nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.report()))
                .flatMap(report -> Stream.ofNullable(report.gateway()))
                .toList();
        List<Condition> conditions = new ArrayList<>(otherConditions);
        if (!hasQuorum) {
            int runningCount = reachableNodes.size() + waitingNodes.size();
            String remedy = runningCount < nodes.size()
                    ? "Remedy: start or reconnect the others."
                    : "Remedy, if it lasts: check the nodes' logs.";
            conditions.add(Condition.ofCluster(
                    CRITICAL,
                    Code.NO_QUORUM,
                    "This node finds no metadata quorum, so clients cannot connect and repairs wait. It reaches %d of %d nodes. %s"
                            .formatted(runningCount, nodes.size(), remedy)));
        }
        if (gateways.stream().noneMatch(GatewayStatistics::ready)) {
            boolean lacksKeys = gateways.stream()
                    .flatMap(gateway -> gateway.jwksFailures().stream())
                    .anyMatch(failure -> !failure.hasValidKeys());
            conditions.add(
                    Condition.ofCluster(
                            CRITICAL,
                            Code.NO_READY_GATEWAY,
                            lacksKeys
                                    ? "No gateway accepts clients, and at least one lacks the keys of gateway.jwks_urls. Remedy: correct the cause that JWKS_UNAVAILABLE names."
                                    : "No gateway accepts clients: each is drained, unreachable or without its cluster. Remedy: start one, or run `node activate --node ID` for a drained one."));
        }
        streams.forEach(stream -> conditions.addAll(
                StreamConditions.listConditions(stream, reachableNodes, waitingNodes, !spools.isEmpty())));
        Map<String, String> failureSamples = new HashMap<>();
        gateways.forEach(gateway -> failureSamples.putAll(gateway.failureSamples()));
        conditions.addAll(LoadConditions.listConditions(load, failureSamples, time));
        nodes.forEach(node -> conditions.addAll(NodeConditions.listConditions(node, reachableNodes, time)));
        conditions.addAll(NodeConditions.listRemovals(nodes));
        conditions.addAll(NodeConditions.listClientsAhead(nodes));
        sourceMembers.stream()
                .filter(SourceMember::isLagging)
                .map(member -> "%s by %.1f s".formatted(member.address(), member.lagMillis() / 1e3))
                .reduce((left, right) -> left + ", " + right)
                .ifPresent(members -> conditions.add(Condition.ofCluster(
                        WARNING,
                        Code.SOURCE_MEMBER_LAGGING,
                        "Members of the source lag behind their replica set: %s. The readers use other members if the read preference allows any. Remedy: repair those members' replication."
                                .formatted(members))));
        conditions.addAll(SpoolConditions.listConditions(spools, !streams.isEmpty()));
        if (storage.underReplicatedPartitionCount() > 0) {
            conditions.add(Condition.ofCluster(
                    WARNING,
                    Code.PARTITIONS_UNDER_REPLICATED,
                    "%d storage partitions have too few reachable copies."
                            .formatted(storage.underReplicatedPartitionCount())));
        }
        return SourceOutage.mergeCauses(conditions, LoadConditions.hasRecentBump(load, time)).stream()
                .sorted(Comparator.comparing(Condition::severity))
                .toList();
    }
}
