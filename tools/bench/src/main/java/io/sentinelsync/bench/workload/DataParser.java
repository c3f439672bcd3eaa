package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.Workload.Population;
import io.sentinelsync.bench.workload.Workload.Source;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.FieldType;
import io.sentinelsync.simulator.SourceBehavior;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses {@code topology}, {@code collections} and {@code source}. */
final class DataParser {
    /** A document key has one byte for the collection index. */
    static final int MAX_ENTRY_COUNT = 256;

    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,62}");

    private DataParser() {}

    /** Names appear in rules, URLs and the source, so they are restricted to characters that need no escaping. */
    static void checkName(YamlValue location, String name) {
        if (!NAME.matcher(name).matches()) {
            throw location.createError("the name \"%s\" must match %s".formatted(name, NAME));
        }
    }

    static Population parsePopulation(YamlValue root, Scaling scaling) {
        YamlValue topology = root.getField("topology");
        int tabletCount = topology.getField("tablets").asPositiveCount();
        int regionCount = topology.readField("region_count", YamlValue::asPositiveCount, 1);
        if (regionCount > tabletCount) {
            throw topology.createError("region_count=%d exceeds tablets=%d".formatted(regionCount, tabletCount));
        }
        List<Double> weights = topology.readList("region_weights", YamlValue::asNumber);
        if (!weights.isEmpty() && Collections.max(weights) == 0) {
            throw topology.getField("region_weights").createError("at least one weight must be above 0");
        }
        return new Population(
                scaling.scaleCount(tabletCount),
                scaling.scaleCount(regionCount),
                weights.isEmpty() ? List.of(1.0) : weights,
                RandomValues.readField(topology, "crew_size", 1));
    }

    static List<CollectionSpec> parseCollections(YamlValue root, Scaling scaling) {
        return root.readList("collections", entry -> parseCollection(entry, scaling));
    }

    private static CollectionSpec parseCollection(YamlValue entry, Scaling scaling) {
        Map<String, FieldType> fields = new LinkedHashMap<>();
        entry.findField("fields").map(YamlValue::asMap).orElse(Map.of()).forEach((name, type) -> {
            checkName(type, name);
            if (DocumentGenerator.STANDARD_FIELDS.contains(name) || name.equals("id")) {
                throw type.createError("every document already has this field; choose another name");
            }
            fields.put(name, type.asEnum(FieldType.class));
        });
        boolean isCold = entry.readField("cold", YamlValue::asBoolean, false);
        OwnerScope scope = entry.getField("scope").asEnum(OwnerScope.class);
        return new CollectionSpec(
                entry.getField("name").asText(),
                scope,
                scaling.scaleDocumentCount(entry.getField("documents_per_owner").asCount(), scope, isCold),
                RandomValues.parse(entry.getField("size_bytes")),
                fields,
                entry.readField("compression_ratio", YamlValue::asPositiveNumber, 2.0),
                isCold);
    }

    static Source parseSource(YamlValue root, Scaling scaling) {
        YamlValue source = root.getField("source");
        int nodeCount = source.getField("nodes").asPositiveCount();
        int replicaCount = source.readField("replicas", YamlValue::asPositiveCount, Math.min(3, nodeCount));
        if (replicaCount > nodeCount) {
            throw source.createError("replicas=%d exceeds nodes=%d".formatted(replicaCount, nodeCount));
        }
        double sizeFactor = estimateSourceBytes(parsePopulation(root, scaling), parseCollections(root, scaling))
                / estimateSourceBytes(parsePopulation(root, Scaling.FULL), parseCollections(root, Scaling.FULL));
        var behavior = new SourceBehavior(
                RandomValues.readField(source, "write_latency_ms", 0),
                RandomValues.readField(source, "delivery_delay_ms", 0),
                readLimit(source, "document_write_limit_per_s"),
                readLimit(source, "retention_s"),
                Math.round(readLimit(source, "retention_bytes") * scaling.factor()),
                readLimit(source, "snapshot_read_mb_s") * sizeFactor,
                source.readField("empty_batch_token", YamlValue::asBoolean, false),
                Math.round(readLimit(source, "large_event_bytes")),
                readLimit(source, "large_event_mb_s"));
        return new Source(
                nodeCount,
                replicaCount,
                behavior,
                readLimit(source, "connection_mb_s") * scaling.factor(),
                readLimit(source, "node_mb_s") * scaling.factor());
    }

    /** Returns 0, which the simulator takes for unlimited, if the field is absent. */
    private static double readLimit(YamlValue source, String key) {
        return source.readField(key, YamlValue::asPositiveNumber, 0.0);
    }

    static double estimateSourceBytes(Population population, List<CollectionSpec> collections) {
        double byteCount = 1;
        for (CollectionSpec collection : collections) {
            double ownerCount = switch (collection.scope()) {
                case OWN, NONE -> population.tablets();
                case CREW ->
                    population.tablets() / Math.max(1, population.crewSize().computeMean());
                case REGION -> population.regionCount();
                case GLOBAL -> 1;
            };
            byteCount += ownerCount
                    * collection.documentsPerOwner()
                    * collection.sizeBytes().computeMean();
        }
        return byteCount;
    }
}
