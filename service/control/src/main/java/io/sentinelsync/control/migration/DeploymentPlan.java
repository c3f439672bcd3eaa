package io.sentinelsync.control.migration;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a deployment would do.
 *
 * @param reason why it uses {@code method}
 * @param estimate null if the deployment scans nothing, or if the source could not be read
 * @param holdReason why a change in place would be held. A migration or a staged change is checked only after its scan
 */
public record DeploymentPlan(
        Method method,
        String reason,
        @Nullable Estimate estimate,
        @Nullable String holdReason) {
    /** How the rules reach the clients, in rising order of the cost for existing ones. */
    public enum Method {
        UNCHANGED,
        FIRST_SNAPSHOT,
        IN_PLACE,
        STAGED,
        MIGRATION;

        /** Parses the result of {@link #toString}. */
        public static Method parseName(String name) {
            return Arrays.stream(values())
                    .filter(method -> method.toString().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "method=\"%s\" must be one of %s.".formatted(name, Arrays.toString(values()))));
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** The buckets of a sync stream or bucket definition that get new names, and their tables. */
    public record NewBuckets(String rule, List<String> tables) {}

    /**
     * The effect on the client tables and the lookups, and the work.
     *
     * @param keptTables those with unchanged rows that no client downloads again
     * @param resentTables those with unchanged rows that clients download again, because their buckets are new. Releases before 0.6.0 list them as kept
     * @param newBuckets what clients download in full after a change in place. Empty for a
     *     new stream, all of whose buckets are new. Releases before 0.6.0 omit it
     * @param scanBytes the size of the documents that are read from the source
     * @param sendBytes the size of the rows that are new to their buckets. Each client of a bucket downloads them
     */
    public record Estimate(
            List<String> keptTables,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> resentTables,
            List<String> addedTables,
            List<String> changedTables,
            List<String> removedTables,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<NewBuckets> newBuckets,
            long scanBytes,
            long sendBytes) {}
}
