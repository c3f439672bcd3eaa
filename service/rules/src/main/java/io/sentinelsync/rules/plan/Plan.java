package io.sentinelsync.rules.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.sentinelsync.rules.bson.BsonTranscoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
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
        return streamSourcePairs(Plan::differInOutput).findFirst();
    }

    /**
     * Returns every pair that {@link #findOrderDependentSources} can return, and those in which two documents of one collection
     * can have the same row ID, because {@code id} is not {@code _id}.
     */
    public Stream<List<BucketSource>> streamOrderDependentSources() {
        // The columns of the two queries are equal unless they differ in their output.
        return streamSourcePairs((query, other) -> differInOutput(query, other)
                || !requireNonNull(query.projection()).usesDocumentKeyAsId());
    }

    /** Returns the pairs of queries that fill one table through different buckets. Even two values of {@code _id} can give one row ID. */
    public Stream<List<BucketSource>> streamSourcesOfSameTable() {
        return streamSourcePairs((query, other) -> true);
    }

    /** Returns the pairs of queries that fill one table through different buckets, and that {@code isSelected} accepts. */
    private Stream<List<BucketSource>> streamSourcePairs(BiPredicate<RowQuery, RowQuery> isSelected) {
        return IntStream.range(0, sources.size())
                .boxed()
                .flatMap(index ->
                        sources.subList(0, index + 1).stream().map(earlier -> List.of(earlier, sources.get(index))))
                .filter(pair -> shareTable(pair.get(0), pair.get(1))
                        && isSelected.test(pair.get(0).query(), pair.get(1).query()));
    }

    private static boolean shareTable(BucketSource first, BucketSource second) {
        RowQuery query = first.query();
        RowQuery other = second.query();
        boolean isSameBucket = first.prefix().equals(second.prefix()) && query.keyCount() == 0;
        return query.projection() != null
                && other.projection() != null
                && !isSameBucket
                && query.getTablePattern().overlapsPattern(other.getTablePattern());
    }

    private static boolean differInOutput(RowQuery query, RowQuery other) {
        Projection projection = requireNonNull(query.projection());
        Projection otherProjection = requireNonNull(other.projection());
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
