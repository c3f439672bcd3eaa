package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.StreamId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes the clients of a rule set to its streams.
 *
 * @param candidatePermille the share of users now routed to {@code candidateStream}
 * @param highestPermille the highest share ever routed to {@code candidateStream}
 * @param checkpointLowerBound the final checkpoint ID of the last retired stream (I7)
 */
public record RuleSetRecord(
        String name,
        @JsonProperty("audience") TokenPolicy tokenPolicy,
        StreamId activeStream,
        @Nullable StreamId candidateStream,
        int candidatePermille,
        int highestPermille,
        @JsonProperty("floorCheckpointId") long checkpointLowerBound) {
    public static final MetadataTable<RuleSetRecord> TABLE = new MetadataTable<>("rule-sets", RuleSetRecord.class);

    public static final int ALL_USERS_PERMILLE = 1000;

    public StreamId getRoutedStream(long userKey) {
        return candidateStream != null && isInShare(userKey, candidatePermille) ? candidateStream : activeStream;
    }

    /** Returns every stream that may have served {@code userKey}, the active stream first. */
    public List<StreamId> getPossibleStreams(long userKey) {
        return candidateStream != null && isInShare(userKey, highestPermille)
                ? List.of(activeStream, candidateStream)
                : List.of(activeStream);
    }

    /** Returns the active stream and the candidate, if there is one. */
    public List<StreamId> listStreams() {
        return candidateStream == null ? List.of(activeStream) : List.of(activeStream, candidateStream);
    }

    /** Returns the streams to which some user is routed now. */
    public List<StreamId> listServingStreams() {
        if (candidateStream == null || candidatePermille == 0) {
            return List.of(activeStream);
        }
        return candidatePermille == ALL_USERS_PERMILLE ? List.of(candidateStream) : listStreams();
    }

    public RuleSetRecord withLowerBoundAtLeast(long checkpointId) {
        return new RuleSetRecord(
                name,
                tokenPolicy,
                activeStream,
                candidateStream,
                candidatePermille,
                highestPermille,
                Math.max(checkpointLowerBound, checkpointId));
    }

    private static boolean isInShare(long userKey, int permille) {
        return Math.floorMod(userKey, ALL_USERS_PERMILLE) < permille;
    }
}
