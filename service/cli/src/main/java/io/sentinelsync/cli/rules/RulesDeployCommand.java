package io.sentinelsync.cli.rules;

import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.cli.options.AdminOptions;
import io.sentinelsync.cli.options.InputFiles;
import io.sentinelsync.cli.status.StatusCommand;
import io.sentinelsync.cli.status.TextTable;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.DeploymentPlan;
import io.sentinelsync.control.migration.RuleSets;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.control.status.ClusterStatus.StreamView;
import io.sentinelsync.control.status.MigrationView;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "deploy",
        description =
                "Prints a plan and deploys FILE: within the stream if possible, and otherwise by a migration to a new one.")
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

    @Option(
            names = "--shards",
            paramLabel = "COUNT",
            description =
                    "The number of stream shards, a power of two. By default the current one, or 1. A change is a migration.")
    private @Nullable Integer shardCount;

    @Option(
            names = "--partial-checkpoints",
            negatable = true,
            description =
                    "Lets clients apply buckets of a higher priority before the whole checkpoint. By default the current value, or off.")
    private @Nullable Boolean partialCheckpoints;

    @Option(names = "--dry-run", description = "Prints the plan and deploys nothing.")
    private boolean isDryRun;

    @Option(
            names = "--migrate",
            description = "Migrates even if the change is small, as --manual, --migrate-over and --retire-after do.")
    private boolean migrates;

    @Option(names = "--manual", description = "Moves no client until `rules migrate` says so.")
    private boolean isManual;

    @Option(
            names = "--accept-row-loss",
            description = "Proceeds even if a table, or the sampled users, would lose most rows.")
    private boolean acceptsRowLoss;

    @Option(
            names = "--migrate-over",
            paramLabel = "DURATION",
            description = "The time to move all clients. By default 500 move each second.")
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
                migrates,
                shardCount,
                partialCheckpoints);
        String name = RulesCommand.resolveRuleSet(client, ruleSet);
        DeploymentPlan.Method method = DeploymentPlan.Method.MIGRATION;
        try {
            DeploymentPlan plan = client.planDeployment(name, request);
            printPlan(plan);
            method = plan.method();
            if (isDryRun) {
                return RulesCommand.printOutcome(plan.holdReason(), null);
            }
        } catch (ServiceException e) {
            // A node of an earlier release has no plans, and always migrates.
            if (isDryRun || !ServiceException.hasCode(e, ServerError.NOT_FOUND)) {
                throw e;
            }
        }
        RuleSets.DeployResult result = client.deployRules(name, request, method);
        result.warnings().forEach(warning -> System.err.println("warning: " + warning));
        System.out.printf(
                "%s: rule set %s, version %s, stream %s%n",
                result.holdReason() != null ? "Held" : result.changed() ? "Deployed" : "Unchanged",
                name,
                result.version(),
                result.streamId());
        if (result.changed() && result.message() != null) {
            System.out.println(result.message());
        }
        int exitStatus = RulesCommand.printOutcome(result.holdReason(), result.nextStep());
        boolean hasProgress = result.message() == null ? result.changed() : result.streamCreated() || result.inPlace();
        if (exitStatus != 0 || !hasProgress || returnsAtOnce) {
            return exitStatus;
        }
        // Rules that replace staged ones take over their version number.
        BooleanSupplier isLatest =
                () -> client.planDeployment(name, request).method() == DeploymentPlan.Method.UNCHANGED;
        exitStatus = printProgress(
                client,
                result.streamId(),
                result.version(),
                result.inPlace(),
                view -> view.ruleSet().equals(name) && view.version() == result.version() && isLatest.getAsBoolean());
        if (exitStatus == 0 && method == DeploymentPlan.Method.STAGED && !isLatest.getAsBoolean()) {
            System.err.println("Another deployment has replaced these rules.");
            return 1;
        }
        return exitStatus;
    }

    private static void printPlan(DeploymentPlan plan) {
        System.out.println(TextTable.escapeControls(
                "Plan: %s. %s".formatted(String.valueOf(plan.method()).replace('-', ' '), plan.reason())));
        DeploymentPlan.Estimate estimate = plan.estimate();
        if (estimate != null) {
            printTables("kept", estimate.keptTables());
            printTables("unchanged, which clients download again", estimate.resentTables());
            printTables("added", estimate.addedTables());
            printTables("changed", estimate.changedTables());
            printTables("removed", estimate.removedTables());
            for (DeploymentPlan.NewBuckets buckets : estimate.newBuckets()) {
                System.out.println(TextTable.escapeControls("  New buckets of %s, which clients download in full: %s"
                        .formatted(buckets.rule(), String.join(", ", buckets.tables()))));
            }
            System.out.printf(
                    "  Estimated bytes: %,d to scan, %,d to send%n", estimate.scanBytes(), estimate.sendBytes());
        }
    }

    private static void printTables(String kind, List<String> tables) {
        if (!tables.isEmpty()) {
            System.out.printf("  Tables %s: %s%n", kind, TextTable.escapeControls(String.join(", ", tables)));
        }
    }

    /**
     * Follows the stream until it serves {@code version} to its target share of users. Interrupting this does not affect the
     * migration. {@code hasDeployedRules} recognizes the rebuild that continues a change in place after the stream is lost.
     */
    private static int printProgress(
            AdminClient client,
            StreamId streamId,
            int version,
            boolean isInPlace,
            Predicate<StreamView> hasDeployedRules)
            throws InterruptedException {
        String lastLine = "";
        boolean hadTarget = false;
        for (int stalledPolls = 0; stalledPolls < MAX_STALLED_POLLS; Thread.sleep(POLL_INTERVAL_MILLIS)) {
            List<StreamView> streams = client.waitForStatus(ClusterStatus.class, Duration.ofMinutes(1), status -> true)
                    .streams();
            Optional<StreamId> rebuildId = streams.stream()
                    .filter(view -> isInPlace && !view.status().id().equals(streamId) && hasDeployedRules.test(view))
                    .map(view -> view.status().id())
                    .findFirst();
            if (rebuildId.isPresent()) {
                System.out.println("The deployment continues as a migration to stream %s.".formatted(rebuildId.get()));
                return printProgress(client, rebuildId.get(), version, false, hasDeployedRules);
            }
            StreamView stream = streams.stream()
                    .filter(view -> view.status().id().equals(streamId))
                    .findFirst()
                    .orElse(null);
            if (stream == null
                    && streams.stream()
                            .map(StreamView::migration)
                            .noneMatch(migration -> migration != null && streamId.equals(migration.queuedStream()))) {
                System.err.println("The deployment was aborted or replaced.");
                return 1;
            }
            MigrationView migration = stream == null ? null : stream.migration();
            if (migration != null && migration.holdReason() != null) {
                return RulesCommand.printOutcome(migration.holdReason(), null);
            }
            boolean isDiscarded = isInPlace && stream != null && migration == null && stream.version() < version;
            if (isDiscarded
                    || (migration != null
                            && migration.targetPercent() == 0
                            && (hadTarget || migration.retiresUnused()))) {
                System.err.println("The deployment was aborted or rolled back.");
                return 1;
            }
            hadTarget = migration != null && migration.targetPercent() > 0;
            stalledPolls = stream != null && stream.status().state() == StreamState.STALLED ? stalledPolls + 1 : 0;
            String line = stream == null
                    ? "waiting for the previous migration"
                    : stream.status().state() + " "
                            + (stalledPolls > 0 ? stream.status().reason() : StatusCommand.formatProgress(stream));
            boolean isElecting = stream != null
                    && stream.status().reasonCode().equals("STREAM_UNAVAILABLE")
                    && stalledPolls <= MAX_ELECTION_POLLS;
            if (!isElecting && !line.equals(lastLine)) {
                System.out.println(line);
                lastLine = line;
            }
            if (stream != null
                    && stream.status().state() == StreamState.STREAMING
                    && stream.version() >= version
                    && (migration == null || stream.percent() >= migration.targetPercent())) {
                return 0;
            }
        }
        System.err.println("The stream is stalled. The deployment continues once the cause is fixed.");
        return 1;
    }
}
