package io.sentinelsync.control.status;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.control.migration.RuleSetState;
import io.sentinelsync.control.migration.StreamLoss;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.control.status.Condition.Severity;
import java.util.ArrayList;
import java.util.List;

/** Derives the conditions in which a hold or a migration leaves the users of a rule set unserved. No I/O. */
final class RuleSetConditions {
    private RuleSetConditions() {}

    static List<Condition> listConditions(MetadataView metadata) {
        List<Condition> conditions = new ArrayList<>();
        for (RuleSetState state : RuleSetState.listIn(metadata)) {
            RulesHold.findActive(metadata, state.getName())
                    .ifPresent(hold -> conditions.add(new Condition(
                            Severity.CRITICAL,
                            Code.RULES_OUTDATED,
                            null,
                            state.active().id(),
                            hold.formatMessage(state.getName()))));
            RuleSetState.Candidate candidate = state.candidate();
            int candidatePermille = candidate == null ? 0 : candidate.permille();
            if (candidatePermille == RuleSetRecord.ALL_USERS_PERMILLE) {
                continue;
            }
            StreamRecord active = state.active();
            active.findLatestTokenPolicy()
                    .filter(policy -> policy.intersectWith(state.tokenPolicy()).isEmpty())
                    .ifPresent(policy -> conditions.add(createCondition(
                            active,
                            "was deployed for %s, but the rule set now requires %s, so it refuses its users. Remedy: complete the migration, run `rules migrate abort`, or deploy with --audience and --required-claim."
                                    .formatted(
                                            policy.formatSettings(),
                                            state.tokenPolicy().formatSettings()))));
            if (candidatePermille > 0
                    && !state.promotesCandidate()
                    && StreamLoss.readFrom(metadata, active.id()) == StreamLoss.LOG) {
                conditions.add(
                        createCondition(
                                active,
                                "has lost its log, and its users wait. Remedy: move them with `rules migrate finish`, or rebuild this version with `rules migrate abort`."));
            }
        }
        return conditions;
    }

    private static Condition createCondition(StreamRecord stream, String predicate) {
        return new Condition(
                Severity.CRITICAL,
                Code.USERS_CANNOT_SYNC,
                null,
                stream.id(),
                "Version %d of rule set %s %s".formatted(stream.version(), stream.ruleSet(), predicate));
    }
}
