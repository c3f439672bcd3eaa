package io.sentinelsync.control.status;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.control.verify.ScrubStatus;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.replicator.StreamStatus;
import io.sentinelsync.storage.StorageStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /admin/status}.
 *
 * @param node the node that collected it
 * @param scrub null until the scrubber has started
 * @param conditions the most severe first
 * @param problems the messages of {@code conditions}
 */
public record ClusterStatus(
        Instant time,
        NodeId node,
        List<StreamView> streams,
        List<NodeView> nodes,
        FeatureLevel featureLevel,
        @Nullable NodeId sentinelWriter,
        List<SpoolView> spools,
        StorageStatus storage,
        @Nullable ScrubStatus scrub,
        @Nullable Load load,
        List<Condition> conditions,
        @Nullable String health,
        List<String> problems) {
    public ClusterStatus {
        // Release 0.1.0 omits these fields and health.
        featureLevel = requireNonNullElse(featureLevel, FeatureLevel.LEVEL_1);
        spools = requireNonNullElse(spools, List.of());
        conditions = requireNonNullElse(conditions, List.of());
    }

    /** Returns {@code critical} or {@code warning} if a condition has that severity, and otherwise {@code healthy}. */
    static String summarizeHealth(List<Condition> conditions) {
        return switch (conditions.isEmpty()
                ? Condition.Severity.INFO
                : conditions.get(0).severity()) {
            case CRITICAL -> "critical";
            case WARNING -> "warning";
            case INFO -> "healthy";
        };
    }

    /**
     * A stream and its part in its rule set.
     *
     * @param role {@code active}, or {@code candidate} for the target of a migration
     * @param percent the share of the rule set's users that is routed to it
     * @param tokenExpiresInSeconds null unless the source's retention is configured
     * @param resumableForSeconds how long it can stand still before it must re-snapshot; null if no limit is known
     * @param lagMillis null without a leader, because only a leader measures it. In JSON, this and {@code tokenAgeMillis}
     *     replace the fields of {@code status}, so a client reads zeros there
     * @param slowestShard the index in {@code shards} of the shard whose leader, members and state the stream shows
     * @param nextStep the operator's commands, such as a rollback after a change in place has ended; null during a migration
     */
    public record StreamView(
            @JsonUnwrapped @JsonIgnoreProperties({"lagMillis", "tokenAgeMillis"})
            StreamStatus status,

            List<NodeId> members,
            String ruleSet,
            int version,
            String audience,
            List<String> audiences,
            @Nullable String requiredClaim,
            String role,
            double percent,
            int connectionCount,
            @Nullable Long tokenExpiresInSeconds,
            @Nullable Long resumableForSeconds,
            @Nullable MigrationView migration,
            @Nullable Long lagMillis,
            @Nullable Long tokenAgeMillis,
            List<ShardView> shards,
            int slowestShard,
            @Nullable String nextStep) {
        public StreamView {
            // Releases before 0.6.0 omit the field.
            shards = requireNonNullElse(shards, List.of());
        }
    }

    /**
     * A node.
     *
     * @param state ready, starting, isolated, refused, unreachable, failed, draining or removing
     * @param report null if the node did not answer
     */
    public record NodeView(
            NodeId id,
            Address address,
            String zone,
            List<String> roles,
            String state,
            FeatureLevel supportedFeatureLevel,
            @JsonUnwrapped @Nullable NodeReport report) {
        static final String STARTING = "starting";
        static final String ISOLATED = "isolated";
        private static final NodeReport EMPTY_REPORT = Json.MAPPER.convertValue(Map.of(), NodeReport.class);

        public NodeView {
            supportedFeatureLevel = requireNonNullElse(supportedFeatureLevel, FeatureLevel.LEVEL_1);
            // Jackson creates an unwrapped record even if the JSON has none of its fields.
            report = EMPTY_REPORT.equals(report) ? null : report;
        }
    }

    /**
     * A node on which a spool is placed.
     *
     * @param status null if the spool did not answer
     */
    public record SpoolView(
            NodeId node, @JsonUnwrapped @Nullable SpoolStatus status) {
        public SpoolView {
            // As in NodeView, an absent status is decoded as an empty record.
            status = status == null || status.backlogs() == null ? null : status;
        }

        /** Returns unreachable, failing, reading, copying or, for a reader that receives no events, waiting. */
        @JsonProperty
        public String getState() {
            if (status == null || status.problem() != null) {
                return status == null ? "unreachable" : "failing";
            }
            if (!status.isReader()) {
                return "copying";
            }
            return status.isHealthy() ? "reading" : "waiting";
        }
    }

    /** Latencies run from a checkpoint request's arrival to its answer, and are null without confirmations. */
    public record Load(
            Instant time,
            double sentinelWritesPerSecond,
            double confirmationsPerSecond,
            @Nullable Double confirmationP50Millis,
            @Nullable Double confirmationP99Millis,
            double failuresPerSecond) {}
}
