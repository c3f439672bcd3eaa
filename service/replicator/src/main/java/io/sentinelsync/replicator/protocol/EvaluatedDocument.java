package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A version of a document, from an event or a scan, as rows.
 *
 * @param indexRecord null if the document is deleted or outside the rules
 * @param contentHash identifies the key and the content, whatever the rules select
 */
public record EvaluatedDocument(
        String collection,
        Bytes indexKey,
        List<Row> rows,
        @Nullable Bytes indexRecord,
        long contentHash) implements StreamEvent {}
