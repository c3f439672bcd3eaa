package io.sentinelsync.control.migration;

import com.google.common.base.Ascii;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells the operator what a command changed and what happens next. Every command in these sentences names its rule
 * set, and none is advised that would return users to a version that was rolled back. No I/O.
 */
public final class RuleSetMessages {
    private static final int MAX_HOLD_REASON_LENGTH = 1000;

    private RuleSetMessages() {}

    public static String formatPercent(int permille) {
        return BigDecimal.valueOf(permille, 1).stripTrailingZeros().toPlainString() + "%";
    }

    /** Returns what the rule set does next by itself, and the operator's choices; null if nothing is in progress. */
    public static @Nullable String describeNextStep(RuleSetState state) {
        Candidate candidate = state.candidate();
        if (state.getTokenPolicyHoldReason() != null || state.getHeldRules() != null) {
            return formatHoldRemedy(state.getName());
        }
        if (candidate != null) {
            return describeMigrationSteps(state, candidate);
        }
        StreamRules.Staging staging = state.active().getLatestRules().staging();
        if (staging != null) {
            return "All users switch to version %d once it is scanned%s. Until then, %s discards it."
                    .formatted(
                            staging.rules().version(),
                            staging.acceptsRowLoss() ? "" : " and checked",
                            formatCommand("abort", state.getName()));
        }
        return state.active().getHistoryOrInitial().rollbackText() == null
                ? null
                : "%s returns to the rules before version %d, until the next deployment."
                        .formatted(
                                formatCommand("rollback", state.getName()),
                                state.active().version());
    }

    /** Like {@link #describeNextStep}, but only for the migration to {@code candidate} and the deployment queued after it. */
    public static String describeMigrationSteps(RuleSetState state, Candidate candidate) {
        String step = describeMigrationStep(state, candidate);
        Deployment queued = candidate.migration().queued();
        if (queued == null) {
            return step;
        }
        step += " Version %d is queued, and starts when this migration has ended."
                .formatted(queued.stream().version());
        return state.promotesCandidate() && candidate.getRollbackSeconds() > 0 && !state.isSealing()
                ? step
                        + " To start it sooner, %s deletes version %d without a rollback window."
                                .formatted(
                                        formatCommand("finish", state.getName()),
                                        state.active().version())
                : step;
    }

    /** Derives the sentences from the two states, so that they omit no side effect of a command. */
    static String describeChanges(RuleSetState before, RuleSetState after) {
        List<String> sentences = new ArrayList<>();
        if (!before.tokenPolicy().equals(after.tokenPolicy())) {
            sentences.add("Changed %s to %s."
                    .formatted(
                            before.tokenPolicy().formatSettings(),
                            after.tokenPolicy().formatSettings()));
        }
        TokenPolicyChange oldChange = before.getHeldPolicyChange();
        TokenPolicyChange newChange = after.getHeldPolicyChange();
        if (!Objects.equals(oldChange, newChange)) {
            if (oldChange != null && !oldChange.requested().equals(after.tokenPolicy())) {
                sentences.add("Discarded the held change to %s."
                        .formatted(oldChange.requested().formatSettings()));
            }
            if (newChange != null) {
                sentences.add(
                        "Held the change to %s.".formatted(newChange.requested().formatSettings()));
            }
        }
        describeHistoryChanges(before, after, sentences);
        if (after.candidate() != null) {
            describeCandidateChanges(before.candidate(), after.candidate(), after, sentences);
        }
        return "Rule set %s: %s"
                .formatted(after.getName(), sentences.isEmpty() ? "Nothing changed." : String.join(" ", sentences));
    }

    /** Tells which rules {@code rebuild} has, and whether the loss of the active stream has discarded a deployment. */
    static String describeRebuild(RuleSetState before, StreamRecord rebuild) {
        if (!rebuild.rulesText().equals(before.active().rulesText())) {
            return "It has the staged rules of version %d.".formatted(rebuild.version());
        }
        String message = "Its version %d has the rules of version %d."
                .formatted(rebuild.version(), before.active().version());
        return before.candidate() == null && before.getHeldRules() == null
                ? message
                : message
                        + " Version %d is discarded, and %s deploys it again."
                                .formatted(rebuild.version() - 1, formatDeployCommand(before.getName()));
    }

    static String formatHold(String ruleSet, List<String> reasons) {
        return "%s No client is affected. Remedy: %s"
                .formatted(
                        Ascii.truncate(String.join(" ", reasons), MAX_HOLD_REASON_LENGTH, "..."),
                        formatHoldRemedy(ruleSet));
    }

    static String formatUncomparedHold(RuleSetState state, Candidate candidate) {
        return "Version %d cannot be checked, because version %d has lost data. Clients wait until you decide. Remedy: %s serves version %d without the checks, and %s rebuilds the rules of version %d."
                .formatted(
                        candidate.stream().version(),
                        state.active().version(),
                        formatCommand("confirm", state.getName()),
                        candidate.stream().version(),
                        formatCommand("abort", state.getName()),
                        state.active().version());
    }

    static String formatCommand(String action, String ruleSet) {
        return "`rules migrate %s --rule-set %s`".formatted(action, ruleSet);
    }

    static String formatDeployCommand(String ruleSet) {
        return "`rules deploy FILE --rule-set %s`".formatted(ruleSet);
    }

    private static String formatHoldRemedy(String ruleSet) {
        return "%s replaces the held deployment, %s discards it, and %s accepts it."
                .formatted(
                        formatDeployCommand(ruleSet),
                        formatCommand("abort", ruleSet),
                        formatCommand("confirm", ruleSet));
    }

    private static String describeMigrationStep(RuleSetState state, Candidate candidate) {
        String name = state.getName();
        Migration migration = candidate.migration();
        int oldVersion = state.active().version();
        int newVersion = candidate.stream().version();
        if (state.isSealing()) {
            return "Version %d is being deleted.".formatted(state.active().sealRequested() ? oldVersion : newVersion);
        }
        if (migration.paused()) {
            return "%s continues to move users to version %d."
                    .formatted(
                            formatCommand("resume", name),
                            migration.targetPermille() < candidate.permille() || candidate.isRolledBack()
                                    ? oldVersion
                                    : newVersion);
        }
        if (migration.discardsCandidate()) {
            return "Version %d is deleted once it has no users.".formatted(newVersion);
        }
        if (candidate.isRolledBack() && state.getTokenPolicyHoldReason() != null && !state.isHeldByTokenPolicy()) {
            return "Version %d is kept. %s".formatted(newVersion, formatHoldRemedy(name));
        }
        if (candidate.isRolledBack()) {
            return "%s replaces version %d with corrected rules, and %s deletes it."
                    .formatted(formatDeployCommand(name), newVersion, formatCommand("abort", name));
        }
        if (state.getHoldReason() != null) {
            return formatHoldRemedy(name);
        }
        if (!migration.retiresUnused()) {
            return "%s moves a share of users to version %d, %s moves all and deletes version %d, and %s returns all to version %d."
                    .formatted(
                            formatCommand("set --percent P", name),
                            newVersion,
                            formatCommand("finish", name),
                            oldVersion,
                            formatCommand("rollback", name),
                            oldVersion);
        }
        if (migration.pace().retireAfterSeconds() == 0) {
            return "Version %d is deleted once it has no users.".formatted(oldVersion);
        }
        return "%s can return all users to version %d for at least %d s %s; that version is then deleted."
                .formatted(
                        formatCommand(migration.isRollback() ? "abort" : "rollback", name),
                        oldVersion,
                        candidate.getRollbackSeconds(),
                        candidate.permille() == RuleSetRecord.ALL_USERS_PERMILLE
                                ? "more"
                                : "after the last user has moved");
    }

    private static void describeHistoryChanges(RuleSetState before, RuleSetState after, List<String> sentences) {
        RulesHistory previous = before.active().getHistoryOrInitial();
        RulesHistory next = after.active().getHistoryOrInitial();
        StreamRules.Staging oldStaging = previous.getStaging();
        StreamRules.Staging newStaging = next.getStaging();
        boolean keepsStaging =
                oldStaging != null && newStaging != null && oldStaging.rules().equals(newStaging.rules());
        if (oldStaging != null && !keepsStaging) {
            sentences.add("Discarded the staged version %d."
                    .formatted(oldStaging.rules().version()));
        }
        if (newStaging != null && !newStaging.equals(oldStaging)) {
            sentences.add((keepsStaging ? "Accepted any loss of rows in version %d." : "Started to stage version %d.")
                    .formatted(newStaging.rules().version()));
        }
        if (!Objects.equals(previous.held(), next.held())) {
            if (newStaging != null && newStaging.equals(oldStaging) && next.held() == null) {
                sentences.add("Version %d is checked again."
                        .formatted(newStaging.rules().version()));
            }
            if (previous.held() != null
                    && oldStaging == null
                    && (newStaging == null
                            || !previous.held().text().equals(newStaging.rules().text()))
                    && !previous.held().text().equals(after.getLatestVersion().rulesText())) {
                sentences.add("Discarded the held rules.");
            }
            if (next.held() != null) {
                sentences.add("Held version %d.".formatted(after.active().version() + 1));
            }
        }
        if (after.active().version() != before.active().version()) {
            sentences.add("Started to change the rules in place to version %d."
                    .formatted(after.active().version()));
        } else if (previous.rollbackText() != null
                && next.rollbackText() == null
                && after.candidate() == null
                && !RequestedDeployment.fromState(after).isRollback()) {
            sentences.add("Version %d can no longer be rolled back."
                    .formatted(after.active().version()));
        }
    }

    private static void describeCandidateChanges(
            @Nullable Candidate before, Candidate after, RuleSetState state, List<String> sentences) {
        int version = after.stream().version();
        if (before == null || !before.stream().id().equals(after.stream().id())) {
            if (before != null) {
                sentences.add("Deleted version %d, which had no users."
                        .formatted(before.stream().version()));
            }
            sentences.add("Started to build version %d.".formatted(version));
            return;
        }
        Migration previous = before.migration();
        Migration migration = after.migration();
        if (migration.confirmed() && !previous.confirmed()) {
            sentences.add("Accepted any loss of rows in version %d.".formatted(version));
        }
        if (migration.paused() != previous.paused()) {
            sentences.add("%s the migration to version %d at %s of users."
                    .formatted(migration.paused() ? "Paused" : "Resumed", version, formatPercent(after.permille())));
        }
        String target = describeTarget(state, after);
        if (!target.equals(describeTarget(state, before))) {
            sentences.add(target);
        }
        if (migration.pace().migrationSeconds() != previous.pace().migrationSeconds()) {
            sentences.add("Moving all users now takes %.0f s."
                    .formatted(migration.pace().migrationSeconds()));
        }
        if (!Objects.equals(previous.queued(), migration.queued())) {
            if (previous.queued() != null) {
                sentences.add("Cancelled the queued deployment of version %d."
                        .formatted(previous.queued().stream().version()));
            }
            if (migration.queued() != null) {
                sentences.add("Queued version %d."
                        .formatted(migration.queued().stream().version()));
            }
        }
    }

    private static String describeTarget(RuleSetState state, Candidate candidate) {
        Migration migration = candidate.migration();
        int oldVersion = state.active().version();
        int newVersion = candidate.stream().version();
        if (candidate.isRolledBack()) {
            return "All users return to version %d, and version %d is %s."
                    .formatted(oldVersion, newVersion, migration.retiresUnused() ? "deleted" : "kept");
        }
        return migration.retiresUnused()
                ? "All users move to version %d, and version %d is deleted %.0f s later."
                        .formatted(newVersion, oldVersion, migration.pace().retireAfterSeconds())
                : "Users move until %s of them are on version %d; version %d is kept."
                        .formatted(formatPercent(migration.targetPermille()), newVersion, oldVersion);
    }
}
