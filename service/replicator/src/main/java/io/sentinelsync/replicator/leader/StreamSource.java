package io.sentinelsync.replicator.leader;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.CollectionPoll;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.RevisionLayout;
import io.sentinelsync.replicator.protocol.RulesChange;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.scan.CollectionSplitter;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.PlanDifference;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.compression.RowCompressor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The source as one revision of a stream's rules sees it. Thread-safe; every method can block. */
public final class StreamSource {
    private final ShardId shardId;
    private final StreamRules streamRules;
    private final RevisionLayout layout;
    private final String database;
    private final Source source;
    private final IngestService ingest;
    private final CollectionSplitter splitter;

    /** The collections of the served rules. */
    private final CollectionFilter filter;

    /** The collections and documents of the served and the staged rules. */
    private final CollectionFilter cursorFilter;

    private final DocumentEvaluator evaluator;

    public StreamSource(
            ReplicatorContext context,
            StreamRecord stream,
            ShardId shardId,
            StreamRules streamRules,
            BooleanSupplier isRecoveryUnverified) {
        this.streamRules = streamRules;
        database = context.settings().database();
        this.shardId = shardId;
        source = context.source();
        ingest = context.ingest();
        splitter = context.scans().getSplitter();
        layout = RevisionLayout.fromRules(stream, streamRules, database);
        filter = createFilter(stream.compileRules(streamRules, database));
        cursorFilter = layout.isStaging()
                ? createFilter(stream.compileSelection(streamRules, database)).withRequired(filter)
                : filter;
        Metadata metadata = context.cluster().metadata();
        evaluator = DocumentEvaluator.createForRevision(
                        stream,
                        streamRules,
                        database,
                        () -> SentinelEpoch.readFrom(metadata.getView()),
                        () -> SentinelEpoch.readFrom(metadata.readLatest().join()))
                .withShard(shardId)
                .withEpochExtension((event, latest) -> isRecoveryUnverified.getAsBoolean()
                        ? context.sentinel().adoptLostCounters(event).join()
                        : latest)
                .withCompression(new RowCompressor(
                        shardId.getStreamId(), metadata, context.resources().getBlockingPool())::compressRow);
    }

    private static CollectionFilter createFilter(SyncRules rules) {
        return CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes())
                .withDocumentFilters(rules::getScanFilter);
    }

    RevisionLayout getLayout() {
        return layout;
    }

    CollectionFilter getFilter() {
        return filter;
    }

    StreamRules getStreamRules() {
        return streamRules;
    }

    /** Returns the change from this object's rules to the latest ones of {@code stream}, unless those are no later. */
    Optional<RulesChange> findRulesChange(StreamRecord stream) {
        StreamRules latest = stream.getLatestRules();
        if (latest.revision() <= streamRules.revision()) {
            return Optional.empty();
        }
        Optional<StreamRules> switched = Optional.ofNullable(streamRules.staging())
                .flatMap(staging -> stream.findRules(staging.rules().id()));
        var difference = new PlanDifference(
                stream.compileRules(switched.orElse(streamRules), database).getPlan(),
                stream.compileRules(latest, database).getPlan());
        StreamRules.Staging staging = latest.staging();
        return Optional.of(new RulesChange(
                latest.revision(),
                latest.version(),
                difference::affectsCollection,
                switched.isPresent(),
                staging == null ? 0 : staging.rules().version()));
    }

    CursorRouter createRouter() {
        return ingest.createRouter(shardId, streamRules.id(), cursorFilter);
    }

    List<StreamEvent> evaluateEvents(List<ChangeEvent> events) {
        return evaluator.evaluateEvents(events);
    }

    CatalogCheck checkCatalog(Map<String, DocumentKey> keys) {
        return source.checkCatalog(filter, keys);
    }

    CollectionPoll pollCollections(Set<String> knownNames, ScanClient scans) {
        return createPoll(
                source.listCollections(filter), Set.of(), collection -> !knownNames.contains(collection), scans);
    }

    CollectionPoll pollStagedCollections(
            Map<String, DocumentKey> keys, Predicate<String> needsRanges, ScanClient scans) {
        CollectionFilter allCollections = cursorFilter.withRequired(null);
        CatalogCheck check = keys.isEmpty() ? null : source.checkCatalog(allCollections, keys);
        // A new leader sends keys until it knows the source. MongoDB needs none, and only a listing enables its
        // post-images.
        return check != null && check.listing().hasSilentChanges()
                ? createPoll(check.listing(), check.collectionsWithoutKey(), needsRanges, scans)
                : createPoll(source.listCollections(allCollections), Set.of(), needsRanges, scans);
    }

    private CollectionPoll createPoll(
            CollectionListing listing,
            Set<String> collectionsWithoutKey,
            Predicate<String> needsRanges,
            ScanClient scans) {
        List<PendingRange> ranges = new ArrayList<>();
        for (CollectionInfo collection : listing.collections()) {
            if (needsRanges.test(collection.name())) {
                ranges.addAll(splitter.splitCollection(collection, scans));
            }
        }
        return new CollectionPoll(
                SentinelDocument.parse(listing.sentinel()),
                listing.collections(),
                ranges,
                listing.hasSilentChanges(),
                listing.postImageTimeout(),
                collectionsWithoutKey);
    }
}
