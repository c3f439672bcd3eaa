package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.replicator.StreamStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Advances a staged deployment: wait for the scan, run the checks, switch. A failure cancels the staging and keeps its rules as
 * held ones, so that the operator sees the cause. No I/O.
 */
final class StagingPlanner {
    /**
     * What the controller observed of the stream.
     *
     * @param progress that of the slowest shard, or null
     * @param checkpointId the last checkpoint of the staging revision while the stream is current, and otherwise 0
     * @param diskShortage see {@link StagingCosts#findDiskShortage}
     */
    record Observation(
            StreamStatus.@Nullable StagingProgress progress,
            long checkpointId,
            @Nullable String diskShortage) {}

    private StagingPlanner() {}

    /** {@code holdCheck} returns the reasons to hold the deployment, or nothing while they are unknown. */
    static RuleSetState planStep(
            RuleSetState state, Observation observed, Function<RuleSetState, Optional<List<String>>> holdCheck) {
        StreamRules latest = state.active().getLatestRules();
        StreamRules.Staging staging = requireNonNull(latest.staging());
        StreamStatus.StagingProgress progress = observed.progress();
        if (progress == null || progress.revision() != latest.revision()) {
            return state;
        }
        if (progress.failed()) {
            return failDeployment(state, staging, progress.problem());
        }
        if (progress.completedOpId() == 0
                || observed.checkpointId() < progress.completedOpId()
                || state.getHeldRules() != null) {
            // The staged buckets grow with the source's writes until the switch.
            return observed.diskShortage() == null ? state : failDeployment(state, staging, observed.diskShortage());
        }
        Optional<List<String>> reasons = staging.acceptsRowLoss() ? Optional.of(List.of()) : holdCheck.apply(state);
        return reasons.map(list -> state.updateHistory(history -> list.isEmpty()
                        ? history.withStagingPublished()
                        : history.withHeld(new RulesHistory.HeldRules(
                                staging.rules().text(), RuleSetMessages.formatHold(state.getName(), list)))))
                .orElse(state);
    }

    private static RuleSetState failDeployment(RuleSetState state, StreamRules.Staging staging, String cause) {
        String reason = RuleSetMessages.formatHold(
                state.getName(),
                List.of("The staging of version %d has failed, and its rows are removed. %s"
                        .formatted(staging.rules().version(), cause)));
        return state.updateHistory(history -> history.withoutPendingDeployment()
                .withHeld(new RulesHistory.HeldRules(staging.rules().text(), reason, true, staging.isRollback())));
    }
}
