package io.sentinelsync.replicator.protocol;

import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.source.DocumentKey;
import java.util.List;

/**
 * One page of a scan.
 *
 * @param sentinel what the server that answered held before it read the documents
 * @param documents in key order; every matching document from the start of the requested range to {@code end}
 * @param end exclusive
 */
public record EvaluatedChunk(
        ParsedSentinel sentinel, List<EvaluatedDocument> documents, DocumentKey end, long sourceBytes) {}
