package io.sentinelsync.replicator.service;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.node.ClusterNode;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.ingest.IngestSettings;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.service.SentinelService;
import io.sentinelsync.sentinel.service.SentinelSettings;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.source.mongo.MongoSource;
import io.sentinelsync.stream.feed.FeedClient;
import io.sentinelsync.stream.feed.FeedServer;
import io.sentinelsync.stream.feed.StorageProgress;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** The replicator of one test node and the services that it needs, with a source connection that can be cut. */
final class ReplicatorNode implements AutoCloseable {
    /** These send nothing to the source. */
    private static final Set<String> LOCAL_METHODS = Set.of("getConnectionGeneration", "getClockOffset", "isSharded");

    final ClusterNode member;
    final ReplicatorSettings settings;

    private final Source source;
    private final SentinelService sentinel;
    private final IngestService ingest;
    private final FeedServer feedServer;
    private final RocksResources rocksResources = new RocksResources(32 << 20);
    private final ReplicatorService replicator;

    final FeedClient feeds;
    volatile boolean isSourceReachable = true;

    /** How often this node has opened a cursor as one of the first two spools. A stand-in's cursors do not count. */
    final AtomicInteger readerOpenCount = new AtomicInteger();

    /** Models a leader that stops between the commit of an entry and the recording of its event. */
    volatile boolean discardsEvents;

    ReplicatorNode(ClusterNode member, String sourceUri, ReplicatorSettings settings) {
        this.member = member;
        ClusterClient cluster = member.getClient();
        var meters = new SimpleMeterRegistry();
        TraceLog trace = member.getTraceLog();
        this.settings = settings;
        source = MongoSource.connect(SourceSettings.createDefault(sourceUri, settings.database()));
        Source interruptibleSource = Reflection.newProxy(Source.class, (proxy, method, arguments) -> {
            if (!isSourceReachable && !LOCAL_METHODS.contains(method.getName())) {
                if (method.getName().equals("isReachable")) {
                    return false;
                }
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The test has cut the connection.");
            }
            try {
                if (method.getName().equals("openSharedCursor") && (int) arguments[1] < 2) {
                    readerOpenCount.incrementAndGet();
                }
                Object result = method.invoke(source, arguments);
                return result instanceof ChangeCursor cursor ? new InterruptibleCursor(cursor) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        sentinel = SentinelService.start(
                cluster,
                member.getEventLog(),
                meters,
                trace,
                interruptibleSource,
                new SourceAddress(List.of("source"), settings.database()),
                (shardId, maxCount) -> maxCount,
                SentinelSettings.createDefault());
        ingest = new IngestService(
                cluster,
                member.getEventLog(),
                meters,
                trace,
                member::reportFatalError,
                interruptibleSource,
                sentinel,
                IngestSettings.createDefault(
                        settings.directory().resolveSibling(settings.directory().getFileName() + "-spool"),
                        settings.database()),
                settings.getSpoolSettings());
        feedServer = FeedServer.start(cluster, member.getRaftHost(), meters);
        feeds = FeedClient.start(cluster, member.getRaftHost(), meters, trace);
        EventLog lossyLog = new EventLog() {
            @Override
            public void recordEvent(ErrorCode code, StreamId streamId, String message) {
                if (!discardsEvents) {
                    member.getEventLog().recordEvent(code, streamId, message);
                }
            }

            @Override
            public CompletableFuture<?> flushEvents() {
                return discardsEvents
                        ? new CompletableFuture<>()
                        : member.getEventLog().flushEvents();
            }
        };
        replicator = ReplicatorService.start(
                cluster,
                member.getRaftHost(),
                lossyLog,
                meters,
                trace,
                member.getDiskBudget(),
                member.getBackgroundBudget(),
                member::reportFatalError,
                interruptibleSource,
                ingest,
                sentinel,
                feedServer,
                rocksResources,
                settings);
    }

    /** Reports as a storage node that has all partitions, has applied {@code appliedIndex} and has flushed nothing. */
    void reportAppliedIndex(ShardId shardId, long appliedIndex) {
        var partitions = new BitSet();
        partitions.set(0, Buckets.PARTITION_COUNT);
        feeds.reportProgress(shardId, new StorageProgress(0, appliedIndex, partitions));
    }

    @Override
    public void close() {
        replicator.close();
        feeds.close();
        feedServer.close();
        ingest.close();
        sentinel.close();
        source.close();
        rocksResources.close();
    }

    private final class InterruptibleCursor implements ChangeCursor {
        private final ChangeCursor cursor;

        InterruptibleCursor(ChangeCursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public List<ChangeEvent> fetchBatch(long targetBytes) {
            if (!isSourceReachable) {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The test has cut the connection.");
            }
            return cursor.fetchBatch(targetBytes);
        }

        @Override
        public boolean hasAdvanced() {
            return cursor.hasAdvanced();
        }

        @Override
        public void close() {
            cursor.close();
        }
    }
}
