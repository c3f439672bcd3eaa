package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.ShardSizing;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects and checks the number of stream shards of a deployment. No I/O. */
final class ShardCounts {
    private ShardCounts() {}

    /** Returns the count of the version that the rule set has or is moving to, or 1 for a new rule set. */
    static int getCurrentCount(@Nullable RuleSetState state) {
        if (state == null) {
            return 1;
        }
        Candidate candidate = state.candidate();
        boolean isCandidateAbandoned = candidate != null
                && candidate.migration().queued() == null
                && (candidate.isRolledBack() || candidate.migration().discardsCandidate());
        return (isCandidateAbandoned ? state.active() : state.getLatestVersion()).shardCount();
    }

    /** Returns {@code requestedCount}, or the current count without one. Throws if a stream cannot have that count. */
    static int selectCount(
            MetadataView metadata,
            @Nullable RuleSetState state,
            @Nullable Integer requestedCount,
            CompiledRules rules) {
        int count = requestedCount == null ? getCurrentCount(state) : requestedCount;
        checkArgument(
                ShardId.isValidCount(count),
                "shardCount=%s must be a power of two from 1 to %s.",
                count,
                ShardId.MAX_COUNT);
        if (count == 1) {
            return count;
        }
        checkLevel(metadata, count);
        rules.getPlan().findOrderDependentSources().ifPresent(sources -> {
            throw new IllegalArgumentException(
                    "In %s, one client row can get different columns or come from different collections, and with shardCount=%d a client could show either version. Remedy: fill each client table from one collection and with the same columns in every query, by changing table aliases if necessary, or deploy with --shards 1."
                            .formatted(
                                    sources.stream()
                                            .map(source -> "%s (line %d)".formatted(source.ruleName(), source.line()))
                                            .distinct()
                                            .collect(Collectors.joining(" and ")),
                                    count));
        });
        return count;
    }

    /** Returns a sentence for the plan, after a space, if {@code count} is below the recommendation. Otherwise it is empty. */
    static String formatAdvice(int count, long sourceBytes, double writesPerSecond) {
        int recommendedCount = ShardSizing.recommendCount(sourceBytes, writesPerSecond);
        return recommendedCount <= count
                ? ""
                : " For %,d GB%s, --shards %d is recommended; a later change makes every client download again."
                        .formatted(
                                Math.round(sourceBytes / 1e9),
                                writesPerSecond == 0 ? "" : " and %,d writes/s".formatted(Math.round(writesPerSecond)),
                                recommendedCount);
    }

    /** Throws if a node of the cluster can be unable to run a stream with {@code count} shards. */
    static void checkLevel(MetadataView metadata, int count) {
        checkArgument(
                count == 1 || metadata.isEnabled(FeatureLevel.LEVEL_6),
                "shardCount=%s needs feature level 6, but the cluster has level %s. Remedy: upgrade every node, and repeat the command once `status` shows that level.",
                count,
                metadata.getFeatureLevel());
    }
}
