package io.sentinelsync.gateway;

import io.sentinelsync.core.StreamId;
import org.jspecify.annotations.Nullable;

/**
 * What one sync stream has delivered. Times are in milliseconds since the epoch.
 *
 * @param appMetadata a JSON object of strings, or empty
 * @param stream the stream that served the connection last; null if none did
 * @param contactAtMillis when the peer of the socket last responded
 * @param syncedAtMillis the time up to which the peer is known to have received the source's changes; 0 if it
 *     has received no complete checkpoint on this connection
 * @param state as in {@link UserInspection.Connection}, or {@link #OFFLINE}
 * @param closeCause empty unless the state is {@link #OFFLINE}
 */
public record ClientObservation(
        String userId,
        String clientId,
        String appMetadata,
        String ruleSet,
        @Nullable StreamId stream,
        long connectedAtMillis,
        long contactAtMillis,
        long syncedAtMillis,
        String state,
        String closeCause) {
    public static final String CURRENT = "current";
    public static final String OFFLINE = "offline";

    /** The peer of the socket has not acknowledged all data. */
    public static final String IN_TRANSIT = "in_transit";

    /** The peer has acknowledged a download so recently that, if the peer is a proxy, a slow client still receives it. */
    public static final String POSSIBLY_IN_TRANSIT = "possibly_in_transit";

    /** The connection has the last checkpoint that its gateway knows, but that checkpoint is behind the source. */
    public static final String WAITING_FOR_STREAM = "waiting_for_stream";

    /** Describes a stream request that was refused for its token, before a rule set was selected. */
    public static ClientObservation ofRefusal(String userId, String clientId, long timeMillis, String cause) {
        return new ClientObservation(userId, clientId, "", "", null, timeMillis, timeMillis, 0, OFFLINE, cause);
    }

    public boolean isRefusal() {
        return ruleSet.isEmpty();
    }
}
