package io.sentinelsync.source;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import org.bson.BsonDocument;

/**
 * Selects data collections by exact name or prefix. It never selects the sentinel's or a system collection.
 *
 * @param documentFilters scan filters by collection name. A cursor may report a write whose document fails its filter as
 *     a deletion, which saves transferring the document
 */
public record CollectionFilter(List<String> names, List<String> prefixes, Map<String, BsonDocument> documentFilters) {
    public static CollectionFilter of(Collection<String> names, Collection<String> prefixes) {
        return new CollectionFilter(List.copyOf(new TreeSet<>(names)), List.copyOf(new TreeSet<>(prefixes)), Map.of());
    }

    public CollectionFilter withDocumentFilters(Function<String, BsonDocument> filterLookup) {
        return new CollectionFilter(
                names,
                prefixes,
                Maps.filterValues(Maps.toMap(names, filterLookup::apply), filter -> !filter.isEmpty()));
    }

    public boolean matchesCollection(String collection) {
        if (collection.equals(SentinelStore.COLLECTION) || collection.startsWith("system.")) {
            return false;
        }
        return names.contains(collection) || prefixes.stream().anyMatch(collection::startsWith);
    }
}
