package io.sentinelsync.control.migration;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.control.migration.DeploymentOracle.Grant;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.control.migration.RuleSets.DeployRequest;
import io.sentinelsync.control.migration.RuleSets.DeployResult;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.StreamStatus.StagingProgress;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.storage.LostStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * One rule set under the real commands, planners and restores, together with its {@link DeploymentOracle}. Each method checks
 * what the users get afterwards, and throws an {@link AssertionError} for a violation. A refused command throws a
 * {@link ServiceException}. {@link ScriptedPlanner} says how the names of the rules select a method.
 */
final class DeploymentModel {
    private static final String NAME = "north";
    private static final String RULES_PREFIX = "{config: {edition: 3}, streams: {s: {query: 'SELECT _id AS id, ";
    private static final String RULES_SUFFIX = "_column FROM jobs'}}}";
    private static final int MAX_STEP_COUNT = 40;

    /** One step ends a rollback window, and moves half of the users of a paced migration. */
    private static final double STEP_SECONDS = 60;

    /** The first and the last user that a migration moves. */
    private static final List<Integer> USER_KEYS = List.of(0, 999);

    private final List<RequestContext> users;
    private final FakeMetadata metadata = new FakeMetadata();
    private DeploymentOracle oracle;
    private DeploymentModel backup;

    DeploymentModel(String rules, List<String> audiences, List<String> connectedAudiences) {
        users = connectedAudiences.stream()
                .map(audience -> new RequestContext("{\"aud\": \"%s\"}".formatted(audience), "{}", true, List.of()))
                .toList();
        createRuleSets().deployRules(NAME, createRequest(rules, audiences, false), 0);
        countGeneration();
        oracle = DeploymentOracle.fromFirstDeployment(new Grant(rules, Set.copyOf(audiences)));
        takeBackup();
    }

    DeploymentModel(DeploymentModel original) {
        users = original.users;
        metadata.restoreBackup(original.metadata.getView());
        oracle = original.oracle;
        backup = original.backup;
    }

    /** {@code audiences} is null if the deployment omits them. */
    void deployRules(String rules, List<String> audiences, boolean migrates) {
        var grant = new Grant(rules, audiences == null ? selectSafeAudiences(rules) : Set.copyOf(audiences));
        Grant active = getActiveGrant();
        boolean wasMigrating = getState().candidate() != null;
        runCommand(() -> {
            DeployResult result = createRuleSets().deployRules(NAME, createRequest(rules, audiences, migrates), 0);
            oracle = oracle.withDeployment(grant, active, wasMigrating, result.changed());
        });
    }

    void applyAction(String action) {
        DeploymentOracle next = switch (action) {
            case "confirm" -> oracle.withConfirmation();
            case "rollback" -> oracle.withRollback(getActiveGrant(), getState().candidate() != null);
            case "abort" -> oracle.withAbort(getActiveGrant());
            case "finish" -> getState().candidate() == null ? oracle.withoutPredecessors() : oracle;
            default -> throw new IllegalArgumentException("action=" + action);
        };
        runCommand(() -> {
            var command = new MigrationCommand(action, null, null);
            if (createRuleSets()
                    .controlMigration(NAME, command, () -> 0)
                    .message()
                    .endsWith("Nothing changed.")) {
                throw getState().createConflict("has told the operator that the action has no effect.");
            }
            oracle = next;
        });
    }

    void confirmRestore() {
        createRuleSets().confirmRestore(NAME);
        countGeneration();
        oracle = oracle.withDeployedSinceRestore(null);
        RuleSetState state = getState();
        if (state.getTokenPolicyHoldReason() != null
                || (state.getHeldRules() != null && state.getHeldRules().text().contains("typo"))) {
            // The deployment's own command has held it, so it has reached no user without a further command.
            return;
        }
        // The deployment can have reached every user before the restore, even if its repeated check holds it now.
        listServedGrants()
                .forEach(served -> served.forEach(grant -> check(
                        grant.isWithin(oracle.expected()),
                        "resumes with %s, but expected=%s",
                        grant,
                        oracle.expected())));
    }

    void loseStream(boolean isCandidate) {
        RuleSetState state = getState();
        if (!isCandidate || state.candidate() != null) {
            StreamId id = (isCandidate ? state.candidate().stream() : state.active()).id();
            runCommand(() -> update(
                    (view, changes) -> changes.put(LostStream.TABLE.getKey(id), new LostStream(id, List.of(0)))));
        }
    }

    void failStaging() {
        if (getState().active().getLatestRules().staging() != null) {
            runCommand(() -> commitStep(planStagingStep(getState(), true)));
        }
    }

    void takeBackup() {
        backup = new DeploymentModel(this);
        backup.backup = null;
    }

    void restoreNodes() {
        long sentinelGeneration = Generations.readFrom(metadata.getView()).rules();
        List<Set<Grant>> before = listServedGrants();
        metadata.restoreBackup(backup.metadata.getView());
        update((view, changes) -> RulesHold.holdIfOutdated(view, changes, sentinelGeneration));
        adoptGeneration(sentinelGeneration);
        update(RulesHold::holdIncompleteChanges);
        restoreOracle(sentinelGeneration);
        checkServedGrants(before);
    }

    void restoreExport() {
        long sentinelGeneration = Generations.readFrom(metadata.getView()).rules();
        List<Set<Grant>> before = listCurrentGrants();
        metadata.restoreBackup(new FakeMetadata().getView());
        adoptGeneration(sentinelGeneration);
        update((view, changes) -> RuleSetRestore.restoreRuleSets(backup.metadata.getView(), Map.of(), view, changes));
        restoreOracle(sentinelGeneration);
        if (backup.isDeploymentHeld()) {
            oracle = oracle.withHeldDeploymentLost(backup.getActiveGrant());
        }
        checkServedGrants(before);
        // The earlier backup of the nodes is that of another cluster now.
        takeBackup();
    }

    /** Runs the next step in the order of {@link MigrationController}, as a new coordinator. Returns whether it changed anything. */
    boolean runStep() {
        RuleSetState state = getState();
        RuleSetState next = new MigrationPlanner(() -> StreamId.generate(ThreadLocalRandom.current()), this::runChecks)
                .planStep(state, this::observeStream, STEP_SECONDS);
        if (next.equals(state) && !isLost(state.active())) {
            next = state.updateHistory(history -> history.withPublished(Integer.MAX_VALUE));
            if (next.equals(state)
                    && state.active().getLatestRules().staging() != null
                    && !RestoredMigrations.isStagingHeld(metadata.getView(), state)) {
                next = planStagingStep(state, false);
            }
        }
        if (next.equals(state)) {
            return false;
        }
        List<Set<Grant>> before = listCurrentGrants();
        commitStep(next);
        checkServedGrants(before);
        return true;
    }

    /** Runs the coordinator until it is idle. Every user must then have what the operator requested, unless a hold is reported. */
    void runAllSteps() {
        for (int stepCount = 0; runStep(); stepCount++) {
            check(stepCount < MAX_STEP_COUNT, "the coordinator never becomes idle");
        }
        RuleSetState state = getState();
        if (state.getHoldReason() == null) {
            check(!isLost(state.active()), "the lost stream is never replaced");
            check(
                    state.candidate() == null || state.candidate().isRolledBack() || isDeploymentHeld(),
                    "the migration never ends");
        }
        if (isDeploymentHeld()) {
            return;
        }
        check(
                !isHeldAfterRestore()
                        || (oracle.isUndone() && oracle.deployedSinceRestore() != null)
                        || Set.of().equals(oracle.deployedSinceRestore()),
                "the command does not end the hold of the restore");
        for (Set<Grant> served : listServedGrants()) {
            check(oracle.isUndone() || isHeldAfterRestore() || !served.isEmpty(), "nobody is served");
            served.forEach(grant ->
                    check(oracle.acceptsFinalGrant(grant), "ends with %s, but expected=%s", grant, oracle.expected()));
        }
    }

    /** Returns a value that is equal for models which differ only in IDs and in the numbers of versions and generations. */
    List<Object> computeKey() {
        boolean hasCurrentBackup =
                Generations.readFrom(metadata.getView()).equals(Generations.readFrom(backup.metadata.getView()));
        return List.of(computeKeyWithoutBackup(), backup.computeKeyWithoutBackup(), hasCurrentBackup);
    }

    List<Object> computeKeyWithoutBackup() {
        RuleSetState state = getState();
        RuleSetState.Candidate candidate = state.candidate();
        TokenPolicyChange change = state.policyChange();
        List<StreamId> ids = state.listVersions().stream().map(StreamRecord::id).toList();
        return Arrays.asList(
                oracle,
                state.tokenPolicy(),
                state.listVersions().stream().map(this::computeStreamKey).toList(),
                candidate == null
                        ? null
                        : List.of(
                                candidate.permille(),
                                candidate.highestPermille(),
                                candidate.migration().withQueued(null),
                                Optional.ofNullable(candidate.migration().queued())
                                        .map(queued -> List.of(queued.pace(), queued.confirmed()))),
                change == null
                        ? null
                        : List.of(
                                change.previous(),
                                change.requested(),
                                change.holdReason() == null,
                                Optional.ofNullable(change.streamId()).map(ids::indexOf),
                                Optional.ofNullable(change.previousStreamId()).map(ids::indexOf)),
                metadata.getView()
                        .get(TokenPolicyHistory.TABLE.getKey(NAME))
                        .map(history -> Set.copyOf(history.entries())),
                metadata.getView()
                        .get(RulesHold.TABLE.getKey(NAME))
                        .map(hold -> List.of(Set.copyOf(hold.deployments()), hold.confirmed())));
    }

    private List<Object> computeStreamKey(StreamRecord stream) {
        return Arrays.asList(
                stream.sealRequested(),
                isLost(stream),
                stream.getHistoryOrInitial().rollbackText(),
                Optional.ofNullable(stream.getHistoryOrInitial().held())
                        .map(held -> List.of(held.text(), held.unchecked())),
                stream.listRules().stream()
                        .map(rules -> List.of(
                                rules.text(),
                                stream.findTokenPolicy(rules.revision()),
                                Optional.ofNullable(rules.staging())
                                        .map(staging -> List.of(
                                                staging.rules().text(),
                                                staging.acceptsRowLoss(),
                                                staging.isRollback()))))
                        .toList());
    }

    /** Returns the most that a deployment of {@code rules} without audiences can be meant to grant. */
    private Set<String> selectSafeAudiences(String rules) {
        if (isHeldAfterRestore()) {
            return Set.of(NAME);
        }
        Set<String> current = Set.copyOf(getState().tokenPolicy().audiences());
        var repeated = new Grant(rules, current);
        boolean isKnown = oracle.expected().contains(repeated) || repeated.equals(getActiveGrant());
        return isKnown || oracle.commonAudiences().containsAll(current) ? current : oracle.commonAudiences();
    }

    private void runCommand(Runnable command) {
        List<Set<Grant>> before = listCurrentGrants();
        command.run();
        countGeneration();
        // No check has found a fault in rules that could not be compared, so no loss may discard them.
        RuleSetState.Candidate candidate = getState().candidate();
        boolean isUncompared = candidate != null && candidate.migration().uncompared();
        if (isDeploymentHeld()
                && !isUncompared
                && getState().listStreams().stream().anyMatch(this::isLost)) {
            oracle = oracle.withHeldDeploymentLost(getActiveGrant());
        }
        checkServedGrants(before);
    }

    private void restoreOracle(long sentinelGeneration) {
        boolean isNewHold = metadata.getView()
                .get(RulesHold.TABLE.getKey(NAME))
                .filter(hold -> hold.deployments().isEmpty())
                .isPresent();
        if (isNewHold) {
            oracle = backup.oracle.withDeployedSinceRestore(Set.of());
        } else if (Set.of().equals(oracle.deployedSinceRestore())
                && sentinelGeneration
                        == Generations.readFrom(backup.metadata.getView()).rules()) {
            // The hold that this restore ends has followed no command that the backup lacks.
            oracle = backup.oracle;
        }
    }

    private void checkServedGrants(List<Set<Grant>> before) {
        List<Set<Grant>> after = listServedGrants();
        for (int index = 0; index < after.size(); index++) {
            for (Grant grant : after.get(index)) {
                String violation = oracle.findViolation(before.get(index), grant);
                check(violation == null, "%s", violation);
            }
        }
    }

    /**
     * Adds to {@link #listServedGrants} the versions that users have yet to leave, with the audiences for which those were deployed:
     * the earlier rules of a change in place, and a candidate that is rolled back.
     */
    private List<Set<Grant>> listCurrentGrants() {
        RuleSetState state = getState();
        StreamRecord active = state.active();
        Set<Grant> replaced = new HashSet<>();
        active.listRules().stream()
                .filter(rules -> !rules.text().equals(active.rulesText()))
                .forEach(rules -> replaced.add(createGrant(active, rules)));
        RuleSetState.Candidate candidate = state.candidate();
        if (candidate != null && candidate.isRolledBack() && candidate.permille() > 0) {
            replaced.add(createGrant(candidate.stream(), candidate.stream().getLatestRules()));
        }
        return listServedGrants().stream()
                .<Set<Grant>>map(served -> Sets.union(served, replaced))
                .toList();
    }

    /** Returns what a gateway can send to each of {@link #USER_KEYS}. */
    private List<Set<Grant>> listServedGrants() {
        MetadataView view = metadata.getView();
        RuleSetRecord routing = view.get(RuleSetRecord.TABLE.getKey(NAME)).orElseThrow();
        boolean isHeld = isHeldAfterRestore();
        return USER_KEYS.stream()
                .map(userKey -> view.get(StreamRecord.TABLE.getKey(routing.getRoutedStream(userKey)))
                        .orElseThrow())
                .map(stream -> stream.listRules().stream()
                        .map(rules -> new Grant(
                                parseName(rules.text()),
                                Set.copyOf(Sets.intersection(
                                        listAudiences(stream, rules),
                                        Set.copyOf(routing.tokenPolicy().audiences())))))
                        .filter(grant -> !isHeld && !grant.audiences().isEmpty())
                        .collect(Collectors.toSet()))
                .toList();
    }

    private Grant getActiveGrant() {
        StreamRecord active = getState().active();
        return createGrant(active, active.getLatestRules());
    }

    private Grant createGrant(StreamRecord stream, StreamRules rules) {
        return new Grant(parseName(rules.text()), listAudiences(stream, rules));
    }

    private Set<String> listAudiences(StreamRecord stream, StreamRules rules) {
        return new HashSet<>(stream.findTokenPolicy(rules.revision())
                .orElseGet(() -> getState().tokenPolicy())
                .audiences());
    }

    private RuleSetState planStagingStep(RuleSetState state, boolean hasFailed) {
        var progress = new StagingProgress(state.active().getLatestRules().revision(), 0, 0, 0, 1, hasFailed, "");
        return StagingPlanner.planStep(state, new StagingPlanner.Observation(progress, 1, null), this::runChecks);
    }

    /** Like {@link StreamComparison}, it finds nothing in a comparison with a lost stream or with the same rules. */
    private Optional<List<String>> runChecks(RuleSetState state) {
        String text = state.candidate() == null
                ? state.active().getLatestRules().staging().rules().text()
                : state.candidate().stream().rulesText();
        boolean hasFault = new Grant(parseName(text), Set.of()).failsChecks()
                && !text.equals(state.active().rulesText())
                && !isLost(state.active());
        return Optional.of(hasFault ? List.of("Rows would be lost.") : List.of());
    }

    private StreamHealth observeStream(StreamRecord stream) {
        boolean isLost = isLost(stream);
        return new StreamHealth(
                !isLost && !stream.sealRequested(),
                false,
                false,
                isLost,
                stream.sealRequested() ? OptionalLong.of(1) : OptionalLong.empty());
    }

    private void commitStep(RuleSetState next) {
        try {
            update(next::writeStep);
        } catch (ServiceException e) {
            throw new AssertionError("the coordinator's step is refused", e);
        }
        countGeneration();
    }

    private void countGeneration() {
        if (GenerationRecord.hasPendingChange(metadata.getView())) {
            update((view, changes) -> changes.put(GenerationRecord.KEY, GenerationRecord.incrementPending(view)));
        }
    }

    private void adoptGeneration(long rulesGeneration) {
        update((view, changes) -> changes.put(
                GenerationRecord.KEY,
                GenerationRecord.readFrom(view).adoptGenerations(new Generations(rulesGeneration, 0))));
    }

    private void update(BiConsumer<MetadataView, MetadataChanges> updater) {
        metadata.update(updater).join();
    }

    private RuleSets createRuleSets() {
        // SourceDeploymentPlanner stages nothing while the rule set is held after a restore.
        var planner = new ScriptedPlanner();
        planner.canStage = !isHeldAfterRestore();
        return new RuleSets(metadata, (code, streamId, message) -> {}, name -> users, planner, "app");
    }

    private boolean isLost(StreamRecord stream) {
        return metadata.getView().get(LostStream.TABLE.getKey(stream.id())).isPresent();
    }

    private boolean isHeldAfterRestore() {
        return RulesHold.findActive(metadata.getView(), NAME).isPresent();
    }

    private boolean isDeploymentHeld() {
        RuleSetState state = getState();
        return state.getHeldRules() != null
                || state.getHoldReason() != null
                || state.getTokenPolicyHoldReason() != null;
    }

    private RuleSetState getState() {
        return RuleSetState.findIn(metadata.getView(), NAME).orElseThrow();
    }

    private static DeployRequest createRequest(String rules, List<String> audiences, boolean migrates) {
        return new DeployRequest(
                RULES_PREFIX + rules + RULES_SUFFIX,
                null,
                audiences,
                null,
                false,
                false,
                migrates ? 2 * STEP_SECONDS : null,
                migrates ? STEP_SECONDS : null,
                migrates,
                null);
    }

    private static String parseName(String rulesText) {
        return rulesText.substring(RULES_PREFIX.length(), rulesText.length() - RULES_SUFFIX.length());
    }

    @FormatMethod
    private static void check(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new AssertionError(format.formatted(arguments));
        }
    }
}
