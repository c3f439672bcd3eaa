package io.sentinelsync.gateway;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's current load, and its totals since it started.
 *
 * @param connectionsByStream sync streams by the ID of the stream that sent their last checkpoint
 * @param refusals null if there are none
 * @param failureSamples a recent message of each code with which a request has failed
 */
public record GatewayStatistics(
        boolean ready,
        int connectionCount,
        Map<String, Integer> connectionsByStream,
        int pendingRequestCount,
        int subscribedBucketCount,
        long bufferedBytes,
        long confirmationCount,
        long checkpointCount,
        long sentBytes,
        @Nullable Refusals refusals,
        Map<String, String> failureSamples,
        List<JwksFailure> jwksFailures,
        List<ClientsAhead> clientsAhead) {
    public GatewayStatistics {
        // A node of feature level 1 sends neither field.
        failureSamples = Objects.requireNonNullElse(failureSamples, Map.of());
        jwksFailures = Objects.requireNonNullElse(jwksFailures, List.of());
        // A node below feature level 5 does not send this field.
        clientsAhead = Objects.requireNonNullElse(clientsAhead, List.of());
    }

    /** A JWKS URL whose last fetch failed. {@code hasValidKeys} is true while the keys of an earlier fetch are in use. */
    public record JwksFailure(String host, String cause, boolean hasValidKeys) {}

    /** The connections of {@code ruleSet} that reported an operation above their stream's head, and one of them. */
    public record ClientsAhead(String ruleSet, int connectionCount, String exampleUserId, long exampleOpId) {}

    /** The users whose buckets could not be resolved in the last minute, and one of them with the cause. */
    public record Refusals(long userCount, String exampleUserId, String exampleCause) {}
}
