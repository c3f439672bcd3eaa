package io.sentinelsync.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.options.RuleSetNames;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.MigrationCommand;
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
        JsonNode result = client.sendRequest(
                "POST",
                AdminClient.formatPath("rule-sets", name, "migration"),
                new MigrationCommand(action, percent, convertToSeconds(migrationTime)),
                AdminClient.DEPLOYMENT_TIMEOUT);
        // A node of an earlier release sends no message.
        System.out.println(result.path("message").asText("Rule set %s: Applied %s.".formatted(name, action)));
        return printOutcome(result);
    }

    @Command(name = "delete", description = "Deletes a rule set and frees its storage. Its tablets can no longer sync.")
    void deleteRuleSet(
            @Mixin AdminOptions admin,
            @Option(names = "--rule-set", paramLabel = "NAME", required = true) String ruleSet)
            throws IOException {
        admin.createClient().deleteRuleSet(ruleSet);
        System.out.printf("Deleted the rule set %s and its streams.%n", ruleSet);
    }

    static String resolveRuleSet(AdminClient client, @Nullable String ruleSet) {
        return RuleSetNames.resolveName(client, ruleSet, "--rule-set NAME");
    }

    /** Prints the hold or else the next step in {@code result}, a response or a migration's status, and returns the exit status. */
    static int printOutcome(JsonNode result) {
        if (result.hasNonNull("holdReason")) {
            System.err.println(ServerError.DEPLOYMENT_HELD + ": "
                    + TextTable.escapeControls(result.path("holdReason").asText()));
            return 1;
        }
        if (result.hasNonNull("nextStep")) {
            System.out.println("Next: " + result.path("nextStep").asText());
        }
        return 0;
    }

    static @Nullable Double convertToSeconds(@Nullable Duration duration) {
        return duration == null ? null : duration.toMillis() / 1000.0;
    }
}
