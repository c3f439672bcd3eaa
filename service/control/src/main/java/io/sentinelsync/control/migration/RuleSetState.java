package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.RuleSetOptions;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHistory;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.RulesHold.DeployedRules;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.migration.Migration.Deployment;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.ShardStatuses;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata of one rule set as an immutable value, with its transitions. */
public record RuleSetState(
        TokenPolicy tokenPolicy,
        StreamRecord active,
        @Nullable Candidate candidate,
        long checkpointLowerBound,
        @Nullable TokenPolicyChange policyChange) {
    public RuleSetState(
            TokenPolicy tokenPolicy, StreamRecord active, @Nullable Candidate candidate, long checkpointLowerBound) {
        this(tokenPolicy, active, candidate, checkpointLowerBound, null);
    }

    /** The stream that a migration moves users to; the shares are those of {@link RuleSetRecord}. */
    public record Candidate(StreamRecord stream, int permille, int highestPermille, Migration migration) {
        /** Returns whether the operator has withdrawn this version from all users, as opposed to not having moved any yet. */
        public boolean isRolledBack() {
            return migration.targetPermille() == 0
                    && (highestPermille > 0 || migration.rolledBack() || migration.retiresUnused());
        }

        /**
         * Returns whether this stream may have a partly loaded collection that the stream with {@code activeStatuses} withholds. A paused stream has not read
         * the drop. Once users have moved, {@code stream pause} stops this stream too.
         */
        public boolean mayExposeReload(MetadataView metadata, StreamId activeId, ShardStatuses activeStatuses) {
            return activeStatuses.isWaitingForReload()
                    || (highestPermille == 0 && PausedStreams.isPaused(metadata, activeId));
        }

        /** Returns whether this version is being deleted without having had a user. */
        boolean isDiscardedUnused() {
            return highestPermille == 0 && migration.discardsCandidate();
        }

        /** Returns the least time for which the old version is kept from now or, if later, from the last user's move. */
        public long getRollbackSeconds() {
            Long remainingSeconds = migration.rollbackSeconds();
            return remainingSeconds == null ? (long) migration.pace().retireAfterSeconds() : remainingSeconds;
        }

        Candidate withMigration(Migration newMigration) {
            return new Candidate(stream, permille, highestPermille, newMigration);
        }

        Candidate withPermille(int newPermille) {
            return new Candidate(stream, newPermille, Math.max(highestPermille, newPermille), migration);
        }

        Candidate withSealRequested() {
            return withStream(stream.withSealRequested());
        }

        Candidate withStream(StreamRecord newStream) {
            return new Candidate(newStream, permille, highestPermille, migration);
        }
    }

    public static Optional<RuleSetState> findIn(MetadataView metadata, String name) {
        return metadata.get(RuleSetRecord.TABLE.getKey(name)).map(routing -> {
            StreamId candidateId = routing.candidateStream();
            Candidate candidate = candidateId == null
                    ? null
                    : new Candidate(
                            metadata.get(StreamRecord.TABLE.getKey(candidateId)).orElseThrow(),
                            routing.candidatePermille(),
                            routing.highestPermille(),
                            metadata.get(Migration.TABLE.getKey(name)).orElseThrow());
            return new RuleSetState(
                    routing.tokenPolicy(),
                    metadata.get(StreamRecord.TABLE.getKey(routing.activeStream()))
                            .orElseThrow(),
                    candidate,
                    routing.checkpointLowerBound(),
                    // A node of an earlier release changes the policy without updating this record.
                    metadata.get(TokenPolicyChange.TABLE.getKey(name))
                            .filter(change -> change.getEffectivePolicy().equals(routing.tokenPolicy()))
                            .orElse(null));
        });
    }

    public static List<RuleSetState> listIn(MetadataView metadata) {
        return metadata.list(RuleSetRecord.TABLE).stream()
                .flatMap(routing -> findIn(metadata, routing.name()).stream())
                .toList();
    }

    public String getName() {
        return active.ruleSet();
    }

    /** Returns the most recently deployed version that is not being discarded. */
    public StreamRecord getLatestVersion() {
        if (candidate == null) {
            return active;
        }
        Migration migration = candidate.migration();
        if (migration.queued() != null) {
            return migration.queued().stream();
        }
        return migration.discardsCandidate() ? active : candidate.stream();
    }

    /** Returns why no user moves to the candidate: its own hold, or that of the token policy that was deployed with it. */
    public @Nullable String getHoldReason() {
        if (candidate == null) {
            return null;
        }
        return isHeldByTokenPolicy()
                ? getTokenPolicyHoldReason()
                : candidate.migration().holdReason();
    }

    /** Returns the deployment that would change the active stream in place, if it is held. */
    public RulesHistory.@Nullable HeldRules getHeldRules() {
        return active.getHistoryOrInitial().held();
    }

    /** Returns whether the active stream has yet to publish its latest rules. */
    public boolean isChangingInPlace() {
        return active.listRules().size() > 1;
    }

    /** Leaves the record of a stream that has never changed as it is. */
    RuleSetState updateHistory(UnaryOperator<RulesHistory> update) {
        RulesHistory history = update.apply(active.getHistoryOrInitial());
        return history.equals(active.getHistoryOrInitial()) ? this : withActive(active.withHistory(history));
    }

    public @Nullable String getTokenPolicyHoldReason() {
        return policyChange == null ? null : policyChange.holdReason();
    }

    @Nullable
    TokenPolicyChange getHeldPolicyChange() {
        return getTokenPolicyHoldReason() == null ? null : policyChange;
    }

    /** Returns whether the candidate was deployed with a change of the token policy that is held. */
    public boolean isHeldByTokenPolicy() {
        TokenPolicyChange held = getHeldPolicyChange();
        return held != null && candidate != null && candidate.stream().id().equals(held.streamId());
    }

    /** Returns whether the candidate replaces the active stream without a further command. */
    public boolean promotesCandidate() {
        return candidate != null
                && candidate.migration().retiresUnused()
                && candidate.migration().targetPermille() > 0
                && !candidate.migration().paused()
                && getHoldReason() == null;
    }

    /** Returns the share of users that the operator has assigned to the candidate: its target, unless the move is stopped. */
    int computeFinalPermille() {
        if (candidate == null) {
            return 0;
        }
        Migration migration = candidate.migration();
        return migration.paused() || getHoldReason() != null
                ? Math.min(candidate.permille(), migration.targetPermille())
                : migration.targetPermille();
    }

    ServiceException createConflict(String predicate) {
        return new ServiceException(ServerError.MIGRATION_CONFLICT, "ruleSet=%s %s".formatted(getName(), predicate));
    }

    /** A sealed stream cannot publish again, so its migration can no longer change direction. */
    public boolean isSealing() {
        return active.sealRequested()
                || (candidate != null && candidate.stream().sealRequested());
    }

    RuleSetState withCandidate(@Nullable Candidate newCandidate) {
        return new RuleSetState(tokenPolicy, active, newCandidate, checkpointLowerBound, policyChange);
    }

    RuleSetState withActive(StreamRecord stream) {
        return new RuleSetState(tokenPolicy, stream, candidate, checkpointLowerBound, policyChange);
    }

    /** Returns the policy for which the latest rules of {@code stream} are deployed. */
    TokenPolicy getDeployedPolicy(StreamRecord stream) {
        // Below feature level 5, only the change records that the other versions predate it.
        TokenPolicy defaultPolicy = policyChange != null
                        && active.findLatestTokenPolicy().isEmpty()
                        && !stream.id().equals(policyChange.streamId())
                        && listVersions().stream()
                                .map(StreamRecord::id)
                                .toList()
                                .contains(policyChange.streamId())
                ? policyChange.previous()
                : tokenPolicy;
        return stream.findLatestTokenPolicy().orElse(defaultPolicy);
    }

    /** Returns the policies of the rule set, of the requested deployment, and of each version that is not being deleted. */
    List<TokenPolicy> listPolicies() {
        return Stream.concat(
                        Stream.of(
                                tokenPolicy,
                                RequestedDeployment.fromState(this).rules().tokenPolicy()),
                        listVersions().stream()
                                .filter(stream -> candidate == null
                                        || !candidate.migration().discardsCandidate()
                                        || !stream.equals(candidate.stream()))
                                .map(this::getDeployedPolicy))
                .distinct()
                .toList();
    }

    /** Records {@link #getDeployedPolicy} in the versions that were deployed below feature level 5, so that gateways enforce it. */
    RuleSetState withDeployedPolicies() {
        return updateVersions(stream -> stream.findLatestTokenPolicy().isPresent()
                        || getDeployedPolicy(stream).equals(tokenPolicy)
                ? stream
                : stream.withTokenPolicies(revision -> Optional.of(getDeployedPolicy(stream))));
    }

    /** Returns whether the rule set's policy was deployed together with rules, so that it is discarded with them. */
    boolean isPolicyTiedToRules() {
        return policyChange != null && policyChange.holdReason() == null && policyChange.streamId() != null;
    }

    /** Returns whether the rule set's policy was deployed with rules that have not replaced the active ones yet. */
    boolean isPolicyPending() {
        return isPolicyTiedToRules() && active.findLatestTokenPolicy().isPresent();
    }

    /** Returns whether {@code policy} refuses a token that a version other than {@code streamId} accepts now. */
    private boolean restrictsOtherVersions(TokenPolicy policy, StreamId streamId) {
        return listVersions().stream()
                .filter(stream -> !stream.id().equals(streamId))
                .flatMap(stream -> getDeployedPolicy(stream).intersectWith(tokenPolicy).stream())
                .anyMatch(accepted -> !policy.includesPolicy(accepted));
    }

    /** Removes from every version the tokens that the rule set refuses, so that no later step accepts them again. */
    RuleSetState withRestrictedVersions() {
        return updateVersions(stream -> stream.withTokenPolicies(revision -> stream.findTokenPolicy(revision)
                .map(policy -> policy.intersectWith(tokenPolicy).orElse(policy))));
    }

    /** Records a held {@code change}, or applies it to the rules that it was deployed with, by default the latest. */
    RuleSetState withPolicyChange(TokenPolicyChange change) {
        if (change.holdReason() != null) {
            StreamId previousStreamId = policyChange != null && isPolicyPending() ? policyChange.streamId() : null;
            return new RuleSetState(
                    tokenPolicy, active, candidate, checkpointLowerBound, change.withPreviousStream(previousStreamId));
        }
        StreamId streamId =
                requireNonNullElse(change.streamId(), getLatestVersion().id());
        // The rules that `rollback` would deploy after a change in place were not deployed for the new policy.
        RuleSetState next = withTokenPolicy(change.requested(), streamId).updateHistory(RulesHistory::withoutRollback);
        // In this case change.previous() belongs to other rules, so `abort` must not apply it to the active ones.
        boolean isFinal =
                streamId.equals(active.id()) && active.findLatestTokenPolicy().isPresent();
        if (isFinal) {
            return next;
        }
        // The correction of a policy that was deployed with rules is discarded with those rules too.
        TokenPolicyChange applied = isPolicyPending() && !restrictsOtherVersions(change.requested(), streamId)
                ? new TokenPolicyChange(change.previous(), change.requested(), streamId, null)
                : change;
        return new RuleSetState(next.tokenPolicy, next.active, next.candidate, checkpointLowerBound, applied);
    }

    /** Discards a held change of the policy, and restores the record of a pending change that preceded it. */
    RuleSetState withoutHeldPolicyChange() {
        TokenPolicyChange held = getHeldPolicyChange();
        if (held == null) {
            return this;
        }
        TokenPolicyChange pending = active.findLatestTokenPolicy()
                .filter(activePolicy -> held.previousStreamId() != null)
                .map(activePolicy -> new TokenPolicyChange(activePolicy, tokenPolicy, held.previousStreamId(), null))
                .orElse(null);
        return new RuleSetState(tokenPolicy, active, candidate, checkpointLowerBound, pending);
    }

    /**
     * Sets the policy of the rule set and of the latest rules of {@code streamId}, and forgets the last change. All other
     * rules keep the policy for which they were deployed, so {@code newPolicy} opens none of them to a further token.
     */
    RuleSetState withTokenPolicy(TokenPolicy newPolicy, StreamId streamId) {
        Optional<TokenPolicy> replacedPolicy =
                newPolicy.equals(tokenPolicy) ? Optional.empty() : Optional.of(tokenPolicy);
        return new RuleSetState(newPolicy, active, candidate, checkpointLowerBound)
                .updateVersions(stream ->
                        stream.withTokenPolicies(revision -> stream.id().equals(streamId)
                                        && revision == stream.getLatestRules().revision()
                                ? Optional.empty()
                                : stream.findTokenPolicy(revision).or(() -> replacedPolicy)));
    }

    /** Forgets the last change of the policy, which can then be neither confirmed nor undone. */
    RuleSetState withoutPolicyChange() {
        return new RuleSetState(tokenPolicy, active, candidate, checkpointLowerBound);
    }

    /** Removes the rules and the token policy to which {@code rollback} and {@code abort} would return without a migration. */
    RuleSetState withoutPredecessor() {
        RuleSetState next = updateHistory(RulesHistory::withoutRollback);
        return getHeldPolicyChange() == null ? next.withoutPolicyChange() : next;
    }

    /** Removes every {@link StreamRecord#tokenPolicies}, as in a state that was stored below feature level 5. */
    RuleSetState withoutRevisionPolicies() {
        return updateVersions(stream -> stream.withTokenPolicies(revision -> Optional.empty()));
    }

    /** Returns the active stream, the candidate and the queued one, in this order, as far as they exist. */
    List<StreamRecord> listVersions() {
        if (candidate == null) {
            return List.of(active);
        }
        Deployment queued = candidate.migration().queued();
        return queued == null
                ? List.of(active, candidate.stream())
                : List.of(active, candidate.stream(), queued.stream());
    }

    private RuleSetState updateVersions(UnaryOperator<StreamRecord> update) {
        RuleSetState next = withActive(update.apply(active));
        if (candidate == null) {
            return next;
        }
        Migration migration = candidate.migration();
        Deployment queued = migration.queued();
        if (queued != null) {
            migration = migration.withQueued(queued.withStream(update.apply(queued.stream())));
        }
        return next.withCandidate(
                candidate.withStream(update.apply(candidate.stream())).withMigration(migration));
    }

    RuleSetState startMigration(Deployment deployment) {
        var migration = new Migration(
                deployment.manual() ? 0 : RuleSetRecord.ALL_USERS_PERMILLE,
                !deployment.manual(),
                false,
                deployment.pace(),
                null,
                null,
                deployment.confirmed(),
                false,
                null,
                deployment.isRollback(),
                false);
        // From now on, the operator's commands refer to the migration.
        return updateHistory(history -> history.withoutPendingDeployment().withoutRollback())
                .withCandidate(new Candidate(deployment.stream(), 0, 0, migration));
    }

    /** Returns the texts of the latest rules of the versions to which some user is routed. */
    Set<String> listServingTexts() {
        int permille = candidate == null ? 0 : candidate.permille();
        return listStreams().stream()
                .filter(stream -> stream.equals(active) ? permille < RuleSetRecord.ALL_USERS_PERMILLE : permille > 0)
                .map(StreamRecord::rulesText)
                .collect(Collectors.toSet());
    }

    void removeFrom(MetadataView metadata, MetadataChanges changes) {
        GenerationRecord.markRulesChanged(metadata, changes);
        changes.remove(RulesHold.TABLE.getKey(getName()));
        CheckpointLowerBounds.recordDeletion(metadata, listStreams(), changes);
        changes.remove(RuleSetRecord.TABLE.getKey(getName()));
        changes.remove(Migration.TABLE.getKey(getName()));
        changes.remove(TokenPolicyChange.TABLE.getKey(getName()));
        changes.remove(TokenPolicyHistory.TABLE.getKey(getName()));
        changes.remove(RuleSetOptions.TABLE.getKey(getName()));
        listStreams().forEach(stream -> changes.remove(StreamRecord.TABLE.getKey(stream.id())));
    }

    /** Writes this state as a step of the coordinator. */
    void writeStep(MetadataView metadata, MetadataChanges changes) {
        writeTo(metadata, changes);
        RuleSetState previous = findIn(metadata, getName()).orElseThrow();
        // A backup from before this step would return users to other rules, or let `abort` restore a final policy.
        if (!listServingTexts().equals(previous.listServingTexts())
                || (previous.policyChange != null && policyChange == null)
                || !listPolicies().containsAll(previous.listPolicies())) {
            GenerationRecord.markRulesChanged(metadata, changes);
        }
    }

    /** Writes a state that makes no further rules available to any token. */
    void writeTo(MetadataView metadata, MetadataChanges changes) {
        writeTo(metadata, changes, null);
    }

    /**
     * Writes the records that differ from {@code metadata}, and removes the streams that this state dropped.
     *
     * @param identified what the operator's command requests; see {@link RequestedDeployment}
     */
    void writeTo(MetadataView metadata, MetadataChanges changes, @Nullable DeployedRules identified) {
        (metadata.isEnabled(FeatureLevel.LEVEL_7) ? this : withoutLevel7Fields())
                .writeRecords(metadata, changes, identified);
    }

    /** A node of an earlier release would copy these fields into the record of the next deployment, which has the same key. */
    private RuleSetState withoutLevel7Fields() {
        RuleSetState state = candidate == null
                ? this
                : withCandidate(candidate.withMigration(candidate.migration().withoutLevel7Fields()));
        RulesHistory.HeldRules held = getHeldRules();
        return held == null || !held.isRollback()
                ? state
                : state.updateHistory(history -> history.withHeld(
                        new RulesHistory.HeldRules(held.text(), held.reason(), held.unchecked(), false)));
    }

    private void writeRecords(MetadataView metadata, MetadataChanges changes, @Nullable DeployedRules identified) {
        Optional<RuleSetState> previous = findIn(metadata, getName());
        if (previous.equals(Optional.of(this))) {
            return;
        }
        previous.ifPresent(state -> RequestedDeployment.checkTransition(state, this, identified));
        Set<StreamRecord> previousStreams =
                previous.map(RuleSetState::listStreams).orElse(Set.of());
        if (previous.isPresent()
                && listStreams().stream()
                        .anyMatch(stream -> metadata.get(StreamRecord.TABLE.getKey(stream.id()))
                                .isEmpty())) {
            CheckpointLowerBounds.replaceEpochIfNoLogRemains(metadata, Set.of(), changes);
        }
        Sets.difference(previousStreams, listStreams())
                .forEach(stream -> changes.remove(StreamRecord.TABLE.getKey(stream.id())));
        Sets.difference(listStreams(), previousStreams)
                .forEach(stream -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream));
        if (policyChange == null) {
            changes.remove(TokenPolicyChange.TABLE.getKey(getName()));
        } else {
            changes.put(TokenPolicyChange.TABLE.getKey(getName()), policyChange);
        }
        if (candidate == null) {
            changes.remove(Migration.TABLE.getKey(getName()));
            changes.put(
                    RuleSetRecord.TABLE.getKey(getName()),
                    new RuleSetRecord(getName(), tokenPolicy, active.id(), null, 0, 0, checkpointLowerBound));
        } else {
            changes.put(Migration.TABLE.getKey(getName()), candidate.migration());
            changes.put(
                    RuleSetRecord.TABLE.getKey(getName()),
                    new RuleSetRecord(
                            getName(),
                            tokenPolicy,
                            active.id(),
                            candidate.stream().id(),
                            candidate.permille(),
                            candidate.highestPermille(),
                            checkpointLowerBound));
        }
    }

    Set<StreamRecord> listStreams() {
        return candidate == null ? Set.of(active) : Set.of(active, candidate.stream());
    }
}
