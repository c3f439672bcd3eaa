package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which bucket prefixes one revision of the rules serves, and which it stages. A bucket with any other prefix is retired. Clients
 * are granted only served buckets, so operations in the others change nothing that they see (I15). Thread-safe.
 */
public final class RevisionLayout {

    private static final int MAX_CACHED_COLLECTION_COUNT = 10_000;

    /** One version of the rules. {@code byCollection} returns the bucket prefixes that get rows from a collection. */
    public record Prefixes(
            Predicate<String> fillsBucket,
            Predicate<String> readsCollection,
            Function<String, Set<String>> byCollection) {
        static Prefixes fromRules(CompiledRules rules) {
            return new Prefixes(
                    rules::fillsBucket,
                    rules::readsCollection,
                    collection -> rules.streamSources(collection)
                            .map(Plan.BucketSource::prefix)
                            .collect(Collectors.toSet()));
        }
    }

    private record Change(boolean addsPrefix, boolean retiresPrefix) {}

    private final int revision;
    private final Prefixes served;
    private final @Nullable Prefixes staged;
    private final LoadingCache<String, Change> changes = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_COLLECTION_COUNT)
            .build(CacheLoader.from(this::computeChange));

    /** {@code staged} is that of the whole staged version, with the prefixes that it keeps. */
    public RevisionLayout(int revision, Prefixes served, @Nullable Prefixes staged) {
        this.revision = revision;
        this.served = served;
        this.staged = staged;
    }

    public static RevisionLayout fromRules(StreamRecord stream, StreamRules rules, String database) {
        StreamRules.Staging staging = rules.staging();
        return new RevisionLayout(
                rules.revision(),
                Prefixes.fromRules(stream.compileRules(rules, database)),
                staging == null ? null : Prefixes.fromRules(stream.compileRules(staging.rules(), database)));
    }

    /** Returns the layout that staging {@code staged} would have. */
    public static RevisionLayout fromRules(CompiledRules served, CompiledRules staged) {
        return new RevisionLayout(0, Prefixes.fromRules(served), Prefixes.fromRules(staged));
    }

    public int getRevision() {
        return revision;
    }

    public boolean isStaging() {
        return staged != null;
    }

    public boolean servesBucket(String bucket) {
        return served.fillsBucket().test(bucket);
    }

    /** Returns whether clients can be granted {@code bucket} after the switch. */
    public boolean stagesBucket(String bucket) {
        return staged != null && staged.fillsBucket().test(bucket);
    }

    boolean servesCollection(String collection) {
        return served.readsCollection().test(collection);
    }

    /** Returns whether only the staged rules read {@code collection}. */
    boolean isStagedOnly(String collection) {
        return staged != null
                && !servesCollection(collection)
                && staged.readsCollection().test(collection);
    }

    /** Returns whether the switch adds or retires a prefix of {@code collection}. */
    boolean affectsCollection(String collection) {
        return staged != null && (changes.getUnchecked(collection).addsPrefix() || retiresPrefix(collection));
    }

    /** Returns whether both versions read {@code collection}, with different prefixes. They can then disagree on a document's rejection. */
    public boolean sharesCollection(String collection) {
        return staged != null
                && affectsCollection(collection)
                && servesCollection(collection)
                && staged.readsCollection().test(collection);
    }

    boolean retiresPrefix(String collection) {
        return staged != null && changes.getUnchecked(collection).retiresPrefix();
    }

    /**
     * Returns whether the staged scan covers {@code collection}. With several shards, that includes one which only loses a prefix,
     * because another row can have to count its documents, and another shard can have recorded a rejection.
     */
    public boolean needsScan(String collection, int shardCount) {
        return staged != null
                && (isStagedOnly(collection)
                        || changes.getUnchecked(collection).addsPrefix()
                        || (shardCount > 1 && sharesCollection(collection)));
    }

    private Change computeChange(String collection) {
        Set<String> before = served.byCollection().apply(collection);
        Set<String> after = requireNonNull(staged).byCollection().apply(collection);
        boolean isRemoved =
                servesCollection(collection) && !staged.readsCollection().test(collection);
        return new Change(!before.containsAll(after), isRemoved || !after.containsAll(before));
    }
}
