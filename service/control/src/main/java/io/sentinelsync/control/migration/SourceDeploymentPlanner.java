package io.sentinelsync.control.migration;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.DeploymentPlan.Estimate;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.DeploymentPlanner.Decision;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ShardStatuses;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.replicator.protocol.DisputedKeys;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.plan.PrefixMatcher;
import io.sentinelsync.rules.plan.StagedChange;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** Plans deployments from the documents of the source and the stream's stored rows. Thread-safe. */
public final class SourceDeploymentPlanner implements DeploymentPlanner {

    /**
     * At 9 s for each GB, this scan takes a fifth of the 2 s that confirmations may wait; see
     * journal/rules/rules-in-place.md.
     */
    private static final long MAX_SCAN_BYTES = 40 << 20;

    /** A smaller document costs a scan about as much as one of this size. */
    private static final long MIN_DOCUMENT_COST_BYTES = 1 << 10;

    private static final long ROW_COST_BYTES = 256;
    private static final long COLLECTION_COST_BYTES = 256 << 10;
    private static final int SAMPLE_DOCUMENT_COUNT = 100;
    private static final int CHUNK_DOCUMENT_COUNT = 5000;
    private static final int MAX_REVISION_STEP = 1 << 16;

    /** Outlasts an election in the source or the stream, which must not turn a small change into a migration. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

    /** Spans several log entries of a busy stream. */
    private static final Duration RATE_SAMPLE_DURATION = Duration.ofMillis(500);

    /** The size of a collection, extrapolated from its first documents. */
    private record CollectionSize(long documentCount, long sourceBytes, long clientBytes) {
        CollectionSize addSize(CollectionSize other) {
            return new CollectionSize(
                    documentCount + other.documentCount,
                    sourceBytes + other.sourceBytes,
                    clientBytes + other.clientBytes);
        }
    }

    private final ClusterClient cluster;
    private final Source source;
    private final Feeds feeds;
    private final BucketReader storage;
    private final ClusterResources resources;
    private final String database;
    private final long maxScanBytes;

    /** {@code scanBytesPerSecond} is the operator's limit on scans, or 0 for none. */
    public SourceDeploymentPlanner(
            ClusterClient cluster,
            Source source,
            Feeds feeds,
            BucketReader storage,
            ClusterResources resources,
            String database,
            long scanBytesPerSecond) {
        this.cluster = cluster;
        this.source = source;
        this.feeds = feeds;
        this.storage = storage;
        this.resources = resources;
        this.database = database;
        maxScanBytes = scanBytesPerSecond == 0 ? MAX_SCAN_BYTES : Math.min(MAX_SCAN_BYTES, scanBytesPerSecond);
    }

    @Override
    public Decision planChange(StreamRecord active, String rulesText, boolean acceptsRowLoss, boolean isDryRun) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                return planChangeOnce(active, rulesText, acceptsRowLoss, isDryRun, deadlineNanos);
            } catch (ServiceException | CompletionException e) {
                if (SourceException.hasKind(e, SourceException.Kind.MISCONFIGURED)
                        || System.nanoTime() - deadlineNanos >= 0) {
                    String reason = "A change in place cannot be planned: "
                            + ServiceException.from(e).getMessage();
                    return new Decision(decideMigration(reason).plan(), null, true);
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            }
        }
    }

    @Override
    public void checkOtherDatabase(String otherDatabase) {
        OtherDatabases.checkSource(source, otherDatabase);
    }

    @Override
    public @Nullable Estimate estimateNewStream(@Nullable StreamRecord active, String rulesText) {
        CompiledRules after = RulesCompiler.compileRules(rulesText, "rules", database);
        CompiledRules before = active == null
                ? new CompiledRules(
                        new Plan(List.of(), List.of(), after.getPlan().transcoder()), List.of())
                : active.compileRules(active.getLatestRules(), database);
        try {
            ChangeScope scope = createScope(before, after);
            CollectionSize size = estimateSize(
                    scope.collections().stream().filter(after::readsCollection).toList(), after);
            return scope.createEstimate(true, size.sourceBytes(), size.clientBytes());
        } catch (ServiceException e) {
            return null;
        }
    }

    @Override
    public double measureWriteRate(StreamRecord active) {
        var replicator = new ReplicatorClient(cluster);
        StreamStatus first = replicator.getStatuses(active).join().mergeStatuses();
        // A stream that is catching up applies changes faster than the source writes them.
        if (first.state() != StreamState.STREAMING || first.lagMillis() > StreamStatus.MAX_HEALTHY_LAG_MILLIS) {
            return 0;
        }
        long startNanos = System.nanoTime();
        Uninterruptibles.sleepUninterruptibly(RATE_SAMPLE_DURATION);
        StreamStatus second = replicator.getStatuses(active).join().mergeStatuses();
        return Math.max(0, second.counters().changeCount() - first.counters().changeCount())
                * 1e9
                / (double) (System.nanoTime() - startNanos);
    }

    private Decision planChangeOnce(
            StreamRecord active, String rulesText, boolean acceptsRowLoss, boolean isDryRun, long deadlineNanos) {
        if (active.getLatestRules().getLastReservedRevision() > Integer.MAX_VALUE - MAX_REVISION_STEP - 2) {
            return decideMigration("The stream has used up its revision numbers, and a new stream starts at 0.");
        }
        var replicator = new ReplicatorClient(cluster);
        ShardStatuses statuses = replicator.getStatuses(active).join();
        // The wait after a plain drop lasts for seconds, and must not hold the deployment.
        while (!acceptsRowLoss && statuses.isWaitingForReload() && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
            statuses = replicator.getStatuses(active).join();
        }
        StreamStatus status = statuses.mergeStatuses();
        // That includes a pause, during which the source can be half loaded, so that the checks would compare nothing.
        if (status.state() == StreamState.STALLED) {
            throw new ServiceException(ReplicatorError.STREAM_STALLED, "The stream is stalled. " + status.reason());
        }
        if (status.checkpointId() == 0) {
            return decideMigration("The stream has not completed its first snapshot.");
        }
        CommonHead head = feeds.readLatestHead(active).join();
        StreamRules next = createRevision(active, rulesText, false);
        // The holds compare with what clients have, which precedes the latest rules while another change is in
        // progress.
        StreamRules published = active.findRevision(head.rules().published()).orElse(active.getLatestRules());
        ChangeScope scope = createScope(active.compileRules(published, database), active.compileRules(next, database));
        List<String> collections = scope.listScannedCollections();

        var cost = new ScanCost();
        for (String collection : listScannedCollections(active, scope)) {
            CollectionSize size = estimateSize(collection, scope.after());
            cost.addCollection();
            cost.addDocuments(size.documentCount(), size.sourceBytes());
            if (cost.isExcessive(0)) {
                return planStaging(active, rulesText, collection, status, isDryRun);
            }
        }
        // The statistics of a collection can be wrong, so the read has the same limit.
        cost = new ScanCost();
        var preview = new ChangePreview(scope);
        for (String collection : collections) {
            if (!previewCollection(active.id(), collection, preview, cost)) {
                return planStaging(active, rulesText, collection, status, isDryRun);
            }
        }
        List<String> holdReasons = acceptsRowLoss
                ? List.of()
                : preview.listHoldReasons(
                        new UserSampler(cluster).sampleConnectedOrRecentUsers(active.ruleSet()),
                        new StoredBucketContents(storage, () -> ReadPoint.atCheckpoint(head)),
                        () -> replicator.estimateRowCounts(active.id()).join());
        if (!acceptsRowLoss && !collections.isEmpty() && statuses.isWaitingForReload()) {
            holdReasons = List.of(
                    "The source is reloading a dropped collection, so the checks cannot show which rows clients would lose. Deploy the rules again after the reload.");
        }
        if (!isDryRun && holdReasons.isEmpty()) {
            enablePostImages(scope.after());
        }
        return new Decision(
                new DeploymentPlan(
                        Method.IN_PLACE,
                        collections.isEmpty()
                                ? "No document gets other rows, so nothing is scanned."
                                : "The change is small: it scans only collections=%s.".formatted(collections),
                        scope.createEstimate(false, cost.sourceBytes, preview.getSendBytes()),
                        holdReasons.isEmpty() ? null : RuleSetMessages.formatHold(active.ruleSet(), holdReasons)),
                next);
    }

    /**
     * Returns the collections that the leaders can have to scan. Each compares the new rules with its own revision, which can be any
     * that {@code active} lists, and so can follow the published one of {@code scope}.
     */
    private Set<String> listScannedCollections(StreamRecord active, ChangeScope scope) {
        Set<String> collections = new TreeSet<>(scope.listScannedCollections());
        if (active.listRules().size() > 1) {
            for (StreamRules rules : active.listRules()) {
                collections.addAll(createScope(active.compileRules(rules, database), scope.after())
                        .listScannedCollections());
            }
        }
        return collections;
    }

    /** Plans a change whose scan of {@code largeCollection} is too large to wait for. */
    private Decision planStaging(
            StreamRecord active, String rulesText, String largeCollection, StreamStatus status, boolean isDryRun) {

        StreamRules next = createRevision(active, rulesText, true);
        ChangeScope scope = createScope(
                active.compileRules(active.getLatestRules(), database), active.compileRules(next, database));
        var change = new StagedChange(scope.before().getPlan(), scope.after().getPlan());
        RevisionLayout layout = RevisionLayout.fromRules(scope.before(), scope.after());
        List<String> sharedCollections =
                scope.collections().stream().filter(layout::sharesCollection).toList();
        Optional<String> obstacle =
                findStagingObstacle(active, status, sharedCollections).or(change::findObstacle);
        if (obstacle.isPresent()) {
            return decideMigration(
                    "The scan of collection=%s is too large for a change in place. It cannot be staged, because %s."
                            .formatted(largeCollection, obstacle.get()));
        }
        List<String> collections = scope.collections().stream()
                .filter(collection -> layout.needsScan(collection, active.shardCount()))
                .toList();
        var additions = new CompiledRules(change.getAdditions(), List.of());
        CollectionSize size = estimateSize(collections, additions);
        Optional<String> shortage = StagingCosts.findDiskShortage(resources.listDisks(), size.clientBytes());
        if (!isDryRun) {
            enablePostImages(scope.after());
        }
        String reason =
                "The stream scans collections=%s in the background, while it serves and confirms as before. All clients then switch in one checkpoint, and download only the new buckets."
                                .formatted(collections)
                        + StagingCosts.formatPaceAdvice(
                                resources.countConnections(active.id()),
                                () -> (double) size.clientBytes()
                                        / Math.max(
                                                1,
                                                estimateSize(scope.collections(), scope.after())
                                                        .clientBytes()));
        return new Decision(
                new DeploymentPlan(
                        Method.STAGED,
                        reason,
                        scope.createEstimate(false, size.sourceBytes(), size.clientBytes()),
                        shortage.map(problem -> RuleSetMessages.formatHold(active.ruleSet(), List.of(problem)))
                                .orElse(null)),
                next);
    }

    /** The switch reads the rejected documents of {@code sharedCollections} again, and no others. */
    private Optional<String> findStagingObstacle(
            StreamRecord active, StreamStatus status, List<String> sharedCollections) {
        MetadataView metadata = cluster.metadata().getView();
        if (!metadata.isEnabled(FeatureLevel.LEVEL_6)) {
            return Optional.of("nodes of release 0.5.0 cannot stage rules");
        }
        if (RulesHold.findActive(metadata, active.ruleSet()).isPresent()) {
            return Optional.of("the rule set is held after a restore");
        }
        long rejectedCount = status.rejectedDocumentCount();
        if (rejectedCount > DisputedKeys.MAX_COUNT && metadata.isEnabled(FeatureLevel.LEVEL_7)) {
            rejectedCount = new ReplicatorClient(cluster)
                    .countRejections(active.id(), sharedCollections)
                    .join();
        }
        return rejectedCount > DisputedKeys.MAX_COUNT
                ? Optional.of("the switch could have to read over %d rejected documents of collections=%s again"
                        .formatted(DisputedKeys.MAX_COUNT, sharedCollections))
                : Optional.empty();
    }

    private StreamRules createRevision(StreamRecord active, String rulesText, boolean isStaged) {
        StreamRules latest = active.getLatestRules();
        var random = new SecureRandom();
        // A restore of the metadata can lose a revision that a log or a gateway still names.
        // A random step keeps the next revision from taking its number. The number below a staged revision's is that of
        // its staging.
        int revision =
                Math.addExact(latest.getLastReservedRevision(), (isStaged ? 2 : 1) + random.nextInt(MAX_REVISION_STEP));
        Plan previous = active.compileRules(latest, database).getPlan();
        Plan next = RulesCompiler.compileRules(rulesText, active.ruleSet(), database)
                .getPlan();
        return new StreamRules(
                StreamId.generate(random),
                revision,
                latest.version() + 1,
                rulesText,
                isStaged
                        ? PrefixMatcher.matchIdenticalPrefixes(previous, next, revision)
                        : PrefixMatcher.matchPrefixes(
                                previous,
                                next,
                                revision,
                                !active.mayServeUncheckedHistory(
                                        cluster.metadata().getView())));
    }

    /** Fails if the source cannot replicate a collection, which would stall the stream that serves the clients. */
    private ChangeScope createScope(CompiledRules before, CompiledRules after) {
        Set<String> collections = new TreeSet<>(
                source.checkCollections(CollectionFilter.unite(List.of(createFilter(before), createFilter(after)))));
        collections.addAll(before.getCollectionNames());
        collections.addAll(after.getCollectionNames());
        return new ChangeScope(before, after, collections);
    }

    /** The stream would do this itself, but confirmations would then wait for the lock on the collection. */
    private void enablePostImages(SyncRules rules) {
        ServiceException timeout = source.listCollections(createFilter(rules)).postImageTimeout();
        if (timeout != null) {
            throw timeout;
        }
    }

    private CollectionSize estimateSize(Collection<String> collections, SyncRules rules) {
        return collections.stream()
                .map(collection -> estimateSize(collection, rules))
                .reduce(new CollectionSize(0, 0, 0), CollectionSize::addSize);
    }

    private CollectionSize estimateSize(String collection, SyncRules rules) {
        Chunk sample = source.readChunk(
                SourceReader.READER_ID.getStreamId(),
                collection,
                KeyRange.ALL,
                new BsonDocument(),
                SAMPLE_DOCUMENT_COUNT);
        int sampleCount = sample.documents().size();
        long documentCount = sample.remainingRange() == null
                ? sampleCount
                : Math.max(sampleCount, source.estimateDocumentCount(collection));
        long clientBytes = sample.documents().stream()
                .mapToLong(scanned -> ChangePreview.countClientBytes(
                        ChangePreview.evaluateDocument(rules, collection, scanned.document())))
                .sum();
        double factor = (double) documentCount / Math.max(1, sampleCount);
        return new CollectionSize(
                documentCount, (long) (factor * (double) sample.countBytes()), (long) (factor * (double) clientBytes));
    }

    /** Returns false as soon as the scan is too large for a change in place. */
    private boolean previewCollection(StreamId streamId, String collection, ChangePreview preview, ScanCost cost) {
        for (KeyRange range = KeyRange.ALL; range != null; ) {
            Chunk chunk = source.readChunk(streamId, collection, range, new BsonDocument(), CHUNK_DOCUMENT_COUNT);
            for (Chunk.ScannedDocument scanned : chunk.documents()) {
                preview.addDocument(collection, scanned.document());
                cost.addDocuments(1, scanned.document().length());
                if (cost.isExcessive(Math.max(preview.getSendBytes(), preview.getRowCount() * ROW_COST_BYTES))) {
                    return false;
                }
            }
            range = chunk.remainingRange();
        }
        return true;
    }

    private static CollectionFilter createFilter(SyncRules rules) {
        return CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes());
    }

    private static Decision decideMigration(String reason) {
        return new Decision(new DeploymentPlan(Method.MIGRATION, reason, null, null), null);
    }

    /** The work of a scan, as the bytes that the same time would scan in large documents. */
    private final class ScanCost {
        long sourceBytes;
        long costBytes;

        void addCollection() {
            costBytes += COLLECTION_COST_BYTES;
        }

        void addDocuments(long documentCount, long bytes) {
            sourceBytes += bytes;
            costBytes += Math.max(bytes, documentCount * MIN_DOCUMENT_COST_BYTES);
        }

        /** {@code rowBytes} is the work for the rows, which exceeds that for the documents if these are in many buckets. */
        boolean isExcessive(long rowBytes) {
            return sourceBytes > maxScanBytes || Math.max(costBytes, rowBytes) > MAX_SCAN_BYTES;
        }
    }
}
