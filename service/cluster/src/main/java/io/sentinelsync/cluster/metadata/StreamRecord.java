package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSortedMap;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.plan.StagedChange;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a rule set. Deleting the record frees the stream's log and storage on every node.
 *
 * @param version the version of {@code rulesText}, which are the latest rules
 * @param bucketFormatVersion how bucket names derive from the rules, which every node compiles by itself
 * @param history null until a deployment changes the stream in place or is held
 * @param tokenPolicies by revision, the policy for which those rules were deployed, if the rule set's policy has since
 *     changed for other rules. A token must satisfy both. Null if there is none
 * @param shardCount fixed for the stream's life. It is stored only if it exceeds 1, which requires feature level 6
 */
public record StreamRecord(
        StreamId id,
        String ruleSet,
        int version,
        String rulesText,
        boolean sealRequested,
        int bucketFormatVersion,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RulesHistory history,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, TokenPolicy> tokenPolicies,

        @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = SingleShardFilter.class)
        int shardCount) {
    public static final MetadataTable<StreamRecord> TABLE = new MetadataTable<>("streams", StreamRecord.class);

    private static final int BUCKET_FORMAT_VERSION = 1;

    private record CompilerInput(String text, Map<String, String> renamedPrefixes, String database) {}

    /** Makes Jackson omit a count of 1, so that such a record keeps the encoding of earlier releases. */
    static final class SingleShardFilter {
        @Override
        public boolean equals(Object count) {
            return count instanceof Integer value && value == 1;
        }

        @Override
        public int hashCode() {
            return 1;
        }
    }

    /** The only cache of compiled rules. Its key is the compiler's whole input, so no entry can be stale. */
    private static final Cache<CompilerInput, CompiledRules> COMPILED_RULES =
            CacheBuilder.newBuilder().maximumSize(128).softValues().build();

    public StreamRecord {
        // The field is absent in the earliest records.
        bucketFormatVersion = Math.max(1, bucketFormatVersion);
        shardCount = Math.max(1, shardCount);
        tokenPolicies =
                tokenPolicies == null || tokenPolicies.isEmpty() ? null : ImmutableSortedMap.copyOf(tokenPolicies);
    }

    /** Creates a stream with this release's bucket names. */
    public StreamRecord(StreamId id, String ruleSet, int version, String rulesText, boolean sealRequested) {
        this(id, ruleSet, version, rulesText, sealRequested, BUCKET_FORMAT_VERSION, null, null, 1);
    }

    /** Returns the stream of {@code shardId}, unless it was deleted or has no such shard. */
    public static Optional<StreamRecord> findByShard(MetadataView metadata, ShardId shardId) {
        return metadata.get(TABLE.getKey(shardId.getStreamId()))
                .filter(stream -> stream.shardCount == shardId.getCount());
    }

    /** Returns the shards of {@code streamId}. A stream that {@code metadata} lacks counts as one shard. */
    public static List<ShardId> listShards(MetadataView metadata, StreamId streamId) {
        return metadata.get(TABLE.getKey(streamId))
                .map(stream -> stream.listShards())
                .orElseGet(() -> List.of(ShardId.of(streamId, 0, 1)));
    }

    /** Returns the shards of all streams. */
    public static List<ShardId> listAllShards(MetadataView metadata) {
        return metadata.list(TABLE).stream()
                .flatMap(stream -> stream.listShards().stream())
                .toList();
    }

    /** Returns the stream that has a revision with {@code rulesId}. */
    public static Optional<StreamRecord> findByRulesId(MetadataView metadata, StreamId rulesId) {
        return metadata.list(TABLE).stream()
                .filter(stream -> stream.findRules(rulesId).isPresent())
                .findFirst();
    }

    /** Returns the shards in the order of their indexes. */
    public List<ShardId> listShards() {
        return IntStream.range(0, shardCount)
                .mapToObj(index -> ShardId.of(id, index, shardCount))
                .toList();
    }

    /** Returns the shard that holds the buckets of {@code partition}. */
    public ShardId getShard(int partition) {
        return ShardId.of(id, Buckets.getShardIndex(partition, shardCount), shardCount);
    }

    /** Returns the shard of a stream that has one, and throws for any other stream. */
    @JsonIgnore
    public ShardId getOnlyShard() {
        if (shardCount != 1) {
            throw new IllegalStateException(
                    "streamId=%s has shardCount=%d, but the caller supports only 1".formatted(id, shardCount));
        }
        return id.getOnlyShard();
    }

    public StreamRecord withShardCount(int newShardCount) {
        return new StreamRecord(
                id,
                ruleSet,
                version,
                rulesText,
                sealRequested,
                bucketFormatVersion,
                history,
                tokenPolicies,
                newShardCount);
    }

    /** Returns the revisions that the stream's log or a checkpoint can name, in ascending order. */
    public List<StreamRules> listRules() {
        return history == null ? List.of(new StreamRules(id, 0, version, rulesText, Map.of())) : history.revisions();
    }

    @JsonIgnore
    public StreamRules getLatestRules() {
        return getHistoryOrInitial().getLatest();
    }

    public Optional<StreamRules> findRules(StreamId rulesId) {
        return listRules().stream().filter(rules -> rules.id().equals(rulesId)).findFirst();
    }

    /** Returns nothing if this record is older than {@code revision}, or if the stream has published a later one. */
    public Optional<StreamRules> findRevision(int revision) {
        return listRules().stream()
                .filter(rules -> rules.revision() == revision)
                .findFirst();
    }

    /** Compiles one of {@link #listRules}. It refuses an unknown bucket format, whose buckets would read as empty. */
    public CompiledRules compileRules(StreamRules rules, String database) {
        if (bucketFormatVersion != BUCKET_FORMAT_VERSION) {
            throw new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION,
                    "streamId=%s has bucketFormatVersion=%d; this release reads version %d. Remedy: upgrade this node."
                            .formatted(id, bucketFormatVersion, BUCKET_FORMAT_VERSION));
        }
        return COMPILED_RULES
                .asMap()
                .computeIfAbsent(
                        new CompilerInput(rules.text(), rules.renamedPrefixes(), database),
                        input -> RulesCompiler.compileDeployedRules(input.text(), ruleSet, database)
                                .renamePrefixes(input.renamedPrefixes()));
    }

    /** Returns the change that {@code rules} stages, if any. */
    public Optional<StagedChange> findStagedChange(StreamRules rules, String database) {
        return Optional.ofNullable(rules.staging())
                .map(staging -> new StagedChange(
                        compileRules(rules, database).getPlan(),
                        compileRules(staging.rules(), database).getPlan()));
    }

    /** Compiles the queries that {@code rules} serves and those that it stages. The result selects documents, and must not resolve buckets. */
    public CompiledRules compileSelection(StreamRules rules, String database) {
        return findStagedChange(rules, database)
                .map(change -> new CompiledRules(change.getUnion(), List.of()))
                .orElseGet(() -> compileRules(rules, database));
    }

    public StreamRecord withSealRequested() {
        return new StreamRecord(
                id, ruleSet, version, rulesText, true, bucketFormatVersion, history, tokenPolicies, shardCount);
    }

    /** Returns {@link #history}, or the history of a stream that has never changed. */
    @JsonIgnore
    public RulesHistory getHistoryOrInitial() {
        return history == null ? new RulesHistory(listRules(), null, null) : history;
    }

    /**
     * Returns whether a client can still read the history of {@link RulesHistory#getLastUncheckedRevision}, because storage
     * nodes of release 0.5.0 do not hide it. The stream's buckets must then get no further readers.
     */
    public boolean mayServeUncheckedHistory(MetadataView metadata) {
        return !metadata.isEnabled(FeatureLevel.LEVEL_6)
                && getHistoryOrInitial().getLastUncheckedRevision() > 0;
    }

    public StreamRecord withHistory(RulesHistory newHistory) {
        StreamRules latest = newHistory.getLatest();
        return new StreamRecord(
                        id,
                        ruleSet,
                        latest.version(),
                        latest.text(),
                        sealRequested,
                        bucketFormatVersion,
                        newHistory,
                        null,
                        shardCount)
                .withTokenPolicies(this::findTokenPolicy);
    }

    /** Returns the policy that a token must satisfy for {@code revision}, in addition to the rule set's. */
    public Optional<TokenPolicy> findTokenPolicy(int revision) {
        return Optional.ofNullable(tokenPolicies).map(policies -> policies.get(revision));
    }

    /** Returns {@link #findTokenPolicy} of the latest revision. */
    public Optional<TokenPolicy> findLatestTokenPolicy() {
        return findTokenPolicy(getLatestRules().revision());
    }

    /** Replaces {@link #tokenPolicies} with the result of {@code policyByRevision} for each of {@link #listRules}. */
    public StreamRecord withTokenPolicies(IntFunction<Optional<TokenPolicy>> policyByRevision) {
        Map<Integer, TokenPolicy> policies = new HashMap<>();
        for (StreamRules rules : listRules()) {
            policyByRevision.apply(rules.revision()).ifPresent(policy -> policies.put(rules.revision(), policy));
        }
        return new StreamRecord(
                id, ruleSet, version, rulesText, sealRequested, bucketFormatVersion, history, policies, shardCount);
    }
}
