package io.sentinelsync.rules.compiler;

import io.sentinelsync.rules.StatedTokenPolicy;
import io.sentinelsync.rules.bson.BsonTranscoder;
import io.sentinelsync.rules.value.TimestampFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/** The {@code config} section of a rules file. */
record RulesConfig(
        int edition, boolean hasFixedJsonExtract, BsonTranscoder transcoder, StatedTokenPolicy statedPolicy) {
    private static final List<String> PRECISIONS = List.of("seconds", "milliseconds", "microseconds", "nanoseconds");
    private static final String SQLITE_ENGINE = "unstable_sqlite_expression_engine";

    static RulesConfig readConfig(RulesFile file, @Nullable Node node, BiConsumer<Node, String> warnings) {
        Map<String, Node> config = file.readMapping(
                node,
                "config",
                "edition",
                "audience",
                "required_claim",
                "timestamps_iso8601",
                "timestamp_max_precision",
                "fixed_json_extract",
                "fixed_booleans_in_json",
                "versioned_bucket_ids",
                "custom_postgres_types",
                "storage_version",
                SQLITE_ENGINE);
        config.forEach((key, value) -> {
            if (List.of("versioned_bucket_ids", "custom_postgres_types", "storage_version")
                    .contains(key)) {
                warnings.accept(value, "The option %s has no effect in this service.".formatted(key));
            } else if (key.equals(SQLITE_ENGINE) && file.readBoolean(config, key, false)) {
                throw file.createError(value, "The option %s is not supported. Remove it.".formatted(key));
            }
        });
        int edition = file.readInteger(config, "edition", 1, 3, 1);
        boolean isIso8601 = file.readBoolean(config, "timestamps_iso8601", edition >= 2);
        boolean hasMilliseconds = true;
        Node precisionNode = config.get("timestamp_max_precision");
        if (precisionNode != null) {
            String precision = file.readText(precisionNode, "timestamp_max_precision");
            if (!isIso8601 || !PRECISIONS.contains(precision)) {
                throw file.createError(
                        precisionNode,
                        "timestamp_max_precision requires timestamps_iso8601 and one of %s, found '%s'."
                                .formatted(PRECISIONS, precision));
            }
            hasMilliseconds = !precision.equals("seconds");
        }
        var transcoder = new BsonTranscoder(
                new TimestampFormat(isIso8601 ? 'T' : ' ', hasMilliseconds),
                file.readBoolean(config, "fixed_booleans_in_json", false));
        return new RulesConfig(
                edition,
                file.readBoolean(config, "fixed_json_extract", edition >= 2),
                transcoder,
                new StatedTokenPolicy(
                        readAudiences(file, config.get("audience")), readClaim(file, config.get("required_claim"))));
    }

    private static @Nullable List<String> readAudiences(RulesFile file, @Nullable Node node) {
        if (node == null) {
            return null;
        }
        List<String> audiences = file.readItems(node).stream()
                .map(item -> file.readText(item, "audience"))
                .toList();
        if (audiences.isEmpty() || audiences.stream().anyMatch(String::isBlank)) {
            throw file.createError(node, "audience must be a name or a list of names, none of which is blank.");
        }
        return audiences;
    }

    /** Refuses a key without a value, such as an unset variable of a template leaves, because no claim accepts the most tokens. */
    private static @Nullable String readClaim(RulesFile file, @Nullable Node node) {
        if (node == null) {
            return null;
        }
        String claim = file.readText(node, "required_claim");
        if (claim.equals("none")) {
            return "";
        }
        if (!StatedTokenPolicy.CLAIM_FORMAT.matcher(claim).matches()) {
            throw file.createError(node, "required_claim must be NAME=VALUE or none, found '%s'.".formatted(claim));
        }
        return claim;
    }
}
