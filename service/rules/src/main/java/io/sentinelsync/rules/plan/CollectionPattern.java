package io.sentinelsync.rules.plan;

import io.sentinelsync.core.CollectionNames;

/** One collection, or all collections whose names start with {@code name}. See {@link CollectionNames}. */
public record CollectionPattern(String name, boolean isPrefix) {
    public boolean matchesCollection(String collection) {
        return isPrefix ? CollectionNames.hasPrefix(collection, name) : collection.equals(name);
    }

    /** Returns the pattern of the names within their database. */
    public CollectionPattern getLocalPattern() {
        return new CollectionPattern(CollectionNames.getLocalName(name), isPrefix);
    }

    /** Returns whether some name matches both this pattern and {@code other}. */
    boolean overlapsPattern(CollectionPattern other) {
        return matchesCollection(other.name) || other.matchesCollection(name);
    }
}
