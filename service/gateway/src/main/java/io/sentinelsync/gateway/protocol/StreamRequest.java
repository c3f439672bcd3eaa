package io.sentinelsync.gateway.protocol;

import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.util.Map;

/**
 * A validated stream request.
 *
 * @param positions the client's last operation ID by bucket name. The names grant no access
 * @param appMetadata a JSON object of strings, or empty
 */
public record StreamRequest(String clientId, Map<String, Long> positions, RequestContext context, String appMetadata) {
    /** A request counts once more against its user's limits for each multiple of this size. */
    public static final int BYTES_PER_WEIGHT = 32 * 1024;

    private static final int ELEMENT_OVERHEAD_BYTES = 96;

    public StreamRequest(String clientId, Map<String, Long> positions, RequestContext context) {
        this(clientId, positions, context, "");
    }

    /** Returns the number of connections as which the request counts, by the memory that a session retains for it. */
    public int computeWeight() {
        return 1 + estimateRetainedBytes() / BYTES_PER_WEIGHT;
    }

    public int estimateRetainedBytes() {
        int byteCount = estimateContextBytes(context) + appMetadata.length();
        for (String bucket : positions.keySet()) {
            byteCount += ELEMENT_OVERHEAD_BYTES + bucket.length();
        }
        return byteCount;
    }

    public static int estimateContextBytes(RequestContext context) {
        int byteCount = context.claimsJson().length()
                + context.connectionParametersJson().length();
        for (Subscription subscription : context.subscriptions()) {
            byteCount += ELEMENT_OVERHEAD_BYTES
                    + subscription.stream().length()
                    + subscription.parametersJson().length();
        }
        return byteCount;
    }
}
