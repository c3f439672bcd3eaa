package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes in place of one stream.
 *
 * @param revisions in ascending order, from one that a checkpoint has had to the latest. With several, a change is in
 *     progress
 * @param rollbackText the rules that the action {@code rollback} deploys, or null if there is nothing to roll back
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

    /** Rules that the stream has not applied, and why. */
    public record HeldRules(String text, String reason) {}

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

    /** Starts a change to {@code rules}, whose names must satisfy I11. It replaces a held deployment. A rollback cannot itself be rolled back. */
    public RulesHistory withRevision(StreamRules rules, boolean isRollback) {
        return new RulesHistory(
                ImmutableList.<StreamRules>builder()
                        .addAll(revisions)
                        .add(rules)
                        .build(),
                isRollback ? null : getLatest().text(),
                null,
                new CheckedRevisions(getLastUncheckedRevision(), rules.revision()));
    }

    /** Drops the revisions before {@code publishedRevision}, which a committed checkpoint must have. */
    public RulesHistory withPublished(int publishedRevision) {
        int oldest = Math.min(publishedRevision, getLatest().revision());
        return new RulesHistory(
                revisions.stream().filter(rules -> rules.revision() >= oldest).toList(), rollbackText, held, checked);
    }

    public RulesHistory withHeld(@Nullable HeldRules newHeld) {
        return new RulesHistory(revisions, rollbackText, newHeld, checked);
    }

    public RulesHistory withoutRollback() {
        return new RulesHistory(revisions, null, held, checked);
    }
}
