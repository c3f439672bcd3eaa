package io.sentinelsync.replicator.service;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.core.trace.TracePoint;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.index.IndexPage;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.index.RowCountEstimator;
import io.sentinelsync.replicator.leader.ReplicatorContext;
import io.sentinelsync.replicator.leader.StreamLeader;
import io.sentinelsync.replicator.leader.StreamSource;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.LogFeedSource;
import io.sentinelsync.replicator.log.LogRetention;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.StorageLag;
import io.sentinelsync.replicator.log.StorageLagTracker;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.log.StreamStateMachine;
import io.sentinelsync.replicator.protocol.DisputedKeys;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedPublisher;
import io.sentinelsync.stream.feed.FeedServer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** This node's member of one stream: its document index, log and feeds, and a {@link LeaderTerm} while it leads. */
final class StreamMember implements StreamStateMachine.Owner, AutoCloseable {
    private static final long IDLE_THREAD_SECONDS = 10;

    private final ReplicatorContext context;
    private final StreamRecord stream;
    private final ShardId shardId;
    private final RocksIndex index;
    private final StreamStateMachine stateMachine;
    private final StatusReporter statusReporter;
    private final FeedPublisher publisher;
    private final StorageLagTracker storageLag;
    private final ScheduledThreadPoolExecutor executor;
    private final AtomicLong sealReserveBytes = new AtomicLong();
    private volatile @Nullable ReplicatedLog log;
    private volatile @Nullable LeaderTerm term;
    private boolean isLeader;

    static StreamMember open(
            ReplicatorContext context,
            FeedServer feedServer,
            RocksIndex index,
            StreamRecord stream,
            StreamPlacement placement) {
        StreamMember member;
        try {
            member = new StreamMember(context, feedServer, index, stream, placement.shardId());
        } catch (RuntimeException e) {
            index.close();
            throw e;
        }
        try {
            member.log = placement.openLog(context.raftHost(), context.cluster().nodeId(), member.stateMachine);
        } catch (RuntimeException e) {
            member.close();
            throw e;
        }
        // A follower compiles the rules now so that a takeover does not wait for it. A leader reports any failure.
        Futures.ignoreResult(member.executor.submit(() ->
                stream.compileRules(stream.getLatestRules(), context.settings().database())));
        member.executor.execute(member::startTermIfLeader);
        return member;
    }

    private StreamMember(
            ReplicatorContext context, FeedServer feedServer, RocksIndex index, StreamRecord stream, ShardId shardId) {
        this.context = context;
        this.stream = stream;
        this.shardId = shardId;
        this.index = index;
        ReplicatorSettings settings = context.settings();
        long maxLogBytes = Longs.min(
                settings.maxLogBytes(),
                settings.diskQuotaBytes() / 2,
                context.diskBudget().getMaxLogBytes());
        stateMachine =
                new StreamStateMachine(index, maxLogBytes, context.resources().getBlockingPool(), this);
        statusReporter = new StatusReporter(shardId, context.cluster().nodeId(), index);
        executor = new ScheduledThreadPoolExecutor(1, DaemonThreads.createFactory("stream-" + shardId));
        // A follower has no tasks, and so needs no thread.
        executor.setKeepAliveTime(IDLE_THREAD_SECONDS, TimeUnit.SECONDS);
        executor.allowCoreThreadTimeOut(true);
        storageLag = new StorageLagTracker(stateMachine.getFeedHead(), shardId::ownsPartition, System.nanoTime());
        publisher = feedServer.addStream(shardId, new LogFeedSource(stateMachine, () -> Optional.ofNullable(log)));
    }

    AppliedState getState() {
        return stateMachine.getState();
    }

    /** Reads the index, so it must not be called on an I/O thread. */
    StreamStatus buildStatus() {
        LeaderTerm current = term;
        ReplicatedLog openLog = log;
        // The lag is measured second, so that it covers the end of a snapshot that the state shows.
        AppliedState state = getState();
        return statusReporter.buildStatus(
                state,
                current != null,
                current != null
                        ? current.getHealth()
                        : correctHealth(StreamHealth.INITIAL.withStall(
                                Reason.fromFailure(StatusReporter.createNoLeaderError(shardId)))),
                current == null ? null : current.getReloadWait(),
                current != null && current.usesSpools(),
                measureStorageLag(),
                openLog == null ? 0 : openLog.getLogBytes());
    }

    /** Replaces the times of {@code measured} by those of the stream's distance from the head. */
    StreamHealth correctHealth(StreamHealth measured) {
        StreamProgress progress = getState().progress();
        return progress.state() == StreamState.RETIRED
                ? measured
                : HeadTimeline.readFrom(context.cluster().metadata().getView())
                        .correctHealth(measured, progress.highestCounter(), System.currentTimeMillis());
    }

    /** Blocks. Only the leader answers, because the index of a follower can be far behind or empty. */
    Map<OutputTable, Long> estimateRowCounts() {
        List<RevisionLayout> layouts = listLayouts();
        return RowCountEstimator.estimateRowCounts(
                index,
                index::estimateRangeBytes,
                bucket -> layouts.stream().anyMatch(layout -> layout.servesBucket(bucket)));
    }

    /** Blocks, and fails like {@link #estimateRowCounts}. */
    ReplicatorRpc.StagedShard inspectStagedRows() {
        RevisionLayout layout = listLayouts().stream()
                .filter(candidate -> candidate.isStaging()
                        && candidate.getRevision()
                                == getState().progress().rules().applied())
                .findFirst()
                .orElseThrow(() -> new ServiceException(
                        ReplicatorError.STREAM_UNAVAILABLE,
                        "The leader of %s stages no rules.".formatted(shardId.formatName())));
        return new ReplicatorRpc.StagedShard(
                List.of(ReplicatorRpc.RowCount.fromMap(
                        RowCountEstimator.estimateRowCounts(index, index::estimateRangeBytes, layout::stagesBucket))),
                DisputedKeys.countKeys(index, layout),
                DisputedKeys.findServedDocument(index).orElse(null));
    }

    int countRejections(List<String> collections) {
        return DisputedKeys.countRejections(index, collections);
    }

    /** Returns the layouts of all revisions whose served rows the index can have. Throws unless this member leads. */
    private List<RevisionLayout> listLayouts() {
        if (term == null) {
            throw StatusReporter.createNoLeaderError(shardId);
        }
        StreamRecord current = readRecord(getState().progress().rules().applied());
        return current.listRules().stream()
                .map(rules -> RevisionLayout.fromRules(
                        current, rules, context.settings().database()))
                .toList();
    }

    boolean canPublish() {
        LeaderTerm current = term;
        return current != null && current.canPublish();
    }

    /** Blocks. Only a leader that is not stalled answers, because the index of any other member is known to be behind. */
    IndexPage readIndexPage(IndexPage.Request request) {
        LeaderTerm current = term;
        if (current == null) {
            throw StatusReporter.createNoLeaderError(shardId);
        }
        Reason stall = current.getHealth().stall();
        if (stall != null) {
            throw new ServiceException(
                    ReplicatorError.STREAM_UNAVAILABLE,
                    "The leader of %s is stalled: %s.".formatted(shardId.formatName(), stall.code()));
        }
        AppliedState state = getState();
        return IndexPage.readIndex(index, state.head(), state.progress().resnapshotCount(), request);
    }

    /** Runs {@code command} on the stream's executor. Fails with STREAM_UNAVAILABLE unless this member leads. */
    CompletableFuture<Boolean> callTerm(Function<LeaderTerm, CompletableFuture<Boolean>> command) {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        unused -> command.apply(Optional.ofNullable(term)
                                .orElseThrow(() -> StatusReporter.createNoLeaderError(shardId))),
                        executor);
    }

    StreamLeader createLeader(ReplicatedLog openLog) {
        // An entry of the previous leader can commit at any time, so the rules and the protocol use one state.
        AppliedState state = getState();
        StreamSource source = createSource(openLog, state.progress().rules().applied());
        return new StreamLeader(context, stream, shardId, source, openLog, stateMachine, state, index, executor);
    }

    /** Blocks if this node's copy of the metadata lacks {@code revision}. */
    private StreamRecord readRecord(int revision) {
        MetadataKey<StreamRecord> key = StreamRecord.TABLE.getKey(stream.id());
        Metadata metadata = context.cluster().metadata();
        StreamRecord local = metadata.getView().get(key).orElse(stream);
        return local.findRevision(revision).isPresent()
                ? local
                : metadata.readLatest().join().get(key).orElse(local);
    }

    /** Uses the rules that the log names or, if the metadata has dropped those, the oldest later ones. */
    private StreamSource createSource(ReplicatedLog openLog, int revision) {
        StreamRecord current = readRecord(revision);
        StreamRules rules = current.listRules().stream()
                .filter(candidate -> candidate.revision() >= revision)
                .findFirst()
                // A seal needs a leader, whatever its rules.
                .or(() -> Optional.of(current.getLatestRules()).filter(latest -> current.sealRequested()))
                .orElseThrow(() -> reportLostRevision(revision));
        return new StreamSource(context, current, shardId, rules, openLog::isRecoveryUnverified);
    }

    /**
     * The metadata was restored from before a change in place that the log has. No rules explain the log's rows, and the next
     * change would reuse the revision's number, so the stream is rebuilt like one that has lost its log. Blocks.
     */
    private ServiceException reportLostRevision(int revision) {
        MetadataKey<StreamPlacement> key = StreamPlacement.TABLE.getKey(shardId);
        String message =
                "The metadata lacks the rules with revision=%d, which the log of streamId=%s has, so the stream is rebuilt."
                        .formatted(revision, stream.id());
        Metadata metadata = context.cluster().metadata();
        if (metadata.getView()
                .get(key)
                .filter(placement -> !placement.logLost())
                .isPresent()) {
            metadata.update((latest, changes) ->
                            latest.get(key).ifPresent(placement -> changes.put(key, placement.withLogLost())))
                    .join();
            context.events().recordEvent(ClusterError.STREAM_LOG_LOST, stream.id(), message);
        }
        return new ServiceException(ReplicatorError.STREAM_UNAVAILABLE, message);
    }

    /** Call it before a leader starts. */
    SnapshotEventAuditor createEventAuditor() {
        return new SnapshotEventAuditor(
                context.cluster(),
                context.events(),
                shardId,
                getState().progress(),
                ScanPlan.readFrom(index).reason());
    }

    long getIndexBytes() {
        return index.getDiskBytes();
    }

    boolean isIndexCorrupted() {
        return index.isCorrupted();
    }

    boolean needsIndexReopen() {
        return index.needsReopen();
    }

    StorageLag measureStorageLag() {
        return storageLag.measureLag(listLogReaders(), System.nanoTime());
    }

    /** Returns the reason to stop reading the source if {@code openLog} can neither be purged nor grow within the heap. */
    @Nullable
    Reason findRetentionStall(ReplicatedLog openLog) {
        return stateMachine.exceedsRetainedEntryLimit(openLog.getFirstIndex())
                ? Reason.of(ReplicatorError.STORAGE_LAGGING, """
                        The log keeps more than maxRetainedEntryCount=%d entries that no copy of a partition has flushed. Each \
                        takes heap, so the stream has stopped reading the source. It resumes by itself. Remedy: restart the \
                        storage nodes that are down, and free or repair their disks.\
                        """.formatted(getMaxRetainedEntryCount()))
                : null;
    }

    boolean isRetentionExhausted() {
        return stateMachine.getRetention().isNearlyExhausted(listLogReaders(), getLogShareBytes());
    }

    @Override
    public void publishEntry(FeedEntry entry) {
        if (term != null) {
            TraceLog trace = context.trace();
            entry.requests()
                    .forEach(request ->
                            trace.recordEvent(TracePoint.COMMITTED, request.nonce(), request.checkpointId()));
        }
        publisher.publishEntry(entry);
        storageLag.recordEntry(entry, System.nanoTime());
    }

    @Override
    public void resetHead(StreamHead head) {
        publisher.resetHead(head);
        storageLag.resetHead(head, System.nanoTime());
    }

    @Override
    public List<LogRetention.LogReader> listLogReaders() {
        Liveness liveness = context.cluster().liveness();
        // A node with no partitions reports Long.MAX_VALUE, and must not count as a surviving copy.
        return context.cluster().metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.STORAGE))
                .map(node -> new LogRetention.LogReader(
                        publisher.getStorageProgress(node.id()),
                        liveness.isAlive(node.id()),
                        node.failed() || (node.needsReplacement() && !liveness.isAlive(node.id()))))
                .filter(reader -> reader.progress().flushedIndex() != Long.MAX_VALUE)
                .toList();
    }

    @Override
    public int getShardCount() {
        return shardId.getCount();
    }

    @Override
    public boolean ownsPartition(int partition) {
        return shardId.ownsPartition(partition);
    }

    @Override
    public long getFirstLogIndex() {
        ReplicatedLog openLog = log;
        return openLog == null ? 0 : openLog.getFirstIndex();
    }

    @Override
    public boolean hasDiskSpace() {
        return context.diskBudget().admitsWrites();
    }

    /** A stream is deleted, which frees its space, only after a majority has accepted the entries up to its seal. */
    @Override
    public boolean mayUseDiskReserve() {
        return context.cluster()
                        .metadata()
                        .getView()
                        .get(StreamRecord.TABLE.getKey(stream.id()))
                        .filter(StreamRecord::sealRequested)
                        .isPresent()
                && context.diskBudget().admitsReserveWrites(sealReserveBytes.get());
    }

    @Override
    public void recordDiskWrite(long byteCount) {
        if (!hasDiskSpace() && mayUseDiskReserve()) {
            sealReserveBytes.addAndGet(byteCount);
        }
        context.diskBudget().recordWrite(byteCount);
    }

    @Override
    public long getLogShareBytes() {
        return context.diskBudget().getLogShareBytes(countLocalStreams());
    }

    @Override
    public long getMaxRetainedEntryCount() {
        return LogRetention.computeMaxEntryCount(MemoryBudget.getHeapBytes(), countLocalStreams());
    }

    private int countLocalStreams() {
        return (int) context.cluster().metadata().getView().list(StreamPlacement.TABLE).stream()
                .filter(placement -> placement.hasMember(context.cluster().nodeId()))
                .count();
    }

    @Override
    public boolean canLead() {
        return !index.needsReopen()
                && context.source().isReachable()
                && !context.diskBudget().isLow();
    }

    @Override
    public boolean isReducingBacklog() {
        LeaderTerm current = term;
        return current != null && current.isReducingBacklog();
    }

    @Override
    public void onLeadershipChanged(boolean isNowLeader) {
        executor.execute(() -> {
            LeaderTerm ended = term;
            if (ended != null) {
                term = null;
                ended.close();
            }
            isLeader = isNowLeader;
            startTermIfLeader();
        });
    }

    /** Keeps the files of the log and the index. */
    @Override
    public void close() {
        ReplicatedLog openLog = log;
        if (openLog != null) {
            openLog.close();
        }
        onLeadershipChanged(false);
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
        publisher.close();
        stateMachine.close();
    }

    /** Leadership can begin before {@code openLog} returns, so both events lead here. */
    private void startTermIfLeader() {
        ReplicatedLog openLog = log;
        if (isLeader && openLog != null && term == null) {
            term = new LeaderTerm(context, this, stream, shardId, openLog, executor);
        }
    }
}
