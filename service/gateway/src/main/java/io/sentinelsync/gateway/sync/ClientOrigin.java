package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The streams from which a connecting client has downloaded, according to its bucket names. Those are the client's input,
 * so they may delay its first checkpoint, but never select a stream.
 */
record ClientOrigin(boolean hasBuckets, Set<String> streamIds) {
    static ClientOrigin fromBucketNames(Set<String> bucketNames) {
        return new ClientOrigin(
                !bucketNames.isEmpty(),
                bucketNames.stream()
                        .flatMap(name -> BucketState.findStreamPrefix(name).stream())
                        .collect(Collectors.toSet()));
    }

    /** Returns whether the client comes from another service, or from a stream that exists outside {@code ruleSet}. */
    boolean isForeign(String ruleSet, MetadataView metadata) {
        return streamIds.isEmpty()
                ? hasBuckets
                : streamIds.stream()
                        .flatMap(id -> metadata.get(StreamRecord.TABLE.getKey(id)).stream())
                        .anyMatch(stream -> !stream.ruleSet().equals(ruleSet));
    }

    /** Returns a bound on the checkpoints of the client's deleted streams, which can have belonged to any rule set, or 0. */
    long computeDeletedStreamBound(MetadataView metadata) {
        if (streamIds.stream()
                .allMatch(id -> metadata.get(StreamRecord.TABLE.getKey(id)).isPresent())) {
            return 0;
        }
        return metadata.list(RuleSetRecord.TABLE).stream()
                .mapToLong(RuleSetRecord::checkpointLowerBound)
                .reduce(DeletedCheckpoints.readHighestId(metadata), Math::max);
    }
}
