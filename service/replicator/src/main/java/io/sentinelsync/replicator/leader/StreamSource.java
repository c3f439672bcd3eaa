package io.sentinelsync.replicator.leader;

import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.IngestService;
import io.sentinelsync.ingest.protocol.CursorRouter;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.CollectionPoll;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.replicator.protocol.StreamEvent;
import io.sentinelsync.replicator.scan.CollectionSplitter;
import io.sentinelsync.replicator.scan.ScanClient;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.compression.RowCompressor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The source as one stream's rules see it. Thread-safe; every method can block. */
public final class StreamSource {
    private final StreamId streamId;
    private final Source source;
    private final IngestService ingest;
    private final CollectionSplitter splitter;
    private final CollectionFilter filter;
    private final DocumentEvaluator evaluator;

    public StreamSource(ReplicatorContext context, StreamRecord stream) {
        streamId = stream.id();
        source = context.source();
        ingest = context.ingest();
        splitter = context.scans().getSplitter();
        SyncRules rules = RulesCompiler.compileRules(
                stream.checkBucketFormat().rulesText(),
                stream.ruleSet(),
                context.settings().database());
        filter = CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes())
                .withDocumentFilters(rules::getScanFilter);
        Metadata metadata = context.cluster().getMetadata();
        evaluator = new DocumentEvaluator(
                        rules::evaluateDocument,
                        () -> SentinelEpoch.readFrom(metadata.getSnapshot()),
                        () -> SentinelEpoch.readFrom(metadata.readLatest().join()))
                .withCompression(new RowCompressor(
                        streamId, metadata, context.resources().getBlockingPool())::compressRow);
    }

    CursorRouter createRouter() {
        return ingest.createRouter(streamId, filter);
    }

    List<StreamEvent> evaluateEvents(List<ChangeEvent> events) {
        return evaluator.evaluateEvents(events);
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
