package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last deployed rules and token policy of a rule set, whether they serve or are staged, queued or held. The metadata has
 * a record for each of those states, and commands and restores read the operator's intent from this class instead.
 *
 * <p>{@link #checkTransition} enforces its invariant for every write: rules become available to a token only through a command
 * that identifies both. A deployment identifies its own, {@code confirm} the requested ones, and {@code rollback} and {@code abort}
 * those that preceded the last deployment. The coordinator identifies none. No I/O.
 *
 * @param isRollback whether the action {@code rollback} has requested these rules, and they have yet to replace the active ones
 */
record RequestedDeployment(int version, DeployedRules rules, boolean isRollback) {
    static RequestedDeployment fromState(RuleSetState state) {
        TokenPolicyChange heldChange = state.getHeldPolicyChange();
        StreamRecord stream = state.listVersions().stream()
                .filter(version -> heldChange != null && version.id().equals(heldChange.streamId()))
                .findFirst()
                .orElse(state.getLatestVersion());
        TokenPolicy policy = heldChange == null ? state.getDeployedPolicy(stream) : heldChange.requested();
        RulesHistory history = stream.getHistoryOrInitial();
        StreamRules.Staging staging = history.getStaging();
        if (staging != null) {
            return new RequestedDeployment(
                    staging.rules().version(), new DeployedRules(staging.rules().text(), policy), staging.isRollback());
        }
        RulesHistory.HeldRules held = history.held();
        if (held != null) {
            return new RequestedDeployment(
                    stream.version() + 1, new DeployedRules(held.text(), policy), held.isRollback());
        }
        Candidate candidate = state.candidate();
        return new RequestedDeployment(
                stream.version(),
                new DeployedRules(stream.rulesText(), policy),
                candidate != null
                        && !candidate.isRolledBack()
                        && candidate.migration().isRollback());
    }

    /** Throws if {@code next} makes rules available to a token to which neither {@code previous} nor {@code identified} does. */
    static void checkTransition(RuleSetState previous, RuleSetState next, @Nullable DeployedRules identified) {
        List<DeployedRules> allowed = listAvailableRules(previous);
        if (identified != null) {
            allowed.add(identified);
        }
        for (DeployedRules rules : listAvailableRules(next)) {
            if (allowed.stream()
                    .noneMatch(other -> other.text().equals(rules.text())
                            && other.tokenPolicy().includesPolicy(rules.tokenPolicy()))) {
                throw new IllegalStateException(
                        "ruleSet=%s would serve rules for %s, but no command has requested them with that token policy"
                                .formatted(next.getName(), rules.tokenPolicy().formatSettings()));
            }
        }
    }

    /** Returns the rules that serve, or that a step of the coordinator or a change of the users' shares can start to serve. */
    private static List<DeployedRules> listAvailableRules(RuleSetState state) {
        TokenPolicyChange heldChange = state.getHeldPolicyChange();
        Candidate candidate = state.candidate();
        List<DeployedRules> available = new ArrayList<>();
        for (StreamRecord stream : state.listVersions()) {
            boolean isHeld = heldChange != null && stream.id().equals(heldChange.streamId());
            boolean isDiscarded =
                    candidate != null && candidate.isDiscardedUnused() && stream.equals(candidate.stream());
            if (isHeld || isDiscarded) {
                continue;
            }
            TokenPolicy latestPolicy = state.getDeployedPolicy(stream);
            for (StreamRules rules : stream.listRules()) {
                available.add(new DeployedRules(
                        rules.text(), stream.findTokenPolicy(rules.revision()).orElse(latestPolicy)));
            }
            StreamRules.Staging staging = stream.getLatestRules().staging();
            if (staging != null) {
                available.add(new DeployedRules(staging.rules().text(), latestPolicy));
            }
        }
        return available;
    }
}
