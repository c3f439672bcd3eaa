package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.DeploymentPlanner.Decision;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Stages the rules that contain the column {@code large}, plans other changes in place, and holds the rules with the column {@code typo}. */
final class ScriptedPlanner implements DeploymentPlanner {
    final List<String> checkedDatabases = new ArrayList<>();
    boolean canStage = true;
    boolean isSourceDown;

    @Override
    public void checkOtherDatabase(String otherDatabase) {
        checkedDatabases.add(otherDatabase);
    }

    @Override
    public Decision planChange(StreamRecord active, String rulesText, boolean acceptsRowLoss, boolean isDryRun) {
        if (isSourceDown) {
            return new Decision(new DeploymentPlan(Method.MIGRATION, "The source is down.", null, null), null, true);
        }
        StreamRules latest = active.getLatestRules();
        boolean isStaged = rulesText.contains("large");
        if (isStaged && !canStage) {
            return new Decision(new DeploymentPlan(Method.MIGRATION, "", null, null), null);
        }
        return new Decision(
                new DeploymentPlan(
                        isStaged ? Method.STAGED : Method.IN_PLACE,
                        "",
                        null,
                        rulesText.contains("typo") && !acceptsRowLoss ? "Rows would be lost." : null),
                new StreamRules(
                        new StreamId(100 + latest.revision()),
                        latest.getLastReservedRevision() + (isStaged ? 2 : 1),
                        latest.version() + 1,
                        rulesText,
                        Map.of()));
    }

    @Override
    public double measureWriteRate(StreamRecord active) {
        return 0;
    }

    @Override
    public DeploymentPlan.Estimate estimateNewStream(StreamRecord active, String rulesText) {
        return null;
    }
}
