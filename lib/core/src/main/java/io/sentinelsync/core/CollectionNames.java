package io.sentinelsync.core;

import org.jspecify.annotations.Nullable;

/**
 * The names by which the service knows collections, in events, indexes and messages. A collection of {@code source.database} has its
 * own name, which survives a move of that database. Any other has the <em>qualified name</em> {@code $DATABASE.COLLECTION}. The two cannot
 * collide, because the source allows no {@code $} in either name, and no dot in a database's. Prefixes of names have the same forms.
 */
public final class CollectionNames {
    public static final String QUALIFIER_MARK = "$";

    private CollectionNames() {}

    /** Returns the name of {@code collection} in {@code otherDatabase}, or in {@code source.database} if that is null. */
    public static String createName(@Nullable String otherDatabase, String collection) {
        if (otherDatabase != null) {
            return QUALIFIER_MARK + otherDatabase + "." + collection;
        }
        // No collection has such a name, and the second mark keeps it from selecting one of another database.
        return collection.startsWith(QUALIFIER_MARK) ? QUALIFIER_MARK + collection : collection;
    }

    /** Returns null unless {@code name} is qualified. */
    public static @Nullable String findOtherDatabase(String name) {
        int dotIndex = findQualifierEnd(name);
        return dotIndex < 0 ? null : name.substring(1, dotIndex);
    }

    public static String getDatabase(String name, String sourceDatabase) {
        String otherDatabase = findOtherDatabase(name);
        return otherDatabase == null ? sourceDatabase : otherDatabase;
    }

    /** Returns the collection's name within its database. */
    public static String getLocalName(String name) {
        return name.substring(findQualifierEnd(name) + 1);
    }

    /** Returns whether {@code name} is in the database of {@code prefix}, and starts with it. */
    public static boolean hasPrefix(String name, String prefix) {
        return prefix.isEmpty() ? findQualifierEnd(name) < 0 : name.startsWith(prefix);
    }

    private static int findQualifierEnd(String name) {
        return name.startsWith(QUALIFIER_MARK) && !name.startsWith(QUALIFIER_MARK, 1) ? name.indexOf('.', 2) : -1;
    }
}
