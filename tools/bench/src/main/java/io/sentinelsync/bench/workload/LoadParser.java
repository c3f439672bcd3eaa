package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.Workload.Edit;
import io.sentinelsync.bench.workload.Workload.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Parses writers, edits and the selectors and skews in them. */
final class LoadParser {
    private static final Weights<WriteOperation> UPDATES_ONLY = new Weights<>(Map.of(WriteOperation.UPDATE, 1.0));

    private final long seed;
    private final Scaling scaling;
    private final List<CollectionSpec> collections;
    private final List<String> collectionNames;
    private final List<String> cohortNames;

    LoadParser(long seed, Scaling scaling, List<CollectionSpec> collections, List<String> cohortNames) {
        this.seed = seed;
        this.scaling = scaling;
        this.collections = collections;
        this.collectionNames = collections.stream().map(CollectionSpec::name).toList();
        this.cohortNames = cohortNames;
    }

    long deriveSeed(YamlValue entry) {
        return Seeds.deriveSeed(seed, entry.getIdentity());
    }

    Selector parseSelector(YamlValue entry) {
        List<Integer> cohorts = entry.findField("cohorts")
                .filter(value -> !value.isText("all"))
                .map(value -> value.asIndexesIn(cohortNames))
                .orElse(List.of());
        return new Selector(
                cohorts.stream().map(cohortNames::get).toList(),
                entry.readField("regions", LoadParser::parseRegions, Interval.ALL_REGIONS),
                entry.readField("fraction", YamlValue::asFraction, 1.0),
                Seeds.deriveSeed(deriveSeed(entry), "selector"));
    }

    static Interval parseRegions(YamlValue value) {
        value.asPair().forEach(YamlValue::asFraction);
        return value.asInterval();
    }

    Writer parseWriter(YamlValue entry) {
        WritePattern pattern = parseWritePattern(entry);
        return new Writer(parseRate(entry.getField("rate"), getScaleFactor(pattern)), pattern);
    }

    double getScaleFactor(WritePattern pattern) {
        return scaling.getFactor(collections.get(pattern.collection()).scope());
    }

    WritePattern parseWritePattern(YamlValue entry) {
        return new WritePattern(
                deriveSeed(entry),
                entry.getField("collection").asIndexIn(collectionNames),
                parseSelector(entry),
                entry.readField("operations", LoadParser::parseOperations, UPDATES_ONLY),
                entry.readField("owner_skew", LoadParser::parseSkew, Skew.UNIFORM),
                entry.readField("key_skew", LoadParser::parseSkew, Skew.UNIFORM),
                RandomValues.readField(entry, "burst_size", 1),
                entry.readField("move_back_probability", YamlValue::asFraction, 0.0),
                RandomValues.readField(entry, "move_back_after_ms", 0));
    }

    Edit parseEdit(YamlValue entry) {
        Map<Integer, Double> defaultWeights = new LinkedHashMap<>();
        for (int index = 0; index < collections.size(); index++) {
            defaultWeights.put(index, collections.get(index).scope() == OwnerScope.OWN ? 1.0 : 0.0);
        }
        return new Edit(
                deriveSeed(entry),
                parseRate(entry.getField("rate"), scaling.factor()),
                parseSelector(entry),
                entry.readField("owner_skew", LoadParser::parseSkew, Skew.UNIFORM),
                entry.readField("key_skew", LoadParser::parseSkew, Skew.UNIFORM),
                entry.readField(
                        "collection_weights",
                        value -> parseWeights(value, name -> value.findIndex(name, collectionNames)),
                        new Weights<>(defaultWeights)),
                RandomValues.readField(entry, "writes_per_edit", 1),
                entry.readField("concurrent_write_probability", YamlValue::asFraction, 0.0),
                entry.readField("concurrent_write_operations", LoadParser::parseOperations, UPDATES_ONLY),
                entry.readField("disconnect_after_request_probability", YamlValue::asFraction, 0.0));
    }

    private Rate parseRate(YamlValue value, double factor) {
        List<Rate.Point> points = new ArrayList<>();
        for (YamlValue point : value.asList()) {
            double second = scaling.time().compressTime(point.asPair().get(0).asNumber());
            if (!points.isEmpty() && second < points.get(points.size() - 1).second()) {
                throw point.createError("the times of a rate must not decrease");
            }
            points.add(new Rate.Point(second, point.asPair().get(1).asNumber() * factor));
        }
        if (points.isEmpty()) {
            throw value.createError("expected at least one [second, operations per second] point");
        }
        return new Rate(points);
    }

    private static Weights<WriteOperation> parseOperations(YamlValue value) {
        Weights<WriteOperation> operations =
                parseWeights(value, name -> value.findConstant(name, WriteOperation.class));
        if (operations.weights().values().stream().noneMatch(weight -> weight > 0)) {
            throw value.createError("at least one weight must be above 0");
        }
        return operations;
    }

    /** Parses a map from names to weights, or a list of equally likely names. */
    static <T> Weights<T> parseWeights(YamlValue value, Function<String, T> resolveName) {
        Map<T, Double> weights = new LinkedHashMap<>();
        if (value.isMap()) {
            value.asMap().forEach((name, weight) -> weights.put(resolveName.apply(name), weight.asNumber()));
        } else {
            value.asList().forEach(name -> weights.put(resolveName.apply(name.asText()), 1.0));
        }
        return new Weights<>(weights);
    }

    private static Skew parseSkew(YamlValue value) {
        Skew.Model model = value.getField("model").asEnum(Skew.Model.class);
        return switch (model) {
            case UNIFORM, SEQUENTIAL -> new Skew(model, 0, 0, 0, 0);
            case ZIPF, LATEST -> new Skew(model, value.readField("exponent", YamlValue::asNumber, 1.0), 0, 0, 0);
            case HOTSPOT ->
                new Skew(
                        model,
                        0,
                        value.getField("key_fraction").asFraction(),
                        value.getField("traffic_fraction").asFraction(),
                        value.readField("rotate_every_s", YamlValue::asPositiveNumber, Double.POSITIVE_INFINITY));
        };
    }
}
