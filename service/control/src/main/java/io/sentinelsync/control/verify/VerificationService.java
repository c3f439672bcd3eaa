package io.sentinelsync.control.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rocksdb.RocksStore;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.source.Source;
import io.sentinelsync.storage.engine.RowPage;
import io.sentinelsync.storage.service.ReplicaVerifier;
import io.sentinelsync.stream.feed.Feeds;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one verification at a time in the background, and keeps the last report until the node stops. */
public final class VerificationService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VerificationService.class);

    /** The body of a request for a verification. */
    public record Options(boolean replicasOnly) {}

    private final ClusterClient cluster;
    private final EventLog events;
    private final Feeds feeds;
    private final Source source;
    private final String database;
    private final RocksResources resources;
    private final Path scratchDirectory;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(DaemonThreads.createFactory("verify"));

    @GuardedBy("this")
    private @Nullable Findings latest;

    /** {@code scratchDirectory} is created and deleted as needed. */
    public VerificationService(
            ClusterClient cluster,
            EventLog events,
            Feeds feeds,
            Source source,
            String database,
            RocksResources resources,
            Path scratchDirectory) {
        this.cluster = cluster;
        this.events = events;
        this.feeds = feeds;
        this.source = source;
        this.database = database;
        this.resources = resources;
        this.scratchDirectory = scratchDirectory;
        RocksStore.deleteDirectory(scratchDirectory);
    }

    /** Starts to compare the copies of {@code stream} with each other and, unless {@code replicasOnly}, with the source. */
    public synchronized VerificationReport startVerification(StreamRecord stream, boolean replicasOnly) {
        if (latest != null && latest.getReport().state() == VerificationReport.State.RUNNING) {
            throw new ServiceException(
                    VerificationError.VERIFICATION_RUNNING,
                    "node=%s is verifying streamId=%s. Remedy: wait, or use another node."
                            .formatted(cluster.nodeId(), latest.getReport().streamId()));
        }
        var findings = new Findings(stream.id());
        latest = findings;
        executor.execute(() -> runVerification(stream, replicasOnly, findings));
        return findings.getReport();
    }

    public synchronized Optional<VerificationReport> findReport(String id) {
        return Optional.ofNullable(latest)
                .map(Findings::getReport)
                .filter(report -> report.id().equals(id));
    }

    @Override
    public void close() {
        executor.shutdownNow();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofSeconds(10))) {
            LOG.warn("The running verification has not stopped after 10 s");
        }
    }

    private void runVerification(StreamRecord stream, boolean replicasOnly, Findings findings) {
        try (var workers = new VerificationWorkers()) {
            if (replicasOnly) {
                compareReplicas(stream, findings, workers, row -> {});
            } else {
                compareWithSource(stream, findings, workers);
            }
            findings.markFinished(null);
        } catch (InterruptedException | RuntimeException e) {
            LOG.warn("The verification of streamId={} failed", stream.id(), e);
            findings.markFinished(ServiceException.from(e).getMessage());
        }
        VerificationReport report = findings.getReport();
        if (report.differenceCount() > 0) {
            events.recordEvent(
                    VerificationError.VERIFICATION_FOUND_DIFFERENCES,
                    stream.id(),
                    "differenceCount=%d, first: %s"
                            .formatted(
                                    report.differenceCount(),
                                    report.differences().get(0)));
        }
    }

    private void compareWithSource(StreamRecord stream, Findings findings, VerificationWorkers workers)
            throws InterruptedException {
        SyncRules rules = stream.compileRules(stream.getLatestRules(), database);
        try (var matcher = new RowMatcher(new DiskRowRecords(resources, scratchDirectory));
                var comparison = new SourceComparison(source, feeds, stream, matcher)) {
            var verification = new SourceVerification(source, stream.id(), rules, matcher, comparison, workers);
            verification.scanSource(findings::addSourceDocuments);
            compareReplicas(stream, findings, workers, row -> {
                if (rules.fillsBucket(row.bucket())) {
                    matcher.addStoredRow(row.bucket(), row.key().encode(), row.dataHash());
                }
            });
            findings.addChangedRows(verification.reportDifferences(findings::addDifference));
        }
    }

    private void compareReplicas(
            StreamRecord stream, Findings findings, VerificationWorkers workers, Consumer<RowPage.Row> rowConsumer)
            throws InterruptedException {
        var listener = new ReplicaVerifier.Listener() {
            @Override
            public void onRows(List<RowPage.Row> rows) {
                rows.forEach(rowConsumer);
                findings.addStoredRows(rows.size());
            }

            @Override
            public void onDifference(String description) {
                findings.addDifference(description);
            }

            @Override
            public void onUnverifiedCopy(NodeId nodeId, int partition) {
                findings.addUnverifiedCopy(nodeId);
            }
        };
        Map<ShardId, ReplicaVerifier> verifiers =
                Maps.toMap(stream.listShards(), shardId -> new ReplicaVerifier(cluster, feeds, shardId, listener));
        VerificationWorkers.awaitTasks(workers.submitTasks(
                IntStream.range(0, Buckets.PARTITION_COUNT).boxed().toList(),
                partition -> requireNonNull(verifiers.get(stream.getShard(partition)))
                        .verifyPartition(partition)));
    }
}
