package io.sentinelsync.rules.compiler;

import com.google.common.base.Splitter;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.CollectionPattern;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which database a qualifier denotes, and records the qualifiers of one compilation.
 *
 * <p>A deployment lists the other databases in a comment that it appends to the text, so the resolution follows that text through every
 * rollback, export and restore. Any qualifier that the comment omits denotes {@code source.database}, whatever its name is by now. That
 * includes all qualifiers of the releases before 0.6. See journal/source/several-databases.md.
 */
final class DatabaseQualifiers {
    private static final String COMMENT_START = "\n# Other databases, as resolved at deployment: ";
    private static final Pattern DATABASE_NAME = Pattern.compile("[^/\\\\.\"$\\p{Z}\\p{C}]{1,63}");

    /** A change stream of the whole deployment omits these. */
    private static final Set<String> INTERNAL_DATABASES = Set.of("admin", "config", "local");

    private final String sourceDatabase;
    private final Predicate<String> isOtherDatabase;
    private final boolean checksOwnQualifiers;
    private final SortedSet<String> otherDatabases = new TreeSet<>();
    private final Set<String> ownQualifiers = new TreeSet<>();

    /** @param checksOwnQualifiers whether a qualifier is an error unless it matches {@code sourceDatabase} or {@code isOtherDatabase} */
    DatabaseQualifiers(String sourceDatabase, Predicate<String> isOtherDatabase, boolean checksOwnQualifiers) {
        this.sourceDatabase = sourceDatabase;
        this.isOtherDatabase = isOtherDatabase;
        this.checksOwnQualifiers = checksOwnQualifiers && !sourceDatabase.equals(SyncRules.ANY_DATABASE);
    }

    static Set<String> readComment(String text) {
        int index = findComment(text);
        return index < 0
                ? Set.of()
                : new TreeSet<>(Splitter.on(' ')
                        .splitToList(
                                text.substring(index + COMMENT_START.length()).strip()));
    }

    /** Returns {@code text} with a comment for the other databases of this compilation, in place of any earlier one. */
    String writeComment(String text) {
        String rules = text;
        for (int index = findComment(rules); index >= 0; index = findComment(rules)) {
            rules = rules.substring(0, index);
        }
        return otherDatabases.isEmpty() ? rules : rules + COMMENT_START + String.join(" ", otherDatabases) + "\n";
    }

    String getSourceDatabase() {
        return sourceDatabase;
    }

    /** Returns the qualifiers that have denoted {@code source.database}. */
    Set<String> getOwnQualifiers() {
        return ownQualifiers;
    }

    /** Returns the database of {@code qualifier}, which is written as {@code token}, or null for {@code source.database}. */
    @Nullable
    String resolveQualifier(CollectionPattern qualifier, SqlToken token) {
        String name = qualifier.name();
        if (qualifier.matchesCollection(sourceDatabase)) {
            ownQualifiers.add(name);
            return null;
        }
        if (!qualifier.isPrefix() && isOtherDatabase.test(name)) {
            checkOtherDatabase(name, token);
            otherDatabases.add(name);
            return name;
        }
        if (checksOwnQualifiers) {
            throw token.createError((qualifier.isPrefix()
                            ? "The wildcard %s does not match source.database '%s', and selects no other database. Name each database."
                            : "The qualifier %s was deployed for source.database, which is now '%s'. Remove the qualifier.")
                    .formatted(token.image(), sourceDatabase));
        }
        ownQualifiers.add(name);
        return null;
    }

    private void checkOtherDatabase(String name, SqlToken token) {
        if (!DATABASE_NAME.matcher(name).matches()) {
            throw token.createError("%s is not a valid name of a database.".formatted(token.image()));
        }
        if (INTERNAL_DATABASES.contains(name)) {
            throw token.createError(
                    "The database %s is internal to the source, and has no change events.".formatted(token.image()));
        }
    }

    /** Returns the index of the comment, which must be the last line, or -1. */
    private static int findComment(String text) {
        int index = text.lastIndexOf(COMMENT_START);
        return index >= 0 && text.indexOf('\n', index + 1) == text.length() - 1 ? index : -1;
    }
}
