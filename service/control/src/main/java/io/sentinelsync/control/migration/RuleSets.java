package io.sentinelsync.control.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.sentinelsync.control.migration.RuleSetMessages.formatCommand;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.DeploymentPlanner.Decision;
import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.control.migration.RuleSetState.Candidate;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.rules.Diagnostic;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.StatedTokenPolicy;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.rules.runtime.CompiledRules;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's changes to rule sets. Each is one metadata update. Methods block. */
public final class RuleSets {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

    /**
     * Omitted values take their defaults. A client omits them, because an earlier release refuses unknown fields.
     *
     * @param audience one string or a list; by default the file's or the current audiences, or the rule set's name
     * @param requiredClaim by default the file's or the current one; an empty string removes it
     * @param migrate whether a small change builds a second stream too
     * @param shardCount by default the current one, or 1
     * @param partialCheckpoints by default the current value, or false
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record DeployRequest(
            @Nullable String rules,
            @Nullable String fileName,

            @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) @Nullable
            List<String> audience,

            @Nullable String requiredClaim,
            boolean manual,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptRowLoss,
            @Nullable Double migrationSeconds,
            @Nullable Double retireAfterSeconds,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean migrate,
            @Nullable Integer shardCount,
            @Nullable Boolean partialCheckpoints) {
        /** Creates a request that keeps the rule set's {@link RuleSetOptions}. */
        DeployRequest(
                @Nullable String rules,
                @Nullable String fileName,
                @Nullable List<String> audience,
                @Nullable String requiredClaim,
                boolean manual,
                boolean acceptRowLoss,
                @Nullable Double migrationSeconds,
                @Nullable Double retireAfterSeconds,
                boolean migrate,
                @Nullable Integer shardCount) {
            this(
                    rules,
                    fileName,
                    audience,
                    requiredClaim,
                    manual,
                    acceptRowLoss,
                    migrationSeconds,
                    retireAfterSeconds,
                    migrate,
                    shardCount,
                    null);
        }

        boolean asksForMigration() {
            return migrate || manual || migrationSeconds != null || retireAfterSeconds != null;
        }

        DeployRequest withRulesAndOptions(String text, @Nullable Boolean newPartialCheckpoints) {
            return new DeployRequest(
                    text,
                    fileName,
                    audience,
                    requiredClaim,
                    manual,
                    acceptRowLoss,
                    migrationSeconds,
                    retireAfterSeconds,
                    migrate,
                    shardCount,
                    newPartialCheckpoints);
        }

        /** Adds the values that the rules file states. Throws if an option contradicts them. */
        DeployRequest withStatedPolicy(StatedTokenPolicy stated) {
            checkArgument(
                    audience == null
                            || stated.audiences() == null
                            || new HashSet<>(audience).equals(new HashSet<>(stated.audiences())),
                    "audience=%s differs from the file's audience=%s. Remedy: omit --audience, or change the file.",
                    audience,
                    stated.audiences());
            checkArgument(
                    requiredClaim == null
                            || stated.requiredClaim() == null
                            || requiredClaim.equals(stated.requiredClaim()),
                    "requiredClaim=\"%s\" differs from the file's requiredClaim=\"%s\". Remedy: omit --required-claim, or change the file.",
                    requiredClaim,
                    stated.requiredClaim());
            return new DeployRequest(
                    rules,
                    fileName,
                    audience == null ? stated.audiences() : audience,
                    requiredClaim == null ? stated.requiredClaim() : requiredClaim,
                    manual,
                    acceptRowLoss,
                    migrationSeconds,
                    retireAfterSeconds,
                    migrate,
                    shardCount,
                    partialCheckpoints);
        }

        TokenPolicy overridePolicy(TokenPolicy current) {
            return new TokenPolicy(
                    requireNonNullElse(audience, current.audiences()),
                    requiredClaim == null ? current.requiredClaim() : Strings.emptyToNull(requiredClaim));
        }
    }

    /**
     * The outcome of a deployment.
     *
     * @param changed whether the deployment changed anything
     * @param streamCreated whether {@code streamId} is new
     * @param inPlace whether the stream has started to change to {@code version} in place, or to stage it
     * @param message what was changed. Releases before 0.3.0 omit it and {@code streamCreated}, and each of their
     *     changes creates a stream
     */
    public record DeployResult(
            StreamId streamId,
            int version,
            boolean changed,
            boolean streamCreated,
            boolean inPlace,
            List<String> warnings,
            @Nullable String message,
            @Nullable String holdReason,
            @Nullable String nextStep) {
        public DeployResult withWarning(String warning) {
            List<String> allWarnings =
                    Stream.concat(warnings.stream(), Stream.of(warning)).toList();
            return new DeployResult(
                    streamId, version, changed, streamCreated, inPlace, allWarnings, message, holdReason, nextStep);
        }

        DeployResult withChange(String description) {
            String allChanges = changed ? message + " " + description : description;
            return new DeployResult(
                    streamId, version, true, streamCreated, inPlace, warnings, allChanges, holdReason, nextStep);
        }
    }

    /** The outcome of a command, with the fields of {@link DeployResult}. */
    public record CommandResult(
            @Nullable String message,
            @Nullable String holdReason,
            @Nullable String nextStep) {
        public CommandResult withWarning(String warning) {
            return new CommandResult(message + " " + warning, holdReason, nextStep);
        }
    }

    /** A committed update. {@code before} is null for a new rule set. */
    private record Transition(@Nullable RuleSetState before, RuleSetState after) {}

    private final Metadata metadata;
    private final EventLog eventLog;
    private final Function<String, List<RequestContext>> userSampler;
    private final DeploymentPlanner planner;
    private final DeploymentMethods methods;
    private final String database;

    /** {@code userSampler} returns some of the connected users of a rule set. */
    public RuleSets(
            Metadata metadata,
            EventLog eventLog,
            Function<String, List<RequestContext>> userSampler,
            DeploymentPlanner planner,
            String database) {
        methods = new DeploymentMethods(planner, database);
        this.planner = planner;
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.userSampler = userSampler;
        this.database = database;
    }

    /** Returns what {@link #deployRules} would do now, and changes nothing. */
    public DeploymentPlan planDeployment(String name, DeployRequest operatorRequest) {
        MetadataView latest = metadata.readLatest().join();
        DeployRequest request = resolveRequest(latest, name, operatorRequest);
        CompiledRules rules = compileRequest(name, request);
        RuleSetOptions options = OptionChanges.selectOptions(latest, name, request.partialCheckpoints());
        DeploymentPlan plan = methods.planDeployment(latest, name, addStatedPolicy(latest, name, request), rules);
        return OptionChanges.describeChange(RuleSetOptions.readFrom(latest, name), options)
                .map(change -> new DeploymentPlan(
                        plan.method(), plan.reason() + " " + change, plan.estimate(), plan.holdReason()))
                .orElse(plan);
    }

    /**
     * Changes the active stream in place or creates a stream for the rules, unless one has them already. {@code
     * connectionCount} sets the default pace of a migration.
     */
    public DeployResult deployRules(String name, DeployRequest options, long connectionCount) {
        return deployRules(name, options, connectionCount, DeploymentPlan.Method.MIGRATION);
    }

    /** Like the method above, but refuses a deployment that costs the clients more than {@code plannedMethod} does. */
    public DeployResult deployRules(
            String name, DeployRequest options, long connectionCount, DeploymentPlan.Method plannedMethod) {
        MetadataView latest = metadata.readLatest().join();
        DeployRequest request = addStatedPolicy(latest, name, resolveRequest(latest, name, options));
        RuleSetOptions ruleSetOptions = OptionChanges.selectOptions(latest, name, request.partialCheckpoints());
        DeployResult result = deployRules(latest, name, request, connectionCount, plannedMethod, false, false);
        RuleSetOptions previousOptions = RuleSetOptions.readFrom(latest, name);
        if (!ruleSetOptions.equals(previousOptions)) {
            String change = OptionChanges.describeChange(previousOptions, ruleSetOptions)
                    .orElseThrow();
            eventLog.recordEvent(
                    ServerError.RULES_DEPLOYED, result.streamId(), "ruleSet=%s: %s".formatted(name, change));
            result = result.withChange(change);
        }
        // An omitted audience or claim comes from the backup, and the lost deployments can have changed it.
        return RulesHold.findActive(latest, name).isEmpty()
                ? result
                : result.withWarning(
                        "Rule set %s was held after a restore, and serves again once all users get these rules. Check that it should have %s."
                                .formatted(
                                        name,
                                        request.overridePolicy(
                                                        getState(latest, name).tokenPolicy())
                                                .formatSettings()));
    }

    private DeployResult deployRules(
            MetadataView metadataView,
            String name,
            DeployRequest request,
            long connectionCount,
            DeploymentPlan.Method plannedMethod,
            boolean isRollback,
            boolean isConfirmation) {
        CompiledRules rules = compileRequest(name, request);
        List<String> warnings =
                listWarnings(rules, OptionChanges.selectOptions(metadataView, name, request.partialCheckpoints()));
        Optional<RuleSetState> initial = RuleSetState.findIn(metadataView, name);
        Optional<StreamRecord> existing = initial.flatMap(state -> methods.findReusableStream(state, request, rules));
        int shardCount = existing.map(StreamRecord::shardCount)
                .orElseGet(
                        () -> ShardCounts.selectCount(metadataView, initial.orElse(null), request.shardCount(), rules));
        TokenPolicy policy = initial.map(
                        state -> DeploymentMethods.selectPolicy(metadataView, state, request, existing.isPresent()))
                .orElseGet(() -> request.overridePolicy(TokenPolicy.ofAudience(name)));
        if (initial.isPresent() && existing.isEmpty()) {
            Decision planned = methods.decideMethod(metadataView, initial.get(), request, rules, false);
            if (planned.plan().method().compareTo(plannedMethod) > 0) {
                throw initial.get()
                        .createConflict(
                                "was planned with method=%s, but would now need method=%s, so nothing was deployed. %s Remedy: fix that cause and repeat the command, or deploy with --migrate."
                                        .formatted(
                                                plannedMethod,
                                                planned.plan().method(),
                                                planned.plan().reason()));
            }
            if (isRollback && planned.isFallback()) {
                // A rollback prints no plan, so it must not send everything to every client because of an outage.
                throw initial.get()
                        .createConflict(
                                "was not rolled back. %s Remedy: fix that cause and repeat the command, or add --migrate-over to roll back with a migration."
                                        .formatted(planned.plan().reason()));
            }
            Decision decision = isConfirmation ? planned.withConfirmation() : planned;
            if (decision.rules() != null) {
                return changeInPlace(initial.get(), policy, decision, warnings, request, isRollback);
            }
        }
        StreamRecord stream = existing.orElseGet(() -> new StreamRecord(
                        StreamId.generate(new SecureRandom()),
                        name,
                        initial.map(state -> state.getLatestVersion().version()).orElse(0) + 1,
                        requireNonNullElse(request.rules(), ""),
                        false)
                .withShardCount(shardCount));
        var deployment = new Deployment(
                stream,
                request.manual(),
                Migration.Pace.createDefault(connectionCount, request.migrationSeconds())
                        .withOverrides(null, request.retireAfterSeconds()),
                request.acceptRowLoss(),
                isRollback);
        return deployStream(name, request, initial, policy, deployment, existing.isEmpty(), warnings);
    }

    /**
     * Only an operator's deployment reads these keys. A stored text can have outdated ones, because a deployment that changes
     * nothing else keeps the stream's text.
     */
    private static DeployRequest addStatedPolicy(MetadataView metadataView, String name, DeployRequest request) {
        StatedTokenPolicy stated = RulesCompiler.readStatedPolicy(
                requireNonNullElse(request.rules(), ""), requireNonNullElse(request.fileName(), name));
        checkArgument(
                stated.equals(StatedTokenPolicy.OMITTED) || metadataView.isEnabled(FeatureLevel.LEVEL_6),
                "Nodes of release 0.5.0 cannot compile a file with audience or required_claim. Remedy: upgrade every node, or use --audience and --required-claim instead.");
        return request.withStatedPolicy(stated);
    }

    /** Only an operator's deployment resolves qualifiers and omitted options. A rollback or a confirmation keeps the stored resolution. */
    private DeployRequest resolveRequest(MetadataView metadataView, String name, DeployRequest request) {
        checkArgument(NAME.matcher(name).matches(), "ruleSet=\"%s\" must match %s.", name, NAME);
        return request.withRulesAndOptions(
                OtherDatabases.resolveDatabases(
                        metadataView,
                        name,
                        requireNonNullElse(request.rules(), ""),
                        requireNonNullElse(request.fileName(), name),
                        database,
                        planner),
                OptionChanges.selectRequestedValue(metadataView, name, request.partialCheckpoints()));
    }

    private CompiledRules compileRequest(String name, DeployRequest request) {
        return RulesCompiler.compileRules(
                requireNonNullElse(request.rules(), ""), requireNonNullElse(request.fileName(), name), database);
    }

    private static List<String> listWarnings(CompiledRules rules, RuleSetOptions options) {
        return Stream.concat(
                        rules.getWarnings().stream().map(Diagnostic::toString),
                        OptionChanges.findWarning(options, rules).stream())
                .toList();
    }

    private DeployResult changeInPlace(
            RuleSetState initial,
            TokenPolicy policy,
            Decision decision,
            List<String> warnings,
            DeployRequest request,
            boolean isRollback) {
        StreamRules rules = requireNonNull(decision.rules());
        String holdReason = decision.plan().holdReason();
        String name = initial.getName();
        Transition transition = updateRuleSet(
                name,
                new DeployedRules(rules.text(), policy),
                null,
                request.partialCheckpoints(),
                (metadataView, current) -> current.filter(state -> state.candidate() == null
                                && listDeployedValues(state).equals(listDeployedValues(initial)))
                        .orElseThrow(() -> createConcurrentChangeError(name))
                        .withoutPolicyChange()
                        .updateHistory(history -> decision.applyTo(history, request.acceptRowLoss(), isRollback)));
        RuleSetState after = transition.after();
        StreamId streamId = after.active().id();
        String message = RuleSetMessages.describeChanges(requireNonNull(transition.before()), after);
        boolean isChanged = !after.equals(transition.before());
        if (isChanged && holdReason == null) {
            recordDeployment(after.active(), rules.version(), message);
        } else if (holdReason != null) {
            eventLog.recordEvent(ServerError.DEPLOYMENT_HELD, streamId, holdReason);
        }
        return new DeployResult(
                streamId,
                rules.version(),
                isChanged,
                false,
                holdReason == null,
                warnings,
                message,
                holdReason,
                RuleSetMessages.describeNextStep(after));
    }

    private void recordDeployment(StreamRecord stream, int version, String message) {
        eventLog.recordEvent(
                ServerError.RULES_DEPLOYED,
                stream.id(),
                "Deployed version=%d of ruleSet=%s. %s".formatted(version, stream.ruleSet(), message));
    }

    /** Adds the stream of {@code deployment} if {@code isNewStream}, and otherwise makes it the latest version. */
    private DeployResult deployStream(
            String name,
            DeployRequest request,
            Optional<RuleSetState> initial,
            TokenPolicy policy,
            Deployment deployment,
            boolean isNewStream,
            List<String> warnings) {
        StreamRecord stream = deployment.stream();
        List<RequestContext> users = initial.filter(
                        state -> !state.tokenPolicy().equals(policy))
                .map(state -> userSampler.apply(name))
                .orElse(List.of());

        var deployed = new DeployedRules(stream.rulesText(), policy);
        Transition transition =
                updateRuleSet(name, deployed, null, request.partialCheckpoints(), (metadataView, current) -> {
                    if (!current.map(RuleSets::listDeployedValues).equals(initial.map(RuleSets::listDeployedValues))) {
                        throw createConcurrentChangeError(name);
                    }
                    policy.checkAssignable(metadataView, name);
                    if (current.isEmpty()) {
                        return new RuleSetState(policy, stream, null, DeletedCheckpoints.readHighestId(metadataView));
                    }
                    DeploymentMethods.checkHistoryHidden(metadataView, current.get(), stream, policy);
                    boolean isHeld = RulesHold.findActive(metadataView, name).isPresent();
                    Deployment paced = isHeld ? RestoredMigrations.removeRollbackWindow(deployment) : deployment;
                    RuleSetState base =
                            isHeld ? RestoredMigrations.redirectMigration(current.get(), paced) : current.get();
                    RuleSetState state = isNewStream ? addDeployment(base, paced) : keepStream(base, paced);

                    RuleSetState next = requestPolicy(state, policy, stream.id(), isNewStream, users);
                    return next.equals(current.get()) ? next : next.updateHistory(RulesHistory::withoutRollback);
                });
        RuleSetState after = transition.after();
        boolean isChanged = !after.equals(transition.before());
        String message = transition.before() == null
                ? "Rule set %s: Created it with %s."
                        .formatted(name, after.tokenPolicy().formatSettings())
                : RuleSetMessages.describeChanges(transition.before(), after);
        if (isNewStream) {
            recordDeployment(stream, stream.version(), message);
        } else if (transition.before() != null
                && !Objects.equals(transition.before().candidate(), after.candidate())) {
            eventLog.recordEvent(ServerError.MIGRATION_CHANGED, null, message);
        }
        recordPolicyEvents(transition);
        boolean isCandidate =
                after.candidate() != null && after.candidate().stream().id().equals(stream.id());
        return new DeployResult(
                stream.id(),
                stream.version(),
                isChanged,
                isNewStream,
                false,
                warnings,
                message,
                isCandidate && after.getTokenPolicyHoldReason() == null
                        ? after.getHoldReason()
                        : after.getTokenPolicyHoldReason(),
                RuleSetMessages.describeNextStep(after));
    }

    /** {@code connectionCount} is used if the command deploys rules, and they migrate. */
    public CommandResult controlMigration(String name, MigrationCommand command, LongSupplier connectionCount) {
        MetadataView latest = metadata.readLatest().join();
        RuleSetState initial = getState(latest, name);
        RequestedDeployment deployment = command.findRulesToDeploy(initial);
        if (deployment != null) {
            return deployStoredRules(latest, initial, deployment, command, connectionCount.getAsLong());
        }
        List<RequestContext> users = command.restoresTokenPolicy(initial) ? userSampler.apply(name) : List.of();
        DeployedRules identified = command.findIdentifiedRules(initial);
        Transition transition = updateRuleSet(name, identified, command, null, (metadataView, current) -> {
            RuleSetState state = getState(metadataView, name);
            if (!Objects.equals(state.policyChange(), initial.policyChange())
                    || !Objects.equals(command.findIdentifiedRules(state), identified)) {
                throw createConcurrentChangeError(name);
            }
            TokenPolicyChange held = state.getHeldPolicyChange();
            if (held != null && held.streamId() == null && "confirm".equals(command.action())) {
                DeploymentMethods.checkHistoryHidden(metadataView, state, state.getLatestVersion(), held.requested());
            }
            RuleSetState next = command.applyTo(state, users);
            if (!next.tokenPolicy().equals(state.tokenPolicy())) {
                next.tokenPolicy().checkAssignable(metadataView, name);
            }
            Candidate candidate = state.candidate();
            boolean isRebuild = candidate != null
                    && StreamLoss.readFrom(metadataView, state.active().id()) != StreamLoss.NONE
                    && candidate.stream().rulesText().equals(state.active().rulesText());
            if (isRebuild && !next.promotesCandidate()) {
                throw state.createConflict(
                        "is being rebuilt after a loss, and this action would restart the scan. Remedy: wait, or deploy other rules with %s."
                                .formatted(RuleSetMessages.formatDeployCommand(name)));
            }
            return next;
        });
        RuleSetState before = requireNonNull(transition.before());
        RuleSetState after = transition.after();
        String message = RuleSetMessages.describeChanges(before, after);
        eventLog.recordEvent(
                ServerError.MIGRATION_CHANGED, null, "Applied action=%s. %s".formatted(command.action(), message));
        recordPolicyEvents(transition);
        return new CommandResult(
                message,
                before.getHeldPolicyChange() == null ? after.getTokenPolicyHoldReason() : null,
                RuleSetMessages.describeNextStep(after));
    }

    /** Runs a rollback of a change in place, or the confirmation of held rules. */
    private CommandResult deployStoredRules(
            MetadataView latest,
            RuleSetState state,
            RequestedDeployment deployment,
            MigrationCommand command,
            long connectionCount) {
        String name = state.getName();
        RulesHistory.HeldRules held = state.getHeldRules();
        if (RulesHold.findActive(latest, name)
                .filter(hold -> held == null || !hold.deployments().contains(deployment.rules()))
                .isPresent()) {
            throw state.createConflict(
                    "is held after a restore, and action=%s would serve rules of the backup. Remedy: deploy the current rules with %s."
                            .formatted(command.action(), RuleSetMessages.formatDeployCommand(name)));
        }
        TokenPolicy policy = deployment.rules().tokenPolicy();
        // Only rules that were planned within their stream are held in it. A rollback has printed no plan.
        DeploymentPlan.Method plannedMethod = deployment.isRollback() || command.migrationSeconds() != null
                ? DeploymentPlan.Method.MIGRATION
                : DeploymentPlan.Method.STAGED;
        // The rules are planned again, because their collections can have grown.
        var request = new DeployRequest(
                deployment.rules().text(),
                null,
                policy.audiences(),
                Strings.nullToEmpty(policy.requiredClaim()),
                false,
                held == null || held.isRollback() || !held.unchecked(),
                command.migrationSeconds(),
                null,
                false,
                null);
        DeployResult result = deployRules(
                latest, name, request, connectionCount, plannedMethod, deployment.isRollback(), held != null);
        return new CommandResult(result.message(), result.holdReason(), result.nextStep());
    }

    /**
     * Confirms that no command followed the backup, and returns a message that names what serves again. A deployment that was in
     * progress can have ended since, so the {@link RulesHold} lasts until it has ended again.
     */
    public String confirmRestore(String name) {
        MetadataView confirmed = metadata.update((metadataView, changes) -> {
                    RuleSetState state = getState(metadataView, name);
                    RulesHold hold = RulesHold.findActive(metadataView, name)
                            .orElseThrow(
                                    () -> state.createConflict("is not held after a restore. Nothing was changed."));
                    MetadataKey<RulesHold> key = RulesHold.TABLE.getKey(name);
                    RulesHold pending = RestoredMigrations.confirmHold(metadataView, state, hold)
                            .orElse(null);
                    if (pending == null) {
                        changes.remove(key);
                    } else {
                        changes.put(key, pending);
                        RestoredMigrations.accelerateMigration(state).writeTo(metadataView, changes);
                    }
                    // A backup of the lost history has the current generation, but other rules than the confirmed ones.
                    GenerationRecord.markRulesChanged(metadataView, changes);
                })
                .join();
        RuleSetState state = getState(confirmed, name);
        RulesHistory.HeldRules held = state.getHeldRules();
        String holdReason = held == null ? state.getHoldReason() : held.reason();
        String message = RulesHold.findActive(confirmed, name).isPresent()
                ? "Rule set %s serves again, with %s, once its deployment in progress has reached every user.%s"
                        .formatted(
                                name,
                                state.tokenPolicy().formatSettings(),
                                holdReason == null ? "" : " That deployment is held. " + holdReason)
                : "Rule set %s serves again, with version %d and %s."
                        .formatted(
                                name,
                                state.active().version(),
                                state.tokenPolicy().formatSettings());
        eventLog.recordEvent(
                ServerError.RESTORED_RULES_CONFIRMED, state.active().id(), message);
        return message;
    }

    public void deleteRuleSet(String name) {
        metadata.update((metadataView, changes) -> getState(metadataView, name).removeFrom(metadataView, changes))
                .join();
        eventLog.recordEvent(ServerError.RULE_SET_DELETED, null, "Deleted ruleSet=%s.".formatted(name));
    }

    /**
     * Commits the result of {@code updater}.
     *
     * @param identified what the command requests; see {@link RequestedDeployment}
     * @param command null for a deployment, which alone can end a {@link RulesHold} that is not confirmed
     */
    private Transition updateRuleSet(
            String name,
            @Nullable DeployedRules identified,
            @Nullable MigrationCommand command,
            @Nullable Boolean partialCheckpoints,
            BiFunction<MetadataView, Optional<RuleSetState>, RuleSetState> updater) {
        var transition = new AtomicReference<Transition>();
        metadata.update((metadataView, changes) -> {
                    Optional<RuleSetState> current = RuleSetState.findIn(metadataView, name);
                    RuleSetState next = updater.apply(metadataView, current);
                    boolean replacesHeldRules = identified != null
                            && RulesHold.findActive(metadataView, name)
                                    .filter(hold -> command == null
                                            || hold.deployments().contains(identified))
                                    .isPresent();
                    if (replacesHeldRules) {
                        // The predecessor is from the backup, and the operator has not confirmed it.
                        next = next.withoutPredecessor();
                    }

                    next.writeTo(metadataView, changes, identified);
                    TokenPolicyHistory.readFrom(metadataView, current.orElse(next))
                            .withPolicy(
                                    RequestedDeployment.fromState(next).rules().tokenPolicy())
                            .writeTo(name, metadataView, changes);
                    RuleSetOptions options = OptionChanges.selectOptions(metadataView, name, partialCheckpoints);
                    boolean changesOptions = !options.equals(RuleSetOptions.readFrom(metadataView, name));
                    if (changesOptions) {
                        options.writeTo(name, changes);
                    }
                    if (replacesHeldRules || changesOptions || !current.equals(Optional.of(next))) {
                        GenerationRecord.markRulesChanged(metadataView, changes);
                    }
                    updateHold(
                            metadataView,
                            changes,
                            next,
                            command == null ? identified : null,
                            command != null && command.isUndo());
                    transition.set(new Transition(current.orElse(null), next));
                })
                .join();
        return requireNonNull(transition.get());
    }

    private static void updateHold(
            MetadataView metadataView,
            MetadataChanges changes,
            RuleSetState next,
            @Nullable DeployedRules deployed,
            boolean isUndo) {
        MetadataKey<RulesHold> key = RulesHold.TABLE.getKey(next.getName());
        RulesHold hold = metadataView.get(key).orElse(null);
        if (hold == null) {
            return;
        }
        if (hold.confirmed() && !hold.refusesClients(metadataView, next.getName())) {
            // The confirmed deployment has ended again, so its predecessor is as valid as without the restore.
            changes.remove(key);
            return;
        }
        MetadataView updated = metadataView.applyChanges(metadataView.getVersion(), changes);
        if (deployed != null) {
            Set<String> existingTexts = next.listVersions().stream()
                    .flatMap(stream -> stream.listRules().stream())
                    .map(StreamRules::text)
                    .collect(Collectors.toSet());
            hold = hold.withDeployment(deployed, existingTexts);
        } else if (hold.confirmed() && isUndo) {
            hold = RestoredMigrations.confirmHold(updated, next, hold).orElse(null);
        }
        if (hold == null || hold.isObsolete(updated, next.getName())) {
            changes.remove(key);
        } else {
            changes.put(key, hold);
        }
    }

    private void recordPolicyEvents(Transition transition) {
        RuleSetState before = transition.before();
        RuleSetState after = transition.after();
        if (before == null) {
            return;
        }
        if (!before.tokenPolicy().equals(after.tokenPolicy())) {
            eventLog.recordEvent(
                    ServerError.TOKEN_POLICY_CHANGED,
                    null,
                    "Changed ruleSet=%s from %s to %s."
                            .formatted(
                                    after.getName(),
                                    before.tokenPolicy().formatSettings(),
                                    after.tokenPolicy().formatSettings()));
        }
        String holdReason = after.getTokenPolicyHoldReason();
        if (holdReason != null && !holdReason.equals(before.getTokenPolicyHoldReason())) {
            eventLog.recordEvent(
                    ServerError.DEPLOYMENT_HELD, after.getLatestVersion().id(), holdReason);
        }
    }

    /** Returns the values from which a deployment is derived before its metadata update. */
    private static List<Object> listDeployedValues(RuleSetState state) {
        return List.of(
                state.getLatestVersion().getLatestRules().id(),
                state.tokenPolicy(),
                state.getDeployedPolicy(state.getLatestVersion()),
                Optional.ofNullable(state.getHeldRules()),
                Optional.ofNullable(state.active().getHistoryOrInitial().rollbackText()));
    }

    /** Makes the existing stream of {@code deployment} the latest version. If it is the active one, that discards the later versions. */
    private static RuleSetState keepStream(RuleSetState state, Deployment deployment) {
        StreamRecord stream = deployment.stream();
        Candidate candidate = state.candidate();
        if (deployment.confirmed()
                && candidate != null
                && candidate.stream().id().equals(stream.id())
                && candidate.highestPermille() == 0) {
            return state.withCandidate(
                    candidate.withMigration(candidate.migration().withConfirmation()));
        }
        if (candidate == null || state.getLatestVersion().id().equals(stream.id())) {
            return state.updateHistory(RulesHistory::withoutPendingDeployment);
        }
        if (state.isSealing() && !candidate.isRolledBack()) {
            throw createConcurrentChangeError(state.getName());
        }
        return state.withCandidate(candidate.withMigration(
                candidate.migration().withTarget(0, true).withQueued(null)));
    }

    private static RuleSetState addDeployment(RuleSetState state, Deployment deployment) {
        Candidate candidate = state.candidate();
        if (candidate == null || candidate.highestPermille() == 0) {
            return state.startMigration(deployment);
        }
        Migration migration =
                candidate.isRolledBack() ? candidate.migration().withTarget(0, true) : candidate.migration();
        if (!migration.retiresUnused() || migration.paused()) {
            throw state.createConflict(
                    "has a migration under manual control, with %s of users on version=%d. Remedy: first return all users to version %d with %s, or move all to version %d and delete version %d with %s."
                            .formatted(
                                    RuleSetMessages.formatPercent(candidate.permille()),
                                    candidate.stream().version(),
                                    state.active().version(),
                                    formatCommand("abort", state.getName()),
                                    candidate.stream().version(),
                                    state.active().version(),
                                    formatCommand("finish", state.getName())));
        }
        return state.withCandidate(candidate.withMigration(migration.withQueued(deployment)));
    }

    /**
     * Applies or holds {@code policy}. Any deployment replaces a held change, and new rules make an applied one final.
     *
     * @param streamId the stream that has the deployment's rules
     * @param isNewStream whether the deployment has created that stream
     */
    private static RuleSetState requestPolicy(
            RuleSetState current,
            TokenPolicy policy,
            StreamId streamId,
            boolean isNewStream,
            List<RequestContext> users) {
        TokenPolicyChange held = current.getHeldPolicyChange();
        RuleSetState state = current.withoutHeldPolicyChange();
        if (policy.equals(state.tokenPolicy())) {
            if (isNewStream && state.isPolicyPending()) {
                // The active rules do not have this policy yet, so `abort` must still undo it.
                return state;
            }
            boolean isUnchanged = !isNewStream
                    && state.getLatestVersion().findLatestTokenPolicy().isEmpty();
            return isUnchanged ? state : finalizePolicy(state).withTokenPolicy(policy, streamId);
        }
        boolean holdsStream = isNewStream || (held != null && streamId.equals(held.streamId()));
        return finalizePolicy(state)
                .withPolicyChange(TokenPolicyChange.checkChange(
                        state.getName(), state.tokenPolicy(), policy, holdsStream ? streamId : null, users));
    }

    /** A restriction that was deployed without rules holds for all versions. */
    private static RuleSetState finalizePolicy(RuleSetState state) {
        return state.isPolicyTiedToRules() ? state : state.withRestrictedVersions();
    }

    private static RuleSetState getState(MetadataView metadataView, String name) {
        return RuleSetState.findIn(metadataView, name)
                .orElseThrow(() ->
                        new ServiceException(ServerError.NOT_FOUND, "ruleSet=%s is not deployed.".formatted(name)));
    }

    private static ServiceException createConcurrentChangeError(String name) {
        return new ServiceException(
                ServerError.MIGRATION_CONFLICT,
                "ruleSet=%s was changed concurrently. Remedy: check `status`, and repeat the command.".formatted(name));
    }
}
