package io.sentinelsync.rules.compiler;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.rules.bson.BsonTranscoder;
import io.sentinelsync.rules.plan.Plan;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.Plan.Definition;
import io.sentinelsync.rules.plan.Plan.Grant;
import io.sentinelsync.rules.plan.Resolver;
import io.sentinelsync.rules.plan.RowQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects compiled rules and assigns bucket prefixes: {@code name} for a bucket definition, {@code name|N} for a
 * stream and {@code ~collection|N} for a lookup. Stored buckets depend on these names and on their numbering.
 */
final class PlanBuilder {
    /** Escapes the delimiters of bucket names, so that no rule can name another rule's bucket or a lookup bucket. */
    private static final Escaper NAME_ESCAPER = new PercentEscaper("_-.", false);

    private final List<BucketSource> sources = new ArrayList<>();
    private final List<Definition> definitions = new ArrayList<>();
    private final Map<RowQuery, String> lookupPrefixes = new HashMap<>();
    private final Map<List<RowQuery>, String> streamPrefixes = new HashMap<>();

    static String escapeName(String name) {

        return NAME_ESCAPER.escape(name);
    }

    /** Returns the prefix of the lookup's buckets. Equal lookups share it. */
    String addLookup(RowQuery lookup, String ruleName, int line) {
        return lookupPrefixes.computeIfAbsent(lookup, key -> {
            String prefix =
                    Buckets.LOOKUP_PREFIX + escapeName(lookup.getTablePattern().name()) + "|" + lookupPrefixes.size();
            sources.add(new BucketSource(prefix, lookup, ruleName, line));
            return prefix;
        });
    }

    /**
     * Adds a stream, given the line of each row query for each resolver. Queries with the same resolver share buckets,
     * and so do resolvers of any stream with the same queries.
     */
    void addStream(String name, boolean isDefault, int priority, Map<Resolver, Map<RowQuery, Integer>> queryLines) {
        List<Grant> grants = new ArrayList<>();
        queryLines.forEach((resolver, lines) -> {
            String prefix = streamPrefixes.computeIfAbsent(List.copyOf(lines.keySet()), key -> {
                String newPrefix = escapeName(name) + "|" + grants.size();
                lines.forEach((query, line) -> sources.add(new BucketSource(newPrefix, query, name, line)));
                return newPrefix;
            });
            grants.add(new Grant(prefix, priority, resolver));
        });
        definitions.add(new Definition(name, isDefault, List.copyOf(grants)));
    }

    void addBucketDefinition(String name, List<Grant> grants, Map<RowQuery, Integer> queryLines) {
        queryLines.forEach((query, line) -> sources.add(new BucketSource(escapeName(name), query, name, line)));
        definitions.add(new Definition(name, true, List.copyOf(grants)));
    }

    Plan buildPlan(BsonTranscoder transcoder) {
        return new Plan(List.copyOf(sources), List.copyOf(definitions), transcoder);
    }
}
