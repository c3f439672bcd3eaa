package io.sentinelsync.cluster.node;

import com.google.common.base.Throwables;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.placement.PlacementController;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.raft.ClusterStateProvider;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A node's membership in the cluster. Close its services first, then this, then the {@link Rpc}. */
public final class ClusterNode implements AutoCloseable {
    private static final long FOUNDER_WAIT_SECONDS = 5;

    private final ClusterSettings settings;
    private final Rpc rpc;
    private final MeterRegistry meters;
    private final TraceLog traceLog = new TraceLog();
    private final DiskBudget diskBudget = new DiskBudget();
    private final BackgroundBudget backgroundBudget =
            new BackgroundBudget(Runtime.getRuntime().availableProcessors(), System.nanoTime());
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final boolean isRejoining;
    private final RaftHost raftHost;
    private final ReplicatedMetadata metadata;
    private final HeartbeatLiveness liveness;
    private final ClusterClient client;
    private final MetadataEventLog eventLog;
    private final PlacementController placement;
    private final FeatureLevelController featureLevels;
    private final MinimumLevelGuard levelGuard;
    private final BudgetSampler budgetSampler;

    private ClusterNode(ClusterSettings settings, Rpc rpc, MeterRegistry meters) {
        this.settings = settings;
        this.rpc = rpc;
        this.meters = meters;
        levelGuard = new MinimumLevelGuard(settings, rpc);
        checkStoredLevel();
        List<Member> founders = FoundingGuard.prepareStart(settings);
        isRejoining = !founders.equals(settings.founders());
        var stateProvider = new MetadataStateProvider();
        raftHost = RaftHost.start(
                settings.nodeId(), settings.getRaftDirectory(), rpc, stateProvider, fatalError::complete);
        try {
            metadata = new ReplicatedMetadata(
                    settings.nodeId(), settings.getMetadataDirectory(), founders, rpc, raftHost, fatalError::complete);
        } catch (IOException | RuntimeException e) {
            raftHost.close();
            Throwables.throwIfUnchecked(e);
            throw createReadError(e);
        }
        stateProvider.view = metadata::getView;
        liveness = new HeartbeatLiveness(
                settings, rpc, metadata, new FoundingGuard(settings, rpc.getAddress(), metadata, fatalError::complete));
        stateProvider.liveness = liveness;
        eventLog = new MetadataEventLog(settings.nodeId(), metadata, meters);
        client = new ClusterClient(settings.nodeId(), rpc, metadata, liveness);
        placement = new PlacementController(client, raftHost, eventLog, liveness::getHealth, settings.settleTime());
        featureLevels = new FeatureLevelController(client, eventLog);
        budgetSampler = new BudgetSampler(backgroundBudget, raftHost, diskBudget, settings.dataDirectory());
    }

    /**
     * Joins or founds the cluster. Blocks until this node is registered, so start the nodes of one cluster concurrently;
     * while there is no metadata quorum it logs the reason and keeps waiting, until the thread is interrupted. {@code
     * onFatalError} is called at most once, must not block, and must stop the process.
     */
    public static ClusterNode start(
            ClusterSettings settings, Rpc rpc, MeterRegistry meters, Consumer<Throwable> onFatalError) {
        ClusterNode node = open(settings, rpc, meters);
        node.awaitMembership(onFatalError, () -> {});
        return node;
    }

    /** The first half of {@link #start}. Until {@link #awaitMembership} returns, the node's metadata can be stale or empty. */
    public static ClusterNode open(ClusterSettings settings, Rpc rpc, MeterRegistry meters) {
        return new ClusterNode(settings, rpc, meters);
    }

    /** The second half of {@link #start}. Runs {@code onMissingQuorum} once, on this thread, if the first attempt times out. */
    public void awaitMembership(Consumer<Throwable> onFatalError, Runnable onMissingQuorum) {
        try {
            joinCluster(onMissingQuorum);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        Futures.logFailure(fatalError.thenAccept(onFatalError));
        registerGauges();
    }

    public ClusterClient getClient() {
        return client;
    }

    public RaftHost getRaftHost() {
        return raftHost;
    }

    public EventLog getEventLog() {
        return eventLog;
    }

    /** Returns the budget of this node's background work. Its time is {@link System#nanoTime}. */
    public BackgroundBudget getBackgroundBudget() {
        return backgroundBudget;
    }

    public DiskBudget getDiskBudget() {
        return diskBudget;
    }

    public TraceLog getTraceLog() {
        return traceLog;
    }

    /** Stops the process because it cannot continue safely. */
    public void reportFatalError(Throwable failure) {
        fatalError.complete(failure);
    }

    @Override
    public void close() {
        budgetSampler.close();
        featureLevels.close();
        placement.close();
        eventLog.close();
        liveness.close();
        metadata.close();
        raftHost.close();
    }

    /** Refuses a start beside an unsupported release before any file changes. A node without a copy has no data to protect. */
    private void checkStoredLevel() {
        try {
            MetadataView stored = ReplicatedMetadata.readStoredView(settings.getMetadataDirectory());
            if (MinimumLevelGuard.isBelowMinimum(stored)) {
                levelGuard.checkCopy(stored);
            }
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    private ServiceException createReadError(Exception cause) {
        return new ServiceException(
                ClusterError.DISK_FAILED,
                "Cannot read dataDirectory=%s: %s".formatted(settings.dataDirectory(), cause),
                cause);
    }

    /** Returns false if the metadata has no quorum. */
    private boolean tryRegister() {
        try {
            awaitResult(metadata.readLatest());
            levelGuard.checkLatest(metadata.getView());
            registerNode();
            return true;
        } catch (ServiceException e) {
            if (!ServiceException.hasCode(e, ClusterError.METADATA_UNAVAILABLE)
                    || Thread.currentThread().isInterrupted()) {
                throw e;
            }
            return false;
        }
    }

    /** Only a node that drops a role is refused without reachable peers, so no other waits for the probes. */
    private void registerNode() {
        try {
            writeRegistration(Set.of());
        } catch (ServiceException e) {
            if (!ServiceException.hasCode(e, ClusterError.NODE_REMOVAL_REFUSED)) {
                throw e;
            }
            writeRegistration(probeStreamVoters());
        }
    }

    /**
     * Returns the running replicators that have the log of each stream which they share with this node. A member with an
     * empty disk answers heartbeats, but can need this node's log before it votes (I9).
     */
    private Set<NodeId> probeStreamVoters() {
        Set<NodeId> voterIds = new HashSet<>(liveness.probeReplicators());
        for (StreamPlacement stream : metadata.getView().list(StreamPlacement.TABLE)) {
            if (!stream.hasMember(settings.nodeId()) || stream.logLost()) {
                continue;
            }
            for (Member member : stream.members()) {
                if (voterIds.contains(member.id())
                        && !raftHost.hasIntactLog(stream.shardId().value(), member)
                                .join()) {
                    voterIds.remove(member.id());
                }
            }
        }
        return voterIds;
    }

    private void writeRegistration(Set<NodeId> reachableNodeIds) {
        awaitResult(metadata.update((view, changes) ->
                Membership.registerNode(settings, rpc.getAddress(), reachableNodeIds, view, changes)));
    }

    private void joinCluster(Runnable onMissingQuorum) {
        for (boolean isFirstAttempt = true; !tryRegister(); isFirstAttempt = false) {
            levelGuard.checkCopy(metadata.getView());
            Membership.checkStoredAddress(metadata.getView(), settings.nodeId(), rpc.getAddress());
            if (isFirstAttempt) {
                onMissingQuorum.run();
            }
        }
        if (isRejoining) {
            FoundingGuard.completeRejoin(settings);
        }
        // Services that start before the other founders have registered would place all data on fewer nodes at first.
        var foundersRegistered = new CompletableFuture<Boolean>();
        Metadata.Subscription subscription = metadata.subscribe(view -> {
            if (view.list(NodeRecord.TABLE).stream().noneMatch(NodeRecord::awaitsRegistration)) {
                foundersRegistered.complete(true);
            }
        });
        awaitResult(foundersRegistered.completeOnTimeout(false, FOUNDER_WAIT_SECONDS, TimeUnit.SECONDS));
        subscription.close();
        eventLog.recordEvent(
                ClusterError.NODE_STARTED,
                null,
                "nodeId=%s started at address=%s with roles=%s."
                        .formatted(settings.nodeId(), rpc.getAddress(), settings.roles()));
    }

    private void awaitResult(CompletableFuture<?> result) {
        try {
            if (CompletableFuture.anyOf(fatalError, result).get() instanceof Throwable failure) {
                throw ServiceException.from(failure);
            }
        } catch (ExecutionException e) {
            throw ServiceException.from(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ServiceException(
                    ClusterError.METADATA_UNAVAILABLE, "The node was interrupted before it had joined the cluster.", e);
        }
    }

    private void registerGauges() {
        meters.gauge(
                "sentinelsync.background.budget.bytes.per.second",
                backgroundBudget,
                BackgroundBudget::getBytesPerSecond);
        meters.gauge("sentinelsync.cluster.coordinator", metadata, source -> source.isCoordinator() ? 1 : 0);
        meters.gauge(
                "sentinelsync.cluster.feature.level",
                metadata,
                source -> source.getView().getFeatureLevel().value());
        meters.gauge(
                "sentinelsync.cluster.metadata.version",
                metadata,
                source -> source.getView().getVersion());
        meters.gauge(
                "sentinelsync.cluster.nodes.unreachable",
                metadata,
                source -> source.getView().list(NodeRecord.TABLE).stream()
                        .filter(node -> !liveness.isAlive(node.id()))
                        .count());
    }

    private static final class MetadataStateProvider implements ClusterStateProvider {
        private volatile Supplier<MetadataView> view = () -> MetadataView.EMPTY;
        private volatile Liveness liveness = nodeId -> true;

        @Override
        public boolean isReachable(NodeId nodeId) {
            return liveness.isAlive(nodeId);
        }

        @Override
        public boolean isSlow(NodeId nodeId) {
            return SlowNodes.isSlow(view.get(), nodeId);
        }

        @Override
        public List<Member> listObservers() {
            return view.get().list(NodeRecord.TABLE).stream()
                    .map(NodeRecord::toMember)
                    .toList();
        }

        @Override
        public boolean isNewGroup(long groupId) {
            return view.get()
                    .get(StreamPlacement.TABLE.getKey(new ShardId(groupId)))
                    .filter(group -> !group.foundingMembers().isEmpty())
                    .isPresent();
        }
    }
}
