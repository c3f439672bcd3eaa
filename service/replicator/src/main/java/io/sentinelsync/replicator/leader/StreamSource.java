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
import io.sentinelsync.replicator.protocol.RulesChange;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.scan.CollectionSplitter;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.rules.plan.PlanDifference;
import io.sentinelsync.rules.runtime.CompiledRules;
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

/** The source as one revision of a stream's rules sees it. Thread-safe; every method can block. */
public final class StreamSource {
    private final ShardId shardId;
    private final StreamRules streamRules;
    private final CompiledRules rules;
    private final String database;
    private final Source source;
    private final IngestService ingest;
    private final CollectionSplitter splitter;
    private final CollectionFilter filter;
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
        rules = stream.compileRules(streamRules, database);
        filter = CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes())
                .withDocumentFilters(rules::getScanFilter);
        Metadata metadata = context.cluster().metadata();
        evaluator = new DocumentEvaluator(
                        rules::evaluateDocument,
                        () -> SentinelEpoch.readFrom(metadata.getView()),
                        () -> SentinelEpoch.readFrom(metadata.readLatest().join()))
                .withShard(shardId)
                .withEpochExtension((event, latest) -> isRecoveryUnverified.getAsBoolean()
                        ? context.sentinel().adoptLostCounters(event).join()
                        : latest)
                .withCompression(new RowCompressor(
                        shardId.getStreamId(), metadata, context.resources().getBlockingPool())::compressRow);
    }

    CollectionFilter getFilter() {
        return filter;
    }

    StreamRules getStreamRules() {
        return streamRules;
    }

    /** Returns the change from this object's rules to the latest ones of {@code stream}, unless those are no later. */
    Optional<RulesChange> findRulesChange(StreamRecord stream) {
        return Optional.of(stream.getLatestRules())
                .filter(latest -> latest.revision() > streamRules.revision())
                .map(latest -> new RulesChange(
                        latest.revision(),
                        latest.version(),
                        new PlanDifference(
                                rules.getPlan(),
                                stream.compileRules(latest, database).getPlan())::affectsCollection));
    }

    CursorRouter createRouter() {
        return ingest.createRouter(shardId, streamRules.id(), filter);
    }

    List<StreamEvent> evaluateEvents(List<ChangeEvent> events) {
        return evaluator.evaluateEvents(events);
    }

    CatalogCheck checkCatalog(Map<String, DocumentKey> keys) {
        return source.checkCatalog(filter, keys);
    }

    CollectionPoll pollCollections(Set<String> knownNames, ScanClient scans) {
        CollectionListing listing = source.listCollections(filter);
        List<PendingRange> ranges = new ArrayList<>();
        for (CollectionInfo collection : listing.collections()) {
            if (!knownNames.contains(collection.name())) {
                ranges.addAll(splitter.splitCollection(collection, scans));
            }
        }
        return new CollectionPoll(
                SentinelDocument.parse(listing.sentinel()),
                listing.collections(),
                ranges,
                listing.hasSilentChanges(),
                listing.postImageTimeout());
    }
}
