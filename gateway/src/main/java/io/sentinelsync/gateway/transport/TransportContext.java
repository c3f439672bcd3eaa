package io.sentinelsync.gateway.transport;

import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.auth.TokenVerifier;
import io.sentinelsync.gateway.sync.RuleSetHub;
import io.sentinelsync.gateway.sync.SendBudget;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What the handlers of every socket share.
 *
 * @param hubs the current rule sets by name, a thread-safe map
 */
public record TransportContext(
        TokenVerifier tokenVerifier,
        Map<String, RuleSetHub> hubs,
        ConnectionRegistry connections,
        SendBudget sendBudget,
        TransportMetrics metrics,
        Executor encodingExecutor,
        GatewayLimits limits) {
    /** Verifies the token first, so that only its holders can learn which rule sets exist. */
    CompletableFuture<Caller> authenticateCaller(String ruleSet, @Nullable String authorization) {
        return tokenVerifier.verifyAuthorization(authorization).thenApply(user -> {
            RuleSetHub hub = hubs.get(ruleSet);
            if (hub == null) {
                throw GatewayError.RULE_SET_NOT_FOUND.createException(
                        "No rules are deployed for ruleSet=%s.".formatted(ruleSet));
            }
            user.checkAudience(ruleSet, hub.getAudience());
            return new Caller(user, hub);
        });
    }
}
