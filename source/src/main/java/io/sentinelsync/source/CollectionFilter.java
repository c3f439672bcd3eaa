package io.sentinelsync.source;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** Selects data collections by exact name or prefix. It never selects the sentinel's or a system collection. */
public record CollectionFilter(List<String> names, List<String> prefixes) {
    public static CollectionFilter of(Collection<String> names, Collection<String> prefixes) {
        return new CollectionFilter(List.copyOf(new TreeSet<>(names)), List.copyOf(new TreeSet<>(prefixes)));
    }

    public boolean matchesCollection(String collection) {
        if (collection.equals(SentinelStore.COLLECTION) || collection.startsWith("system.")) {
            return false;
        }
        return names.contains(collection) || prefixes.stream().anyMatch(collection::startsWith);
    }
}
