package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the coordinator, observes streams and commits each step of {@link MigrationPlanner}. */
public final class MigrationController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationController.class);
    private static final long TICK_MILLIS = 250;

    /** The stalls that the deletion of a stream, or the deployment that is queued behind it, can end. */
    private static final Set<String> BLOCKING_REASON_CODES = Set.of(
            ReplicatorError.DISK_FULL.name(),
            ReplicatorError.DISK_QUOTA_EXCEEDED.name(),
            SourceError.COLLECTION_UNSUPPORTED.name(),
            SourceError.DUPLICATE_DOCUMENT_ID.name());

    private final ClusterClient cluster;
    private final EventLog events;
    private final Feeds feeds;
    private final StreamComparison comparison;
    private final ClusterResources resources;
    private final SecureRandom random = new SecureRandom();
    private final Map<Set<StreamRecord>, MigrationPlanner> planners = new ConcurrentHashMap<>();
    /** By the ID of the revision that stages a deployment. */
    private final Map<StreamId, DeploymentCheck> stagingChecks = new ConcurrentHashMap<>();

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("migration"));
    private final ExecutorService comparisonExecutor =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("deployment-check"));
    private final ExecutorService stepExecutor =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("migration-step"));
    private final StepScheduler steps = new StepScheduler(stepExecutor, this::runStep);

    public MigrationController(
            ClusterClient cluster,
            EventLog events,
            Feeds feeds,
            StreamComparison comparison,
            ClusterResources resources) {
        this.resources = resources;
        this.comparison = comparison;
        this.cluster = cluster;
        this.events = events;
        this.feeds = feeds;
        PeriodicTasks.scheduleTask(executor, this::advanceRuleSets, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        stepExecutor.shutdownNow();
        comparisonExecutor.shutdownNow();
    }

    private void advanceRuleSets() {
        List<RuleSetState> ruleSets = cluster.metadata().isCoordinator()
                ? RuleSetState.listIn(cluster.metadata().getView())
                : List.of();
        planners.keySet()
                .retainAll(ruleSets.stream().map(RuleSetState::listStreams).toList());
        stagingChecks
                .keySet()
                .retainAll(ruleSets.stream()
                        .map(state -> state.active().getLatestRules().id())
                        .toList());
        steps.startSteps(ruleSets.stream().map(RuleSetState::getName).collect(Collectors.toSet()), System.nanoTime());
    }

    private void runStep(String name, double elapsedSeconds) {
        try {
            RuleSetState.findIn(cluster.metadata().getView(), name)
                    .ifPresent(state -> advanceRuleSet(state, elapsedSeconds));
        } catch (RuntimeException e) {
            LOG.warn(
                    "Retrying a migration step of ruleSet={}: {}",
                    name,
                    ServiceException.from(e).getMessage());
        }
    }

    private void advanceRuleSet(RuleSetState state, double elapsedSeconds) {
        if (!state.withDeployedPolicies().equals(state)) {
            commitStep(state, state.withDeployedPolicies());
            return;
        }
        RuleSetState next = planners.computeIfAbsent(
                        state.listStreams(),
                        streams -> new MigrationPlanner(
                                () -> StreamId.generate(random),
                                new DeploymentCheck(this::startComparison)::pollHoldReasons))
                .planStep(state, stream -> observeStream(stream, state.candidate()), elapsedSeconds);
        if (next.equals(state) && state.isChangingInPlace()) {
            int publishedRevision = readPublishedRevision(state.active());
            next = state.updateHistory(history -> history.withPublished(publishedRevision));
        }
        if (next.equals(state)
                && state.active().getLatestRules().staging() != null
                && !RestoredMigrations.isStagingHeld(cluster.metadata().getView(), state)) {
            DeploymentCheck check = stagingChecks.computeIfAbsent(
                    state.active().getLatestRules().id(), id -> new DeploymentCheck(this::startComparison));
            next = StagingPlanner.planStep(state, observeStaging(state.active()), check::pollHoldReasons);
        }
        commitStep(state, next);
    }

    private StagingPlanner.Observation observeStaging(StreamRecord stream) {
        StreamStatus status =
                new ReplicatorClient(cluster).getStatuses(stream).join().mergeStatuses();
        StreamStatus.StagingProgress progress = status.staging();
        // The record lists only the staging revision once a checkpoint has had it.
        boolean isReady = progress != null
                && progress.completedOpId() > 0
                && isCurrent(status)
                && stream.listRules().size() == 1;
        return new StagingPlanner.Observation(
                progress,
                isReady ? feeds.readLatestHead(stream).join().checkpointId() : 0,
                StagingCosts.findDiskShortage(resources.listDisks(), 0).orElse(null));
    }

    private static boolean isCurrent(StreamStatus status) {
        return status.state() == StreamState.STREAMING
                && status.checkpointId() > 0
                && status.lagMillis() <= StreamStatus.MAX_HEALTHY_LAG_MILLIS;
    }

    /** Returns 0 if the stream has no leader, which must not delay the rebuild after a loss. */
    private int readPublishedRevision(StreamRecord stream) {
        return feeds.readLatestHead(stream)
                .thenApply(head -> head.rules().published())
                .exceptionally(failure -> 0)
                .completeOnTimeout(0, 4 * TICK_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private void commitStep(RuleSetState state, RuleSetState next) {
        if (next.equals(state)) {
            return;
        }
        MetadataView result = cluster.metadata()
                .update((metadataView, changes) -> {
                    if (RuleSetState.findIn(metadataView, state.getName()).equals(Optional.of(state))) {
                        next.writeStep(metadataView, changes);
                    }
                })
                .join();
        if (RuleSetState.findIn(result, state.getName()).equals(Optional.of(next))) {
            recordEvents(state, next, result);
        }
    }

    private CompletableFuture<List<String>> startComparison(RuleSetState state) {
        RuleSetState.Candidate candidate = state.candidate();
        return CompletableFuture.supplyAsync(
                () -> candidate == null
                        ? comparison.listStagingHoldReasons(state.active())
                        : comparison.listHoldReasons(state.active(), candidate.stream()),
                comparisonExecutor);
    }

    private void recordEvents(RuleSetState previous, RuleSetState next, MetadataView result) {
        RuleSetState.Candidate candidate = next.candidate();
        if (candidate != null
                && candidate.highestPermille() == 0
                && previous.listVersions().stream()
                        .noneMatch(
                                stream -> stream.id().equals(candidate.stream().id()))) {
            events.recordEvent(
                    ServerError.STREAM_REBUILT,
                    previous.active().id(),
                    "Every copy of some data of ruleSet=%s is lost. Rebuilding it from the source as streamId=%s. %s"
                            .formatted(
                                    previous.getName(),
                                    candidate.stream().id(),
                                    RuleSetMessages.describeRebuild(previous, candidate.stream())));
        }
        RulesHistory.HeldRules heldRules = next.getHeldRules();
        if (heldRules != null && !heldRules.equals(previous.getHeldRules())) {
            events.recordEvent(ServerError.DEPLOYMENT_HELD, next.active().id(), heldRules.reason());
        }
        String holdReason = next.getHoldReason();
        if (holdReason != null && previous.getHoldReason() == null) {
            events.recordEvent(
                    ServerError.DEPLOYMENT_HELD, next.getLatestVersion().id(), holdReason);
        }
        previous.listStreams().stream()
                .filter(stream ->
                        result.get(StreamRecord.TABLE.getKey(stream.id())).isEmpty())
                .forEach(stream -> events.recordEvent(
                        ServerError.STREAM_RETIRED,
                        stream.id(),
                        "Retired version=%d of ruleSet=%s.".formatted(stream.version(), stream.ruleSet())));
    }

    private StreamHealth observeStream(StreamRecord stream, RuleSetState.@Nullable Candidate candidate) {
        MetadataView metadata = cluster.metadata().getView();
        StreamLoss loss = StreamLoss.readFrom(metadata, stream.id());
        boolean isLost = loss != StreamLoss.NONE;
        if (stream.sealRequested()) {
            return new StreamHealth(
                    false,
                    false,
                    false,
                    isLost,
                    // A stream without a log cannot be sealed, but it publishes nothing more either.
                    loss == StreamLoss.LOG ? fenceLostStream(stream) : readFinalCheckpointId(stream));
        }
        if (candidate == null || isLost) {
            return new StreamHealth(false, false, false, isLost, OptionalLong.empty());
        }
        var replicator = new ReplicatorClient(cluster);
        ShardStatuses statuses = replicator.getStatuses(stream).join();
        StreamStatus status = statuses.mergeStatuses();
        return new StreamHealth(
                isCurrent(status),
                stream.listShards().stream()
                        .anyMatch(shardId -> isBlocked(replicator, shardId, statuses.getStatus(shardId))),
                candidate.mayExposeReload(metadata, stream.id(), statuses),
                false,
                OptionalLong.empty());
    }

    private static boolean isBlocked(ReplicatorClient replicator, ShardId shardId, StreamStatus status) {
        return (status.state() == StreamState.STALLED && BLOCKING_REASON_CODES.contains(status.reasonCode()))
                || (status.leader() == null
                        && replicator.lacksDiskSpace(shardId).join());
    }

    /** The shards that still have a log are fenced too, so that none of them delays the rebuild. */
    private OptionalLong fenceLostStream(StreamRecord stream) {
        MetadataView fenced = cluster.metadata()
                .update((metadataView, changes) ->
                        SentinelEpoch.fenceStreams(stream.listShards(), metadataView, changes))
                .join();
        return SentinelEpoch.readFrom(fenced).findMaxCommonCheckpointId(stream.id());
    }

    private OptionalLong readFinalCheckpointId(StreamRecord stream) {
        return computeFinalCheckpointId(
                Futures.collectAll(stream.listShards().stream().map(feeds::readLatestHead))
                        .join());
    }

    /** Returns the highest checkpoint of the shards' {@code heads}, or nothing until all shards are sealed (S7). */
    static OptionalLong computeFinalCheckpointId(List<StreamHead> heads) {
        return heads.stream().allMatch(head -> head.state() == StreamState.RETIRED)
                ? heads.stream().mapToLong(StreamHead::checkpointId).max()
                : OptionalLong.empty();
    }
}
