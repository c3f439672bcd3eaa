package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The collections on one server.
 *
 * @param sentinel the sentinel as BSON, or null if absent. The listing is at least as recent
 * @param collections ordered by name
 */
public record CollectionListing(@Nullable Bytes sentinel, List<CollectionInfo> collections) {}
