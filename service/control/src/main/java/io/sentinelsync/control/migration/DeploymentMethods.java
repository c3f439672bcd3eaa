package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.DeploymentPlan.Method;
import io.sentinelsync.control.migration.DeploymentPlanner.Decision;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    DeploymentPlan planDeployment(MetadataView metadata, String name, DeployRequest request, CompiledRules rules) {
        String text = requireNonNullElse(request.rules(), "");
        RuleSetState state = RuleSetState.findIn(metadata, name).orElse(null);
        if (state == null) {
            int shardCount = ShardCounts.selectCount(metadata, null, request.shardCount(), rules);
            return planNewStream(Method.FIRST_SNAPSHOT, "The rule set is new.", null, text, shardCount);
        }
        Optional<StreamRecord> existing = findReusableStream(state, request, rules);
        TokenPolicy policy = selectPolicy(metadata, state, request, existing.isPresent());
        if (existing.isPresent()) {
            String reason =
                    "Version %d has these rules.".formatted(existing.get().version());
            StreamRules.Staging staging = state.active().getLatestRules().staging();
            if (staging != null) {
                reason += " The deployment discards the staged version %d."
                        .formatted(staging.rules().version());
            }
            if (state.candidate() != null
                    && !request.manual()
                    && RulesHold.findActive(metadata, name).isPresent()) {
                reason += " The deployment routes every user to it, because the rule set is held after a restore.";
            }

            checkHistoryHidden(metadata, state, existing.get(), policy);
            if (!policy.equals(state.tokenPolicy())) {
                reason += " The deployment sets %s.".formatted(policy.formatSettings());
            }
            return new DeploymentPlan(Method.UNCHANGED, reason, null, null);
        }
        int shardCount = ShardCounts.selectCount(metadata, state, request.shardCount(), rules);

        DeploymentPlan plan =
                decideMethod(metadata, state, request, rules, true).plan();
        return plan.method() != Method.MIGRATION
                ? plan
                : planNewStream(
                        plan.method(),
                        plan.reason() + " Clients download all their buckets again.",
                        state.active(),
                        text,
                        shardCount);
    }

    private DeploymentPlan planNewStream(
            Method method, String reason, @Nullable StreamRecord active, String rulesText, int shardCount) {
        DeploymentPlan.Estimate estimate = planner.estimateNewStream(active, rulesText);
        String advice = estimate == null
                ? ""
                : ShardCounts.formatAdvice(
                        shardCount, estimate.scanBytes(), active == null ? 0 : planner.measureWriteRate(active));
        return new DeploymentPlan(
                method,
                reason + (shardCount == 1 ? "" : " The new stream has %d shards.".formatted(shardCount)) + advice,
                estimate,
                null);
    }

    Decision decideMethod(
            MetadataView metadata, RuleSetState state, DeployRequest request, SyncRules rules, boolean isDryRun) {
        StreamRules.Staging staging = state.active().getLatestRules().staging();
        boolean isStaged = staging != null
                && computeFingerprint(state.getName(), staging.rules().text()).equals(rules.getFingerprint());
        String reason;
        Integer shardCount = request.shardCount();
        if (shardCount != null && shardCount != state.active().shardCount()) {
            reason = "The number of shards changes from %d to %d, which affects every client."
                    .formatted(state.active().shardCount(), shardCount);
        } else if (request.asksForMigration()) {
            reason = "The deployment asks for a migration or sets its pace.";

        } else if (state.candidate() != null) {
            reason = "Another migration is in progress.";
        } else if (!request.overridePolicy(state.tokenPolicy()).equals(state.tokenPolicy())
                || state.active().findLatestTokenPolicy().isPresent()) {
            reason =
                    "The audience or the required claim changes too. Deployed separately, the rules could change in place.";
        } else if (StreamLoss.readFrom(metadata, state.active().id()) != StreamLoss.NONE) {
            reason = "The stream has lost data.";
        } else if (isStaged && RestoredMigrations.isStagingHeld(metadata, state)) {
            // MigrationController does not switch a held rule set, and only the switch would end the hold.
            reason = "The staging of these rules cannot continue, because the rule set is held after a restore.";
        } else if (staging != null && isStaged) {

            return new Decision(
                    new DeploymentPlan(
                            Method.STAGED,
                            "Version %d has these rules, and its staging continues."
                                    .formatted(staging.rules().version()),
                            null,
                            null),
                    staging.rules());
        } else if (state.active().listRules().size() >= MAX_REVISION_COUNT) {
            reason = "The stream has not completed its earlier changes in place.";
        } else {
            return planner.planChange(
                    state.active(), requireNonNullElse(request.rules(), ""), request.acceptRowLoss(), isDryRun);
        }
        return new Decision(new DeploymentPlan(Method.MIGRATION, reason, null, null), null);
    }

    /**
     * Returns the token policy of a deployment. A value that {@code request} omits is the current one. Throws if that could open
     * the rules to tokens that they are not meant for.
     *
     * @param isKnown whether a version that stays has these rules already
     */
    static TokenPolicy selectPolicy(MetadataView metadata, RuleSetState state, DeployRequest request, boolean isKnown) {
        TokenPolicy policy = request.overridePolicy(state.tokenPolicy());
        for (TokenPolicy other : state.listPolicies()) {
            if (!request.overridePolicy(other).equals(policy)) {
                throw state.createConflict(
                        "has an incomplete change between %s and %s, so the deployment must name its values. Remedy: pass --audience and --required-claim, state them in the file, or discard that change with %s."
                                .formatted(
                                        policy.formatSettings(),
                                        request.overridePolicy(other).formatSettings(),
                                        RuleSetMessages.formatCommand("abort", state.getName())));
            }
        }
        boolean isRestored = RulesHold.findActive(metadata, state.getName()).isPresent();
        TokenPolicy withDefaults = request.overridePolicy(TokenPolicy.ofAudience(state.getName()));
        for (TokenPolicy earlier : TokenPolicyHistory.readFrom(metadata, state).listPolicies()) {
            if (isRestored && !request.overridePolicy(earlier).equals(withDefaults)) {
                throw state.createConflict(
                        "is held after a restore, and its %s may be outdated, so the deployment must name its values. Remedy: pass --audience and --required-claim, or state them in the file."
                                .formatted(state.tokenPolicy().formatSettings()));
            }
            if (!isKnown && !request.overridePolicy(earlier).includesPolicy(policy)) {
                throw state.createConflict(
                        "has had a deployment for %s and would open these rules to %s, so the deployment must name its values. Remedy: pass --audience and --required-claim, or state them in the file."
                                .formatted(earlier.formatSettings(), policy.formatSettings()));
            }
        }
        return policy;
    }

    /**
     * Returns the version that has {@code rules} and any shard count that {@code request} names, if it is the latest and not
     * rolled back, or active and keeps its users.
     */
    Optional<StreamRecord> findReusableStream(RuleSetState state, DeployRequest request, SyncRules rules) {
        Candidate candidate = state.candidate();
        return (mayDiscardCandidate(state)
                        ? Stream.of(state.getLatestVersion(), state.active())
                        : Stream.of(state.getLatestVersion()))
                .filter(stream -> candidate == null || !candidate.isRolledBack() || !stream.equals(candidate.stream()))
                .filter(stream -> stream.shardCount() == requireNonNullElse(request.shardCount(), stream.shardCount()))
                .filter(stream -> hasRules(stream, rules))
                .findFirst();
    }

    /** Throws if {@code policy} opens {@code stream} to further tokens while its clients can read rows of earlier rules. */
    static void checkHistoryHidden(MetadataView metadata, RuleSetState state, StreamRecord stream, TokenPolicy policy) {
        if (stream.mayServeUncheckedHistory(metadata)
                && !state.getDeployedPolicy(stream).includesPolicy(policy)) {
            throw state.createConflict(
                    "was changed in place by a release before 0.6.0, whose storage nodes could send rows of the earlier rules to %s. Remedy: upgrade every node, and repeat the command."
                            .formatted(policy.formatSettings()));
        }
    }

    private boolean hasRules(StreamRecord stream, SyncRules rules) {
        return computeFingerprint(stream.ruleSet(), stream.rulesText()).equals(rules.getFingerprint());
    }

    private String computeFingerprint(String ruleSet, String rulesText) {
        return RulesCompiler.compileDeployedRules(rulesText, ruleSet, database).getFingerprint();
    }

    private static boolean mayDiscardCandidate(RuleSetState state) {
        Candidate candidate = state.candidate();
        return candidate != null && (candidate.highestPermille() == 0 || candidate.isRolledBack());
    }
}
