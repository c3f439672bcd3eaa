package io.sentinelsync.rules.plan;

/** One collection, or all collections whose names start with {@code name}. */
public record CollectionPattern(String name, boolean isPrefix) {
    public boolean matchesCollection(String collection) {
        return isPrefix ? collection.startsWith(name) : collection.equals(name);
    }

    /** Returns whether some name matches both this pattern and {@code other}. */
    boolean overlapsPattern(CollectionPattern other) {
        return matchesCollection(other.name) || other.matchesCollection(name);
    }
}
