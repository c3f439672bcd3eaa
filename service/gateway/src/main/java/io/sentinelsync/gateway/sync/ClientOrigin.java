package io.sentinelsync.gateway.sync;

import io.sentinelsync.cluster.metadata.DeletedCheckpoints;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The streams from which a connecting client has downloaded, according to its bucket names. Those are the client's input,
 * so they may delay its first checkpoint, but never select a stream.
 *
 * @param highestOpId the highest position in a bucket of those streams, including {@link OriginMarkers}, or 0
 */
record ClientOrigin(boolean hasBuckets, Set<String> streamIds, long highestOpId) {
    static ClientOrigin fromPositions(Map<String, Long> positions) {
        Map<String, Long> opIdsByStream = new HashMap<>();
        positions.forEach((name, opId) ->
                BucketState.findStreamPrefix(name).ifPresent(id -> opIdsByStream.merge(id, opId, Math::max)));
        return new ClientOrigin(
                !positions.isEmpty(),
                opIdsByStream.keySet(),
                opIdsByStream.values().stream().reduce(0L, Math::max));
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
