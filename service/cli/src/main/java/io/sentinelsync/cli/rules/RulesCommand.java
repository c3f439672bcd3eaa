package io.sentinelsync.cli.rules;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.options.RuleSetNames;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.MigrationCommand;
import io.sentinelsync.control.migration.RuleSets.CommandResult;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for sync rules and their migrations. */
@Command(
        name = "rules",
        description = "Checks and deploys sync rules.",
        subcommands = {
            RulesValidateCommand.class,
            RulesExplainCommand.class,
            RulesDeployCommand.class,
        })
public final class RulesCommand {
    static final String RULE_SET_DESCRIPTION = "Required if the cluster has several rule sets; otherwise `default`.";

    @Command(name = "migrate", description = "Controls a migration that is in progress.")
    int controlMigration(
            @Mixin AdminOptions admin,
            @Parameters(
                            paramLabel = "ACTION",
                            description = {
                                "confirm: accept the loss of rows or of users for which the deployment is held",
                                "set: move users until --percent use the new version",
                                "pause, resume: stop or continue moving users",
                                "rollback: move all users back and keep the new version, or undo the last change in place",
                                "abort: move all users back, delete the new version, and undo a change of audience or required claim",
                                "finish: move all users and retire the old version; refused after a rollback"
                            })
                    String action,
            @Option(names = "--rule-set", paramLabel = "NAME", description = RULE_SET_DESCRIPTION) @Nullable
                    String ruleSet,
            @Option(names = "--percent", paramLabel = "P", description = "The share of users for `set`.") @Nullable
                    Double percent,
            @Option(
                            names = "--migrate-over",
                            paramLabel = "DURATION",
                            description = "The time that moving all users would take.")
                    @Nullable
                    Duration migrationTime)
            throws IOException {
        AdminClient client = admin.createClient();
        String name = resolveRuleSet(client, ruleSet);
        CommandResult result =
                client.controlMigration(name, new MigrationCommand(action, percent, convertToSeconds(migrationTime)));
        System.out.println(requireNonNullElse(result.message(), "Rule set %s: Applied %s.".formatted(name, action)));
        return printOutcome(result.holdReason(), result.nextStep());
    }

    @Command(
            name = "confirm-restore",
            description = "Lets a rule set that is held after a restore serve its restored rules and audience.")
    void confirmRestore(
            @Mixin AdminOptions admin,
            @Option(names = "--rule-set", paramLabel = "NAME", description = RULE_SET_DESCRIPTION) @Nullable
                    String ruleSet)
            throws IOException {
        AdminClient client = admin.createClient();
        System.out.println(
                client.confirmRestore(resolveRuleSet(client, ruleSet)).message());
    }

    @Command(name = "delete", description = "Deletes a rule set and frees its storage. Its clients can no longer sync.")
    void deleteRuleSet(
            @Mixin AdminOptions admin,
            @Option(names = "--rule-set", paramLabel = "NAME", required = true) String ruleSet)
            throws IOException {
        String warning = admin.createClient().deleteRuleSet(ruleSet).message();
        if (warning != null) {
            System.err.println("warning: " + warning);
        }
        System.out.printf("Deleted the rule set %s and its streams.%n", ruleSet);
    }

    static String resolveRuleSet(AdminClient client, @Nullable String ruleSet) {
        return RuleSetNames.resolveName(client, ruleSet, "--rule-set NAME");
    }

    /** Prints {@code holdReason} or else {@code nextStep}, and returns the exit status. */
    static int printOutcome(@Nullable String holdReason, @Nullable String nextStep) {
        if (holdReason != null) {
            System.err.println(ServerError.DEPLOYMENT_HELD + ": " + TextTable.escapeControls(holdReason));
            return 1;
        }
        if (nextStep != null) {
            System.out.println("Next: " + nextStep);
        }
        return 0;
    }

    static @Nullable Double convertToSeconds(@Nullable Duration duration) {
        return duration == null ? null : duration.toMillis() / 1000.0;
    }
}
