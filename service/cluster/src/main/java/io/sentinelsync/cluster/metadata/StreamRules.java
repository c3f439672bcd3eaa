package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.sentinelsync.core.StreamId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One revision of a stream's rules. It never changes, so whatever is keyed by its {@code id} cannot become stale.
 *
 * @param id names these rules in requests to spools and scan workers, which refuse an ID that they do not know. For
 *     revision 0 it is the stream's ID
 * @param revision 0 at first, and higher after each change in place; the stream's log and head carry it
 * @param version the number that the operator sees
 * @param renamedPrefixes the bucket prefixes that differ from the compiler's, because earlier revisions have set them
 * @param staging the rules whose rows this revision adds in buckets that no client is granted. Needs feature level 6
 */
public record StreamRules(
        StreamId id,
        int revision,
        int version,
        String text,
        Map<String, String> renamedPrefixes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Staging staging) {

    /**
     * A deployment that is staged. Only {@code acceptsRowLoss} can change, and it affects no row.
     *
     * @param rules the revision that the switch adds to the stream. Its number exceeds that of the staging revision by 1
     * @param acceptsRowLoss whether the switch needs no checks
     */
    public record Staging(StreamRules rules, boolean acceptsRowLoss, boolean isRollback) {}

    public StreamRules(StreamId id, int revision, int version, String text, Map<String, String> renamedPrefixes) {
        this(id, revision, version, text, renamedPrefixes, null);
    }

    /** Returns a revision that serves the same rules in the same buckets. */
    public StreamRules createCopy(StreamId newId, int newRevision, @Nullable Staging newStaging) {
        return new StreamRules(newId, newRevision, version, text, renamedPrefixes, newStaging);
    }

    /** Returns the number that every further deployment must exceed. It reserves those of a switch and of a cancellation. */
    @JsonIgnore
    public int getLastReservedRevision() {
        return staging == null ? revision : staging.rules().revision() + 1;
    }
}
