package io.sentinelsync.sentinel.service;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ConfirmationStage;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.SlowNodes;
import io.sentinelsync.cluster.metadata.SpoolPlacement;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundOrder;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.RoundReports;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.identity.ConnectionVerifier;
import io.sentinelsync.sentinel.identity.DatabaseGuard;
import io.sentinelsync.sentinel.identity.GenerationPublisher;
import io.sentinelsync.sentinel.identity.GuardedSource;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.identity.RebuildDetector;
import io.sentinelsync.sentinel.identity.SourceCommands;
import io.sentinelsync.sentinel.identity.SourceProbe;
import io.sentinelsync.sentinel.identity.SourceTakeover;
import io.sentinelsync.sentinel.identity.SourceViews;
import io.sentinelsync.sentinel.loss.DataLossCheck;
import io.sentinelsync.sentinel.loss.DataLossGuard;
import io.sentinelsync.sentinel.protocol.BumpScheduler;
import io.sentinelsync.sentinel.protocol.MarkerVotes;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.sentinel.protocol.WriterRouter;
import io.sentinelsync.sentinel.protocol.WriterRouter.Submission;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Function;

/** Sends this node's stamps to the sentinel writer, and acts as the writer for any node that selects it. */
public final class SentinelService implements SentinelClient, SentinelStatus, AutoCloseable {
    /** Heartbeats detect failures. This timeout only ends a call whose response was lost. */
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterClient cluster;
    private final EventLog events;
    private final MeterRegistry meters;
    private final TraceLog trace;
    private final SentinelSettings settings;
    private final SentinelStore store;
    private final SourceViews views;
    private final DataLossGuard dataLoss;
    private final ConnectionVerifier verifier;
    private final DatabaseGuard database;
    private final OwnershipGuard guard;
    private final SourceProbe probe;
    private final SentinelUpdater updater;
    private final SentinelWriter writer;
    private final SentinelWriter standby;
    private final DeliveryTimer deliveryTimer;
    private final GenerationPublisher generations;
    private final RoundReports roundReports = new RoundReports(
            (delay, task) -> CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS, Runnable::run)
                    .execute(task));

    /** Its monitor is never held during a call. */
    @GuardedBy("router")
    private final WriterRouter router;

    private final Metadata.Subscription subscription;
    private final ScheduledFuture<?> heartbeatTask;
    private final ExecutorService viewPool =
            Executors.newFixedThreadPool(2, DaemonThreads.createFactory("sentinel-view-%d"));
    private final ExecutorService dataLossPool =
            Executors.newFixedThreadPool(2, DaemonThreads.createFactory("sentinel-data-loss-%d"));

    private SentinelService(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            TraceLog trace,
            SentinelStore store,
            SourceAddress address,
            DataLossCheck dataLossCheck,
            SentinelSettings settings) {
        this.cluster = cluster;
        this.events = events;
        this.meters = meters;
        this.trace = trace;
        this.settings = settings;
        Metadata metadata = cluster.metadata();
        this.store = store;
        views = new SourceViews(cluster, store, address, viewPool);
        dataLoss = new DataLossGuard(metadata, events, address, dataLossCheck, Ticker.systemTicker());
        verifier = new ConnectionVerifier(cluster, store, viewPool);
        database = new DatabaseGuard(cluster, store, address, views, verifier, dataLoss);
        guard = new OwnershipGuard(
                store, metadata, events, new SentinelOwner(cluster.metadata().getClusterId()), database);
        updater = createUpdater();
        writer = startWriter(updater, new BumpScheduler(settings.getMinBumpInterval(), settings.maxStampsPerBump()));
        standby = startWriter(createUpdater(), settings.createStandbyScheduler());
        deliveryTimer = new DeliveryTimer(ConfirmationStage.DELIVERY.registerTimer(meters));
        router = new WriterRouter(cluster.nodeId(), settings.heartbeatInterval());
        Gauge.builder(
                        "sentinelsync.sentinel.epoch",
                        () -> SentinelEpoch.readFrom(metadata.getView()).epoch())
                .register(meters);
        Rpc rpc = cluster.rpc();
        rpc.register(SentinelMethods.SUBMIT, stamps -> submitUnlessRefused(writer, stamps));
        rpc.register(SentinelMethods.SUBMIT_OVERDUE, stamps -> submitUnlessRefused(standby, stamps));
        for (var method : List.of(SentinelMethods.REPORT_ROUND, SentinelMethods.REPORT_ORDERED_ROUND)) {
            rpc.register(method, report -> {
                roundReports.addReport(report);
                return CompletableFuture.completedFuture(true);
            });
        }
        rpc.register(SentinelMethods.REGISTER, registration -> {
            writer.registerExpectation(registration);
            standby.registerExpectation(registration);
            return CompletableFuture.completedFuture(true);
        });
        rpc.register(
                SentinelMethods.HEARTBEAT,
                request -> CompletableFuture.completedFuture(
                        writer.isHealthy() && isSourceUsable() && !verifier.isUndecided()));
        rpc.register(
                ConnectionVerifier.VOTE_ON_MARKER,
                marker -> CompletableFuture.supplyAsync(
                        () -> database.isUnrelatedDatabase()
                                ? MarkerVotes.Vote.ABSTENTION
                                : verifier.voteOnMarker(marker, this::checkMarkerAllowed),
                        viewPool));
        generations = new GenerationPublisher(
                cluster,
                guard.getGenerationGuard(),
                this,
                this::getWriter,
                stamps -> submitUnlessRefused(writer, stamps),
                settings.heartbeatTimeout());
        subscription = metadata.subscribe(this::updateCandidates);
        probe = new SourceProbe(metadata, events, guard, database, this, new RebuildDetector(store, metadata, this));
        heartbeatTask =
                PeriodicTasks.scheduleAligned(rpc.getControlLoop(), this::sendHeartbeats, settings.heartbeatInterval());
    }

    /** Blocks for a few seconds at most, and only if the metadata does not record {@code address}. */
    public static SentinelService start(
            ClusterClient cluster,
            EventLog events,
            MeterRegistry meters,
            TraceLog trace,
            SentinelStore store,
            SourceAddress address,
            DataLossCheck dataLossCheck,
            SentinelSettings settings) {
        var service = new SentinelService(cluster, events, meters, trace, store, address, dataLossCheck, settings);
        service.probe.start();
        return service;
    }

    /** Returns a view of {@code source} that is unreachable, and fails every call, while this node is refused. */
    public Source guardSource(Source source) {
        return new GuardedSource(guard, this::isSourceUsable).createProxy(source);
    }

    public SourceCommands createSourceCommands() {
        return new SourceCommands(cluster.metadata(), events, views);
    }

    @Override
    public void requestBarrier(ShardId shardId, long nonce) {
        addStamp(new Stamp.Barrier(shardId, nonce));
    }

    @Override
    public void requestCheckpoint(String ruleSet, long userKey, long nonce) {
        trace.recordEvent(TracePoint.REQUESTED, nonce, userKey);
        addStamp(new Stamp.CheckpointRequest(ruleSet, userKey, nonce));
    }

    @Override
    public void registerExpectation(Registration registration) {
        roundReports.expectReports();
        for (NodeId node : applyToRouter(WriterRouter::listBumpingNodes)) {
            // The stream repeats its registration when a bump does not list it.
            Futures.ignoreResult(cluster.callNodeOrSelf(node, SentinelMethods.REGISTER, registration, SUBMIT_TIMEOUT));
        }
    }

    @Override
    public RoundReports getRoundReports() {
        return roundReports;
    }

    @Override
    public void requestRound(ShardId shardId, long nonce) {
        addStamp(Stamp.CheckpointRequest.createRoundRequest(shardId, nonce));
    }

    @Override
    public void reportDamage(long epoch, String reason) {
        updater.reportDamage(epoch, reason);
    }

    @Override
    public CompletableFuture<?> fenceStream(StreamId streamId) {
        return cluster.metadata()
                .update((metadataView, changes) -> SentinelEpoch.fenceUnboundedStream(streamId, metadataView, changes));
    }

    @Override
    public CompletableFuture<Long> fenceAtClock() {
        return updater.fenceAtClock();
    }

    @Override
    public CompletableFuture<SentinelEpoch> adoptLostCounters(SentinelDocument event) {
        return updater.adoptLostCounters(event);
    }

    @Override
    public CompletableFuture<Long> checkDataLoss(ShardId shardId) {
        return CompletableFuture.supplyAsync(
                () -> {
                    guard.checkAccess();
                    return dataLoss.checkStream(shardId.getStreamId());
                },
                dataLossPool);
    }

    @Override
    public boolean isBaselinePending(ShardId shardId) {
        return dataLoss.isBaselinePending(shardId.getStreamId());
    }

    @Override
    public CompletableFuture<?> updateBaseline(ShardId shardId, long checkpointId) {
        if (!dataLoss.needsBaselineUpdate(shardId.getStreamId(), checkpointId)) {
            return CompletableFuture.allOf();
        }
        return CompletableFuture.runAsync(
                () -> {
                    guard.checkAccess();
                    dataLoss.updateBaseline(shardId.getStreamId(), checkpointId);
                },
                dataLossPool);
    }

    @Override
    public void recordDelivery(Stamp stamp, long fetchedAtNanos) {
        deliveryTimer.recordDelivery(stamp, fetchedAtNanos);
    }

    @Override
    public Optional<ServiceException> findRefusal() {
        return guard.findRefusal();
    }

    @Override
    public Optional<ServiceException> findClientRefusal(String ruleSet) {
        return guard.getGenerationGuard().findClientRefusal(ruleSet);
    }

    /** Returns once the sentinel records every committed change of the rules. Returns a warning if it does not within seconds. */
    public Optional<String> awaitGenerationBump() {
        return generations.awaitGenerationBump();
    }

    @Override
    public boolean isConnectionVerified() {
        return !verifier.needsVerification();
    }

    @Override
    public Optional<ServiceException> findSourceProblem() {
        return guard.findOwnerRefusal().or(this::findAccessFailure).or(database::findMismatch);
    }

    /** The node keeps using its open connections, because a changed password concerns all nodes at once. */
    @Override
    public Optional<SourceException> findLoginFailure() {
        return store.findLoginFailure();
    }

    /**
     * Another cluster may have taken the source while this node was stopped, so it awaits its first read. An outage
     * of the source, a rejected password or a hold does not make a node unready, because it can still serve clients.
     */
    @Override
    public boolean isReady() {
        return !guard.isFirstReadPending()
                && guard.findOwnerRefusal().isEmpty()
                && (database.findMismatch().isEmpty()
                        || (database.isUndecided() && guard.findReadFailure().isPresent()));
    }

    /** Throws the {@link #findRefusal refusal}, if any. Blocks. */
    public void checkOwnership() {
        if (store.isReachable() && (!hasEpoch() || guard.findRefusal().isPresent())) {
            guard.refreshState();
            probe.awaitDecision();
        }
        guard.throwIfRefused();
    }

    /**
     * Makes this cluster the owner of the source, and returns a new epoch above {@code exported}, the sentinel and the
     * clock. Every stream re-snapshots. Blocks for a few seconds.
     *
     * @param isForced whether to proceed although another cluster is writing the sentinel
     */
    public SentinelEpoch takeOverSource(SentinelEpoch exported, boolean isForced) {
        // While another cluster owns the source, a node of a new cluster cannot show that its address is equivalent.
        if (database.isUndecided()) {
            database.claimNewCluster();
        }
        return new SourceTakeover(store, cluster.metadata(), events, guard).takeOverSource(exported, isForced);
    }

    /** Returns the node to which this node sends its stamps. */
    public NodeId getWriter() {
        return applyToRouter(WriterRouter::getWriter);
    }

    @Override
    public long getBumpCount() {
        return writer.getBumpCount();
    }

    @Override
    public void close() {
        heartbeatTask.cancel(false);
        probe.close();
        viewPool.shutdownNow();
        dataLossPool.shutdownNow();
        subscription.close();
        writer.close();
        standby.close();
    }

    private SentinelUpdater createUpdater() {
        return new SentinelUpdater(store, cluster.metadata(), events, guard, InstantSource.system());
    }

    private SentinelWriter startWriter(SentinelUpdater ownUpdater, BumpScheduler scheduler) {
        return new SentinelWriter(
                ownUpdater,
                store,
                scheduler,
                () -> cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_7),
                this::sendReport,
                events,
                meters,
                trace);
    }

    private void sendReport(NodeId node, RoundReport report) {
        var method = report.order().equals(RoundOrder.BEFORE_BUMP)
                ? SentinelMethods.REPORT_ROUND
                : SentinelMethods.REPORT_ORDERED_ROUND;
        // A stream that misses the report asks for a further round.
        Futures.ignoreResult(cluster.callNodeOrSelf(node, method, report, settings.heartbeatTimeout()));
    }

    /** A refusal makes the sender select another writer at once. */
    private CompletableFuture<Duration> submitUnlessRefused(SentinelWriter target, List<Stamp> stamps) {
        if (verifier.isUndecided() && !stamps.stream().allMatch(Stamp::isReaderBarrier)) {
            return CompletableFuture.failedFuture(new ServiceException(
                    SentinelError.SENTINEL_WRITER_UNAVAILABLE,
                    "The sentinel writer has not verified its connection to the source."));
        }
        return guard.findRefusal()
                .<CompletableFuture<Duration>>map(CompletableFuture::failedFuture)
                .orElseGet(() -> target.submitStamps(stamps));
    }

    /** Throws if this node must not even write a marker to its source. Blocks. */
    private void checkMarkerAllowed() {
        Optional<ServiceException> refusal = guard.findOwnerRefusal()
                .or(database::findMismatchByReads)
                .or(() -> guard.getOwner()
                        .findRefusal(
                                store.readSentinel(),
                                SentinelEpoch.readFrom(cluster.metadata().getView())));
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    private boolean isSourceUsable() {
        return store.isReachable()
                && guard.findRefusal().isEmpty()
                && findAccessFailure().isEmpty();
    }

    /** The driver's heartbeats do not authenticate, and reads and writes have their own connections, so either can be refused alone. */
    private Optional<ServiceException> findAccessFailure() {
        return guard.findReadFailure()
                .filter(failure -> SourceException.hasKind(failure, SourceException.Kind.MISCONFIGURED))
                .or(() -> writer.findLastFailure()
                        .filter(failure -> ServiceException.hasCode(failure, SourceError.SOURCE_ACCESS_DENIED)));
    }

    private boolean hasEpoch() {
        return SentinelEpoch.readFrom(cluster.metadata().getView()).epoch() > 0;
    }

    private void addStamp(Stamp stamp) {
        long nowNanos = System.nanoTime();
        Submission submission = applyToRouter(state -> state.addStamp(stamp, nowNanos));
        CompletableFuture<Duration> acknowledgement = sendSubmission(submission);
        deliveryTimer.recordSubmission(stamp, nowNanos, acknowledgement);
        Futures.onSuccess(acknowledgement, unused -> {
            synchronized (router) {
                router.recordLatency(System.nanoTime() - nowNanos);
            }
        });
        if (stamp instanceof Stamp.CheckpointRequest && hasStandby()) {
            scheduleStandby(stamp, acknowledgement);
        }
    }

    private boolean hasStandby() {
        MetadataView metadata = cluster.metadata().getView();
        // The first write of an epoch takes several steps, in which a second writer would only compete.
        return settings.getMaxStandbyBumps() > 0
                && SentinelEpoch.readFrom(metadata).installed();
    }

    private void scheduleStandby(Stamp stamp, CompletableFuture<?> acknowledgement) {
        Runnable submitIfOverdue = () -> applyToRouter(state -> state.selectStandby(stamp))
                .ifPresent(overdue -> Futures.ignoreResult(cluster.callNodeOrSelf(
                        overdue.writer(), SentinelMethods.SUBMIT_OVERDUE, overdue.stamps(), SUBMIT_TIMEOUT)));
        try {
            ScheduledFuture<?> timer = PeriodicTasks.scheduleOnce(
                    cluster.rpc().getControlLoop(),
                    submitIfOverdue,
                    applyToRouter(WriterRouter::getOverdueNanos),
                    NANOSECONDS);
            Futures.onSuccess(acknowledgement, unused -> timer.cancel(false));
        } catch (RejectedExecutionException e) {
            // The node is stopping.
        }
    }

    private void updateCandidates(MetadataView metadataView) {
        SpoolPlacement spools = SpoolPlacement.readFrom(metadataView);
        // Replicators need a route to the source anyway. A spool's node has the busiest network and collector.
        // A node that has just restarted is busy catching up and compiling, which would delay every confirmation.
        Comparator<NodeRecord> writerOrder = Comparator.comparing((NodeRecord node) -> !node.acceptsPlacement())
                .thenComparing(node -> !node.hasRole(Role.REPLICATOR))
                .thenComparing(node -> SlowNodes.isSlow(metadataView, node.id()))
                .thenComparing(node -> spools.hasMember(node.id()))
                .thenComparing(NodeRecord::restartSequence)
                .thenComparing(NodeRecord::id);
        List<NodeId> nodes = metadataView.list(NodeRecord.TABLE).stream()
                .sorted(writerOrder)
                .map(NodeRecord::id)
                .toList();
        applyToRouter(state -> state.setCandidates(nodes)).ifPresent(this::resendSubmission);
    }

    private void resendSubmission(Submission submission) {
        // A failure selects the next writer, and nobody waits for the acknowledgement.
        Futures.ignoreResult(sendSubmission(submission));
    }

    private CompletableFuture<Duration> sendSubmission(Submission submission) {
        return cluster.callNodeOrSelf(submission.writer(), SentinelMethods.SUBMIT, submission.stamps(), SUBMIT_TIMEOUT)
                .whenComplete((result, failure) -> {
                    if (failure == null) {
                        synchronized (router) {
                            router.acknowledgeStamps(submission.stamps());
                        }
                    } else {
                        applyToRouter(state -> state.suspectNode(submission.writer()))
                                .ifPresent(this::resendSubmission);
                    }
                });
    }

    private void sendHeartbeats() {
        generations.onTimer();
        if (verifier.isRetryDue() && store.isReachable()) {
            probe.requestVerification();
        }
        for (NodeId node : applyToRouter(state -> state.startHeartbeats(System.nanoTime()))) {
            Futures.logFailure(cluster.callNodeOrSelf(
                            node, SentinelMethods.HEARTBEAT, true, settings.heartbeatTimeout())
                    .exceptionally(failure -> false)
                    .thenAccept(isHealthy -> applyToRouter(state -> state.completeHeartbeat(node, isHealthy))
                            .ifPresent(this::resendSubmission)));
        }
    }

    private <T> T applyToRouter(Function<WriterRouter, T> operation) {
        synchronized (router) {
            return operation.apply(router);
        }
    }
}
