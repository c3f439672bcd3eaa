package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The collections on one server.
 *
 * @param sentinel the sentinel as BSON, or null if absent. The listing is at least as recent
 * @param collections ordered by name
 * @param hasSilentChanges whether the source can drop, rename or truncate a collection without a change event
 * @param postImageTimeout why one of {@code collections} has no post-images yet, or null if all have them
 */
public record CollectionListing(
        @Nullable Bytes sentinel,
        List<CollectionInfo> collections,
        boolean hasSilentChanges,
        @Nullable SourceException postImageTimeout) {}
