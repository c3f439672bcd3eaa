package io.sentinelsync.source;

import com.google.common.collect.Maps;
import io.sentinelsync.core.CollectionNames;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Selects data collections by exact name or prefix; see {@link CollectionNames}. It never selects a sentinel's or a system collection.
 *
 * @param documentFilters scan filters by collection name. A cursor may report a write whose document fails its filter as
 *     a deletion, which saves transferring the document
 * @param required selects the collections that must be supported, or is null for all. A stream that stages rules must not stall
 *     because of a collection that only those rules read
 */
public record CollectionFilter(
        List<String> names,
        List<String> prefixes,
        Map<String, BsonDocument> documentFilters,
        @Nullable CollectionFilter required) {
    public static final CollectionFilter NONE = of(List.of(), List.of());

    public CollectionFilter(List<String> names, List<String> prefixes, Map<String, BsonDocument> documentFilters) {
        this(names, prefixes, documentFilters, null);
    }

    public static CollectionFilter of(Collection<String> names, Collection<String> prefixes) {
        return new CollectionFilter(List.copyOf(new TreeSet<>(names)), List.copyOf(new TreeSet<>(prefixes)), Map.of());
    }

    /** Returns a filter that selects every collection of {@code otherDatabases}. */
    public static CollectionFilter ofOtherDatabases(Collection<String> otherDatabases) {
        return of(
                List.of(),
                otherDatabases.stream()
                        .map(database -> CollectionNames.createName(database, ""))
                        .toList());
    }

    /** Returns a filter that selects the collections of all {@code filters}, and all their documents. */
    public static CollectionFilter unite(List<CollectionFilter> filters) {
        return of(
                filters.stream().flatMap(filter -> filter.names.stream()).toList(),
                filters.stream().flatMap(filter -> filter.prefixes.stream()).toList());
    }

    /** Returns whether this filter selects every collection that {@code other} can select. */
    public boolean covers(CollectionFilter other) {
        return other.names.stream().allMatch(this::hasNameOrPrefix)
                && other.prefixes.stream().allMatch(this::hasPrefixOf);
    }

    /** Returns whether this filter can select a collection for which {@code isKnown} is false. */
    public boolean canSelectOtherThan(Predicate<String> isKnown) {
        return !prefixes.isEmpty() || !names.stream().allMatch(isKnown);
    }

    /** Returns the databases, other than {@code source.database}, in which this filter can select a collection. */
    public Set<String> listOtherDatabases() {
        return Stream.concat(names.stream(), prefixes.stream())
                .map(CollectionNames::findOtherDatabase)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    public CollectionFilter withDocumentFilters(Function<String, BsonDocument> filterLookup) {
        return new CollectionFilter(
                names,
                prefixes,
                Maps.filterValues(Maps.toMap(names, filterLookup::apply), filter -> !filter.isEmpty()));
    }

    public CollectionFilter withRequired(@Nullable CollectionFilter newRequired) {
        return new CollectionFilter(names, prefixes, documentFilters, newRequired);
    }

    public boolean requiresCollection(String collection) {
        return (required == null ? this : required).matchesCollection(collection);
    }

    public boolean matchesCollection(String collection) {
        String localName = CollectionNames.getLocalName(collection);
        if (localName.equals(SentinelStore.COLLECTION) || localName.startsWith("system.")) {
            return false;
        }
        return hasNameOrPrefix(collection);
    }

    private boolean hasNameOrPrefix(String collection) {
        return names.contains(collection) || hasPrefixOf(collection);
    }

    private boolean hasPrefixOf(String text) {
        return !prefixes.isEmpty() && prefixes.stream().anyMatch(prefix -> CollectionNames.hasPrefix(text, prefix));
    }
}
