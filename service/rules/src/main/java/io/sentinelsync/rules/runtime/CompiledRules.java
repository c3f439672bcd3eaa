package io.sentinelsync.rules.runtime;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.Diagnostic;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.CollectionPattern;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The executable form of a {@link Plan}. */
public final class CompiledRules implements SyncRules {
    /** The result of {@link #computeShardMask} that excludes no shard. */
    public static final long ALL_SHARDS = -1;

    private final Plan plan;
    private final List<Diagnostic> warnings;
    private final RequestResolver resolver;
    private final Set<String> prefixes;
    private final Map<String, CollectionEvaluator> evaluatorsByName = new LinkedHashMap<>();
    /** In descending order, so the first prefix that matches a name is the longest. */
    private final Map<String, CollectionEvaluator> evaluatorsByPrefix = new TreeMap<>(Comparator.reverseOrder());

    public CompiledRules(Plan plan, List<Diagnostic> warnings) {
        this.plan = plan;
        this.warnings = List.copyOf(warnings);
        resolver = new RequestResolver(plan.definitions());
        prefixes = plan.sources().stream().map(BucketSource::prefix).collect(ImmutableSet.toImmutableSet());
        for (BucketSource source : plan.sources()) {
            CollectionPattern pattern = source.query().collections();
            (pattern.isPrefix() ? evaluatorsByPrefix : evaluatorsByName)
                    .computeIfAbsent(pattern.name(), name -> createEvaluator(pattern));
        }
    }

    public Plan getPlan() {
        return plan;
    }

    /** See {@link Plan#renamePrefixes}. */
    public CompiledRules renamePrefixes(Map<String, String> renames) {
        return renames.isEmpty() ? this : new CompiledRules(plan.renamePrefixes(renames), warnings);
    }

    public Stream<BucketSource> streamSources(String collection) {
        return plan.sources().stream()
                .filter(source -> source.query().collections().matchesCollection(collection));
    }

    @Override
    public List<Diagnostic> getWarnings() {
        return warnings;
    }

    @Override
    public String getFingerprint() {
        return plan.computeFingerprint();
    }

    @Override
    public Set<String> getCollectionNames() {
        return ImmutableSet.copyOf(evaluatorsByName.keySet());
    }

    @Override
    public Set<String> getCollectionPrefixes() {
        return ImmutableSet.copyOf(evaluatorsByPrefix.keySet());
    }

    @Override
    public Set<OutputTable> getOutputTables() {
        return plan.sources().stream()
                .map(BucketSource::query)
                .filter(query -> !query.getTablePattern().isPrefix())
                .map(query -> new OutputTable(query.getTablePattern().name(), query.projection() == null))
                .collect(ImmutableSet.toImmutableSet());
    }

    @Override
    public boolean namesTable(OutputTable table) {
        return plan.sources().stream().map(BucketSource::query).anyMatch(query -> query.canFillTable(table));
    }

    @Override
    public boolean mayContainTable(String bucket, String table) {
        return plan.sources().stream()
                .anyMatch(source -> bucket.startsWith(source.prefix() + "[")
                        && source.query().getTablePattern().matchesCollection(table));
    }

    @Override
    public boolean fillsBucket(String bucket) {
        return !bucket.isEmpty() && prefixes.contains(SyncRules.getBucketPrefix(bucket));
    }

    @Override
    public boolean readsCollection(String collection) {
        return findEvaluator(collection) != null;
    }

    @Override
    public BsonDocument getScanFilter(String collection) {
        return ScanFilters.uniteFilters(streamSources(collection)
                .map(source -> ScanFilters.translateConjunction(
                        source.query().selection().filters()))
                .toList());
    }

    @Override
    public List<BucketRow> evaluateDocument(String collection, Bytes bson) {
        CollectionEvaluator evaluator = findEvaluator(collection);
        return evaluator == null ? List.of() : evaluator.evaluateDocument(collection, bson);
    }

    @Override
    public boolean mayYieldRows(String collection, Bytes bson) {
        CollectionEvaluator evaluator = findEvaluator(collection);
        return evaluator != null && evaluator.mayYieldRows(collection, bson);
    }

    /**
     * Returns a mask whose bit {@code i} is 0 only if the document has no row in shard {@code i} of {@code shardCount}. It encodes
     * no row, so a document whose projection fails has the mask of its buckets. The mask of a rejected document is never 0.
     */
    public long computeShardMask(String collection, Bytes bson, int shardCount) {
        if (shardCount == 1) {
            return mayYieldRows(collection, bson) ? 1 : 0;
        }
        CollectionEvaluator evaluator = findEvaluator(collection);
        return evaluator == null ? 0 : evaluator.computeShardMask(collection, bson, shardCount);
    }

    @Override
    public BucketResolution resolveBuckets(RequestContext request, LookupSource lookups) {
        return resolver.resolveBuckets(request, lookups);
    }

    /** Combines the queries that apply to every collection of {@code pattern}. */
    private CollectionEvaluator createEvaluator(CollectionPattern pattern) {
        List<BucketSource> sources = streamSources(pattern.name())
                .filter(source ->
                        !pattern.isPrefix() || source.query().collections().isPrefix())
                .toList();
        return new CollectionEvaluator(sources, plan.transcoder());
    }

    private @Nullable CollectionEvaluator findEvaluator(String collection) {
        CollectionEvaluator evaluator = evaluatorsByName.get(collection);
        if (evaluator != null) {
            return evaluator;
        }
        for (Map.Entry<String, CollectionEvaluator> entry : evaluatorsByPrefix.entrySet()) {
            if (CollectionNames.hasPrefix(collection, entry.getKey())) {
                return entry.getValue();
            }
        }
        return null;
    }
}
