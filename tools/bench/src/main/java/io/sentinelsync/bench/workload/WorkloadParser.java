package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.workload.Workload.Alternation;
import io.sentinelsync.bench.workload.Workload.Budget;
import io.sentinelsync.bench.workload.Workload.Client;
import io.sentinelsync.bench.workload.Workload.CloseMode;
import io.sentinelsync.bench.workload.Workload.Cohort;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.Workload.InitialState;
import io.sentinelsync.bench.workload.Workload.Link;
import io.sentinelsync.bench.workload.Workload.StreamSpec;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.simulator.RandomValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses, validates and scales a workload file. */
final class WorkloadParser {
    private static final int SCHEMA_VERSION = 1;
    private static final Client DEFAULT_CLIENT = new Client(30_000, 100, 5_000, 0, 0, false, true, false);

    private final YamlValue root;
    private final Overrides overrides;
    private final Scaling scaling;
    private final long seed;
    private final List<CollectionSpec> collections;
    private final List<String> collectionNames;
    private final List<String> streamNames;
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final LoadParser loadParser;

    WorkloadParser(WorkloadFile file) {
        root = YamlValue.parse(file.fileName(), file.text());
        YamlValue version = root.getField("schema_version");
        if (version.asCount() != SCHEMA_VERSION) {
            throw version.createMismatchError("version " + SCHEMA_VERSION);
        }
        overrides = file.overrides();
        scaling = Scaling.parse(root, overrides);
        seed = Objects.requireNonNullElse(
                overrides.seed(), root.getField("seed").asLong());
        collectionNames = parseNames("collections");
        streamNames = parseNames("streams");
        collections = DataParser.parseCollections(root, scaling);
        root.findField("links")
                .map(YamlValue::asMap)
                .orElse(Map.of())
                .forEach((name, link) -> links.put(name, parseLink(link)));
        loadParser = new LoadParser(seed, scaling, collections, parseNames("cohorts"));
    }

    Scaling getScaling() {
        return scaling;
    }

    Workload parseWorkload() {
        double durationSeconds = Objects.requireNonNullElse(
                overrides.durationSeconds(),
                scaling.time().compressTime(root.getField("duration_s").asPositiveNumber()));
        List<StreamSpec> streams = parseStreams();
        var actionParser = new ActionParser(scaling, loadParser, streams, this::resolveLink);
        List<Action> actions = new ArrayList<>(root.readList("events", actionParser::parseTimedAction));
        actions.addAll(root.readList("faults", actionParser::parseTimedAction));
        List<Action> randomFaults = root.readField(
                "random_faults",
                entry ->
                        RandomFaults.drawSchedule(entry, loadParser.deriveSeed(entry), streams.size(), durationSeconds),
                List.of());
        actions.sort(Comparator.comparingDouble(Action::atSeconds));
        var criteriaParser = new CriteriaParser(scaling, loadParser, collectionNames, streamNames);
        var workload = new Workload(
                root.getField("name").asText(),
                seed,
                Objects.requireNonNullElse(
                        overrides.warmupSeconds(), root.readField("warmup_s", YamlValue::asNumber, 0.0)),
                durationSeconds,
                root.readField("drain_s", YamlValue::asPositiveNumber, 60.0),
                parseBudget(),
                DataParser.parseSource(root, scaling),
                DataParser.parsePopulation(root, scaling),
                collections,
                streams,
                root.readField("client", WorkloadParser::parseClient, DEFAULT_CLIENT),
                parseCohorts(),
                root.readList("writers", loadParser::parseWriter),
                root.readList("edits", loadParser::parseEdit),
                root.readList("preload", actionParser::parsePreloadAction),
                actions,
                randomFaults,
                root.readField("pass_criteria", criteriaParser::parseCriteria, CriteriaParser.DEFAULT_CRITERIA));
        root.rejectUnknownFields();
        return workload;
    }

    private List<String> parseNames(String section) {
        List<String> names = new ArrayList<>();
        for (YamlValue entry : root.getField(section).asList()) {
            YamlValue name = entry.getField("name");
            DataParser.checkName(name, name.asText());
            if (names.contains(name.asText())) {
                throw name.createError("duplicate name \"%s\"".formatted(name.asText()));
            }
            names.add(name.asText());
        }
        if (names.isEmpty() || names.size() > DataParser.MAX_ENTRY_COUNT) {
            throw root.getField(section)
                    .createError(
                            "expected 1 to %d entries, found %d".formatted(DataParser.MAX_ENTRY_COUNT, names.size()));
        }
        return names;
    }

    private Budget parseBudget() {
        YamlValue service = root.getField("service");
        Budget full = parseService(service, 0, 0);
        Budget scaled = root.readField(
                "scale_down",
                scaleDown -> parseService(
                        scaleDown.findField("service").orElse(service),
                        scaleDown.readField("source_cores", YamlValue::asCount, 0),
                        scaleDown.readField("generator_cores", YamlValue::asCount, 0)),
                full);
        return overrides.scaleDown() ? scaled : full;
    }

    private Budget parseService(YamlValue service, int sourceCores, int generatorCores) {
        return new Budget(
                Objects.requireNonNullElse(
                        overrides.nodeCount(), service.getField("nodes").asPositiveCount()),
                service.getField("cores_per_node").asPositiveCount(),
                service.getField("memory_gib_per_node").asPositiveNumber(),
                sourceCores,
                generatorCores);
    }

    private List<StreamSpec> parseStreams() {
        List<StreamSpec> streams = root.readList("streams", this::parseStream);
        for (StreamSpec stream : streams) {
            int ancestorCount = 0;
            for (int ancestor = stream.replaces();
                    ancestor >= 0;
                    ancestor = streams.get(ancestor).replaces()) {
                if (++ancestorCount > streams.size()) {
                    throw root.getField("streams")
                            .createError("\"replaces\" of stream %s forms a cycle".formatted(stream.name()));
                }
            }
        }
        return streams;
    }

    private StreamSpec parseStream(YamlValue entry) {
        Map<Integer, Double> keepFractions = new TreeMap<>();
        for (YamlValue filter : entry.readList("filters", value -> value)) {
            keepFractions.merge(
                    filter.getField("collection").asIndexIn(collectionNames),
                    filter.getField("keep_fraction").asFraction(),
                    Math::min);
        }
        List<String> fieldNames = collections.stream()
                .flatMap(collection ->
                        collection.fields().keySet().stream().map(field -> collection.name() + "." + field))
                .toList();
        return new StreamSpec(
                entry.getField("name").asText(),
                entry.readField("rules_version", YamlValue::asPositiveCount, 1),
                loadParser.parseSelector(entry),
                entry.getField("collections").asIndexesIn(collectionNames),
                entry.readField("replaces", value -> value.asIndexIn(streamNames), -1),
                entry.readField(
                        "start_at_s",
                        value -> OptionalDouble.of(scaling.time().compressTime(value.asNumber())),
                        OptionalDouble.empty()),
                keepFractions,
                Set.copyOf(entry.readList("omit_fields", value -> fieldNames.get(value.asIndexIn(fieldNames)))),
                Objects.requireNonNullElse(
                        overrides.shardCount(), entry.readField("shards", WorkloadParser::parseShardCount, 1)),
                overrides.partialCheckpoints());
    }

    private static int parseShardCount(YamlValue value) {
        if (!ShardId.isValidCount(value.asPositiveCount())) {
            throw value.createError("must be a power of two from 1 to " + ShardId.MAX_COUNT);
        }
        return value.asPositiveCount();
    }

    private static Link parseLink(YamlValue link) {
        return new Link(
                link.readField("round_trip_ms", YamlValue::asNumber, 0.0),
                link.readField("jitter_ms", YamlValue::asNumber, 0.0),
                link.readField("down_kbit_s", YamlValue::asPositiveNumber, Double.POSITIVE_INFINITY),
                link.readField("up_kbit_s", YamlValue::asPositiveNumber, Double.POSITIVE_INFINITY),
                parseAlternation(link, "stall_interval_s", "stall_duration_s"));
    }

    private static @Nullable Alternation parseAlternation(YamlValue entry, String activeField, String inactiveField) {
        if (entry.findField(activeField).isEmpty()
                && entry.findField(inactiveField).isEmpty()) {
            return null;
        }
        RandomValue activeSeconds = RandomValues.parse(entry.getField(activeField));
        if (activeSeconds.computeMean() < 0.001) {
            throw entry.getField(activeField).createError("the mean must be at least 0.001");
        }
        return new Alternation(activeSeconds, RandomValues.parse(entry.getField(inactiveField)));
    }

    private Link resolveLink(YamlValue name) {
        return List.copyOf(links.values()).get(name.asIndexIn(List.copyOf(links.keySet())));
    }

    private static Client parseClient(YamlValue client) {
        Function<YamlValue, Long> asMillis = value -> (long) value.asPositiveCount();
        Optional<Long> sdkDelayMillis = client.findField("sdk_retry_delay_ms").map(asMillis);
        Function<YamlValue, Long> asCustomMillis = value -> {
            if (sdkDelayMillis.isPresent()) {
                throw value.createError("no SDK has this timer, so sdk_retry_delay_ms excludes it");
            }
            return asMillis.apply(value);
        };
        return new Client(
                client.readField("request_timeout_ms", asCustomMillis, DEFAULT_CLIENT.requestTimeoutMillis()),
                client.readField("backoff_initial_ms", asCustomMillis, DEFAULT_CLIENT.backoffInitialMillis()),
                client.readField(
                        "backoff_max_ms", asCustomMillis, sdkDelayMillis.orElse(DEFAULT_CLIENT.backoffMaxMillis())),
                client.readField(
                        "backoff_min_ms", asCustomMillis, sdkDelayMillis.orElse(DEFAULT_CLIENT.backoffMinMillis())),
                client.readField("duplicate_request_probability", YamlValue::asFraction, 0.0),
                client.readField("accept_gzip", YamlValue::asBoolean, false),
                sdkDelayMillis.isEmpty(),
                client.readField("load_balancer", YamlValue::asBoolean, false));
    }

    private List<Cohort> parseCohorts() {
        List<Cohort> cohorts = root.readList(
                "cohorts",
                entry -> new Cohort(
                        entry.getField("name").asText(),
                        entry.getField("fraction").asFraction(),
                        entry.readField("link", this::resolveLink, Link.UNLIMITED),
                        entry.readField(
                                "initial_state", value -> value.asEnum(InitialState.class), InitialState.CURRENT),
                        entry.findField("connect_at_s").map(RandomValues::parse).orElse(null),
                        parseAlternation(entry, "online_s", "offline_s"),
                        entry.readField("close_mode", value -> value.asEnum(CloseMode.class), CloseMode.GRACEFUL),
                        RandomValues.readField(entry, "queued_writes", 0),
                        RandomValues.readField(entry, "subscribed_crews", 1),
                        scaling.time()));
        double total = cohorts.stream().mapToDouble(Cohort::fraction).sum();
        if (Math.abs(total - 1) > 0.001) {
            throw root.getField("cohorts").createError("the fractions must sum to 1, found " + total);
        }
        return cohorts;
    }
}
