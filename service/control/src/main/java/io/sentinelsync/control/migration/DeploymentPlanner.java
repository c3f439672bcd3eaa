package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import org.jspecify.annotations.Nullable;

/** Decides how new rules replace those of a stream. Methods block. */
public interface DeploymentPlanner {
    /** {@code rules} is the stream's next revision, and is null unless the plan is a change in place. */
    record Decision(DeploymentPlan plan, @Nullable StreamRules rules) {}

    /**
     * Plans a change in place, and runs its checks unless {@code acceptsRowLoss}. If the change is too large or cannot be
     * planned, the decision is a migration.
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
