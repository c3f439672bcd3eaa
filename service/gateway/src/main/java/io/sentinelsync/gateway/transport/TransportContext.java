package io.sentinelsync.gateway.transport;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.auth.TokenVerifier;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.sync.RuleSetActor;
import io.sentinelsync.gateway.sync.SendShares;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the handlers of every socket share.
 *
 * @param actors the current rule sets by name, a thread-safe map
 * @param actorRefresher updates {@code actors} with metadata that is read after the call
 */
public record TransportContext(
        TokenVerifier tokenVerifier,
        Map<String, RuleSetActor> actors,
        Supplier<CompletableFuture<?>> actorRefresher,
        ConnectionRegistry connections,
        SendShares sendShares,
        UploadBudget uploadBudget,
        TransportMetrics metrics,
        RefusedUsers refusedUsers,
        UserHistory userHistory,
        DeliveryTrackers deliveryTrackers,
        Executor encodingExecutor,
        GatewayLimits limits) {
    /** The codes with which authentication fails only for a token that has a valid signature and issuer. */
    private static final Set<GatewayError> SIGNED_TOKEN_ERRORS = Set.of(
            GatewayError.TOKEN_EXPIRED,
            GatewayError.TOKEN_LIFETIME_TOO_LONG,
            GatewayError.TOKEN_AUDIENCE_MISMATCH,
            GatewayError.RULE_SET_NOT_FOUND);

    /** Counts a failed request. {@code userId} is null unless the request was authenticated. */
    void recordFailure(@Nullable String userId, ServiceException failure) {
        metrics.recordFailure(failure);
        if (userId != null) {
            metrics.recordUserFailure(userId, failure);
            refusedUsers.recordFailure(userId, failure);
            userHistory.recordRefusal(userId, failure, true);
        }
    }

    /** Adds a refusal to the history of the user whom the token names, if it is a JWT. */
    void recordTokenRefusal(@Nullable String authorization, ServiceException failure, boolean isVerified) {
        TokenVerifier.readClaimedSubject(authorization)
                .ifPresent(userId -> userHistory.recordRefusal(userId, failure, isVerified));
    }

    /** Reports a stream request to the list of clients if its token is authentic but refused. An SDK renews an expired token by itself. */
    void recordRefusedStream(@Nullable String authorization, byte[] body, ServiceException failure) {
        GatewayError error = GatewayError.fromException(failure);
        if (!SIGNED_TOKEN_ERRORS.contains(error)
                || error == GatewayError.TOKEN_EXPIRED
                || body.length > UploadLimiter.MAX_ANONYMOUS_BYTES) {
            return;
        }
        try {
            String clientId = RequestParser.parseClientId(RequestParser.parseJson(body));
            String cause = UserInspection.truncateText(failure.getCode() + ": " + failure.getMessage());
            TokenVerifier.readClaimedSubject(authorization)
                    .ifPresent(userId -> deliveryTrackers.addRefusal(
                            ClientObservation.ofRefusal(userId, clientId, System.currentTimeMillis(), cause)));
        } catch (ServiceException e) {
            // A malformed body names no device.
        }
    }

    /** Runs {@code parser} at once for a small body. A large one passes the user's rate limit and is parsed by a worker. */
    <T> CompletableFuture<T> parseRequest(Caller caller, int byteCount, Supplier<T> parser) {
        int weight = byteCount / StreamRequest.BYTES_PER_WEIGHT;
        if (weight == 0) {
            return CompletableFuture.supplyAsync(parser, Runnable::run);
        }
        long userKey = caller.user().computeUserKey();
        // The body stays in the worker's queue even if its socket closes.
        uploadBudget.reserveBytes(userKey, byteCount);
        return caller.actor()
                .countRequests(userKey, weight)
                .thenApplyAsync(unused -> parser.get(), encodingExecutor)
                .whenComplete((parsed, failure) -> uploadBudget.releaseBytes(userKey, byteCount));
    }

    CompletableFuture<StreamRequest> parseStreamRequest(Caller caller, int byteCount, Supplier<JsonNode> bodyParser) {
        return parseRequest(
                caller,
                byteCount,
                () -> RequestParser.parseStreamRequest(
                        bodyParser.get(), caller.user().claimsJson()));
    }

    /** Verifies the token first, so that only its holders can learn which rule sets exist. */
    CompletableFuture<Caller> authenticateCaller(
            @Nullable String ruleSet, @Nullable String authorization, boolean isUrgent) {
        return tokenVerifier
                .verifyAuthorization(authorization, isUrgent)
                // This node's copy of the metadata can lack a rule set whose deployment has already returned.
                .thenCompose(user -> hasActor(ruleSet, user)
                        ? CompletableFuture.completedFuture(user)
                        : actorRefresher.get().thenApply(unused -> user))
                .thenApply(user -> {
                    RuleSetActor actor = ruleSet == null ? selectActorByAudience(user) : actors.get(ruleSet);
                    if (actor == null) {
                        throw GatewayError.RULE_SET_NOT_FOUND.createException(
                                "No rules are deployed for ruleSet=%s.".formatted(ruleSet));
                    }
                    user.checkPolicy(actor.getName(), actor.getTokenPolicy());
                    return new Caller(user, actor);
                })
                .whenComplete((caller, cause) -> {
                    if (cause != null) {
                        ServiceException failure = ServiceException.from(cause);
                        recordTokenRefusal(
                                authorization,
                                failure,
                                SIGNED_TOKEN_ERRORS.contains(GatewayError.fromException(failure)));
                    }
                });
    }

    private boolean hasActor(@Nullable String ruleSet, AuthenticatedUser user) {
        return ruleSet == null
                ? actors.values().stream().anyMatch(actor -> user.satisfiesPolicy(actor.getTokenPolicy()))
                : actors.containsKey(ruleSet);
    }

    private RuleSetActor selectActorByAudience(AuthenticatedUser user) {
        List<RuleSetActor> matches = actors.values().stream()
                .filter(actor -> user.satisfiesPolicy(actor.getTokenPolicy()))
                .toList();
        if (matches.size() != 1) {
            throw (matches.isEmpty() ? GatewayError.TOKEN_AUDIENCE_MISMATCH : GatewayError.RULE_SET_NOT_FOUND)
                    .createException(
                            "The path names no rule set, and the token's aud=%s and claims match %d rule sets. With the Dart SDK, end the endpoint with a slash: SYNC_URL/rule-sets/NAME/."
                                    .formatted(user.audiences(), matches.size()));
        }
        return matches.get(0);
    }
}
