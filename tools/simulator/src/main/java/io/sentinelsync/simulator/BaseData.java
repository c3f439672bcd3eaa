package io.sentinelsync.simulator;

import java.util.List;

/** The initial content of the database, as a function of a seed. Only changes to it are stored. */
public record BaseData(long seed, List<SeededCollection> collections) {
    public static final BaseData EMPTY = new BaseData(0, List.of());

    public BaseData {
        collections = List.copyOf(collections);
    }

    /** Creates the generator of one collection. This takes milliseconds, so callers keep the result. */
    public DocumentGenerator createGenerator(String collectionName) {
        return collections.stream()
                .filter(collection -> collection.name().equals(collectionName))
                .findFirst()
                .map(collection -> new DocumentGenerator(seed, collection))
                .orElseThrow(() ->
                        new IllegalArgumentException("collectionName=%s is not seeded.".formatted(collectionName)));
    }
}
