package io.sentinelsync.rules.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The client row made from a document.
 *
 * @param table the client table, or null for the name of the collection
 * @param wildcard the fields that are copied in addition to {@code columns}
 */
public record Projection(@Nullable String table, List<OutputColumn> columns, Wildcard wildcard) {
    /** The fields that {@code *} selects. */
    public enum Wildcard {
        NONE,
        WITHOUT_UNDERSCORE_FIELDS,
        ALL_FIELDS
    }

    /** A named column, whose value is that of the first candidate that is not a blob. */
    public record OutputColumn(String name, List<Candidate> candidates) {}

    /** A select item for a column. If {@code isOptional}, it is a field that is skipped where it is missing. */
    public record Candidate(Expr value, boolean isOptional) {}

    /** Returns whether the column {@code id} is always the document's {@code _id}. */
    boolean usesDocumentKeyAsId() {
        var documentKey = new Expr.Field(Expr.DOCUMENT_SOURCE, "_id");
        return columns.stream()
                .filter(column -> column.name().equals("id"))
                .allMatch(column -> column.candidates().get(0).value().equals(documentKey));
    }
}
