package io.sentinelsync.rules.plan;

import com.google.common.hash.Hashing;
import io.sentinelsync.rules.bson.BsonTranscoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The internal form of a rules file of any dialect. */
public record Plan(List<BucketSource> sources, List<Definition> definitions, BsonTranscoder transcoder) {
    /** A query that fills the buckets named {@code prefix[...]}, and the first rule and line that produced it. */
    public record BucketSource(String prefix, RowQuery query, String ruleName, int line) {}

    /** A sync stream or a bucket definition. */
    public record Definition(String name, boolean isDefault, List<Grant> grants) {}

    /** Gives a connection the bucket {@code prefix[...]} for each result of {@code resolver}. */
    public record Grant(String prefix, int priority, Resolver resolver) {}

    /** Returns this plan with each bucket prefix that is a key of {@code renames} replaced by its value. */
    public Plan renamePrefixes(Map<String, String> renames) {
        UnaryOperator<String> rename = prefix -> renames.getOrDefault(prefix, prefix);
        return new Plan(
                sources.stream()
                        .map(source -> new BucketSource(
                                rename.apply(source.prefix()), source.query(), source.ruleName(), source.line()))
                        .toList(),
                definitions.stream()
                        .map(definition -> new Definition(
                                definition.name(),
                                definition.isDefault(),
                                definition.grants().stream()
                                        .map(grant -> new Grant(
                                                rename.apply(grant.prefix()),
                                                grant.priority(),
                                                grant.resolver().renameLookups(rename)))
                                        .toList()))
                        .toList(),
                transcoder);
    }

    /**
     * Returns two queries that can put different versions of one client row into different buckets, because they select
     * other columns or fill one table from several collections. A query with a wildcard can be both of them. A client shows
     * the version with the higher operation ID, so such rules need one sequencer for all buckets.
     */
    public Optional<List<BucketSource>> findOrderDependentSources() {
        return streamOrderDependentSources().findFirst();
    }

    /** Returns every pair that {@link #findOrderDependentSources} can return. */
    public Stream<List<BucketSource>> streamOrderDependentSources() {
        return IntStream.range(0, sources.size())
                .boxed()
                .flatMap(index -> sources.subList(0, index + 1).stream()
                        .filter(earlier -> dependsOnOrder(earlier, sources.get(index)))
                        .map(earlier -> List.of(earlier, sources.get(index))));
    }

    private static boolean dependsOnOrder(BucketSource first, BucketSource second) {
        RowQuery query = first.query();
        RowQuery other = second.query();
        boolean isSameBucket = first.prefix().equals(second.prefix()) && query.keyCount() == 0;
        Projection projection = query.projection();
        Projection otherProjection = other.projection();
        if (projection == null
                || otherProjection == null
                || isSameBucket
                || !query.getTablePattern().overlapsPattern(other.getTablePattern())) {
            return false;
        }
        boolean keepCollectionNames =
                query.getTablePattern().equals(query.collections().getLocalPattern())
                        && other.getTablePattern().equals(other.collections().getLocalPattern())
                        && query.collections().overlapsPattern(other.collections());
        boolean readSameCollection = query.collections().equals(other.collections())
                && !query.collections().isPrefix();
        return !(keepCollectionNames || readSameCollection)
                || !projection.columns().equals(otherProjection.columns())
                || projection.wildcard() != otherProjection.wildcard();
    }

    /** Hashes everything that affects rows or buckets, which excludes line numbers. */
    public String computeFingerprint() {
        List<String> queries =
                sources.stream().map(source -> source.prefix() + source.query()).toList();
        return Hashing.sha256()
                .hashString(List.of(queries, definitions, transcoder).toString(), StandardCharsets.UTF_8)
                .toString();
    }
}
