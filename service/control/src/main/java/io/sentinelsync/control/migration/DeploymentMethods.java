package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.DeploymentPlanner.Decision;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether a deployment changes nothing, changes the active stream in place, or migrates. Methods block. */
final class DeploymentMethods {
    /** Bounds the rules in the metadata of a stream that does not complete its changes. */
    private static final int MAX_REVISION_COUNT = 8;

    private final DeploymentPlanner planner;
    private final String database;

    DeploymentMethods(DeploymentPlanner planner, String database) {
        this.planner = planner;
        this.database = database;
    }

    /** {@code rules} are those of {@code request}. It changes nothing, in the source either. */
    DeploymentPlan planDeployment(MetadataView metadata, String name, DeployRequest request, SyncRules rules) {
        String text = requireNonNullElse(request.rules(), "");
        RuleSetState state = RuleSetState.findIn(metadata, name).orElse(null);
        if (state == null) {
            return new DeploymentPlan(
                    Method.FIRST_SNAPSHOT, "The rule set is new.", planner.estimateNewStream(null, text), null);
        }
        Optional<StreamRecord> existing = findStreamWithRules(state, rules);
        if (existing.isPresent()) {
            return new DeploymentPlan(
                    Method.UNCHANGED,
                    "Version %d has these rules.".formatted(existing.get().version()),
                    null,
                    null);
        }
        DeploymentPlan plan = decideMethod(metadata, state, request, true).plan();
        return plan.method() == Method.IN_PLACE
                ? plan
                : new DeploymentPlan(
                        plan.method(), plan.reason(), planner.estimateNewStream(state.active(), text), null);
    }

    Decision decideMethod(MetadataView metadata, RuleSetState state, DeployRequest request, boolean isDryRun) {
        String reason;
        if (request.asksForMigration()) {
            reason = "The deployment asks for a migration or sets its pace.";
        } else if (!metadata.isEnabled(FeatureLevel.LEVEL_3)) {
            reason = "A change in place needs featureLevel=3.";
        } else if (state.candidate() != null) {
            reason = "Another migration is in progress.";
        } else if (!request.overridePolicy(state.tokenPolicy()).equals(state.tokenPolicy())
                || state.active().findLatestTokenPolicy().isPresent()) {
            reason =
                    "The audience or the required claim changes too. Deployed separately, the rules could change in place.";
        } else if (StreamLoss.readFrom(metadata, state.active().id()) != StreamLoss.NONE) {
            reason = "The stream has lost data.";
        } else if (state.active().listRules().size() >= MAX_REVISION_COUNT) {
            reason = "The stream has not completed its earlier changes in place.";
        } else {
            return planner.planChange(
                    state.active(), requireNonNullElse(request.rules(), ""), request.acceptRowLoss(), isDryRun);
        }
        return new Decision(new DeploymentPlan(Method.MIGRATION, reason, null, null), null);
    }

    /** Returns the latest version if it has {@code rules}, or the active one if it has them and its users stay on it. */
    Optional<StreamRecord> findStreamWithRules(RuleSetState state, SyncRules rules) {
        return (mayDiscardCandidate(state)
                        ? Stream.of(state.getLatestVersion(), state.active())
                        : Stream.of(state.getLatestVersion()))
                .filter(stream -> RulesCompiler.compileDeployedRules(stream.rulesText(), state.getName(), database)
                        .getFingerprint()
                        .equals(rules.getFingerprint()))
                .findFirst();
    }

    private static boolean mayDiscardCandidate(RuleSetState state) {
        Candidate candidate = state.candidate();
        return candidate != null && (candidate.highestPermille() == 0 || candidate.isRolledBack());
    }
}
