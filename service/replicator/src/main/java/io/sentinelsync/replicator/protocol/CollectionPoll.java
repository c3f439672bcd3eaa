package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The collections that a stream reads.
 *
 * @param sentinel what the server that answered held before it listed them
 * @param ranges ranges that cover each of {@code collections} that the stream did not know
 * @param hasSilentChanges whether the source can drop, rename or truncate a collection without a change event
 * @param postImageTimeout why one of {@code collections} has no post-images yet, or null if all have them
 * @param collectionsWithoutKey the collections that lacked the key which a staged poll has looked up
 */
public record CollectionPoll(
        ParsedSentinel sentinel,
        List<CollectionInfo> collections,
        List<ScanPlan.PendingRange> ranges,
        boolean hasSilentChanges,
        @Nullable SourceException postImageTimeout,
        Set<String> collectionsWithoutKey) {}
