package io.sentinelsync.cli.rules;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.cli.status.StatusCommand;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.RuleSets;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        description =
                "Prints a plan and deploys FILE: in place if the change is small, and otherwise by a migration to a new stream.")
final class RulesDeployCommand implements Callable<Integer> {
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final int MAX_STALLED_POLLS = 30;

    /** Every new stream lacks a leader at first, which is printed only if it lasts longer than this. */
    private static final int MAX_ELECTION_POLLS = 5;

    @Mixin
    private AdminOptions admin;

    @Parameters(paramLabel = "FILE", description = "The sync rules.")
    private Path file;

    @Option(
            names = "--rule-set",
            paramLabel = "NAME",
            description = "The rule set to create or update. " + RulesCommand.RULE_SET_DESCRIPTION)
    private @Nullable String ruleSet;

    @Option(
            names = "--audience",
            description = "A JWT audience that opens the rule set. Repeatable. A new rule set uses its name.")
    private @Nullable List<String> audiences;

    @Option(
            names = "--required-claim",
            paramLabel = "NAME=VALUE",
            description = "A claim that tokens need too, so that rule sets can share an audience. '' removes it.")
    private @Nullable String requiredClaim;

    @Option(names = "--dry-run", description = "Prints the plan and deploys nothing.")
    private boolean isDryRun;

    @Option(
            names = "--migrate",
            description = "Migrates even if the change is small, as --manual, --migrate-over and --retire-after do.")
    private boolean migrates;

    @Option(names = "--manual", description = "Moves no tablet until `rules migrate` says so.")
    private boolean isManual;

    @Option(
            names = "--accept-row-loss",
            description = "Proceeds even if a table, or the sampled users, would lose most rows.")
    private boolean acceptsRowLoss;

    @Option(
            names = "--migrate-over",
            paramLabel = "DURATION",
            description = "The time to move all tablets. By default 500 move each second.")
    private @Nullable Duration migrationTime;

    @Option(
            names = "--retire-after",
            paramLabel = "DURATION",
            description = "How long a rollback stays possible. By default the migration's duration, and at least 1m.")
    private @Nullable Duration retireDelay;

    @Option(names = "--no-wait", description = "Returns at once instead of showing progress.")
    private boolean returnsAtOnce;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminClient client = admin.createClient();
        var request = new RuleSets.DeployRequest(
                InputFiles.readText(file),
                file.toString(),
                audiences,
                requiredClaim,
                isManual,
                acceptsRowLoss,
                RulesCommand.convertToSeconds(migrationTime),
                RulesCommand.convertToSeconds(retireDelay),
                migrates);
        String name = RulesCommand.resolveRuleSet(client, ruleSet);
        try {
            JsonNode plan = client.sendRequest(
                    "POST", AdminClient.formatPath("rule-sets", name, "plan"), request, AdminClient.DEPLOYMENT_TIMEOUT);
            PlanFormat.formatPlan(plan).forEach(System.out::println);
            if (isDryRun) {
                return RulesCommand.printOutcome(plan);
            }
        } catch (ServiceException e) {
            // A node of an earlier release has no plans, and always migrates.
            if (isDryRun || !ServiceException.hasCode(e, ServerError.NOT_FOUND)) {
                throw e;
            }
        }
        JsonNode result = client.sendRequest(
                "PUT", AdminClient.formatPath("rule-sets", name), request, AdminClient.DEPLOYMENT_TIMEOUT);
        result.path("warnings").forEach(warning -> System.err.println("warning: " + warning.asText()));
        boolean isChanged = result.path("changed").asBoolean();
        System.out.printf(
                "%s: rule set %s, version %s, stream %s%n",
                result.hasNonNull("holdReason") ? "Held" : isChanged ? "Deployed" : "Unchanged",
                name,
                result.path("version"),
                result.path("streamId").asText());
        if (isChanged && result.hasNonNull("message")) {
            System.out.println(result.path("message").asText());
        }
        int exitStatus = RulesCommand.printOutcome(result);
        // A node of an earlier release does not send streamCreated.
        boolean hasProgress = result.path("streamCreated").asBoolean(isChanged)
                || result.path("inPlace").asBoolean();
        return exitStatus == 0 && hasProgress && !returnsAtOnce
                ? printProgress(
                        client, result.path("streamId"), result.path("version").asInt())
                : exitStatus;
    }

    /** Follows the stream until it serves {@code version} to its target share of users. Interrupting this does not affect the migration. */
    private static int printProgress(AdminClient client, JsonNode streamId, int version) throws InterruptedException {
        String lastLine = "";
        for (int stalledPolls = 0; stalledPolls < MAX_STALLED_POLLS; Thread.sleep(POLL_INTERVAL_MILLIS)) {
            JsonNode streams =
                    client.waitForStatus(Duration.ofMinutes(1), status -> true).path("streams");
            Optional<JsonNode> found = streams.valueStream()
                    .filter(stream -> stream.path("id").equals(streamId))
                    .findFirst();
            if (found.isEmpty() && !streams.findValues("queuedStream").contains(streamId)) {
                System.err.println("The deployment was aborted or replaced.");
                return 1;
            }
            JsonNode stream = found.orElseGet(Json.MAPPER::createObjectNode);
            if (stream.path("migration").hasNonNull("holdReason")) {
                return RulesCommand.printOutcome(stream.path("migration"));
            }
            String state = stream.path("state").asText("waiting for the previous migration");
            String line = state + " "
                    + (state.equals("stalled") ? stream.path("reason").asText() : StatusCommand.formatProgress(stream));
            stalledPolls = state.equals("stalled") ? stalledPolls + 1 : 0;
            boolean isElecting = stream.path("reasonCode").asText().equals("STREAM_UNAVAILABLE")
                    && stalledPolls <= MAX_ELECTION_POLLS;
            if (!isElecting && !line.equals(lastLine)) {
                System.out.println(line);
                lastLine = line;
            }
            if (state.equals("streaming")
                    && stream.path("version").asInt() >= version
                    && stream.path("percent").asDouble()
                            >= stream.at("/migration/targetPercent").asDouble()) {
                return 0;
            }
        }
        System.err.println("The stream is stalled. The deployment continues once the cause is fixed.");
        return 1;
    }
}
