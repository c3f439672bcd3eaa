package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.StreamId;
import java.util.Map;

/**
 * One revision of a stream's rules. It never changes, so whatever is keyed by its {@code id} cannot become stale.
 *
 * @param id names these rules in requests to spools and scan workers, which refuse an ID that they do not know. For
 *     revision 0 it is the stream's ID
 * @param revision 0 at first, and higher after each change in place; the stream's log and head carry it
 * @param version the number that the operator sees
 * @param renamedPrefixes the bucket prefixes that differ from the compiler's, because earlier revisions have set them
 */
public record StreamRules(StreamId id, int revision, int version, String text, Map<String, String> renamedPrefixes) {}
