package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import org.jspecify.annotations.Nullable;

/** Decides how new rules replace those of a stream. Methods block. */
public interface DeploymentPlanner {
    /**
     * How a deployment proceeds.
     *
     * @param rules the stream's next revision; null unless the plan is a change in place or a staged one
     * @param isFallback whether the plan is a migration only because a stall or a failure has prevented the planning
     */
    record Decision(DeploymentPlan plan, @Nullable StreamRules rules, boolean isFallback) {
        Decision(DeploymentPlan plan, @Nullable StreamRules rules) {
            this(plan, rules, false);
        }

        /** Returns this decision as the action {@code confirm} takes it. The plan of a staged change is held only for its estimate of the disks. */
        Decision withConfirmation() {
            return plan.method() == DeploymentPlan.Method.STAGED
                    ? new Decision(new DeploymentPlan(plan.method(), plan.reason(), plan.estimate(), null), rules)
                    : this;
        }

        /** Starts or holds the change to {@code rules}. That cancels a staged deployment, unless it has those rules. */
        RulesHistory applyTo(RulesHistory history, boolean acceptsRowLoss, boolean isRollback) {
            StreamRules next = requireNonNull(rules);
            StreamRules.Staging staging = history.getStaging();
            if (staging != null && staging.rules().equals(next)) {
                // The data can have been corrected since a hold, so the checks run again.
                return acceptsRowLoss ? history.withStagingConfirmed() : history.withoutHeld();
            }
            if (plan.holdReason() != null) {
                return history.withoutPendingDeployment()
                        .withHeld(new RulesHistory.HeldRules(
                                next.text(),
                                plan.holdReason(),
                                plan.method() == DeploymentPlan.Method.STAGED,
                                isRollback));
            }
            return plan.method() == DeploymentPlan.Method.STAGED
                    ? history.withStaging(next, acceptsRowLoss, isRollback)
                    : history.withRevision(next, isRollback);
        }
    }

    /**
     * Plans a change in place, and runs its checks unless {@code acceptsRowLoss}. A change that is too large is staged.
     * If it cannot be staged or planned, the decision is a migration.
     *
     * @param isDryRun whether the source must stay unchanged; otherwise the added collections get post-images
     */
    Decision planChange(StreamRecord active, String rulesText, boolean acceptsRowLoss, boolean isDryRun);

    /** Throws unless the source has {@code otherDatabase} and can replicate it beside {@code source.database}. */
    void checkOtherDatabase(String otherDatabase);

    /** Estimates a new stream for {@code rulesText}. Returns null if the source cannot be read. */
    DeploymentPlan.@Nullable Estimate estimateNewStream(@Nullable StreamRecord active, String rulesText);

    /** Returns the changes per second that {@code active} applies now, or 0 if that is unknown. */
    double measureWriteRate(StreamRecord active);
}
