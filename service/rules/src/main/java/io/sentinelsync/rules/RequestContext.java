package io.sentinelsync.rules;

import java.util.List;

/**
 * The inputs of bucket resolution that are fixed for a connection.
 *
 * @param claimsJson the verified token's payload, a JSON object
 * @param connectionParametersJson a JSON object, <code>{}</code> if the request has none
 */
public record RequestContext(
        String claimsJson, String connectionParametersJson, boolean includeDefaults, List<Subscription> subscriptions) {
    public RequestContext {
        subscriptions = List.copyOf(subscriptions);
    }
}
