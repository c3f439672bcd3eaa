package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes in place of one stream. It needs feature level 3.
 *
 * @param revisions in ascending order, from one that a checkpoint has had to the latest. With several, a change is in
 *     progress
 * @param rollbackText the rules that the action {@code rollback} deploys, or null if there is nothing to roll back
 * @param held a deployment that waits for the action {@code confirm}
 */
public record RulesHistory(
        List<StreamRules> revisions,
        @Nullable String rollbackText,
        @Nullable HeldRules held) {
    /** Rules that the stream has not applied, and why. */
    public record HeldRules(String text, String reason) {}

    @JsonIgnore
    StreamRules getLatest() {
        return revisions.get(revisions.size() - 1);
    }

    /** Starts a change to {@code rules}. It replaces a held deployment. A rollback cannot itself be rolled back. */
    public RulesHistory withRevision(StreamRules rules, boolean isRollback) {
        return new RulesHistory(
                ImmutableList.<StreamRules>builder()
                        .addAll(revisions)
                        .add(rules)
                        .build(),
                isRollback ? null : getLatest().text(),
                null);
    }

    /** Drops the revisions before {@code publishedRevision}, which a committed checkpoint must have. */
    public RulesHistory withPublished(int publishedRevision) {
        int oldest = Math.min(publishedRevision, getLatest().revision());
        return new RulesHistory(
                revisions.stream().filter(rules -> rules.revision() >= oldest).toList(), rollbackText, held);
    }

    public RulesHistory withHeld(@Nullable HeldRules newHeld) {
        return new RulesHistory(revisions, rollbackText, newHeld);
    }

    public RulesHistory withoutRollback() {
        return new RulesHistory(revisions, null, held);
    }
}
