package io.sentinelsync.cluster.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableList;
import io.sentinelsync.core.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The changes in place of one stream.
 *
 * @param revisions in ascending order, from one that a checkpoint has had to the latest. With several, a change is in
 *     progress
 * @param rollbackText the rules that the action {@code rollback} deploys, or null if there is nothing to roll back. Every
 *     deployment replaces or removes them, also one that is staged or held and then discarded
 * @param held a deployment that waits for the action {@code confirm}
 * @param checked null until this release or a later one adds a revision. Earlier releases keep the field unchanged
 */
public record RulesHistory(
        List<StreamRules> revisions,
        @Nullable String rollbackText,
        @Nullable HeldRules held,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CheckedRevisions checked) {
    /** The revisions above {@code afterRevision} and through {@code throughRevision}, whose bucket names satisfy I11. */
    public record CheckedRevisions(int afterRevision, int throughRevision) {}

    /**
     * Rules that the stream has not applied, and why.
     *
     * @param unchecked whether the reason is not a result of the checks, so that a confirmation must not skip them
     * @param isRollback whether the action {@code rollback} has deployed them. Stored from feature level 7 on
     */
    public record HeldRules(
            String text,
            String reason,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unchecked,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isRollback) {
        public HeldRules(String text, String reason) {
            this(text, reason, false, false);
        }
    }

    /** Creates a history as releases 0.3 to 0.5 store it. */
    public RulesHistory(List<StreamRules> revisions, @Nullable String rollbackText, @Nullable HeldRules held) {
        this(revisions, rollbackText, held, null);
    }

    @JsonIgnore
    StreamRules getLatest() {
        return revisions.get(revisions.size() - 1);
    }

    /**
     * Returns the last revision that a release before 0.6.0 has named, or 0 if there is none. Those releases kept the name of a
     * bucket that lost rows or columns, so the operations up to that revision's first checkpoint can exceed what the rules select.
     */
    @JsonIgnore
    public int getLastUncheckedRevision() {
        int latest = getLatest().revision();
        return checked != null && checked.throughRevision() == latest ? checked.afterRevision() : latest;
    }

    /** Starts a change to {@code rules}, whose names must satisfy I11. It replaces a held or staged deployment. A rollback cannot itself be rolled back. */
    public RulesHistory withRevision(StreamRules rules, boolean isRollback) {
        return addRevision(rules, isRollback ? null : getLatest().text());
    }

    /** Returns the deployment that is staged and has been neither published nor cancelled. */
    @JsonIgnore
    public StreamRules.@Nullable Staging getStaging() {
        return getLatest().staging();
    }

    /** Starts to stage {@code rules}, whose number must be at least 2 above {@link StreamRules#getLastReservedRevision}. */
    public RulesHistory withStaging(StreamRules rules, boolean acceptsRowLoss, boolean isRollback) {
        var staging = new StreamRules.Staging(rules, acceptsRowLoss, isRollback);
        return addRevision(copyLatest(rules, rules.revision() - 1, staging), null);
    }

    /** Lets the staged deployment switch without checks, and ends its hold. */
    public RulesHistory withStagingConfirmed() {
        StreamRules latest = getLatest();
        StreamRules.Staging staging = requireNonNull(latest.staging());
        List<StreamRules> updated = new ArrayList<>(revisions);
        updated.set(
                updated.size() - 1,
                latest.createCopy(
                        latest.id(),
                        latest.revision(),
                        new StreamRules.Staging(staging.rules(), true, staging.isRollback())));
        return new RulesHistory(List.copyOf(updated), rollbackText, null, checked);
    }

    /** Starts the switch to the staged rules. */
    public RulesHistory withStagingPublished() {
        StreamRules.Staging staging = requireNonNull(getStaging());
        return withRevision(staging.rules(), staging.isRollback());
    }

    /** Discards the held deployment and the staged one, whose rows the stream then removes. */
    public RulesHistory withoutPendingDeployment() {
        StreamRules.Staging staging = getStaging();
        if (staging != null) {
            return addRevision(copyLatest(staging.rules(), getLatest().getLastReservedRevision(), null), null);
        }
        // Releases before 0.7.0 kept rollbackText beside a pending deployment.
        return held == null ? this : new RulesHistory(revisions, null, null, checked);
    }

    /** Derives the ID from the random one of {@code staged}, so that the transitions of a rule set need no random source. */
    private StreamRules copyLatest(StreamRules staged, int revision, StreamRules.@Nullable Staging staging) {
        return getLatest()
                .createCopy(StreamId.generate(new SplittableRandom(staged.id().value() + revision)), revision, staging);
    }

    private RulesHistory addRevision(StreamRules rules, @Nullable String newRollbackText) {
        return new RulesHistory(
                ImmutableList.<StreamRules>builder()
                        .addAll(revisions)
                        .add(rules)
                        .build(),
                newRollbackText,
                null,
                new CheckedRevisions(getLastUncheckedRevision(), rules.revision()));
    }

    /** Drops the revisions before {@code publishedRevision}, which a committed checkpoint must have. */
    public RulesHistory withPublished(int publishedRevision) {
        int oldest = Math.min(publishedRevision, getLatest().revision());
        return new RulesHistory(
                revisions.stream().filter(rules -> rules.revision() >= oldest).toList(), rollbackText, held, checked);
    }

    public RulesHistory withHeld(HeldRules newHeld) {
        return new RulesHistory(revisions, null, newHeld, checked);
    }

    public RulesHistory withoutHeld() {
        return new RulesHistory(revisions, rollbackText, null, checked);
    }

    public RulesHistory withoutRollback() {
        return new RulesHistory(revisions, null, held, checked);
    }
}
