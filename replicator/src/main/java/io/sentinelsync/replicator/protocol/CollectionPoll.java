package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.source.CollectionInfo;
import java.util.List;

/**
 * The collections that a stream reads.
 *
 * @param sentinel what the server that answered held before it listed them
 * @param ranges ranges that cover each of {@code collections} that the stream did not know
 */
public record CollectionPoll(
        ParsedSentinel sentinel, List<CollectionInfo> collections, List<ScanPlan.PendingRange> ranges) {}
