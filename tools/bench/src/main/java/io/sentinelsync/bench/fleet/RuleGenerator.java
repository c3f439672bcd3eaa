package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.FieldType;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a stream's sync rules in edition 3. Each scope is one sync stream, whose name tells a tablet the stream and
 * scope of a bucket.
 */
public final class RuleGenerator {
    /** The integer claim of a tablet's token that holds its index. */
    public static final String TABLET_CLAIM = "tablet";

    private static final String IS_OWNED_BY_TABLET = "owner = auth.parameter('" + TABLET_CLAIM + "')";

    private RuleGenerator() {}

    public static String generateRules(Fleet fleet, StreamContent view) {
        var rules = new StringBuilder("# Stream %s, rules version %d\nconfig:\n  edition: 3\nstreams:\n"
                .formatted(view.getName(), view.getSpec().rulesVersion()));
        for (OwnerScope scope : OwnerScope.values()) {
            if (view.includesScope(scope)) {
                rules.append("  %s:\n    auto_subscribe: true\n"
                        .formatted(BucketName.formatSyncStreamName(view.getIndex(), scope)));
                if (view.getSpec().hasPartialCheckpoints()) {
                    rules.append("    priority: %d\n".formatted(getPriority(scope)));
                }
                rules.append("    queries:\n");
                view.getCollections(scope)
                        .forEach(collection ->
                                rules.append("      - %s\n".formatted(generateQuery(fleet, view, collection))));
            }
        }
        return rules.toString();
    }

    /** Returns the priority of a scope's buckets in a stream with partial checkpoints. */
    public static int getPriority(OwnerScope scope) {
        return switch (scope) {
            case OWN -> 1;
            case CREW -> 2;
            case REGION, GLOBAL, NONE -> 3;
        };
    }

    private static String generateQuery(Fleet fleet, StreamContent view, int collection) {
        CollectionSpec spec = fleet.getCollection(collection);
        List<String> columns = new ArrayList<>(List.of("_id AS id", "\"version\"", "owner", "region"));
        for (String field : view.getFieldNames(collection)) {
            String quoted = '"' + field + '"';
            columns.add(
                    spec.fields().get(field) == FieldType.BINARY
                            ? "base64(%s) AS %s".formatted(quoted, quoted)
                            : quoted);
        }
        String isInRegions = "region >= %d AND region < %d"
                .formatted(view.getRegions().start(), view.getRegions().end());
        List<String> conditions = new ArrayList<>();
        if (spec.scope() != OwnerScope.GLOBAL) {
            conditions.add(isInRegions);
            conditions.add(
                    spec.scope() == OwnerScope.OWN
                            ? IS_OWNED_BY_TABLET
                            : "owner IN (SELECT \"%s\" FROM %s WHERE %s AND %s)"
                                    .formatted(
                                            Memberships.TARGET_FIELD,
                                            Memberships.getCollectionName(spec.scope()),
                                            IS_OWNED_BY_TABLET,
                                            isInRegions));
        }
        if (view.getSampleLimit(collection) < DocumentGenerator.SAMPLE_RANGE) {
            conditions.add("\"sample\" < " + view.getSampleLimit(collection));
        }
        String select = "SELECT %s FROM \"%s\"".formatted(String.join(", ", columns), spec.name());
        return conditions.isEmpty() ? select : select + " WHERE " + String.join(" AND ", conditions);
    }
}
