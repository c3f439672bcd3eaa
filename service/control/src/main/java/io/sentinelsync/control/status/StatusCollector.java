package io.sentinelsync.control.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeLifecycle;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.clients.ClientPage.ListedClient;
import io.sentinelsync.control.clients.ClientQueries;
import io.sentinelsync.control.migration.RuleSetMessages;
import io.sentinelsync.control.migration.RuleSetState;
import io.sentinelsync.control.status.ClusterStatus.Load;
import io.sentinelsync.control.status.ClusterStatus.NodeView;
import io.sentinelsync.control.status.ClusterStatus.SpoolView;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.verify.ScrubStatus;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.ingest.protocol.SpoolMethods;
import io.sentinelsync.raft.Member;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.source.Source;
import io.sentinelsync.storage.StorageStatus;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.service.StorageAdmin;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries all nodes. It works without a quorum, and shows a node that does not answer as unreachable. Methods block. */
public final class StatusCollector {
    static final Duration CALL_TIMEOUT = FailureTimeouts.scaleMillis(2000);

    /** The body of {@code GET /admin/clients?user=ID}. */
    public record UserStatus(List<UserInspection> nodes, List<ListedClient> clients, List<String> diagnosis) {
        public UserStatus {
            // Releases before 0.6.0 omit the field.
            clients = requireNonNullElse(clients, List.of());
        }
    }

    private final ClusterClient cluster;
    private final StorageAdmin storage;
    private final Source source;
    private final LoadArchive loadArchive;
    private final Optional<Duration> sourceRetention;

    public StatusCollector(
            ClusterClient cluster, StorageAdmin storage, Source source, Optional<Duration> sourceRetention) {
        this.cluster = cluster;
        this.storage = storage;
        this.source = source;
        this.loadArchive = new LoadArchive(cluster);
        this.sourceRetention = sourceRetention;
    }

    public ClusterStatus collectStatus(@Nullable NodeId sentinelWriter) {
        return readAfterPause(cluster.liveness(), () -> readStatus(sentinelWriter));
    }

    /** Reads once more if this process was paused during or just before the read, whose result then blames the other nodes. */
    static <T> T readAfterPause(Liveness liveness, Supplier<T> reader) {
        boolean wasRecovering = liveness.getRecoveryNanos() > 0;
        T result = reader.get();
        long recoveryNanos = liveness.getRecoveryNanos();
        if (!wasRecovering && recoveryNanos == 0) {
            return result;
        }
        Uninterruptibles.sleepUninterruptibly(recoveryNanos, TimeUnit.NANOSECONDS);
        return reader.get();
    }

    private ClusterStatus readStatus(@Nullable NodeId sentinelWriter) {
        Optional<MetadataView> latestMetadata = readLatestMetadata();
        MetadataView metadata = latestMetadata.orElseGet(cluster.metadata()::getView);
        var replicator = new ReplicatorClient(cluster);
        Map<StreamRecord, CompletableFuture<ShardStatuses>> statuses =
                Maps.toMap(metadata.list(StreamRecord.TABLE), replicator::getStatuses);
        CompletableFuture<StorageStatus> storageStatus = storage.readStatus();
        CompletableFuture<List<LoadSample>> load = loadArchive.collectSamples(LoadConditions.SAMPLE_COUNT);
        CompletableFuture<List<SpoolView>> spools = collectSpools(metadata);
        Map<NodeId, NodeReport> reports =
                callNodes(NodeReporter.GET_REPORT, true).join();
        List<StreamView> streams = statuses.entrySet().stream()
                .map(stream -> describeStream(
                        metadata,
                        stream.getKey(),
                        Maps.transformValues(statuses, CompletableFuture::join),
                        reports,
                        spools.join()))
                .sorted(Comparator.comparing(StreamView::ruleSet).thenComparing(StreamView::role))
                .toList();
        List<NodeView> nodes = metadata.list(NodeRecord.TABLE).stream()
                .map(node -> describeNode(node, reports.get(node.id()), latestMetadata.isPresent()))
                .toList();
        var diagnosis = new Diagnosis(
                Instant.now(),
                latestMetadata.isPresent(),
                streams,
                nodes,
                spools.join(),
                source.listMembers(),
                storageStatus.join(),
                load.join(),
                Stream.concat(
                                RuleSetConditions.listConditions(metadata).stream(),
                                source.findShardOutage().map(SourceOutage::describeShardOutage).stream())
                        .toList());
        List<Condition> conditions = diagnosis.listConditions();
        return new ClusterStatus(
                diagnosis.time(),
                cluster.nodeId(),
                streams,
                nodes,
                metadata.getFeatureLevel(),
                sentinelWriter,
                spools.join(),
                storageStatus.join(),
                ScrubStatus.readFrom(metadata),
                selectCurrentLoad(load.join()),
                conditions,
                ClusterStatus.summarizeHealth(conditions),
                conditions.stream().map(Condition::message).toList());
    }

    public List<Load> collectLoadHistory() {
        return loadArchive.collectSamples(LoadSample.HISTORY_LENGTH).join().stream()
                .map(LoadSample::toLoad)
                .toList();
    }

    public UserStatus inspectUser(String userId) {
        var reports = callNodes(NodeReporter.INSPECT_USER, userId);
        ClusterStatus status = collectStatus(null);
        List<UserInspection> inspections = reports.join().values().stream()
                .map(inspection -> UserDiagnosis.markStaleConnections(inspection, status))
                .toList();
        List<ListedClient> clients =
                UserDiagnosis.applyConnectionStates(new ClientQueries(cluster).listUserClients(userId), inspections);
        return new UserStatus(inspections, clients, UserDiagnosis.explainUser(inspections, clients, status));
    }

    void refreshLoadArchive() {
        loadArchive.refreshArchive();
    }

    /**
     * Returns nothing without a quorum. A local copy can lack a stream or a partition map that other nodes have, and the
     * status would then depend on the node that is asked.
     */
    Optional<MetadataView> readLatestMetadata() {
        List<Member> members = cluster.metadata()
                .getView()
                .get(MetadataPlacement.KEY)
                .map(MetadataPlacement::members)
                .orElse(List.of());
        long unreachableCount = members.stream()
                .filter(member -> !cluster.liveness().isAlive(member.id()))
                .count();
        // The placement also lists joining members, so its count only spares the timeout once a call has failed.
        if (2 * unreachableCount > members.size() && cluster.metadata().getRoute() == MetadataRoute.UNKNOWN) {
            return Optional.empty();
        }
        return cluster.metadata()
                .readLatest()
                .handle((metadataView, failure) -> Optional.ofNullable(metadataView))
                .completeOnTimeout(Optional.empty(), CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Returns the last interval, or the one before it if fewer nodes have recorded the last one. */
    private static @Nullable Load selectCurrentLoad(List<LoadSample> samples) {
        return Lists.reverse(samples).stream()
                .limit(2)
                .reduce((last, previous) -> previous.nodeCount() > last.nodeCount() ? previous : last)
                .map(LoadSample::toLoad)
                .orElse(null);
    }

    private CompletableFuture<List<SpoolView>> collectSpools(MetadataView metadata) {
        SpoolPlacement placement = SpoolPlacement.readFrom(metadata);
        List<NodeRecord> nodes = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> placement.hasMember(node.id()))
                .toList();
        return cluster.callLiveNodes(nodes, SpoolMethods.GET_STATUS, true, CALL_TIMEOUT)
                .thenApply(statuses -> nodes.stream()
                        .map(node -> new SpoolView(node.id(), statuses.get(node.id())))
                        .toList());
    }

    /** Returns the responses of the nodes that answered. */
    private <Q, R> CompletableFuture<NavigableMap<NodeId, R>> callNodes(RpcMethod<Q, R> method, Q request) {
        return cluster.callLiveNodes(
                cluster.metadata().getView().list(NodeRecord.TABLE), method, request, CALL_TIMEOUT);
    }

    private StreamView describeStream(
            MetadataView metadata,
            StreamRecord stream,
            Map<StreamRecord, ShardStatuses> statusesByStream,
            Map<NodeId, NodeReport> reports,
            List<SpoolView> spools) {
        ShardStatuses statuses = requireNonNull(statusesByStream.get(stream));
        PartitionMap partitions = PartitionMap.readFrom(metadata);
        StreamStatus status = StorageDiskStall.explainLag(statuses.mergeStatuses(), partitions, reports);
        List<ShardView> shards = stream.listShards().stream()
                .map(shardId -> ShardView.fromStatus(
                        metadata,
                        shardId,
                        StorageDiskStall.explainLag(statuses.getStatus(shardId), partitions, reports)))
                .toList();
        int slowestIndex = statuses.findSlowestIndex();
        RuleSetState ruleSet = RuleSetState.findIn(metadata, stream.ruleSet()).orElseThrow();
        RuleSetState.Candidate candidate = ruleSet.candidate();
        boolean isActive = stream.id().equals(ruleSet.active().id());
        int candidatePermille = candidate == null ? 0 : candidate.permille();
        int connectionCount = reports.values().stream()
                .mapToInt(report -> report.gateway() == null
                        ? 0
                        : report.gateway()
                                .connectionsByStream()
                                .getOrDefault(stream.id().toString(), 0))
                .sum();
        Long tokenExpiresInSeconds = sourceRetention
                // A follower knows the token's age unless it runs an earlier release, which reports 0.
                .filter(retention -> status.leader() != null || status.tokenAgeMillis() > 0)
                .map(retention -> Math.max(
                        0,
                        retention
                                .minusMillis(Math.max(status.tokenAgeMillis(), status.lagMillis()))
                                .toSeconds()))
                .orElse(null);
        return new StreamView(
                status,
                shards.get(slowestIndex).members(),
                stream.ruleSet(),
                stream.listRules().get(0).version(),
                ruleSet.tokenPolicy().audiences().get(0),
                ruleSet.tokenPolicy().audiences(),
                ruleSet.tokenPolicy().requiredClaim(),
                isActive ? "active" : "candidate",
                (isActive ? RuleSetRecord.ALL_USERS_PERMILLE - candidatePermille : candidatePermille) / 10.0,
                connectionCount,
                status.leader() == null ? null : tokenExpiresInSeconds,
                SpoolConditions.computeResumableSeconds(status, tokenExpiresInSeconds, spools),
                isActive || candidate == null
                        ? MigrationView.fromActive(ruleSet, status.staging())
                        : MigrationView.fromCandidate(
                                ruleSet,
                                candidate,
                                status.state(),
                                candidate.mayExposeReload(
                                        metadata,
                                        ruleSet.active().id(),
                                        requireNonNull(statusesByStream.get(ruleSet.active())))),
                status.leader() == null ? null : status.lagMillis(),
                status.leader() == null ? null : status.tokenAgeMillis(),
                shards,
                slowestIndex,
                candidate == null ? RuleSetMessages.describeNextStep(ruleSet) : null);
    }

    NodeView describeNode(NodeRecord node, @Nullable NodeReport report, boolean hasQuorum) {
        String state;
        if (report == null && !hasQuorum && cluster.liveness().isAlive(node.id())) {
            // A starting node answers heartbeats, but reports only once it has joined.
            state = NodeView.ISOLATED;
        } else if (report == null) {
            state = node.failed() ? "failed" : "unreachable";
        } else if (node.lifecycle() != NodeLifecycle.ACTIVE) {
            state = node.lifecycle().name().toLowerCase(Locale.ROOT);
        } else if (report.ready()) {
            state = "ready";
        } else if (!hasQuorum) {
            state = NodeView.ISOLATED;
        } else {
            state = report.sourceRefusal() != null ? "refused" : NodeView.STARTING;
        }
        return new NodeView(
                node.id(),
                node.address(),
                node.zone(),
                node.roles().stream()
                        .map(role -> role.name().toLowerCase(Locale.ROOT))
                        .toList(),
                state,
                node.supportedFeatureLevel(),
                report);
    }
}
