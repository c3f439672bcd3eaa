package io.sentinelsync.replicator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.index.IndexBudget;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.leader.NodeResources;
import io.sentinelsync.replicator.leader.ReplicatorContext;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.scan.ScanService;
import io.sentinelsync.rocksdb.RocksError;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.feed.FeedServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's members of the streams that metadata places on it, and deletes the files of all others. */
public final class ReplicatorService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatorService.class);
    private static final long METADATA_GROUP_ID = 0;

    private final ReplicatorContext context;
    private final ClusterClient cluster;
    private final FeedServer feedServer;
    private final RocksResources rocksResources;
    private final Map<ShardId, StreamMember> members = new ConcurrentHashMap<>();
    private final IndexBudget indexBudget = new IndexBudget(MemoryBudget.getHeapBytes(), members::size);
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("replicator-placement"));
    private final AtomicBoolean isReconciliationQueued = new AtomicBoolean();
    private final Metadata.Subscription subscription;

    // Confined to the executor.
    private final Set<ShardId> storedStreams = new HashSet<>();
    private CompletableFuture<?> deletion = CompletableFuture.allOf();

    /** Starts without waiting for any stream. The caller closes the arguments after this service. */
    public static ReplicatorService start(
            ClusterClient cluster,
            RaftHost raftHost,
            EventLog events,
            MeterRegistry meters,
            TraceLog trace,
            DiskBudget diskBudget,
            BackgroundBudget backgroundBudget,
            Consumer<Throwable> onFatalError,
            Source source,
            IngestService ingest,
            SentinelClient sentinel,
            FeedServer feedServer,
            RocksResources rocksResources,
            ReplicatorSettings settings) {
        var resources = new NodeResources(settings);
        ScanService scans =
                ScanService.start(cluster, meters, backgroundBudget, source, settings, resources.getBlockingPool());
        var context = new ReplicatorContext(
                cluster,
                raftHost,
                events,
                meters,
                trace,
                diskBudget,
                onFatalError,
                source,
                ingest,
                sentinel,
                resources,
                scans,
                settings);
        return new ReplicatorService(context, feedServer, rocksResources);
    }

    private ReplicatorService(ReplicatorContext context, FeedServer feedServer, RocksResources rocksResources) {
        this.context = context;
        this.feedServer = feedServer;
        this.rocksResources = rocksResources;
        cluster = context.cluster();
        findStoredStreams();
        registerHandlers(cluster.rpc());
        // The timer retries deletions that metadata could not confirm, and finds corrupted indexes.
        PeriodicTasks.scheduleTask(executor, this::queueReconciliation, 1, 1, SECONDS);
        subscription = cluster.metadata().subscribe(metadataView -> queueReconciliation());
    }

    @Override
    public void close() {
        subscription.close();
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
        List.copyOf(members.keySet()).forEach(this::closeMember);
        context.scans().close();
        context.resources().close();
    }

    private void registerHandlers(Rpc rpc) {
        rpc.register(
                ReplicatorRpc.GET_STATUS,
                shardId -> CompletableFuture.supplyAsync(
                        getMember(shardId)::buildStatus, context.resources().getBlockingPool()));
        rpc.register(
                ReplicatorRpc.REQUEST_RESNAPSHOT,
                shardId -> getMember(shardId).callTerm(LeaderTerm::requestResnapshot));
        rpc.register(
                ReplicatorRpc.END_RELOAD_WAIT, shardId -> getMember(shardId).callTerm(LeaderTerm::endReloadWait));
        rpc.register(
                ReplicatorRpc.ESTIMATE_ROW_COUNTS,
                shardId -> CompletableFuture.supplyAsync(
                        () -> ReplicatorRpc.RowCount.fromMap(getMember(shardId).estimateRowCounts()),
                        context.resources().getBlockingPool()));
        rpc.register(
                ReplicatorRpc.INSPECT_STAGED_ROWS,
                shardId -> CompletableFuture.supplyAsync(
                        () -> getMember(shardId).inspectStagedRows(),
                        context.resources().getBlockingPool()));
        rpc.register(
                ReplicatorRpc.COUNT_REJECTIONS,
                query -> CompletableFuture.supplyAsync(
                        () -> getMember(query.shardId()).countRejections(query.collections()),
                        context.resources().getBlockingPool()));
        rpc.register(
                ReplicatorRpc.READ_INDEX_PAGE,
                request -> CompletableFuture.supplyAsync(
                        () -> getMember(request.shardId()).readIndexPage(request),
                        context.resources().getBlockingPool()));
        rpc.register(
                ReplicatorRpc.REQUEST_RESCAN,
                request -> getMember(request.shardId())
                        .callTerm(term ->
                                term.requestRescan(request.collection(), request.decodeKey(), request.difference())));
        rpc.register(ReplicatorRpc.PROBE_MEMBER, shardId -> {
            StreamMember member = getMember(shardId);
            long checkpointId = member.getState().head().checkpointId();
            return CompletableFuture.completedFuture(new ReplicatorRpc.MemberProbe(
                    cluster.nodeId(),
                    checkpointId,
                    member.canLead(),
                    context.diskBudget().isLow(),
                    member.canPublish()));
        });
    }

    private StreamMember getMember(ShardId shardId) {
        StreamMember member = members.get(shardId);
        if (member == null) {
            throw new ServiceException(
                    ReplicatorError.STREAM_UNAVAILABLE,
                    "The node %s is not a member of streamId=%s.".formatted(cluster.nodeId(), shardId));
        }
        return member;
    }

    private void findStoredStreams() {
        for (long groupId : context.raftHost().listStoredGroups()) {
            if (groupId != METADATA_GROUP_ID) {
                storedStreams.add(new ShardId(groupId));
            }
        }
        try {
            for (Path path : MoreFiles.listFiles(
                    Files.createDirectories(context.settings().directory()))) {
                String name = path.getFileName().toString();
                if (name.matches("[1-9a-f][0-9a-f]{0,14}")) {
                    storedStreams.add(ShardId.parse(name));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot list directory=" + context.settings().directory(), e);
        }
    }

    private void queueReconciliation() {
        if (isReconciliationQueued.compareAndSet(false, true) && !executor.isShutdown()) {
            executor.execute(() -> {
                isReconciliationQueued.set(false);
                reconcileMembers(cluster.metadata().getView(), Set.of());
            });
        }
    }

    /**
     * Opens and deletes members. A failure stops the node, because it is a failure of its disk.
     *
     * @param deletableStreams streams that were already unassigned when a linearizable read of metadata started
     */
    private void reconcileMembers(MetadataView metadata, Set<ShardId> deletableStreams) {
        try {
            Set<ShardId> unassignedStreams = new HashSet<>(storedStreams);
            for (StreamPlacement placement : metadata.list(StreamPlacement.TABLE)) {
                Optional<StreamRecord> stream = StreamRecord.findByShard(metadata, placement.shardId());
                if (stream.isPresent() && placement.hasMember(cluster.nodeId())) {
                    unassignedStreams.remove(placement.shardId());
                    openMemberIfAbsent(stream.get(), placement);
                }
            }
            Sets.intersection(unassignedStreams, deletableStreams).forEach(this::deleteMember);
            if (!deletableStreams.containsAll(unassignedStreams) && deletion.isDone()) {
                // The local copy of metadata can be older than the files, for example after a restart.
                deletion = cluster.metadata()
                        .readLatest()
                        .thenAcceptAsync(latest -> reconcileMembers(latest, unassignedStreams), executor);
            }
        } catch (IOException | RuntimeException | Error e) {
            context.onFatalError().accept(e);
        }
    }

    private void openMemberIfAbsent(StreamRecord stream, StreamPlacement placement) throws IOException {
        ShardId shardId = placement.shardId();
        StreamMember member = members.get(shardId);
        if (member != null && member.isIndexCorrupted()) {
            recordCorruption(shardId);
            closeMember(shardId);
        } else if (member != null
                && member.needsIndexReopen()
                && !context.diskBudget().isExhausted()) {
            // Until the disk has room, the member's log and feeds still serve the last checkpoint.
            LOG.warn(
                    "The document index of streamId={} found the disk full, and continues from its last flush.",
                    shardId);
            closeMember(shardId);
        }
        if (members.containsKey(shardId)) {
            return;
        }
        storedStreams.add(shardId);
        try {
            var index = new RocksIndex(
                    rocksResources, getDirectory(shardId), context.resources().getBlockingPool(), indexBudget);
            members.put(shardId, StreamMember.open(context, feedServer, index, stream, placement));
        } catch (ServiceException e) {
            if (!RocksIndex.isRepairable(e)) {
                throw e;
            }
            LOG.warn("{}: The member of streamId={} is opened again in 1 s. {}", e.getCode(), shardId, e.getMessage());
            if (ServiceException.hasCode(e, RocksError.DATABASE_CORRUPTED)) {
                recordCorruption(shardId);
            }
        }
    }

    private void recordCorruption(ShardId shardId) {
        String message =
                "The document index on node %s failed a checksum and is rebuilt. Remedy: check the node's disk."
                        .formatted(cluster.nodeId());
        context.recordEvent(shardId, Reason.of(ReplicatorError.DOCUMENT_INDEX_CORRUPTED, message));
    }

    private void deleteMember(ShardId shardId) {
        closeMember(shardId);
        context.raftHost().deleteLog(shardId.value());
        RocksStore.deleteDirectory(getDirectory(shardId));
        storedStreams.remove(shardId);
        LOG.info("Deleted the log and the document index of streamId={}.", shardId);
    }

    private void closeMember(ShardId shardId) {
        StreamMember member = members.remove(shardId);
        if (member != null) {
            member.close();
        }
    }

    private Path getDirectory(ShardId shardId) {
        return context.settings().directory().resolve(shardId.toString());
    }
}
